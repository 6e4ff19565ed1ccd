cmake_minimum_required(VERSION 3.25)
project(farsolve VERSION 0.1.0 LANGUAGES C CXX)

include(cmake/toolchain.cmake)
include(cmake/sanitizers.cmake)
include(cmake/libraries.cmake)
include(cmake/layers.cmake)

add_subdirectory(proto)

# Each layer may use only those above it.
add_layer(src/core USES farsolve_proto spdlog::spdlog Boost::context PkgConfig::isal OpenSSL::Crypto
                        tomlplusplus::tomlplusplus nlohmann_json::nlohmann_json Threads::Threads
                        PkgConfig::systemd)
add_layer(src/numeric USES core PkgConfig::openblas PkgConfig::lapacke ${metis})
# Square roots vectorize only if they need not set errno.
target_compile_options(numeric PRIVATE -fno-math-errno)
# What a replay repeats must round alike on every CPU, so the compiler may not fuse operations as it sees fit.
set_source_files_properties(src/numeric/avx2_kernels.cpp src/numeric/avx512_kernels.cpp src/numeric/elimination.cpp
                            src/numeric/complex_kernels.cpp src/numeric/low_rank/packing.cpp
                            PROPERTIES COMPILE_OPTIONS -ffp-contract=off)
add_layer(src/examples USES numeric)
# An example's bits must not depend on whether the CPU can fuse a multiply with an add.
target_compile_options(examples PRIVATE -ffp-contract=off -fno-math-errno)
include(cmake/tmglib.cmake)
add_layer(src/lu USES numeric)
add_layer(src/tls USES core OpenSSL::SSL)
if(ipsec_mb)
  target_link_libraries(tls PUBLIC ${ipsec_mb})
  set_source_files_properties(src/tls/vector_gcm.cpp PROPERTIES COMPILE_DEFINITIONS FARSOLVE_HAS_IPSEC_MB)
endif()
add_layer(src/net USES tls)
add_layer(src/store USES core)
add_layer(src/matrix USES numeric store)
add_layer(src/control USES net PkgConfig::grpc)
add_layer(src/solve USES lu matrix control)
add_layer(src/checkup USES solve)
add_layer(src/node USES checkup net nlohmann_json::nlohmann_json PkgConfig::prometheus)
set_source_files_properties(src/node/process.cpp PROPERTIES COMPILE_DEFINITIONS FARSOLVE_VERSION="${PROJECT_VERSION}")
include(cmake/embed.cmake)
add_layer(src/client USES examples tls nlohmann_json::nlohmann_json)
add_layer(lab USES client)

# A program of its own, which farsolve runs.
file(GLOB hdf5_sources CONFIGURE_DEPENDS src/hdf5/*.cpp)
add_executable(farsolve-hdf5 ${hdf5_sources})
target_link_libraries(farsolve-hdf5 PRIVATE core PkgConfig::hdf5)
add_dependencies(client farsolve-hdf5)

file(GLOB cli_sources CONFIGURE_DEPENDS src/cli/*.cpp)
add_executable(farsolve ${cli_sources})
target_link_libraries(farsolve PRIVATE node client lab CLI11::CLI11)

if(NOT SANITIZE)
  include(cmake/client_libraries.cmake)
endif()

enable_testing()
add_subdirectory(tests)
add_subdirectory(bench)
include(cmake/package.cmake)
