#include "client/upload/fingerprint.hpp"

#include <cstring>

#include "client/rows/array_view.hpp"
#include "core/api/job_id.hpp"

namespace farsolve::client {
namespace {

using Word = std::uint64_t;

// Numbers of a piece by columns, which are turned into rows in the cache.
constexpr Index kTurnedAtOnce = 16384;

// SplitMix64.
Word weight(Word key, Index index) {
  Word z = key + Word(index) * 0x9e3779b97f4a7c15;
  z = (z ^ (z >> 30)) * 0xbf58476d1ce4e5b9;
  z = (z ^ (z >> 27)) * 0x94d049bb133111eb;
  return z ^ (z >> 31);
}

}  // namespace

Fingerprint::Fingerprint(const std::string& job_id, MatrixParts parts) : parts_(parts) {
  const Digest key = sha256(own_id(job_id));
  std::memcpy(&row_key_, key.data(), sizeof row_key_);
  std::memcpy(&column_key_, key.data() + sizeof row_key_, sizeof column_key_);
}

// The real and imaginary parts of a complex column count as two columns.
const LineWeights& Fingerprint::column_weights() const {
  std::call_once(has_weights_, [&] {
    column_weights_.resize(parts_.n * numbers_per_entry(parts_.dtype));
    for (Index j = 0; Word & s : column_weights_) s = weight(column_key_, j++);
  });
  return column_weights_;
}

void Fingerprint::add_terms(Sum& sum, Index first, std::span<const double> numbers) const {
  const LineWeights& s = column_weights();
  for (Index at = first * numbers_per_entry(parts_.dtype), count; !numbers.empty(); at += count) {
    const Index place = at % std::ssize(s);
    count = std::min(std::ssize(numbers), std::ssize(s) - place);
    add_line(sum, weight(row_key_, at / std::ssize(s)), &s[place], numbers.data(), count);
    numbers = numbers.subspan(count);
  }
}

LineWeights Fingerprint::weights_of(std::span<const Index> cols) const {
  const Index width = numbers_per_entry(parts_.dtype);
  LineWeights weights(cols.size() * width);
  for (Word* next = weights.data(); const Index j : cols) {
    for (Index part = 0; part < width; ++part) *next++ = weight(column_key_, j * width + part);
  }
  return weights;
}

void Fingerprint::add_row(Sum& sum, Index row, const LineWeights& of_cols, const double* numbers) const {
  add_line(sum, weight(row_key_, row), of_cols.data(), numbers, std::ssize(of_cols));
}

Fingerprint::Sum Fingerprint::sum_of(const MatrixPiece& piece, std::span<const double> numbers) const {
  const Index width = numbers_per_entry(parts_.dtype), length = piece.columns.count * width;
  require(std::ssize(numbers) == piece.entries() * width && piece.rows * width <= kTurnedAtOnce,
          "a piece has its entries, and the rows of one part");
  std::vector<Word> s(length);
  for (Index j = 0, count; j < piece.columns.count; j += count) {
    count = std::min(piece.columns.run, piece.columns.count - j);
    std::copy_n(&column_weights()[piece.columns[j] * width], count * width, &s[j * width]);
  }
  const ArrayView entries{const_cast<double*>(numbers.data()),
                          parts_.dtype,
                          piece.rows,
                          piece.columns.count,
                          piece.by_columns ? 1 : piece.columns.count,
                          piece.by_columns ? piece.rows : 1};
  Sum sum = {};
  std::vector<double> turned(piece.by_columns ? std::min(kTurnedAtOnce, std::ssize(numbers)) : 0);
  const Index at_once = piece.by_columns ? kTurnedAtOnce / width / piece.rows : piece.columns.count;
  for (Index first = 0; first < entries.cols; first += at_once) {
    const ArrayView some = entries.some_columns(first, std::min(at_once, entries.cols - first));
    if (piece.by_columns) some.pack(turned.data());
    for (Index i = 0; i < piece.rows; ++i) {
      add_line(sum, weight(row_key_, piece.first_row + i), &s[first * width],
               piece.by_columns ? &turned[i * some.cols * width] : some.at(i, 0), some.cols * width);
    }
  }
  return sum;
}

void Fingerprint::add(const Sum& terms) { add_sum(sum_, terms); }

std::string Fingerprint::hex() const {
  return to_hex(sha256(fmt::format("{} {} {}", parts_.n, name_of(parts_.dtype), fmt::join(sum_, " "))));
}

}  // namespace farsolve::client
