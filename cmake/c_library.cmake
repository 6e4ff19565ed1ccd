# The C library takes only what it needs of the layers, since a caller has a BLAS and much else of its own.
file(GLOB c_sources CONFIGURE_DEPENDS clients/c/*.cpp src/net/pacing/*.cpp clients/c/calls/*.cpp src/client/formats/*.cpp
     src/client/http/*.cpp src/client/rows/*.cpp src/client/upload/*.cpp src/client/sweep/*.cpp src/client/held/*.cpp)
file(GLOB_RECURSE codec_sources CONFIGURE_DEPENDS src/codec/*.cpp)
list(APPEND c_sources ${codec_sources})
list(FILTER c_sources EXCLUDE REGEX "/(residual|piped_upload)[.]cpp$")
set(from_core api/compact api/matrix_pieces api/part_assembly api/parts api/patch api/run api/share buffer cgroups digest digest_lanes error headroom memory_limit probe runtime/due weighted_sum)
set(from_tls context openssl session vector_gcm)
set(from_client groups jobs)
foreach(folder core net/tls client)
  get_filename_component(layer ${folder} NAME)
  list(TRANSFORM from_${layer} REPLACE "(.+)" "src/${folder}/\\1.cpp")
  list(APPEND c_sources ${from_${layer}})
endforeach()
add_library(c_objects OBJECT ${c_sources})
set_target_properties(c_objects PROPERTIES POSITION_INDEPENDENT_CODE ON CXX_VISIBILITY_PRESET hidden)
add_dependencies(c_objects farsolve_proto)
target_compile_definitions(c_objects PRIVATE FARSOLVE_C_LIBRARY)  # see core/fork_guard.hpp
target_compile_options(c_objects PRIVATE -fopenmp-simd)  # as for the layer of the codec
target_include_directories(c_objects PRIVATE src .)
target_include_directories(c_objects SYSTEM PRIVATE ${CMAKE_BINARY_DIR}/proto)
set(c_needs ssl crypto isal zstd fmt stdc++ m pthread)
if(ipsec_mb)
  list(APPEND c_needs IPSec_MB)
endif()

add_library(farsolve_shared SHARED $<TARGET_OBJECTS:c_objects>)
set_target_properties(farsolve_shared PROPERTIES OUTPUT_NAME farsolve SOVERSION 0
                      LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/lib)
target_link_libraries(farsolve_shared PRIVATE ${c_needs})
target_include_directories(farsolve_shared INTERFACE clients/c)
# It cannot be unloaded, since its threads may still run.
set(exports ${PROJECT_SOURCE_DIR}/cmake/client_libraries/exports.map)
target_link_options(farsolve_shared PRIVATE LINKER:--version-script=${exports},-z,nodelete,--no-undefined)

# A wheel has their libraries beside them. Unlike a RUNPATH, an RPATH also counts for what those need.
foreach(carried farsolve_shared farsolve-hdf5)
  set_target_properties(${carried} PROPERTIES BUILD_WITH_INSTALL_RPATH ON INSTALL_RPATH $ORIGIN/../lib)
  target_link_options(${carried} PRIVATE LINKER:--disable-new-dtags)
endforeach()
