#include "numeric/low_rank/fine/cross_approximation.hpp"

#include <random>

#include "core/vectorize.hpp"
#include "numeric/low_rank/compression/compression.hpp"
#include "numeric/low_rank/fine/digits.hpp"
#include "numeric/low_rank/fine/interpolation.hpp"
#include "numeric/low_rank/fine/lanes.hpp"

namespace farsolve::numeric::low_rank {
namespace {

constexpr Index kCombinations = 24, kRandomRows = 8, kSuspectRows = 4, kMostChecks = 3;
// Of a line's even share of the allowed error: one with less is not worth a term. A further round costs more
// than a few rows, so the probes propose fainter ones too.
constexpr double kNegligibleRow = 0.5, kNegligibleProbe = 0.2;
// So few rows measure the error only roughly.
constexpr double kSlackOfCheck = 2;

template <class E>
auto numbers_of(View<E> a, Index j) {
  return as_reals(std::span(a.column(j), a.rows));
}

template <Entry E>
double square_of(View<const E> a) {
  double sum = 0;
  for (Index j = 0; j < a.cols; ++j) sum += digits::sum_of_squares(numbers_of(a, j));
  return sum;
}

// With an odd number of cache lines from one column to the next, a row's entries use all of the cache's sets.
template <Entry E>
Matrix<E> with_room(Index rows, Index cols) {
  constexpr Index kInLine = 64 / sizeof(E);
  return {(ceil_div(rows, kInLine) | 1) * kInLine, cols};
}

// line −= factor·pivot, where `turned` is i·pivot. Returns the line's squared norm.
template <Entry E>
FARSOLVE_VECTORIZED double subtract_multiple(std::span<double> line, E factor, const double* pivot,
                                             const double* turned) {
  const double re = std::real(factor), im = std::imag(factor);
  const auto step = [&](std::size_t i, Lanes & squares) __attribute__((always_inline)) {
    Lanes x = *reinterpret_cast<const Lanes*>(&line[i]) - re * *reinterpret_cast<const Lanes*>(pivot + i);
    if constexpr (!std::floating_point<E>) x -= im * *reinterpret_cast<const Lanes*>(turned + i);
    *reinterpret_cast<Lanes*>(&line[i]) = x;
    squares += x * x;
  };
  Lanes a = {}, b = {}, c = {}, d = {};
  std::size_t i = 0;
  for (; i + 16 <= line.size(); i += 16) step(i, a), step(i + 4, b), step(i + 8, c), step(i + 12, d);
  double sum = sum_of_lanes(a, b, c, d);
  for (; i < line.size(); ++i) {
    line[i] -= re * pivot[i];
    if constexpr (!std::floating_point<E>) line[i] -= im * turned[i];
    sum += line[i] * line[i];
  }
  return sum;
}

// Positive doubles are ordered like their bits.
FARSOLVE_VECTORIZED Index place_of_largest(std::span<const double> numbers) {
  constexpr std::int64_t kPlaceBits = 0xfff;
  static_assert(2 * kWidestTile <= kPlaceBits);
  std::int64_t best = 0;
  for (std::int64_t i = 0; i < std::ssize(numbers); ++i)
    best = std::max(best, (magnitude_bits(numbers[i]) & ~kPlaceBits) | i);
  return best & kPlaceBits;
}

FARSOLVE_VECTORIZED void turn(std::span<const double> line, double* __restrict turned) {
  for (std::size_t i = 0; i < line.size(); i += 2) turned[i] = -line[i + 1], turned[i + 1] = line[i];
}

// A complex line is also turned.
template <Entry E>
FARSOLVE_VECTORIZED void divide(std::span<double> line, E by, double* __restrict turned) {
  if constexpr (std::floating_point<E>) {
    for (const double inverse = 1 / by; double& number : line) number *= inverse;
  } else {
    const double square = by.real() * by.real() + by.imag() * by.imag();
    const double re = by.real() / square, im = by.imag() / square;
    turn(line, turned);
    for (std::size_t i = 0; i < line.size(); ++i) line[i] = re * line[i] - im * turned[i];
    turn(line, turned);
  }
}

// Eliminates among the panel's lines, with the longest first, at its largest entry. The pivots' lines move to
// the front, and have 1 there. Returns the places of those entries.
template <Entry E>
std::vector<Index> eliminate(View<E> panel, double negligible, Index most) {
  std::vector<double> squares(panel.cols), turned(std::floating_point<E> ? 0 : 2 * panel.rows);
  for (Index j = 0; j < panel.cols; ++j) squares[j] = digits::sum_of_squares(numbers_of(panel, j));
  std::vector<Index> places;
  for (Index k = 0; k < std::min(panel.cols, most); ++k) {
    const Index longest = std::max_element(squares.begin() + k, squares.end()) - squares.begin();
    if (!(squares[longest] > negligible * negligible) || !std::isnormal(squares[longest])) break;
    const std::span<double> pivot = numbers_of(panel, k);
    if (longest != k) std::ranges::swap_ranges(pivot, numbers_of(panel, longest));
    const Index place = places.emplace_back(place_of_largest(pivot) / kRealsIn<E>);
    divide<E>(pivot, panel(place, k), turned.data());
    panel(place, k) = 1;
    for (Index j = k + 1; j < panel.cols; ++j) {
      squares[j] = subtract_multiple<E>(numbers_of(panel, j), panel(place, j), pivot.data(), turned.data());
      panel(place, j) = 0;
    }
  }
  return places;
}

// A[rows, :]ᵀ
template <Entry E>
Matrix<E> rows_as_columns(View<const E> a, std::span<const Index> rows) {
  const Matrix<E> result(a.cols, std::ssize(rows));
  for (Index j = 0; j < a.cols; ++j) {
    for (Index i = 0; i < result.cols; ++i) result(j, i) = a(rows[i], j);
  }
  return result;
}

template <Entry E>
class Builder {
 public:
  // Yᵀ·Ω, for some columns of Y.
  using Mix = std::function<Matrix<E>(View<const E> y)>;

