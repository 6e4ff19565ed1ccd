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

enum class Kind { scalar_or_text, square, oblong, unreadable };

inline Kind kind_by_size(const std::vector<Index>& size) {
  if (size.empty() || std::ranges::max(size) <= 1) return Kind::scalar_or_text;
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

inline bool is_named_like_a_matrix(const std::string& path) {
  // Octave has each variable in a group of its name.
  const std::regex usual("(^|/)([AKHGMZ][0-9]{0,9}|matrix|stiffness)(/value)?$", std::regex::icase);
  return std::regex_search(path, usual);
}

inline bool is_named_like_loads(const std::string& path) {
  const std::regex usual("(^|/)([bf]|[^/]{0,40}(rhs|load|force|case)[^/]{0,40})(/value)?$",
                         std::regex::icase);
  return std::regex_search(path, usual);
}

// The only one that can be the matrix, or else the right-hand sides.
inline Result<std::string> only_candidate(const std::vector<std::string>& contents,
                                          const std::vector<Kind>& kinds, bool matrix, bool lacks_matrix) {
  if (contents.size() == 1) return contents[0];
  // One square is A, or if A is given apart, the names must say so. Of several, one may be b.
  const auto name_of = [&](Kind kind) {
    const auto found = std::ranges::find(kinds, kind);
    return found == kinds.end() ? "" : contents[found - kinds.begin()];
  };
  const std::string square = name_of(Kind::square), oblong = name_of(Kind::oblong);
  const std::regex just_b("(^|/)(b|rhs|loads?|forces?)(/value)?$", std::regex::icase);
  const bool is_in_doubt = lacks_matrix && !square.empty() && !oblong.empty() &&
                           !is_named_like_a_matrix(square) &&
                           (is_named_like_loads(square) || !std::regex_search(oblong, just_b));
  const bool squares_count = matrix || is_in_doubt || std::ranges::count(kinds, Kind::square) > 1;
  std::vector<std::string> candidates;
  for (std::size_t i = 0; i < contents.size(); ++i) {
    // What cannot be read may still be what the user means, so it stands in the way of a guess.
    if (kinds[i] == Kind::unreadable || (kinds[i] == Kind::square && squares_count) ||
        (kinds[i] == Kind::oblong && !matrix))
      candidates.push_back(contents[i]);
  }
  return the_one(candidates, contents, matrix ? "A" : "b");
}

}  // namespace farsolve::hdf5
