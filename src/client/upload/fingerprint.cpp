#include "client/upload/fingerprint.hpp"

#include <cstring>

#include "client/rows/array_view.hpp"
#include "client/rows/word_lanes.hpp"
#include "core/api/job_id.hpp"

namespace farsolve::client {
namespace {

__extension__ using Wide = unsigned __int128;

// Numbers of a piece by columns, which are turned into rows in the cache.
constexpr Index kTurnedAtOnce = 16384;

// SplitMix64.
Word weight(Word key, Index index) {
  Word z = key + Word(index) * 0x9e3779b97f4a7c15;
  z = (z ^ (z >> 30)) * 0xbf58476d1ce4e5b9;
  z = (z ^ (z >> 27)) * 0x94d049bb133111eb;
  return z ^ (z >> 31);
}

// sum += term · 2^(64 · place), where the term is at most a product of two words.
void add_at(Fingerprint::Sum& sum, std::size_t place, Wide term) {
  for (; term != 0 && place < sum.size(); ++place, term >>= 64)
    sum[place] = std::uint64_t(term += sum[place]);
}

// sum += outer · Σ weights[k] · (bits(numbers[k]) + 1), for fewer than 2^32 numbers. A vector multiplies
// halves of words. Each sum of such products is known modulo 2^64, and that of their upper halves gives the
// rest.
void add_line(Fingerprint::Sum& sum, Word outer, const Word* weights, const double* numbers, Index count) {
  Word wrapped[4] = {}, upper[4] = {};
  in_word_lanes(count, [&]<class Words>(Index first, Index end) {
    Words wrapped_here[4] = {}, upper_here[4] = {}, x, w, product;
    for (Index k = first; k < end; k += kLanesOf<Words>) {
      load(x, numbers + k), load(w, weights + k);
      x += 1;
#pragma GCC unroll 4
      for (int p = 0; p < 4; ++p) {
        multiply_halves(product, x >> p / 2 * 32, w >> p % 2 * 32);
        wrapped_here[p] += product, upper_here[p] += product >> 32;
      }
    }
#pragma GCC unroll 4
    for (int p = 0; p < 4; ++p)
      wrapped[p] += sum_of_lanes(wrapped_here[p]), upper[p] += sum_of_lanes(upper_here[p]);
  });
  const auto lower = [&](int p) { return Wide(wrapped[p] - (upper[p] << 32)); };
  const Wide low = lower(0) + ((upper[0] + lower(1) + lower(2)) << 32);
  const Wide high = (low >> 64) + upper[1] + upper[2] + lower(3) + (Wide(upper[3]) << 32);
  add_at(sum, 0, Wide(outer) * Word(low));
  add_at(sum, 1, Wide(outer) * Word(high));
  add_at(sum, 2, Wide(outer) * Word(high >> 64));
}

}  // namespace

Fingerprint::Fingerprint(const std::string& job_id, MatrixParts parts) : parts_(parts) {
  const Digest key = sha256(own_id(job_id));
  std::memcpy(&row_key_, key.data(), sizeof row_key_);
  std::memcpy(&column_key_, key.data() + sizeof row_key_, sizeof column_key_);
}

// The real and imaginary parts of a complex column count as two columns.
const std::vector<Word>& Fingerprint::column_weights() const {
  std::call_once(has_weights_, [&] {
    column_weights_.resize(parts_.n * numbers_per_entry(parts_.dtype));
    for (Index j = 0; Word & s : column_weights_) s = weight(column_key_, j++);
  });
  return column_weights_;
}

void Fingerprint::add_terms(Sum& sum, Index first, std::span<const double> numbers) const {
  const std::vector<Word>& s = column_weights();
  for (Index at = first * numbers_per_entry(parts_.dtype), count; !numbers.empty(); at += count) {
    const Index place = at % std::ssize(s);
    count = std::min(std::ssize(numbers), std::ssize(s) - place);
    add_line(sum, weight(row_key_, at / std::ssize(s)), &s[place], numbers.data(), count);
    numbers = numbers.subspan(count);
  }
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

void Fingerprint::add(const Sum& terms) {
  for (std::size_t place = 0; place < terms.size(); ++place) add_at(sum_, place, terms[place]);
}

std::string Fingerprint::hex() const {
  return to_hex(sha256(fmt::format("{} {} {}", parts_.n, name_of(parts_.dtype), fmt::join(sum_, " "))));
}

}  // namespace farsolve::client
