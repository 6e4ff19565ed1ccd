#pragma once

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <cstdio>
#include <functional>

namespace farsolve::world {

// Runs `checks`, of which at least one must fail. So the fix of the bug must remove the mark.
inline void expect_failure(const char* bug, const std::function<void()>& checks) {
  testing::TestPartResultArray results;
  {
    const testing::ScopedFakeTestPartResultReporter reporter(
        testing::ScopedFakeTestPartResultReporter::INTERCEPT_ALL_THREADS, &results);
    checks();
  }
  for (int i = 0; i < results.size(); ++i) {
    if (!results.GetTestPartResult(i).failed()) continue;
    std::printf("Expected to fail (%s): %s\n", bug, results.GetTestPartResult(i).summary());
    return;
  }
  ADD_FAILURE() << "This no longer fails, so remove its mark and its line in the README: " << bug;
}

}  // namespace farsolve::world

// Marks the checks that an open bug breaks. Leave the set-up outside, so that its failure still counts:
//   EXPECTED_TO_FAIL("bug 99: delete frees nothing", EXPECT_GT(free_bytes(), 0));
#define EXPECTED_TO_FAIL(bug, ...) ::farsolve::world::expect_failure(bug, [&] { __VA_ARGS__; })
