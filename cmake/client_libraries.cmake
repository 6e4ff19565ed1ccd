# The libraries for C, Fortran and MATLAB, and the stand-ins. The build folder is laid out as they are installed,
# so it can be used as a prefix.
enable_language(Fortran)

include(cmake/c_library.cmake)
add_library(farsolve_static STATIC $<TARGET_OBJECTS:c_objects>)
set_target_properties(farsolve_static PROPERTIES OUTPUT_NAME farsolve)

file(GLOB stand_in_sources CONFIGURE_DEPENDS clients/stand_in/*.cpp)
add_library(stand_in OBJECT ${stand_in_sources})
target_include_directories(stand_in PUBLIC .)
set_target_properties(stand_in PROPERTIES POSITION_INDEPENDENT_CODE ON CXX_VISIBILITY_PRESET hidden)
add_library(farsolve_lapack SHARED clients/lapack/lapacke.cpp clients/lapack/real_lapack.cpp clients/lapack/routines.cpp)
add_library(farsolve_scalapack SHARED clients/scalapack/routines.cpp)
add_library(farsolve_keep_lapack SHARED clients/lapack/keep_lapack.cpp)
set_target_properties(farsolve_keep_lapack PROPERTIES SOVERSION 0)
target_link_libraries(farsolve_lapack PRIVATE -Wl,--push-state,--no-as-needed farsolve_keep_lapack -Wl,--pop-state)
target_link_options(farsolve_lapack PRIVATE LINKER:--undefined=lsamen_)
foreach(library farsolve_lapack farsolve_scalapack)
  target_link_libraries(${library} PRIVATE stand_in farsolve_shared)
  set_target_properties(${library} PROPERTIES BUILD_WITH_INSTALL_RPATH ON INSTALL_RPATH $ORIGIN
                        CXX_VISIBILITY_PRESET hidden SOVERSION 0)
endforeach()

add_library(farsolve_fortran STATIC clients/fortran/farsolve.f90)
set_target_properties(farsolve_fortran PROPERTIES COMPILE_OPTIONS "-Wall;-Werror;-std=f2018;-frecursive"
                      Fortran_MODULE_DIRECTORY ${CMAKE_BINARY_DIR}/include/farsolve)

set(libraries farsolve_shared farsolve_static farsolve_keep_lapack farsolve_lapack farsolve_scalapack farsolve_fortran)
set_target_properties(${libraries} PROPERTIES POSITION_INDEPENDENT_CODE ON)
set_target_properties(${libraries} PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/lib
                      ARCHIVE_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/lib)
add_custom_target(libraries DEPENDS ${libraries} farsolve-hdf5)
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
provide(COPYONLY include/farsolve clients/fortran/farsolve.f90 clients/fortran/farsolve_lu.inc)
foreach(folder matlab matlab/private)
  file(GLOB matlab_files CONFIGURE_DEPENDS clients/${folder}/*.[mc])
  provide(COPYONLY share/farsolve/${folder} ${matlab_files})
endforeach()
