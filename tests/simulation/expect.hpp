#pragma once

#include <fmt/format.h>

#include <cstdio>
#include <cstdlib>
#include <utility>

#include "core/probe.hpp"

namespace farsolve::simulation {

// Each seed has a process of its own, which ends at the first broken promise.
template <class... Args>
void expect(bool holds, fmt::format_string<Args...> complaint, Args&&... args) {
  if (holds) return;
  fmt::print(stderr, "broken promise: {}\n", fmt::format(complaint, std::forward<Args>(args)...));
  std::_Exit(EXIT_FAILURE);
}

}  // namespace farsolve::simulation