  // The probes are A·Ω, and become (A − X·Yᵀ)·Ω. Each is about as long as one of A's columns.
  Builder(const Lines<E>& a, const CrossGoal& goal, View<E> probes, Mix mix)
      : a_(a), most_(goal.most_terms), probes_(probes), mix_(std::move(mix)), is_used_(a.height) {
    const Index room = most_ + std::max(probes.cols, kRandomRows + kSuspectRows);
    cross_ = {with_room<E>(a.height, room), with_room<E>(a.width, room), {}, a.height, a.width};
    cross_.norm = cross_.error = measured_error();
    allowed_ = goal.allowed_error(cross_.norm);
  }

  bool is_used(Index row) const { return is_used_[row]; }
  Cross<E> result(bool is_trusted = true) && {
    if (!is_trusted) cross_.error = kInfinity;
    return std::move(cross_);
  }

  // Adds the rows that the probes point at, until they are content. Returns whether they are.
  bool satisfy_probes() {
    while (cross_.error > allowed_ && cross_.rank() < most_) {
      const View<E> scratch = beyond(cross_.x(cross_.rank() + probes_.cols));
      copy<E>(probes_, scratch);
      std::vector<Index> rows = eliminate(scratch, kNegligibleProbe * allowed_ / std::sqrt(a_.width), kAll);
      if (rows.empty()) return false;
      std::ranges::sort(rows);
      // If even those are negligible, one probe has counted for more columns than are like it.
      if (!add(residual_rows(rows))) cross_.error = allowed_;
    }
    return cross_.error <= allowed_;
  }

  // Whether these rows are as good as the probes say. If not, they are added.
  bool check(std::span<const Index> rows) {
    const View<E> panel = residual_rows(rows);
    const double error = std::sqrt(square_of<E>(panel) * double(a_.height) / double(rows.size()));
    if (error <= kSlackOfCheck * allowed_) return true;
    add(panel);
    return false;
  }

 private:
  View<E> beyond(View<E> factor) const { return factor.col_range(cross_.rank(), factor.cols); }
  double measured_error() const {
    return std::sqrt(square_of<E>(probes_) * double(a_.width) / double(probes_.cols));
  }

  // They lie where the next columns of Y will.
  View<E> residual_rows(std::span<const Index> rows) {
    const Index rank = cross_.rank();
    const View<E> panel = beyond(cross_.y(rank + std::ssize(rows)));
    a_.rows(rows, panel);
    if (rank > 0)
      multiply<E>(panel, Accumulation::subtract, cross_.y(rank), rows_as_columns<E>(cross_.x(rank), rows));
    for (const Index row : rows) is_used_[row] = true;
    return panel;
  }

