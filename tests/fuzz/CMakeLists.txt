# tests/fuzz/<name>.cpp becomes bin/fuzz_<name>. See docs/contributing.md.
add_layer(tests/fuzz/support USES node examples world GTest::gtest ALSO tests/unit/node src/client/rows)

file(GLOB targets CONFIGURE_DEPENDS *.cpp)
add_custom_target(fuzzers)
foreach(source ${targets})
  get_filename_component(name ${source} NAME_WE)
  add_executable(fuzz_${name} ${source})
  target_link_libraries(fuzz_${name} PRIVATE support lab codec)
  target_link_options(fuzz_${name} PRIVATE -fsanitize=fuzzer)
  add_dependencies(fuzzers fuzz_${name})
endforeach()
target_sources(fuzz_replies PRIVATE ${PROJECT_SOURCE_DIR}/src/cli/report.cpp
                                    ${PROJECT_SOURCE_DIR}/src/cli/time_report.cpp)
add_dependencies(fuzz_hdf5_file farsolve-hdf5)
