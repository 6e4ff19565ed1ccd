#include "numeric/low_rank/fine/bundle.hpp"

#include <array>
#include <cstring>
#include <numeric>

#include "core/vectorize.hpp"
#include "numeric/low_rank/compression/products.hpp"
#include "numeric/low_rank/fine/lanes.hpp"

// After the mark come the number of rows and those rows. Each tile then has its number of terms, whether it
// has a rest, the runs of x and y for each term x·yᵀ, and the rest's run for each row.
namespace farsolve::numeric::low_rank {
namespace {

using Count = std::uint16_t;
constexpr Index kVectors = 4, kTogether = 4 * kVectors;
// Of the allowed error, for the terms that are left out and for rounding the others.
constexpr double kShareOfEach = 0.7;
// Of the most that a sketch can have. Beyond that, the rest takes fewer bytes than its terms.
constexpr double kMostTerms = 2.0 / 3;
constexpr Index kLeastBits = 3;  // of a number

constexpr std::array<std::uint32_t, 2> kOfLaterRow{digits::kNoRun, 0};

template <class E>
auto numbers_of(View<E> a, Index j) {
  return as_reals(std::span(a.column(j), a.rows));
}

// c = Y·z and Y −= c·zᵀ, for kTogether rows. Leaves the squares of Y's rows.
FARSOLVE_VECTORIZED void project(double* rows, std::span<const double> z, double* c, double* squares) {
  Lanes* const y = reinterpret_cast<Lanes*>(rows);
  Lanes sums[kVectors] = {}, left[kVectors] = {};
  for (std::size_t k = 0; k < z.size(); ++k) {
#pragma GCC unroll 4
    for (Index i = 0; i < kVectors; ++i) sums[i] += y[kVectors * k + i] * z[k];
  }
  for (std::size_t k = 0; k < z.size(); ++k) {
    const double weight = z[k];
#pragma GCC unroll 4
    for (Index i = 0; i < kVectors; ++i) {
      const Lanes rest = y[kVectors * k + i] - sums[i] * weight;
      y[kVectors * k + i] = rest, left[i] += rest * rest;
    }
  }
#pragma GCC unroll 4
  for (Index i = 0; i < kVectors; ++i)
    reinterpret_cast<Lanes*>(c)[i] = sums[i], reinterpret_cast<Lanes*>(squares)[i] = left[i];
}

FARSOLVE_VECTORIZED void find_squares(const double* rows, Index length, double* squares) {
  const Lanes* const y = reinterpret_cast<const Lanes*>(rows);
  Lanes sums[kVectors] = {};
  for (Index k = 0; k < length; ++k) {
#pragma GCC unroll 4
    for (Index i = 0; i < kVectors; ++i) sums[i] += y[kVectors * k + i] * y[kVectors * k + i];
  }
  std::memcpy(squares, sums, sizeof sums);
}

// With a rest, a term pays only if it takes fewer bits than it takes off the rest's numbers. Noise has none
// that do. `left` has the rest's squares, by the number of terms.
Index cheapest_terms(std::span<const double> left, double allowed, Index rows, Index samples) {
  const auto half_bits = [&](Index terms) {
    return 2 * kLeastBits + std::clamp(std::ilogb(left[terms] / allowed), 0, 128);
  };
  std::pair<Index, Index> best{rows * samples * half_bits(0), 0};
  for (Index terms = 1, of_terms = 0; terms < std::ssize(left); ++terms) {
    of_terms += (rows + samples) * half_bits(terms - 1);
    best = std::min(best, {of_terms + rows * samples * half_bits(terms), terms});
  }
  return best.second;
}

template <class Integer>
Integer next(const std::byte*& at) {
  Integer value;
  std::memcpy(&value, std::exchange(at, at + sizeof value), sizeof value);
  return value;
}

template <class Integer>
Index next(const std::byte*& at, const std::byte* end) {
  validate(Bytes(sizeof(Integer)) <= end - at, "a bundle is whole");
  return next<Integer>(at);
}

template <class Integer>
void append(std::vector<std::byte>& bytes, Bytes& size, Integer value) {
  if (std::ssize(bytes) < size + Bytes(sizeof value)) bytes.resize(2 * (size + sizeof value));
  std::memcpy(bytes.data() + std::exchange(size, size + sizeof value), &value, sizeof value);
}

}  // namespace

template <Entry E>
BundleWriter<E>::BundleWriter(const Tiling& tiling, const Order& order, std::span<const Index> positions)
    : rows_(std::ssize(positions)),
      samples_(order.samples),
      allowance_(RunWriter::allowance_for(order, order.tolerance, order.samples,
                                          tiling.width(tiling.block_of(positions[0])))),
      sketch_(Matrix<double>::zeros(kTogether * samples_ * kRealsIn<E>, ceil_div(rows_, kTogether))),
      rest_(sketch_.rows, sketch_.cols),
      left_(rows_, Index(kMostTerms * double(std::min(rows_, samples_)))),
      right_(samples_, left_.cols),
      squares_(rest_.cols * kTogether) {
  const Index first = tiling.starts[tiling.block_of(positions[0])];
  append(bytes_, size_, digits::kNoRun), append(bytes_, size_, std::uint32_t(rows_));
  for (const Index position : positions) append(bytes_, size_, Count(position - first));
}

template <Entry E>
void BundleWriter<E>::set(Index row, const E* samples, Index stride) {
  double* to = &sketch_(row % kTogether, row / kTogether);
  for (Index k = 0; k < samples_; ++k) {
    for (const double number : as_reals(std::span(samples + k * stride, 1)))
      *std::exchange(to, to + kTogether) = number;
  }
}

// Returns the sketch's square.
template <Entry E>
double BundleWriter<E>::begin_terms() {
  std::copy_n(sketch_.data, sketch_.rows * sketch_.cols, rest_.data);
  for (Index group = 0; group < rest_.cols; ++group)
    find_squares(rest_.column(group), samples_ * kRealsIn<E>, &squares_[group * kTogether]);
  return std::accumulate(squares_.begin(), squares_.end(), 0.0);
}

// A step of Gram-Schmidt, with the longest row. Returns the square of what is left.
template <Entry E>
double BundleWriter<E>::take_term(Index term) {
  const Index pivot = std::ranges::max_element(squares_) - squares_.begin();
  const double factor = 1 / std::sqrt(squares_[pivot]);
  const std::span<double> z = numbers_of<E>(right_, term), x = numbers_of<E>(left_, term);
  for (Index k = 0; k < std::ssize(z); ++k)
    z[k] = factor * rest_(k * kTogether + pivot % kTogether, pivot / kTogether);
  // A complex direction is two real ones, z and i·z.
  std::vector<double> turned(kRealsIn<E> == 2 ? z.size() : 0);
  for (std::size_t k = 0; k < turned.size(); k += 2) turned[k] = -z[k + 1], turned[k + 1] = z[k];
  for (Index group = 0, top = 0; top < rows_; ++group, top += kTogether) {
    for (Index part = 0; part < kRealsIn<E>; ++part) {
      double c[kTogether];
      project(rest_.column(group), part == 0 ? z : turned, c, &squares_[top]);
      for (Index i = 0; i < std::min(kTogether, rows_ - top); ++i) x[(top + i) * kRealsIn<E> + part] = c[i];
    }
  }
  return std::accumulate(squares_.begin(), squares_.end(), 0.0);
}

template <Entry E>
void BundleWriter<E>::write(std::span<const double> numbers, double error) {
  if (const Bytes most = size_ + digits::largest_size(std::ssize(numbers)); std::ssize(bytes_) < most)
    bytes_.resize(2 * most);
  size_ = digits::write_tightly(numbers, {error}, bytes_.data() + size_) - bytes_.data();
}

template <Entry E>
void BundleWriter<E>::end_tile() {
  const Index length = samples_ * kRealsIn<E>;
  const double square = begin_terms();
  const bool is_finite = std::isfinite(square);
  const double error = kShareOfEach * std::max(allowance_.absolute * std::sqrt(double(rows_)),
                                               is_finite ? allowance_.relative * std::sqrt(square) : 0);
  std::vector<double> left{square};  // by the number of terms
  while (std::ssize(left) <= left_.cols && left.back() > error * error && std::isnormal(left.back()))
    left.push_back(take_term(std::ssize(left) - 1));
  const bool has_rest = !(left.back() <= error * error);
  const Index terms = has_rest ? cheapest_terms(left, error * error, rows_, samples_) : std::ssize(left) - 1;
  if (terms + 1 < std::ssize(left)) {
    begin_terms();
    for (Index term = 0; term < terms; ++term) take_term(term);
  }
  append(bytes_, size_, Count(terms)), append(bytes_, size_, std::uint8_t(has_rest));
  const double each = error / std::sqrt(double(2 * std::max<Index>(terms, 1)));
  for (Index term = 0; term < terms; ++term) {
    const auto x = numbers_of<E>(left_, term);
    write(x, each), write(numbers_of<E>(right_, term), each / std::sqrt(digits::sum_of_squares(x)));
  }
  std::vector<double> run(has_rest ? length : 0);
  for (Index i = 0; has_rest && i < rows_; ++i) {
    for (Index k = 0; k < length; ++k) run[k] = rest_(k * kTogether + i % kTogether, i / kTogether);
    write(run, error / std::sqrt(double(rows_)));
  }
}

template <Entry E>
std::span<const std::byte> BundleWriter<E>::bytes_of(Index row) const {
  return row == 0 ? std::span<const std::byte>(bytes_).first(size_) : std::as_bytes(std::span(kOfLaterRow));
}

template <Entry E>
SketchRuns<E>::SketchRuns(const Order& order, Index tiles, Index height)
    : samples_(order.samples), is_bundled_(height) {
  for (Index tile = 0; tile < tiles; ++tile) slots_.push_back(order.sketches(tile) ? sketched_++ : -1);
}

template <Entry E>
const std::byte* SketchRuns<E>::take(Index row, const std::byte* at, const std::byte* end) {
  if (const std::byte* after = at;
      end - at >= digits::kHeaderSize && next<std::uint32_t>(after) == digits::kNoRun) {
    const Index count = next<std::uint32_t>(after, end);
    validate(bool(is_bundled_[row]) == (count == 0), "a row is in one bundle");
    return count == 0 ? after : take_bundle(row, count, after, end);
  }
  validate(!is_bundled_[row], "a row that is in a bundle has its mark");
  auto& runs = runs_.emplace_back(row, sketched_).second;
  for (const std::byte*& run : runs) run = std::exchange(at, digits::skip(at, samples_ * kRealsIn<E>, end));
  return at;
}

template <Entry E>
const std::byte* SketchRuns<E>::take_bundle(Index row, Index count, const std::byte* at,
                                            const std::byte* end) {
  Bundle& bundle = bundles_.emplace_back();
  for (Index i = 0; i < count; ++i) {
    const Index member = bundle.rows.emplace_back(next<Count>(at, end));
    validate((i == 0 ? member == row : member > row) && member < std::ssize(is_bundled_) &&
                 !std::exchange(is_bundled_[member], true),
             "a bundle has rows of its own, and stands in the first");
  }
  for (Index slot = 0; slot < sketched_; ++slot) {
    bundle.tiles.push_back(at);
    const Index terms = next<Count>(at, end), has_rest = next<std::uint8_t>(at, end);
    validate(terms <= samples_, "a sketch has no more terms than samples");
    for (Index term = 0; term < terms; ++term)
      at = digits::skip(digits::skip(at, count * kRealsIn<E>, end), samples_ * kRealsIn<E>, end);
    for (Index i = 0; has_rest && i < count; ++i) at = digits::skip(at, samples_ * kRealsIn<E>, end);
  }
  return at;
}

template <Entry E>
void SketchRuns<E>::read(Index tile, View<E> samples) const {
  const Index slot = slots_[tile];
  require(slot >= 0 && samples.rows == samples_, "the tile was sketched");
  for (const auto& [row, runs] : runs_) digits::read(runs[slot], numbers_of(samples, row));
  for (const Bundle& bundle : bundles_) {
    const std::byte* at = bundle.tiles[slot];
    const Index count = std::ssize(bundle.rows), terms = next<Count>(at);
    const bool has_rest = next<std::uint8_t>(at);
    const Matrix<E> left(count, terms), right(samples_, terms);
    for (Index term = 0; term < terms; ++term)
      at = digits::read(digits::read(at, numbers_of<E>(left, term)), numbers_of<E>(right, term));
    const Matrix<E> rows =
        terms > 0 ? product<E>(right, transpose_of<E>(left)) : Matrix<E>::zeros(samples_, count);
    for (Index i = 0; i < count; ++i) {
      E* const to = samples.column(bundle.rows[i]);
      if (!has_rest) {
        std::copy_n(rows.column(i), samples_, to);
        continue;
      }
      at = digits::read(at, numbers_of(samples, bundle.rows[i]));
      for (Index k = 0; k < samples_; ++k) to[k] += rows(k, i);
    }
  }
}

template class BundleWriter<double>;
template class BundleWriter<Complex>;
template class SketchRuns<double>;
template class SketchRuns<Complex>;

}  // namespace farsolve::numeric::low_rank
