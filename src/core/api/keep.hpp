#pragma once

#include <charconv>
#include <map>
#include <string_view>

#include "core/error.hpp"

namespace farsolve {

// The option `keep`, in seconds after the job's end. "none" is zero.
inline Result<double> parse_keep(std::string_view text) {
  constexpr double kDayS = 86'400, kMostDays = 36'500;
  if (text == "none") return 0.0;
  const std::map<std::string_view, double> units{{"s", 1}, {"m", 60}, {"h", 3600}, {"d", kDayS}};
  double count = 0;
  const char* const end = text.data() + text.size();
  const auto unit = units.find({std::from_chars(text.data(), end, count, std::chars_format::fixed).ptr, end});
  if (unit != units.end() && count > 0 && count * unit->second <= kMostDays * kDayS)
    return count * unit->second;
  return error(Code::invalid, "keep is none, or a time such as 90s, 30m, 12h or 7d, of up to {:.0f}d",
               kMostDays);
}

}  // namespace farsolve
