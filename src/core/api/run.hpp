#pragma once

#include <algorithm>
#include <string_view>

#include "core/error.hpp"
#include "core/units.hpp"

// A run is one attempt of a program, on one machine or many, to hand over one matrix. Users name it if it has
// several senders. A client that sends everything itself makes up a private name, which no user can give.
namespace farsolve {

inline constexpr char kPrivateRunMark = '~';
inline constexpr std::size_t kLongestRunName = 64;

// A commit names every part in one document, and so may a sender's share.
inline constexpr Index kMostParts = 240'000;

constexpr bool is_private_run(std::string_view run) { return run.starts_with(kPrivateRunMark); }
constexpr bool is_named_run(std::string_view run) { return !run.empty() && !is_private_run(run); }

// A *launch* is SCRIPT/NUMBER: one start of a script by a batch system. It is empty outside of one.
inline constexpr std::size_t kLongestLaunch = 64;
constexpr bool is_other_launch(std::string_view one, std::string_view other) {
  return one != other && one.substr(0, one.find('/')) == other.substr(0, other.find('/'));
}

// Of a name that a user has given.
inline Status check_run_name(std::string_view name) {
  const auto allowed = [](char c) {
    return (c >= '0' && c <= '9') || (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') ||
           std::string_view("._-:+").find(c) != std::string_view::npos;
  };
  if (!name.empty() && name.size() <= kLongestRunName && std::ranges::all_of(name, allowed)) return {};
  return error(Code::invalid, "a run's name is 1 to {} letters, digits and the signs . _ - : +",
               kLongestRunName);
}

}  // namespace farsolve
