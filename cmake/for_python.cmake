# With -DFOR_PYTHON=ON, only what the Python package carries is built. See clients/python/setup.py.
include(cmake/client_dependencies.cmake)
# Warnings are errors only with the compiler that we test.
if(NOT (CMAKE_CXX_COMPILER_ID STREQUAL GNU AND CMAKE_CXX_COMPILER_VERSION MATCHES "^12[.]"))
  add_compile_options(-Wno-error)
endif()

# A client uses only the enumerations in these headers.
file(GLOB protos proto/farsolve/*.proto)
file(MAKE_DIRECTORY ${CMAKE_BINARY_DIR}/proto)
execute_process(COMMAND ${Protobuf_PROTOC_EXECUTABLE} -I ${PROJECT_SOURCE_DIR}/proto --cpp_out ${CMAKE_BINARY_DIR}/proto
                        ${protos} COMMAND_ERROR_IS_FATAL ANY)
add_custom_target(farsolve_proto)

file(GLOB_RECURSE helper_sources src/hdf5/*.cpp)
add_executable(farsolve-hdf5 ${helper_sources} src/core/error.cpp)
target_include_directories(farsolve-hdf5 PRIVATE src)
target_link_libraries(farsolve-hdf5 PRIVATE fmt::fmt PkgConfig::hdf5)

include(cmake/c_library.cmake)
