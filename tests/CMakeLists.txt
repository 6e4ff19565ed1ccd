# The simulated clock, disks, network and etcd that tests run the real code on.
add_layer(tests/world USES control)

if(SANITIZE STREQUAL fuzz)
  add_subdirectory(fuzz)
endif()

# Divides the tests of bin/<suite>_test between processes. Suites with more shards start first.
function(add_shards suite shards)
  math(EXPR last "${shards} - 1")
  foreach(shard RANGE ${last})
    add_test(NAME ${suite}.${shard} COMMAND ${suite}_test --gtest_brief=1)
    set_tests_properties(${suite}.${shard} PROPERTIES COST ${shards}
                         ENVIRONMENT "GTEST_TOTAL_SHARDS=${shards};GTEST_SHARD_INDEX=${shard}")
  endforeach()
endfunction()

# All of tests/unit/<layer> becomes bin/<layer>_test.
file(GLOB suites CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/unit unit/*)
foreach(suite ${suites})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS unit/${suite}/*.cpp)
  add_executable(${suite}_test ${sources})
  target_link_libraries(${suite}_test PRIVATE ${suite} examples world GTest::gmock GTest::gtest_main)
  use_precompiled_headers(${suite}_test)
  set(shards 4)
  if(suite STREQUAL node)  # it takes as long as all the others together, many times over
    set(shards 24)
  endif()
  add_shards(${suite} ${shards})
endforeach()

set_source_files_properties(unit/codec/format_test.cpp PROPERTIES
                            COMPILE_DEFINITIONS SAMPLES="${CMAKE_CURRENT_SOURCE_DIR}/fuzz/corpus/coded_tile")

# A model that misbehaves as its data says: bin/wayward.
if(NOT SANITIZE)
  add_model(wayward bin models/wayward.c)
  add_dependencies(sandbox_test wayward_model models)
endif()

# The next release, for the tests of upgrades: the same objects, and two more.
if(NOT SANITIZE)
  set(encode _ZN8farsolve7control6encodeB5cxx11ERKN6google8protobuf7MessageEl)
  add_executable(farsolve-next $<TARGET_OBJECTS:farsolve> next_release/release.cpp next_release/new_field.cpp)
  target_compile_definitions(farsolve-next PRIVATE ENCODE="${encode}")
  target_link_libraries(farsolve-next PRIVATE node client here lab CLI11::CLI11)
  target_link_options(farsolve-next PRIVATE LINKER:--wrap=${encode})
  add_dependencies(farsolve-next farsolve)
endif()

# The check that every build makes of the layers, on a file that uses more than it is allowed here.
add_test(NAME forbidden_include
         COMMAND ${CMAKE_COMMAND} -DROOT=${PROJECT_SOURCE_DIR} -DFILES=src/store/store.hpp -DALLOWED=src/store
                 -P ${PROJECT_SOURCE_DIR}/cmake/check_includes.cmake)
set_tests_properties(forbidden_include PROPERTIES PASS_REGULAR_EXPRESSION "may not include core/")

# Whole clusters of real workers in that world. See docs/contributing.md.
file(GLOB_RECURSE sources CONFIGURE_DEPENDS simulation/*.cpp)
add_executable(simulation_test ${sources})
target_link_libraries(simulation_test PRIVATE node examples world GTest::gtest_main)
use_precompiled_headers(simulation_test)
add_shards(simulation 4)  # each uses every core, but leaves most idle while a campaign's last seeds run

# Faults that tests/cluster preloads into real workers: tests/preload/<name>.cpp becomes bin/<name>.so.
foreach(fault clock_set_back failing_disk few_addresses flipped_messages hanging_calls no_locks other_owner slow_calls unknown_space wrong_blas)
  add_library(${fault} MODULE preload/${fault}.cpp)
  set_target_properties(${fault} PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
endforeach()
