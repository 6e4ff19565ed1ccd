#include "numeric/low_rank/cross/survey.hpp"

#include <numbers>
#include <numeric>

#include "core/vectorize.hpp"
#include "numeric/low_rank/ordering/ordering.hpp"

namespace farsolve::numeric::low_rank {
namespace {

// So many columns are sampled by all blocks alike, so that their scales agree. A block that touches gives so
// many, and a farther one fewer.
constexpr Index kCommonSamples = 192, kNearSamples = 32;
constexpr Index kWholeColumns = 16, kRowsAtOnce = 4096;
// The product of a row's and a column's factor is in range.
constexpr int kMostExponent = 500;

// Any number of the first ones are evenly spread below `size`.
Index spread(Index k, Index size) {
  const double turns = double(k + 1) * std::numbers::phi;
  return Index((turns - std::floor(turns)) * double(size));
}

// Each row is a column of the result.
template <Entry E>
Matrix<E> rows_of(const Fill& fill, std::span<const Index> rows, std::span<const Index> columns) {
  const Matrix<E> entries(std::ssize(columns), std::ssize(rows));
  if (!columns.empty()) fill(rows, columns, entries.buffer().template as<double>());
  return entries;
}

struct Sizes {
  double largest = 0, sum = 0;
};

template <Entry E>
FARSOLVE_VECTORIZED void add_row(const E* row, std::span<const float> weights, Sizes& sizes) {
  constexpr std::size_t kLanes = 16;
  std::int64_t largest[kLanes] = {};
  double sums[kLanes] = {};
  for (std::size_t first = 0; first < weights.size(); first += kLanes) {
    for (std::size_t k = 0, count = std::min(kLanes, weights.size() - first); k < count; ++k) {
      const double size = modulus(row[first + k]);
      largest[k] = std::max(largest[k], magnitude_bits(size)), sums[k] += size * weights[first + k];
    }
  }
  sizes = {std::max(sizes.largest, std::bit_cast<double>(std::ranges::max(largest))),
           std::accumulate(sums, sums + kLanes, sizes.sum)};
}

template <Entry E>
FARSOLVE_VECTORIZED void add_to_columns(std::span<const E> row, double factor, double* __restrict largest,
                                        double* __restrict sums) {
  for (std::size_t j = 0; j < row.size(); ++j) {
    const double size = modulus(row[j]) * factor, so_far = largest[j];
    largest[j] = so_far > size ? so_far : size, sums[j] += size;
  }
}

bool is_moderate(double size) {
  return std::isnormal(size) && std::abs(std::ilogb(size)) < kMostExponent / 2;
}

template <Entry E>
double sum_of_row(const Fill& fill, Index n, Index row) {
  double sum = 0;
  std::vector<Index> columns;
  for (Index first = 0; first < n; first += std::ssize(columns)) {
    columns.resize(std::min(kWholeColumns * kRowsAtOnce, n - first));
    std::iota(columns.begin(), columns.end(), first);
    const Matrix<E> entries = rows_of<E>(fill, {&row, 1}, columns);
    for (Index j = 0; j < entries.rows; ++j) sum += modulus(entries(j, 0));
  }
  return sum;
}

template <Entry E>
Surveyor surveyor_of(RowBlock<E> tile) {
  const auto find_neighbours = [tile](const Scaling& scaling) {
    std::vector<std::byte> records(tile.rows * Neighbours::record_size(kRealsIn<E>));
    NeighbourSearch(scaling).find(0, tile, records);
    Neighbours neighbours(tile.n, kRealsIn<E>);
    neighbours.set(0, records);
    return neighbours;
  };
  const auto measure_columns = [tile](const Scaling& of_rows) {
    ColumnSizes sizes(tile.n);
    sizes.add(tile, std::span(of_rows.row_exponents));
    return sizes;
  };
  return {find_neighbours, measure_columns};
}

void place(const Scaling& of_block, std::span<const Index> unknowns, Scaling& all) {
  for (std::size_t k = 0; k < unknowns.size(); ++k) {
    for (const auto exponents :
         {&Scaling::row_exponents, &Scaling::col_exponents, &Scaling::unmended_row_exponents}) {
      if ((all.*exponents).empty()) continue;
      validate((of_block.*exponents).size() == unknowns.size() &&
                   std::abs((of_block.*exponents)[k]) < kMostExponent,
               "a block has moderate scales");
      (all.*exponents)[unknowns[k]] = (of_block.*exponents)[k];
    }
  }
}

void append(const Untying& of_block, Index first, Untying& all) {
  for (const Tie& tie : of_block.ties) all.ties.push_back({first + tie.first, tie.count, tie.weights});
}

}  // namespace

std::vector<BlockSurvey> plan_surveys(std::span<const Point> points, Index width) {
  if (!are_usable(points, width)) return {};
  std::vector<BlockSurvey> surveys;
  std::vector<Box> boxes;
  for (std::vector<Index>& cluster : clusters_of(points, width))
    boxes.push_back(Box::around(points, cluster)), surveys.push_back({std::move(cluster)});
  const Index blocks = std::ssize(surveys);
  for (Index own = 0; own < blocks; ++own) {
    const double diameter = std::max(boxes[own].diameter(), std::numeric_limits<double>::min());
    for (Index other = 0; other < blocks; ++other) {
      const std::vector<Index>& columns = surveys[other].unknowns;
      const double remoteness = 1 + 2 * boxes[own].distance_to(boxes[other]) / diameter;
      const Index count = std::min(
          std::max(ceil_div(kCommonSamples, blocks), Index(kNearSamples / (remoteness * remoteness))),
          std::ssize(columns));
      for (Index k = 0; k < count && other != own; ++k) {
        surveys[own].samples.push_back(columns[spread(other + k, std::ssize(columns))]);
        surveys[own].weights.push_back(float(columns.size()) / float(count));
      }
    }
  }
  return surveys;
}

template <Entry E>
std::optional<Analysis> analyse_block(const Fill& fill, Index n, const BlockSurvey& survey) {
  const Index m = std::ssize(survey.unknowns);
  const Matrix<E> own = rows_of<E>(fill, survey.unknowns, survey.unknowns),
                  others = rows_of<E>(fill, survey.unknowns, survey.samples);
  const RowBlock<E> tile{own.data, m, m};
  const std::vector<float> ones(m, 1);
  std::vector<double> row_sums, column_maxima(m), column_sums(m);
  std::vector<int> by_largest;
  Scaling balancing;
  for (Index i = 0; i < m; ++i) {
    Sizes row;
    add_row<E>(own.column(i), ones, row), add_row<E>(others.column(i), survey.weights, row);
    if (!is_moderate(row.sum)) return std::nullopt;
    row_sums.push_back(row.sum), by_largest.push_back(-std::ilogb(row.largest));
    add_to_columns<E>(tile.row(i), power_of_two(balancing.row_exponents.emplace_back(-std::ilogb(row.sum))),
                      column_maxima.data(), column_sums.data());
  }
  for (Index j = 0; j < m; ++j) {
    if (!is_moderate(column_maxima[j])) return std::nullopt;
    column_sums[j] *= power_of_two(balancing.col_exponents.emplace_back(-std::ilogb(column_maxima[j])));
  }
  balancing.norm1 = std::ranges::max(column_sums);
  Analysis analysis = analyse_one_block(surveyor_of(tile), std::move(balancing), dense_columns(column_sums));
  analysis.scaling.unmended_row_exponents = std::move(by_largest);
  const Index heaviest = survey.unknowns[std::ranges::max_element(row_sums) - row_sums.begin()];
  const double sum = sum_of_row<E>(fill, n, heaviest);
  if (!is_moderate(sum)) return std::nullopt;
  analysis.scaling.set_norm_inf(sum);
  return analysis;
}

Analysis join_blocks(std::span<const BlockSurvey> surveys, std::span<const Analysis> blocks) {
  Index n = 0;
  for (const BlockSurvey& survey : surveys) n += std::ssize(survey.unknowns);
  const std::vector<int> zeros(n);
  Analysis all{
      {.row_exponents = zeros, .col_exponents = zeros, .unmended_row_exponents = zeros, .estimated = true},
      {zeros, zeros},
      {.starts = {0}}};
  Wide norm_inf = 0;
  for (std::size_t k = 0; k < surveys.size(); ++k) {
    const std::vector<Index>& unknowns = surveys[k].unknowns;
    const Analysis& block = blocks[k];
    place(block.scaling, unknowns, all.scaling), place(block.balancing, unknowns, all.balancing);
    append(block.untying, all.tiling.n(), all.untying);
    append(block.column_untying, all.tiling.n(), all.column_untying);
    for (const Index row : block.tiling.rows) all.tiling.rows.push_back(unknowns[row]);
    for (const Index column : block.tiling.columns) all.tiling.columns.push_back(unknowns[column]);
    all.tiling.starts.push_back(all.tiling.n());
    all.scaling.norm1 = std::max(all.scaling.norm1, block.scaling.norm1);
    norm_inf =
        std::max(norm_inf, block.scaling.norm_inf * wide_power_of_two(block.scaling.norm_inf_exponent));
  }
  all.scaling.set_norm_inf(norm_inf);
  return all;
}

template <Entry E>
double estimate_norm1(const Fill& fill, const Scaling& scaling) {
  const Index n = std::ssize(scaling.row_exponents);
  std::vector<Index> columns(kWholeColumns), rows;
  for (Index k = 0; k < kWholeColumns; ++k) columns[k] = spread(k, n);
  std::vector<double> maxima(kWholeColumns), sums(kWholeColumns);
  for (Index first = 0; first < n; first += kRowsAtOnce) {
    rows.resize(std::min(kRowsAtOnce, n - first));
    std::iota(rows.begin(), rows.end(), first);
    const Matrix<E> entries = rows_of<E>(fill, rows, columns);
    for (const Index row : rows) {
      add_to_columns<E>({entries.column(row - first), kWholeColumns},
                        power_of_two(scaling.row_exponents[row]), maxima.data(), sums.data());
    }
  }
  double norm = scaling.norm1;
  for (Index k = 0; k < kWholeColumns; ++k)
    norm = std::max(norm, std::ldexp(sums[k], scaling.col_exponents[columns[k]]));
  return norm;
}

#define INSTANTIATE(E)                                                                       \
  template std::optional<Analysis> analyse_block<E>(const Fill&, Index, const BlockSurvey&); \
  template double estimate_norm1<E>(const Fill&, const Scaling&);
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric::low_rank
