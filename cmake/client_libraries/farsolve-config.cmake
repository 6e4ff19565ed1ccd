# Gives farsolve::farsolve, farsolve::static, farsolve::fortran, and farsolve::lapack and farsolve::scalapack, which are
# linked before the libraries that they stand in for.
if(TARGET farsolve::farsolve)
  return()
endif()
set(farsolve_VERSION @PROJECT_VERSION@)

function(_farsolve_import name kind file)
  get_filename_component(prefix "${CMAKE_CURRENT_FUNCTION_LIST_DIR}/../../.." REALPATH)
  add_library(farsolve::${name} ${kind} IMPORTED)
  set_target_properties(farsolve::${name} PROPERTIES IMPORTED_LOCATION "${prefix}/lib/${file}"
                        INTERFACE_INCLUDE_DIRECTORIES "${prefix}/include;${prefix}/include/farsolve"
                        INTERFACE_LINK_LIBRARIES "${ARGN}")
endfunction()

_farsolve_import(farsolve SHARED libfarsolve.so)
_farsolve_import(static STATIC libfarsolve.a @c_needs@)
_farsolve_import(fortran STATIC libfarsolve_fortran.a farsolve::farsolve)
_farsolve_import(lapack SHARED libfarsolve_lapack.so)
set_target_properties(farsolve::lapack PROPERTIES INTERFACE_LINK_OPTIONS LINKER:--no-as-needed)  # see its .pc file
_farsolve_import(scalapack SHARED libfarsolve_scalapack.so)
