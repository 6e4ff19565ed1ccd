cmake_minimum_required(VERSION 3.25)
# The release's number stands once, where a Python package that is built by itself has it too.
file(STRINGS clients/python/farsolve/VERSION version)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS clients/python/farsolve/VERSION)
project(farsolve VERSION ${version} LANGUAGES C CXX)

include(cmake/toolchain.cmake)
if(FOR_PYTHON)
  include(cmake/for_python.cmake)
  return()
endif()
include(cmake/sanitizers.cmake)
include(cmake/libraries.cmake)
include(cmake/precompiled.cmake)
include(cmake/layers.cmake)

add_subdirectory(proto)

# A file may include only its own folder, the FOLDERS before that, and the layers that its own USES.
add_layer(src/core FOLDERS . api runtime disk
          USES farsolve_proto spdlog::spdlog Boost::context PkgConfig::isal OpenSSL::Crypto
               tomlplusplus::tomlplusplus nlohmann_json::nlohmann_json Threads::Threads PkgConfig::systemd)
set_source_files_properties(src/core/release.cpp PROPERTIES COMPILE_DEFINITIONS FARSOLVE_VERSION="${PROJECT_VERSION}")
add_layer(src/codec FOLDERS base kernels low_rank . order identity strips slabs USES core PkgConfig::zstd)
target_compile_options(codec PRIVATE -fopenmp-simd)  # only for sums that may be taken in any order
set_target_properties(codec PROPERTIES DISABLE_PRECOMPILE_HEADERS ON)
add_layer(src/numeric FOLDERS . kernels kernels/simd lu system gate refinement verdict
          low_rank/compression low_rank/ordering
          low_rank/fine low_rank/cross low_rank/skeleton low_rank
          USES core PkgConfig::openblas PkgConfig::lapacke ${metis})
# What a replay repeats must round alike on every CPU, so the compiler may not fuse operations as it sees fit.
set_source_files_properties(
  src/numeric/kernels/simd/avx2_kernels.cpp src/numeric/kernels/simd/avx512_kernels.cpp
  src/numeric/kernels/elimination.cpp src/numeric/kernels/complex_kernels.cpp
  src/numeric/low_rank/skeleton/sketch.cpp src/numeric/low_rank/compression/packed_products.cpp
  src/numeric/low_rank/compression/packing.cpp src/numeric/system/doubled_products.cpp
  src/numeric/low_rank/fine/bundle.cpp src/numeric/low_rank/fine/digits.cpp src/numeric/low_rank/fine/sketch.cpp
  src/numeric/low_rank/fine/interpolation.cpp src/numeric/low_rank/fine/cross_approximation.cpp
  src/numeric/low_rank/cross/survey.cpp src/numeric/low_rank/ordering/untying.cpp
  PROPERTIES COMPILE_OPTIONS -ffp-contract=off SKIP_PRECOMPILE_HEADERS ON)
add_layer(src/examples FOLDERS . bem models families USES numeric)
# An example's bits must not depend on whether the CPU can fuse a multiply with an add.
target_compile_options(examples PRIVATE -ffp-contract=off)
set_target_properties(examples PROPERTIES DISABLE_PRECOMPILE_HEADERS ON)
include(cmake/tmglib.cmake)
add_layer(src/lu FOLDERS . dense/layout dense/exchange dense/tasks dense/stealing dense dense/triangular low_rank
                         skeleton
          USES numeric)
add_layer(src/net/tls USES core OpenSSL::SSL)
if(ipsec_mb)
  target_link_libraries(tls PUBLIC ${ipsec_mb})
  set_source_files_properties(src/net/tls/vector_gcm.cpp PROPERTIES COMPILE_DEFINITIONS FARSOLVE_HAS_IPSEC_MB)
endif()
add_layer(src/net/pacing USES core)
add_layer(src/net/paths USES core)
add_layer(src/net USES tls pacing paths)
add_layer(src/store FOLDERS coding space local remote repair . USES core)
add_layer(src/sandbox USES core PkgConfig::seccomp)
add_layer(src/matrix FOLDERS manifest models patches sources . USES numeric store sandbox codec)
add_layer(src/control FOLDERS etcd voter membership matrices jobs accounts USES net PkgConfig::grpc)
add_layer(src/scheduler USES lu control)
add_layer(src/job FOLDERS protocol group passes worker/session worker/dense worker/low_rank worker
                          coordinator/record coordinator/epoch coordinator/dense coordinator/low_rank coordinator held
          USES scheduler matrix)
add_layer(src/diagnostics USES job)
add_layer(src/node FOLDERS jobs pieces room saving backup ingest worker http api/documents api/logs api .
          USES diagnostics net nlohmann_json::nlohmann_json PkgConfig::prometheus)
include(cmake/embed.cmake)
add_layer(src/client FOLDERS rows formats http . upload sweep held USES examples codec tls pacing nlohmann_json::nlohmann_json
          ALSO src/hdf5)  # for the protocol that it speaks with that program
add_layer(src/here USES job client)
add_layer(lab USES client)

# A program of its own, which farsolve runs.
add_executable(farsolve-hdf5)
add_folders(farsolve-hdf5 src/hdf5 USES core PkgConfig::hdf5)
add_dependencies(client farsolve-hdf5)

add_executable(farsolve)
add_folders(farsolve src/cli USES node client here lab CLI11::CLI11)
require_all_sources_in_layers()

if(NOT SANITIZE)
  include(cmake/client_libraries.cmake)
  include(cmake/models.cmake)
endif()

enable_testing()
add_subdirectory(tests)
add_subdirectory(bench)
include(cmake/package.cmake)
