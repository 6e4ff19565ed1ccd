#include "client/upload/fingerprint.hpp"

#include <bit>
#include <cstring>

#include "core/api/job_id.hpp"

namespace farsolve::client {
namespace {

__extension__ using Wide = unsigned __int128;

constexpr Index kColumnsAtOnce = 256;  // so that a piece by columns is read from the cache

// SplitMix64.
std::uint64_t weight(std::uint64_t key, Index index) {
  std::uint64_t z = key + std::uint64_t(index) * 0x9e3779b97f4a7c15;
  z = (z ^ (z >> 30)) * 0xbf58476d1ce4e5b9;
  z = (z ^ (z >> 27)) * 0x94d049bb133111eb;
  return z ^ (z >> 31);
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
  std::array<std::array<std::uint64_t, kColumnsAtOnce>, 2> s;
  for (Index first = 0, run_start = columns.first, in_run = 0; first < columns.count;
       first += kColumnsAtOnce) {
    const Index count = std::min(kColumnsAtOnce, columns.count - first);
    for (Index j = 0; j < count; ++j) {
      for (Index k = 0; k < width; ++k) s[k][j] = weight(column_key_, (run_start + in_run) * width + k);
      if (++in_run == columns.run) in_run = 0, run_start += columns.stride;
    }
    for (Index i = 0; i < piece.rows; ++i) {
      Wide low = 0;
      std::uint64_t carries = 0;
      for (Index k = 0; k < width; ++k) {
        const double* const row = numbers.data() + i * down + first * across + k;
        for (Index j = 0; j < count; ++j) {
          const Wide term = Wide(s[k][j]) * (std::bit_cast<std::uint64_t>(row[j * across]) + 1);
          carries += (low += term) < term;
        }
      }
      const Wide r = weight(row_key_, piece.first_row + i);
      add_at(sum, 0, r * std::uint64_t(low));
      add_at(sum, 1, r * std::uint64_t(low >> 64));
      add_at(sum, 2, r * carries);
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
