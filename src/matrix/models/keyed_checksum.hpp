#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>

namespace farsolve::matrix {

// Tells whether numbers have the bits that they had before. To a program that does not know the key, any
// change is missed with a chance of about 2⁻³². It follows the NH hash of Black et al., "UMAC" (CRYPTO 1999).
class KeyedChecksum {
 public:
  explicit KeyedChecksum(std::uint64_t key);

  // Goes on from the checksum of what came before. None if a number is NaN or infinite. If there is room for
  // a `copy`, it is that which is summed, whatever happens to the numbers meanwhile.
  std::optional<std::uint64_t> add(std::uint64_t before, std::span<const double> numbers,
                                   std::span<double> copy = {}) const;

 private:
  std::array<std::uint64_t, 1024> keys_;  // one for each number of a run
};

}  // namespace farsolve::matrix