  // Returns whether any row was worth a term.
  bool add(View<E> panel) {
    const Index before = cross_.rank();
    const std::vector<Index> columns =
        eliminate(panel, kNegligibleRow * allowed_ / std::sqrt(a_.height), most_ - before);
    if (columns.empty()) return false;
    const Index after = before + std::ssize(columns);
    const View<E> x = beyond(cross_.x(after)), y = beyond(cross_.y(after));
    a_.columns(columns, x);
    divide_by_unit_upper<E>(cross_.x(after),
                            rows_as_columns<E>(cross_.y(after), columns));  // A[:, J] = X·Y[J, :]ᵀ
    multiply<E>(probes_, Accumulation::subtract, x, mix_(y));
    for (Index k = 0; k < x.cols; ++k)
      cross_.squares.push_back(square_of<E>(x.col_range(k, k + 1)) * square_of<E>(y.col_range(k, k + 1)));
    cross_.error = measured_error();
    return true;
  }

  const Lines<E>& a_;
  const Index most_;
  const View<E> probes_;
  const Mix mix_;
  std::vector<bool> is_used_;  // by row
  Cross<E> cross_;
  double allowed_;
};

// One from each of `count` equal stretches.
std::vector<Index> spread_over(Index size, Index count, std::minstd_rand& random) {
  std::vector<Index> drawn(std::min(count, size));
  for (Index k = 0, all = std::ssize(drawn); k < all; ++k) {
    const Index first = k * size / all, end = (k + 1) * size / all;
    drawn[k] = first + Index(random() % (end - first));
  }
  return drawn;
}

// Entries of variance 1, the same on every machine.
template <Entry E>
const Matrix<E>& combinations() {
  static const Matrix<E> omega = [] {
    std::mt19937_64 random(5);
    const Matrix<E> entries(kWidestTile, kCombinations);
    for (E& entry : entries.buffer().template as<E>())
      entry = std::sqrt(3.0) * 0x1p-63 * double(std::int64_t(random()));
    return entries;
  }();
  return omega;
}

}  // namespace

template <Entry E>
std::optional<Index> Cross<E>::rank_for(double allowed) const {
  if (!(error <= allowed && std::isfinite(allowed))) return std::nullopt;
  Index terms = rank();
  for (double spare = allowed * allowed - error * error; terms > 0 && (spare -= squares[terms - 1]) >= 0;)
    --terms;
  return terms;
}

template <Entry E>
Cross<E> cross_from_samples(const Lines<E>& a, const CrossGoal& goal, Index samples,
                            std::span<const Index> suspects, std::uint64_t seed) {
  std::minstd_rand random(std::uint32_t((seed + 1) * 0x9e3779b97f4a7c15 >> 32));
  const std::vector<Index> sampled = spread_over(a.width, samples, random);
  const Matrix<E> probes = with_room<E>(a.height, std::ssize(sampled));
  a.columns(sampled, probes.row_range(0, a.height));
  Builder<E> builder(a, goal, probes.row_range(0, a.height),
                     [&](View<const E> y) { return rows_as_columns<E>(y, sampled); });
  for (Index checks = 0; builder.satisfy_probes(); ++checks) {
    if (checks == kMostChecks) return std::move(builder).result(false);
    std::vector<Index> rows = spread_over(a.height, kRandomRows, random);
    for (const Index row : suspects) {
      if (std::ssize(rows) < kRandomRows + kSuspectRows && !builder.is_used(row)) rows.push_back(row);
    }
    if (builder.check(rows)) break;
  }
  return std::move(builder).result();
}

template <Entry E>
Cross<E> cross_of(View<const E> a, const CrossGoal& goal) {
  const auto rows = [a](std::span<const Index> which, View<E> out) {
    for (Index j = 0; j < a.cols; ++j) {
      for (Index k = 0; k < out.cols; ++k) out(j, k) = a(which[k], j);
    }
  };
  const auto columns = [a](std::span<const Index> which, View<E> out) {
    for (Index k = 0; k < out.cols; ++k) std::copy_n(a.column(which[k]), a.rows, out.column(k));
  };
  const Lines<E> lines{a.rows, a.cols, rows, columns};
  const auto omega = Matrix<E>::copy_of(combinations<E>().row_range(0, a.cols));
  for (const double factor = 1 / std::sqrt(a.cols); E & entry : omega.buffer().template as<E>())
    entry *= factor;
  const Matrix<E> probes = product<E>(a, omega), omega_transposed = transpose_of<E>(omega);
  Builder<E> builder(lines, goal, probes,
                     [&](View<const E> y) { return transposed<E>(product<E>(omega_transposed, y)); });
  builder.satisfy_probes();
  return std::move(builder).result();
}

#define INSTANTIATE(E)                                                                                      \
  template struct Cross<E>;                                                                                 \
  template Cross<E> cross_from_samples<E>(const Lines<E>&, const CrossGoal&, Index, std::span<const Index>, \
                                          std::uint64_t);                                                   \
  template Cross<E> cross_of<E>(View<const E>, const CrossGoal&);
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric::low_rank
