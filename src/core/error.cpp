#include "core/error.hpp"

#include <cstdlib>

namespace farsolve {

void broken_invariant(std::string_view claim, std::source_location where) {
  fmt::print(stderr, "{}:{}: broken invariant: {}\n", where.file_name(), where.line(), claim);
  std::abort();
}

}  // namespace farsolve
