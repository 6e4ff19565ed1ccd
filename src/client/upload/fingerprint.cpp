#include "client/upload/fingerprint.hpp"

#include <bit>
#include <cstring>

#include "client/rows/row_checksums.hpp"
#include "core/api/job_id.hpp"

namespace farsolve::client {
namespace {

__extension__ using Wide = unsigned __int128;

// Few enough that a piece by columns is read from the cache, and so many that one by rows is read in long
// runs.
constexpr Index kColumnsAtOnce = 256, kColumnsAlongRows = 2048;

std::uint64_t weight(std::uint64_t key, Index index) {
  return scattered(key + std::uint64_t(index) * kScatterStep);
}

// Σ s[j] · (bits(row[j · step]) + 1), as the sums of the products' low and high words.
std::pair<Wide, Wide> weighted_sum(const std::uint64_t* s, const double* row, Index count, Index step) {
  Wide low = 0, high = 0;
#pragma GCC unroll 4
  for (Index j = 0; j < count; ++j) {
    const Wide term = Wide(s[j]) * (std::bit_cast<std::uint64_t>(row[j * step]) + 1);
    low += std::uint64_t(term), high += std::uint64_t(term >> 64);
  }
  return {low, high};
}

// sum += term · 2^(64 · place), where the term is at most a product of two words.
void add_at(Fingerprint::Sum& sum, std::size_t place, Wide term) {
  for (; term != 0 && place < sum.size(); ++place, term >>= 64)
    sum[place] = std::uint64_t(term += sum[place]);
}

}  // namespace

Fingerprint::Fingerprint(const std::string& job_id, MatrixParts parts) : parts_(parts) {
  const Digest key = sha256(own_id(job_id));
  std::memcpy(&row_key_, key.data(), sizeof row_key_);
  std::memcpy(&column_key_, key.data() + sizeof row_key_, sizeof column_key_);
}

// The real and imaginary parts of a complex column count as two columns.
Fingerprint::Sum Fingerprint::sum_of(const MatrixPiece& piece, std::span<const double> numbers) const {
  const Index width = numbers_per_entry(parts_.dtype);
  require(std::ssize(numbers) == piece.entries() * width, "a piece has its entries");
  const StridedRange& columns = piece.columns;
  const Index down = piece.by_columns ? width : columns.count * width;
  const Index across = piece.by_columns ? piece.rows * width : width;
  Sum sum = {};
  const Index at_once = piece.by_columns ? kColumnsAtOnce : kColumnsAlongRows;
  std::array<std::array<std::uint64_t, kColumnsAlongRows>, 2> s;
  for (Index first = 0, run_start = columns.first, in_run = 0; first < columns.count; first += at_once) {
    const Index count = std::min(at_once, columns.count - first);
    for (Index j = 0; j < count; ++j) {
      for (Index k = 0; k < width; ++k) s[k][j] = weight(column_key_, (run_start + in_run) * width + k);
      if (++in_run == columns.run) in_run = 0, run_start += columns.stride;
    }
    for (Index i = 0; i < piece.rows; ++i) {
      const Wide r = weight(row_key_, piece.first_row + i);
      for (Index k = 0; k < width; ++k) {
        const auto [low, high] =
            weighted_sum(s[k].data(), &numbers[i * down + first * across + k], count, across);
        const Wide upper = high + (low >> 64);
        add_at(sum, 0, r * std::uint64_t(low));
        add_at(sum, 1, r * std::uint64_t(upper));
        add_at(sum, 2, r * std::uint64_t(upper >> 64));
      }
    }
  }
  return sum;
}

void Fingerprint::add(const Sum& terms) {
  for (std::size_t place = 0; place < terms.size(); ++place) add_at(sum_, place, terms[place]);
}

std::string Fingerprint::hex() const {
  return to_hex(sha256(fmt::format("{} {} {}", parts_.n, name_of(parts_.dtype), fmt::join(sum_, " "))));
}

}  // namespace farsolve::client
