# The libraries for C, Fortran, ScaLAPACK programs and MATLAB. The build folder is laid out as they are installed,
# so it can be used as a prefix.
enable_language(Fortran)

# The C library takes only what it needs of the layers, since a caller has a BLAS and much else of its own.
file(GLOB c_sources CONFIGURE_DEPENDS clients/c/*.cpp)
set(from_core api/matrix_pieces api/part_assembly api/parts buffer digest error headroom probe)
set(from_tls context openssl session vector_gcm)
set(from_client http/connection http/endpoints http/failover http/idle_connections http/reply jobs rows/array_view
                rows/parallel rows/row_source upload/block_upload upload/draft_memory upload/send_queue
                rows/rows_in_memory upload/scales upload/upload upload/uploader)
foreach(folder core net/tls client)
  get_filename_component(layer ${folder} NAME)
  list(TRANSFORM from_${layer} REPLACE "(.+)" "src/${folder}/\\1.cpp")
  list(APPEND c_sources ${from_${layer}})
endforeach()
add_library(c_objects OBJECT ${c_sources})
add_dependencies(c_objects farsolve_proto)
target_compile_definitions(c_objects PRIVATE FARSOLVE_C_LIBRARY)  # see core/fork_guard.hpp
target_include_directories(c_objects PRIVATE src .)
target_include_directories(c_objects SYSTEM PRIVATE ${CMAKE_BINARY_DIR}/proto)
set(c_needs ssl crypto isal fmt stdc++ m pthread)
if(ipsec_mb)
  list(APPEND c_needs IPSec_MB)
endif()

add_library(farsolve_shared SHARED $<TARGET_OBJECTS:c_objects>)
add_library(farsolve_static STATIC $<TARGET_OBJECTS:c_objects>)
set_target_properties(farsolve_shared farsolve_static PROPERTIES OUTPUT_NAME farsolve)
target_link_libraries(farsolve_shared PRIVATE ${c_needs})
target_include_directories(farsolve_shared INTERFACE clients/c)
# It cannot be unloaded, since its threads may still run.
set(exports ${PROJECT_SOURCE_DIR}/cmake/client_libraries/exports.map)
target_link_options(farsolve_shared PRIVATE LINKER:--version-script=${exports},-z,nodelete,--no-undefined)

add_library(farsolve_scalapack SHARED clients/scalapack/gesv.cpp)
target_include_directories(farsolve_scalapack PRIVATE .)
target_link_libraries(farsolve_scalapack PRIVATE farsolve_shared)
set_target_properties(farsolve_scalapack PROPERTIES BUILD_WITH_INSTALL_RPATH ON INSTALL_RPATH $ORIGIN)

add_library(farsolve_fortran STATIC clients/fortran/farsolve.f90)
set_target_properties(farsolve_fortran PROPERTIES COMPILE_OPTIONS "-Wall;-Werror;-std=f2018;-frecursive"
                      Fortran_MODULE_DIRECTORY ${CMAKE_BINARY_DIR}/include/farsolve)

set(libraries farsolve_shared farsolve_static farsolve_scalapack farsolve_fortran)
set_target_properties(c_objects ${libraries} PROPERTIES POSITION_INDEPENDENT_CODE ON)
set_target_properties(c_objects farsolve_scalapack PROPERTIES CXX_VISIBILITY_PRESET hidden)
set_target_properties(farsolve_shared farsolve_scalapack PROPERTIES SOVERSION 0)
set_target_properties(${libraries} PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/lib
                      ARCHIVE_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/lib)
add_custom_target(libraries DEPENDS ${libraries})
install(TARGETS ${libraries} DESTINATION lib)
# In a folder of its own, since gfortran does not look in /usr/include and pkg-config does not name it.
install(FILES ${CMAKE_BINARY_DIR}/include/farsolve/farsolve.mod DESTINATION include/farsolve)

# `how` is COPYONLY or @ONLY.
function(provide how folder)
  foreach(file ${ARGN})
    get_filename_component(name ${file} NAME)
    configure_file(${file} ${CMAKE_BINARY_DIR}/${folder}/${name} ${how})
    install(FILES ${CMAKE_BINARY_DIR}/${folder}/${name} DESTINATION ${folder})
  endforeach()
endfunction()

list(JOIN c_needs " -l" c_needs_flags)
file(GLOB pkg_config_files cmake/client_libraries/*.pc)
provide(@ONLY lib/pkgconfig ${pkg_config_files})
provide(@ONLY lib/cmake/farsolve cmake/client_libraries/farsolve-config.cmake)
provide(COPYONLY include clients/c/farsolve.h)
provide(COPYONLY include/farsolve clients/fortran/farsolve.f90)
provide(COPYONLY share/farsolve/matlab clients/matlab/farsolve.m clients/matlab/farsolve_gateway.c)
