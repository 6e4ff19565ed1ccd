# Gives `target` the source files of `root` and its FOLDERS, among which "." is `root` itself. A file may include
# its own folder, the FOLDERS before it, the layers that the target USES, and the folders after ALSO. Anything
# else fails the build.
function(add_folders target root)
  cmake_parse_arguments(layer "" "" "FOLDERS;USES;ALSO" ${ARGN})
  if(NOT layer_FOLDERS)
    set(layer_FOLDERS .)
  endif()
  set(allowed ${layer_ALSO})
  foreach(used ${layer_USES})
    get_property(folders GLOBAL PROPERTY folders_of_${used})
    list(APPEND allowed ${folders})
  endforeach()
  foreach(part ${layer_FOLDERS})
    string(REGEX REPLACE "/\\.$" "" folder ${root}/${part})
    list(APPEND allowed ${folder})
    list(REMOVE_DUPLICATES allowed)
    file(GLOB files CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR} ${PROJECT_SOURCE_DIR}/${folder}/*.[ch]pp)
    set_property(GLOBAL APPEND PROPERTY files_in_layers ${files})
    list(TRANSFORM files PREPEND ${PROJECT_SOURCE_DIR}/ OUTPUT_VARIABLE sources)
    string(MAKE_C_IDENTIFIER ${folder} stamp)
    set(check ${PROJECT_SOURCE_DIR}/cmake/check_includes.cmake)
    add_custom_command(
      OUTPUT ${stamp}.checked
      COMMAND ${CMAKE_COMMAND} -DROOT=${PROJECT_SOURCE_DIR} "-DFILES=${files}" "-DALLOWED=${allowed}" -P ${check}
      COMMAND ${CMAKE_COMMAND} -E touch ${stamp}.checked
      DEPENDS ${sources} ${check}
      COMMENT "Checking what ${folder} includes" VERBATIM)
    target_sources(${target} PRIVATE ${sources})
    list(APPEND stamps ${stamp}.checked)
  endforeach()
  add_custom_target(${target}_includes DEPENDS ${stamps})
  add_dependencies(${target} ${target}_includes)
  set_property(GLOBAL PROPERTY folders_of_${target} ${allowed})
  target_link_libraries(${target} PUBLIC ${layer_USES})
  use_precompiled_headers(${target})
endfunction()

# Makes a library, named for `root`, in that way.
function(add_layer root)
  get_filename_component(name ${root} NAME)
  add_library(${name} STATIC)
  add_folders(${name} ${root} ${ARGN})
  target_include_directories(${name} PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR})
endfunction()

function(require_all_sources_in_layers)
  file(GLOB_RECURSE strays CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR} ${PROJECT_SOURCE_DIR}/src/*.[ch]pp)
  get_property(listed GLOBAL PROPERTY files_in_layers)
  list(REMOVE_ITEM strays ${listed})
  if(strays)
    message(FATAL_ERROR "No layer in CMakeLists.txt has the folder of ${strays}")
  endif()
endfunction()
