# Parsing these is half of the compiler's work, so it is done once for all the layers and their tests.
file(CONFIGURE OUTPUT precompiled.cpp CONTENT "")
add_library(precompiled OBJECT ${CMAKE_BINARY_DIR}/precompiled.cpp)
target_link_libraries(precompiled PRIVATE spdlog::spdlog)
set(standard algorithm array atomic chrono cmath complex deque filesystem functional map memory mutex numeric optional
             random ranges set span sstream string thread unordered_map variant vector)
set(protobuf extension_set generated_enum_reflection generated_message_util map map_entry map_field_inl message
             repeated_field unknown_field_set)
list(TRANSFORM standard REPLACE ".+" "<\\0>")
list(TRANSFORM protobuf REPLACE ".+" "<google/protobuf/\\0.h>")
target_precompile_headers(precompiled PRIVATE ${standard} ${protobuf} <spdlog/spdlog.h>)

function(use_precompiled_headers target)
  target_precompile_headers(${target} REUSE_FROM precompiled)
endfunction()
