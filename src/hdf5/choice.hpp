#pragma once

#include <algorithm>
#include <regex>
#include <span>
#include <string>
#include <vector>

#include "core/error.hpp"
#include "core/units.hpp"

// Which of a file's arrays is meant if none is named, whatever the format. An error completes "<the file>
// ...".
namespace farsolve::hdf5 {

enum class Kind { scalar_or_text, one_entry, square, oblong, unreadable };

inline Kind kind_by_size(const std::vector<Index>& size) {
  if (size.empty() || std::ranges::max(size) < 1) return Kind::scalar_or_text;
  if (std::ranges::max(size) == 1) return Kind::one_entry;
  if (size.size() > 2) return Kind::unreadable;
  return size.size() == 2 && size[0] == size[1] ? Kind::square : Kind::oblong;
}

inline std::string listed(const std::vector<std::string>& names) {
  constexpr std::size_t kMostListed = 12;
  const std::span first(names.data(), std::min(names.size(), kMostListed));
  return names.empty()
             ? "nothing"
             : fmt::format("{}{}", fmt::join(first, ", "), first.size() < names.size() ? ", ..." : "");
}

inline Result<std::string> the_one(const std::vector<std::string>& candidates,
                                   const std::vector<std::string>& contents, std::string_view wanted) {
  if (candidates.size() == 1) return candidates[0];
  return error(Code::invalid, "has {} that could be {}; name one after a colon, as in FILE:NAME. It holds {}",
               candidates.empty() ? "no dataset" : "several datasets", wanted,
               listed(candidates.empty() ? contents : candidates));
}

inline bool is_named(const std::string& path, const std::string& names) {
  // Octave has each variable in a group of its name.
  return std::regex_search(path, std::regex("(^|/)(" + names + ")(/value)?$", std::regex::icase));
}

// A model may be saved with its mesh or an earlier answer, and without its loads.
inline bool is_named_as_no_load(const std::string& path) {
  return is_named(path,
                  "[xu]0?|solution|displacements?|nodes|dofs|ids|mesh|grid|elements|connectivity|normals|"
                  "([xyz]|node|nodal|mesh)?_?(xyz|coor|coord(inate)?s?|points|pos|positions?|vertices|"
                  "centroids?)(_?[xyz])?");
}

// A square beside a vector may be n load cases. Only the names of A·x = b or K·u = f, on both, rule that out.
inline bool are_named_as_a_system(const std::string& square, const std::string& oblong) {
  return is_named(square, "[AK](mat)?|matrix|stiffness") && is_named(oblong, "[bf]|rhs|loads?|forces?");
}

// The only one that can be what is sought: "A", "b" beside its A, "b apart" from A, or "any" array.
inline Result<std::string> only_candidate(const std::vector<std::string>& contents,
                                          const std::vector<Kind>& kinds, std::string_view sought) {
  if (contents.size() == 1 && sought != "b") return contents[0];
  const auto name_of = [&](Kind kind) {
    const auto found = std::ranges::find(kinds, kind);
    return found == kinds.end() ? "" : contents[found - kinds.begin()];
  };
  const bool square_is_a =
      std::ranges::count(kinds, Kind::square) == 1 &&
      (sought == "b" ||
       (sought == "b apart" && (name_of(Kind::oblong).empty() ||
                                are_named_as_a_system(name_of(Kind::square), name_of(Kind::oblong)))));
  std::vector<std::string> candidates;
  for (std::size_t i = 0; i < contents.size(); ++i) {
    // What cannot be read may still be what the user means, so it stands in the way of a guess.
    if (kinds[i] == Kind::unreadable || (kinds[i] == Kind::square && !square_is_a) ||
        (kinds[i] == Kind::oblong && sought != "A") || (kinds[i] == Kind::one_entry && sought == "any"))
      candidates.push_back(contents[i]);
  }
  if (sought.starts_with('b') && candidates.size() == 1 && is_named_as_no_load(candidates[0])) {
    return error(Code::invalid,
                 "has only {0} that could be b, and that is no name for loads; if it is b, say FILE:{0}",
                 candidates[0]);
  }
  return the_one(candidates, contents, sought == "any" ? "meant" : sought.substr(0, 1));
}

}  // namespace farsolve::hdf5
