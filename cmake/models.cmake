# libfarsolve-model, and the example models, which become build/share/farsolve/models/NAME.
add_library(farsolve-model STATIC clients/model/main.c clients/model/farsolve_model.f90)
target_include_directories(farsolve-model PRIVATE src PUBLIC clients/model clients/c ${CMAKE_BINARY_DIR}/include/farsolve)
set_target_properties(farsolve-model PROPERTIES COMPILE_OPTIONS "-Wall;-Wextra;-Werror" POSITION_INDEPENDENT_CODE ON
                      ARCHIVE_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/lib
                      Fortran_MODULE_DIRECTORY ${CMAKE_BINARY_DIR}/include/farsolve)
install(TARGETS farsolve-model DESTINATION lib)
install(FILES ${CMAKE_BINARY_DIR}/include/farsolve/farsolve_model.mod DESTINATION include/farsolve)
provide(COPYONLY include clients/model/farsolve_model.h)
provide(COPYONLY include/farsolve clients/model/farsolve_model.f90)
# gfortran reads this before every source. glibc's own has it call a vector exp, sin and so on, whose bits differ from
# those of a loop's remainder.
file(CONFIGURE OUTPUT math-vector-fortran.h CONTENT "! A model calls none of glibc's vector functions.\n")
provide(COPYONLY include/farsolve ${CMAKE_BINARY_DIR}/math-vector-fortran.h)

# The target NAME_model, with the options of farsolve-model.pc.
function(add_model name folder)
  add_executable(${name}_model ${ARGN})
  target_link_libraries(${name}_model PRIVATE farsolve-model m)
  set_target_properties(${name}_model PROPERTIES OUTPUT_NAME ${name} LINK_OPTIONS "-static;-s"
                        COMPILE_OPTIONS "-Wall;-Werror;-O3;-ffp-contract=off;-fno-math-errno;-fno-trapping-math"
                        RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/${folder}
                        Fortran_MODULE_DIRECTORY ${CMAKE_BINARY_DIR}/modules/${name})
endfunction()

add_custom_target(models DEPENDS farsolve-model)
add_dependencies(libraries models)

function(add_example_model name)
  list(TRANSFORM ARGN PREPEND examples/models/)
  add_model(${name} share/farsolve/models ${ARGN})
  add_dependencies(models ${name}_model)
  install(TARGETS ${name}_model DESTINATION share/farsolve/models)
endfunction()

add_example_model(dam dam.c)
add_example_model(elastodynamics elastodynamics.c)
foreach(name dam elastodynamics)
  add_example_model(${name}-fortran fortran/material.f90 fortran/${name}.f90 fortran/integrals.f90
                    fortran/collocation.f90)
  target_compile_options(${name}-fortran_model PRIVATE -Wno-unused-dummy-argument)
  if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)  # gfortran cannot choose among vector units as a program starts
    target_compile_options(${name}-fortran_model PRIVATE -mavx2)
  endif()
endforeach()
