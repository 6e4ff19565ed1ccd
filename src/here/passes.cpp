#include "here/passes.hpp"

#include <deque>

#include "core/api/parts.hpp"
#include "numeric/last_digits.hpp"
#include "numeric/system/adjoint_products.hpp"
#include "numeric/system/doubled_products.hpp"

namespace farsolve::here {
namespace {

using numeric::Products;
using numeric::RowBlock;
using numeric::Scaling;

// So few stay in the cache after they are read. A product with many columns needs more to be quick.
constexpr Index kFewRows = 12, kManyRows = 96;
// Lanes that keep nothing cost nothing, and so many even out the threads' paces.
constexpr Index kLanesPerThread = 8;
constexpr Bytes kAdjointSumsBytes = 512 * kMiB;
constexpr Index kVectorsPerAdjointSum = 3;

Index height_for(Index columns) { return columns <= numeric::kFewColumns ? kFewRows : kManyRows; }

template <numeric::Entry E>
void for_each_block(const Rows<E>& rows, Index height, const std::function<void(Index, RowBlock<E>)>& use) {
  rows.pass(kLanesPerThread * rows.pool().threads(), height,
            [&](Index, Index first, RowBlock<E> block) { use(first, block); });
}

// For sums over the rows, of which each lane has its own.
template <numeric::Entry E>
Index summing_lanes(const Rows<E>& rows) {
  return std::min(rows.pool().threads(), ceil_div(rows.n(), kManyRows));
}

}  // namespace

template <numeric::Entry E>
Survey Passes<E>::survey() const {
  const Index n = rows.n();
  const MatrixParts parts{n, std::floating_point<E> ? pb::FLOAT64 : pb::COMPLEX128};
  std::vector<Survey> lanes(summing_lanes(rows), Survey{numeric::Equilibrations(n)});
  rows.pass(std::ssize(lanes), parts.rows_per_part(), [&](Index lane, Index first, RowBlock<E> part) {
    Survey& seen = lanes[lane];
    for (Index i = 0; i < part.rows; ++i) {
      const auto row = numeric::as_reals(part.row(i));
      check_finite("A", n, (first + i) * n, row, parts.dtype).value();
      seen.checksum += checksum(client::bytes_of(row), first + i);
    }
    seen.equilibrations.add(first, part);
    seen.looks_rounded =
        seen.looks_rounded || numeric::looks_rounded(numeric::as_reals(std::span(part.data, part.rows * n)));
  });
  Survey& all = lanes[0];
  for (const Survey& seen : std::span(lanes).subspan(1)) {
    all.equilibrations.add(seen.equilibrations);
    all.looks_rounded |= seen.looks_rounded, all.checksum += seen.checksum;
  }
  return std::move(all);
}

template <numeric::Entry E>
numeric::ScalingPasses Passes<E>::for_scaling() const {
  const auto measure_columns = [&rows = rows](const Scaling& of_rows) {
    std::vector lanes(summing_lanes(rows), numeric::ColumnSizes(rows.n()));
    const std::span exponents(of_rows.row_exponents);
    rows.pass(std::ssize(lanes), kFewRows, [&](Index lane, Index first, RowBlock<E> block) {
      lanes[lane].add(block, exponents.empty() ? exponents : exponents.subspan(first, block.rows));
    });
    for (const numeric::ColumnSizes& sizes : std::span(lanes).subspan(1)) lanes[0].add(sizes);
    return lanes[0];
  };
  const auto measure_rows = [&rows = rows](const Scaling& of_columns) {
    std::vector<numeric::RowSize> sizes(rows.n());
    for_each_block<E>(rows, kFewRows, [&](Index first, RowBlock<E> block) {
      numeric::measure_rows(of_columns, block, std::span(sizes).subspan(first, block.rows));
    });
    return sizes;
  };
  return {measure_columns, measure_rows};
}

template <numeric::Entry E>
numeric::low_rank::Surveyor Passes<E>::for_ordering() const {
  using numeric::low_rank::Neighbours;
  const auto find_neighbours = [&rows = rows](const Scaling& scaling) {
    const numeric::low_rank::NeighbourSearch search(scaling);
    const Bytes size = Neighbours::record_size(numeric::kRealsIn<E>);
    std::vector<std::byte> records(rows.n() * size);
    for_each_block<E>(rows, kFewRows, [&](Index first, RowBlock<E> block) {
      search.find(first, block, std::span(records).subspan(first * size, block.rows * size));
    });
    Neighbours neighbours(rows.n(), numeric::kRealsIn<E>);
    neighbours.set(0, records);
    return neighbours;
  };
  return {find_neighbours, for_scaling().measure_columns};
}

template <numeric::Entry E>
Products<E> Passes<E>::multiply(const Scaling& scaling, numeric::View<const E> x,
                                numeric::Summation summation) const {
  const auto products = Products<E>::zeros(rows.n(), x.cols, summation);
  for_each_block<E>(rows, height_for(x.cols), [&](Index first, RowBlock<E> block) {
    numeric::multiply_rows_into<E>(scaling, {first, block}, x, products, first);
  });
  return products;
}

template <numeric::Entry E>
Products<E> Passes<E>::multiply_adjoint(const Scaling& scaling, numeric::View<const E> y,
                                        numeric::Summation summation) const {
  const Bytes each = kVectorsPerAdjointSum * y.rows * std::max<Index>(y.cols, 1) * Bytes(sizeof(E));
  std::deque<numeric::AdjointProducts<E>> lanes;
  for (Index left = std::clamp<Index>(kAdjointSumsBytes / each, 1, summing_lanes(rows)); left > 0; --left)
    lanes.emplace_back(scaling, y, summation);
  // Threads that have no lane take some of another's columns.
  const Index n = rows.n(), width = ceil_div(n, rows.pool().threads() / std::ssize(lanes));
  rows.pass(std::ssize(lanes), height_for(y.cols), [&](Index lane, Index first, RowBlock<E> block) {
    rows.pool().for_each(ceil_div(n, width), [&](Index k) {
      lanes[lane].add_rows({k * width, std::min(n, (k + 1) * width)}, first, block);
    });
  });
  std::vector<Products<E>> shares;
  for (const auto& lane : lanes) shares.push_back(lane.sums());
  return numeric::sum_of<E>(shares);
}

template struct Passes<double>;
template struct Passes<numeric::Complex>;

}  // namespace farsolve::here
