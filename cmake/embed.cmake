# Compiles the files of web/ and the runbook into the node, as kWebFiles. CMake runs again when one of them changes.
file(GLOB web_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/web/*.html ${PROJECT_SOURCE_DIR}/web/*.css
     ${PROJECT_SOURCE_DIR}/web/*.js ${PROJECT_SOURCE_DIR}/web/*.svg ${PROJECT_SOURCE_DIR}/docs/runbook.md)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${web_files})

set(web_entries "")
foreach(path ${web_files})
  get_filename_component(name ${path} NAME)
  file(READ ${path} text)
  string(APPEND web_entries "{\"${name}\", R\"embedded(${text})embedded\"},\n")
endforeach()

file(CONFIGURE OUTPUT web_file_contents.cpp @ONLY CONTENT [[
#include "node/api/documents/web_files.hpp"
const std::map<std::string_view, std::string_view> farsolve::node::kWebFiles = {
@web_entries@};
]])
target_sources(node PRIVATE ${PROJECT_BINARY_DIR}/web_file_contents.cpp)
