#include "clients/stand_in/piece_product.hpp"

#include <sched.h>

#include <atomic>
#include <thread>

namespace farsolve::stand_in {
namespace {

using namespace numeric;

constexpr Index kMostThreads = 64, kRowsPerTurn = 8 * Tile::kRows, kEntriesPerThread = 1 << 18;

// No more than the real library would take.
Index threads_for(const farsolve_array& a) {
  cpu_set_t cpus;
  Index count = ::sched_getaffinity(0, sizeof cpus, &cpus) == 0 ? CPU_COUNT(&cpus) : 1;
  for (const char* const name : {"OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS"}) {
    const char* const text = std::getenv(name);
    if (text && std::atoi(text) > 0) count = std::min<Index>(count, std::atoi(text));
  }
  return std::clamp<Index>(std::min(count, a.rows * a.cols / kEntriesPerThread), 1, kMostThreads);
}

Tile::Factor split(Wide number) { return {double(number), double(number - double(number))}; }

}  // namespace

template <Scalar T>
PieceProduct<T>::PieceProduct(const Piece& a, Index n, Index most_columns, bool may_use_threads)
    : a_(a),
      n_(n),
      runs_(most_columns * ceil_div(std::max(std::ssize(a.rows), std::ssize(a.cols)), kTerms)),
      tiles_(may_use_threads ? threads_for(a.numbers) : 1) {}

template <Scalar T>
bool PieceProduct<T>::is_in_part(Index o, Index t) const {
  if (way_.part == Part::all) return true;
  const bool is_lower = way_.op == Op::plain ? a_.rows[o] > a_.cols[t] : a_.rows[t] > a_.cols[o];
  return is_lower == (way_.part == Part::lower);
}

template <Scalar T>
auto PieceProduct<T>::entry(Index o, Index t) const -> E {
  const T* const numbers = static_cast<const T*>(a_.numbers.data);
  const Index stride = a_.numbers.col_stride;
  return way_.op == Op::plain ? E(numbers[o + t * stride]) : conjugate(E(numbers[t + o * stride]));
}

template <Scalar T>
void PieceProduct<T>::fill(Run& run, const Sum* x, Index left) const {
  const auto indices = std::span(inner()).subspan(left, std::min(kTerms, std::ssize(inner()) - left));
  Wide largest = 0;
  bool fits = true;
  for (const Index j : indices) largest = std::max(largest, x[j].moduli), fits &= std::isfinite(x[j].moduli);
  run.unit = !fits ? NAN : largest == 0 ? 0 : std::ldexp(Wide(1), std::ilogb(largest));
  if (!(run.unit > 0)) return;
  const Wide scale = 1 / run.unit;
  for (Index t = 0; const Index j : indices) {
    run.parts[0][t] = split(std::real(x[j].value) * scale);
    if constexpr (kIsComplex) run.parts[1][t] = split(x[j].value.imag() * scale);
    const double size = run.moduli[t++].high = double(x[j].moduli * scale);
    if (size < Tile::kLeast && x[j].moduli != 0) run.unit = NAN;
  }
}

// The indices ascend, so two corners show whether the diagonal crosses it.
template <Scalar T>
double PieceProduct<T>::fill(Tile& tile, Place place) const {
  const auto [top, rows, left, terms] = place;
  const int corners = is_in_part(top, left + terms - 1) + is_in_part(top + rows - 1, left);
  if (corners == 0) return 0;
  const auto take = [&](Index i, Index t, E number) {
    tile.real[t][i] = std::real(number);
    if constexpr (kIsComplex) tile.imaginary[t][i] = number.imag();
  };
  const Index stride = a_.numbers.col_stride;
  const T* const numbers = static_cast<const T*>(a_.numbers.data);
  if (corners == 1 || rows < kRows) {
    for (Index t = 0; t < terms; ++t) {
      for (Index i = 0; i < kRows; ++i)
        take(i, t, i < rows && is_in_part(top + i, left + t) ? entry(top + i, left + t) : E());
    }
  } else if (way_.op == Op::plain) {
    for (Index t = 0; t < terms; ++t) {
      const T* __restrict const column = numbers + top + (left + t) * stride;
      for (Index i = 0; i < kRows; ++i) take(i, t, column[i]);
    }
  } else {
    for (Index t = 0; t < terms; ++t) {
      for (Index i = 0; i < kRows; ++i) take(i, t, conjugate(E(numbers[left + t + (top + i) * stride])));
    }
  }
  return tile.normalize(terms, kIsComplex);
}

template <Scalar T>
void PieceProduct<T>::add_tile(const Tile& tile, const Run& run, Wide unit, Place place, Sum* sums) const {
  const auto add_signed = way_.is_rough ? add_terms : add_doubled_terms;
  Tile::Sums real, imaginary, moduli;
  add_terms(tile.moduli, 1, run.moduli.data(), place.terms, moduli);
  add_signed(tile.real, 1, run.parts[0].data(), place.terms, real);
  if constexpr (kIsComplex) {
    add_signed(tile.imaginary, -1, run.parts[1].data(), place.terms, real);
    add_signed(tile.real, 1, run.parts[1].data(), place.terms, imaginary);
    add_signed(tile.imaginary, 1, run.parts[0].data(), place.terms, imaginary);
  }
  for (Index i = 0; i < place.rows; ++i) {
    const auto whole = [&](const Tile::Sums& some) { return (Wide(some.high[i]) + some.low[i]) * unit; };
    Sum& sum = sums[outer()[place.top + i]];
    sum.moduli += moduli.high[i] * unit;
    if constexpr (kIsComplex) {
      sum.value += std::complex(whole(real), whole(imaginary));
    } else {
      sum.value += whole(real);
    }
  }
}

template <Scalar T>
void PieceProduct<T>::add_in_wide(Place place, const Sum* x, Sum* sums) const {
  for (Index o = place.top; o < place.top + place.rows; ++o) {
    Sum sum = sums[outer()[o]];
    for (Index t = place.left; t < place.left + place.terms; ++t) {
      if (!is_in_part(o, t)) continue;
      sum.value += widened(entry(o, t)) * x[inner()[t]].value;
      sum.moduli += modulus(entry(o, t)) * x[inner()[t]].moduli;
    }
    sums[outer()[o]] = sum;
  }
}

template <Scalar T>
void PieceProduct<T>::add_rows(Tile& tile, Index first, const Sum* x, Index columns, Sum* sums) const {
  const Index end = std::min(first + kRowsPerTurn, std::ssize(outer()));
  for (Index left = 0; left < std::ssize(inner()); left += kTerms) {
    const std::span runs(&runs_[left / kTerms * columns], columns);
    if (std::ranges::all_of(runs, [](const Run& run) { return run.unit == 0; })) continue;
    for (Index top = first; top < end; top += kRows) {
      const Place place{top, std::min(kRows, end - top), left, std::min(kTerms, std::ssize(inner()) - left)};
      const double tile_unit = fill(tile, place);
      for (Index k = 0; k < columns; ++k) {
        const Wide unit = tile_unit * runs[k].unit;
        if (std::isnan(unit)) {
          add_in_wide(place, x + k * n_, sums + k * n_);
        } else if (unit > 0) {
          add_tile(tile, runs[k], unit, place, sums + k * n_);
        }
      }
    }
  }
}

// Each row's sum is one thread's, and has the same bits however many there are.
template <Scalar T>
void PieceProduct<T>::add(Way way, const Sum* x, Index columns, Sum* sums) {
  way_ = way;
  for (Index left = 0; left < std::ssize(inner()); left += kTerms) {
    for (Index k = 0; k < columns; ++k) fill(runs_[left / kTerms * columns + k], x + k * n_, left);
  }
  std::atomic<Index> next = 0;
  const auto work = [&](Tile* tile) {
    for (Index top; (top = next.fetch_add(kRowsPerTurn)) < std::ssize(outer());)
      add_rows(*tile, top, x, columns, sums);
  };
  std::array<std::jthread, kMostThreads> threads;
  try {
    for (Index k = 1; k < std::ssize(tiles_); ++k) threads[k] = std::jthread(work, &tiles_[k]);
  } catch (const std::exception&) {
    // Those that have started do it all.
  }
  work(&tiles_[0]);
}

#define INSTANTIATE(T) template class PieceProduct<T>;
FARSOLVE_FOR_EACH_SCALAR(INSTANTIATE)

}  // namespace farsolve::stand_in
