#pragma once

#include <fuzzer/FuzzedDataProvider.h>

#include <filesystem>
#include <string>
#include <string_view>

#include "core/units.hpp"

namespace farsolve::fuzz {

// Each target defines it. Any exception that escapes is a finding.
void try_input(std::string_view input);

// An input, read as a row of decisions.
class Choices : public FuzzedDataProvider {
 public:
  explicit Choices(std::string_view input)
      : FuzzedDataProvider(reinterpret_cast<const std::uint8_t*>(input.data()), input.size()) {}

  Index below(Index count) { return ConsumeIntegralInRange<Index>(0, count - 1); }
  // Mostly one that is near `old`, near zero or near the end of a type's range.
  std::int64_t number(std::int64_t old = 0);
};

std::pair<std::string_view, std::string_view> first_line_and_rest(std::string_view text);

// A file in $TMPDIR, for parsers that want a path. Each call replaces the last one's contents.
std::filesystem::path file_with(std::string_view bytes);

}  // namespace farsolve::fuzz
