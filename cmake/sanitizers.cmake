# -DSANITIZE=fuzz adds tests/fuzz and builds under ASan and UBSan, and -DSANITIZE=thread builds under TSan.
# Both need clang. See docs/contributing.md.
set(SANITIZE "" CACHE STRING "fuzz, thread, or nothing")
set(SANITIZE_LEVEL 0 CACHE STRING "of optimisation: 0 builds faster, 1 runs faster")
if(NOT SANITIZE)
  return()
endif()

set(CMAKE_CXX_FLAGS_RELEASE "-O${SANITIZE_LEVEL} -gline-tables-only -fno-omit-frame-pointer")
# Warnings are the ordinary build's business.
add_compile_options(-w)
if(SANITIZE STREQUAL fuzz)
  # Fibers do not keep the side stacks that use-after-return needs. Tracing comparisons would slow the simulation.
  add_compile_options(-fsanitize=address,undefined -fno-sanitize=vptr -fno-sanitize-recover=all
                      -fsanitize-coverage=inline-8bit-counters,pc-table
                      -fsanitize-address-use-after-return=never -D_GLIBCXX_ASSERTIONS)
  add_link_options(-fsanitize=address,undefined)
else()
  add_compile_options(-fsanitize=thread)
  add_link_options(-fsanitize=thread)
endif()
