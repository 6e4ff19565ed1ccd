#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

namespace farsolve {

// Counts a pass through a rare path, such as "store.rebuilt_from_parity", so that tests can show that it ran.
void probe(std::string_view name);
std::map<std::string, std::int64_t> probe_counts();

}  // namespace farsolve
