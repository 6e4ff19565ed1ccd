#pragma once

#include <cstdint>
#include <span>

#include "core/units.hpp"

// Runs of doubles in as few whole bytes as an allowed error needs: one scale, and an integer of up to six
// bytes for each number. A negligible run has only its header, and one that needs more digits, or is not
// finite, has the doubles themselves. Runs need no alignment.
namespace farsolve::numeric::low_rank::digits {

// The norm of a run's error may be the larger of the two.
struct Allowance {
  double absolute = 0;
  double relative = 0;  // to the run's norm
};

inline constexpr Bytes kHeaderSize = 4;
// No run has this header, so it can mark something else.
inline constexpr std::uint32_t kNoRun = 1U << 31;
inline Bytes largest_size(Index numbers) { return kHeaderSize + numbers * Bytes(sizeof(double)); }

// These return the end of the run.
std::byte* write(std::span<const double> numbers, Allowance allowance, std::byte* to);
// In as few bits. Such a run is slower to read, and must not be stored: format 4 does not know it.
std::byte* write_tightly(std::span<const double> numbers, Allowance allowance, std::byte* to);
const std::byte* read(const std::byte* from, std::span<double> numbers);

// The end of a run of so many numbers. Throws Failure if that lies past `end`.
const std::byte* skip(const std::byte* from, Index numbers, const std::byte* end);

// Summed in the same order on every machine.
double sum_of_squares(std::span<const double> numbers);

}  // namespace farsolve::numeric::low_rank::digits
