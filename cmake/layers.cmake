# Makes a library, named for the folder, of every source file in it.
function(add_layer folder)
  cmake_parse_arguments(layer "" "" USES ${ARGN})
  get_filename_component(name ${folder} NAME)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/${folder}/*.cpp)
  add_library(${name} STATIC ${sources})
  target_include_directories(${name} PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR})
  target_link_libraries(${name} PUBLIC ${layer_USES})
  # Without optimisation, these are most of the compiler's work.
  if(SANITIZE)
    target_precompile_headers(${name} PRIVATE <algorithm> <filesystem> <functional> <map> <random> <set>
                              <spdlog/spdlog.h> <farsolve/job.pb.h>)
  endif()
endfunction()
