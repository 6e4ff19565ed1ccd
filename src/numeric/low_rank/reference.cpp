#include "numeric/low_rank/reference.hpp"

#include "numeric/low_rank/cross/cross_strip.hpp"
#include "numeric/low_rank/ordering/lifting.hpp"
#include "numeric/low_rank/ordering/ordering.hpp"
#include "numeric/system/adjoint_products.hpp"
#include "numeric/system/doubled_products.hpp"

namespace farsolve::numeric::low_rank {
namespace {

constexpr Index kRowsAtOnce = 24, kMostParts = 64;

// Calls use(part, first_row, rows) for all rows. The calls for one part come one after another.
template <Entry E>
void pass_over(const LocalMatrix<E>& a, const auto& use) {
  const Index blocks = ceil_div(a.n, kRowsAtOnce), parts = std::min(blocks, kMostParts);
  a.for_each(parts, [&](Index part) {
    for (Index first = part * kRowsAtOnce; first < a.n; first += parts * kRowsAtOnce)
      a.with_rows(first, std::min(kRowsAtOnce, a.n - first),
                  [&](RowBlock<E> rows) { use(part, first, rows); });
  });
}

template <Entry E>
Surveyor surveyor_of(const LocalMatrix<E>& a) {
  const auto find_neighbours = [&a](const Scaling& scaling) {
    const NeighbourSearch search(scaling);
    Neighbours neighbours(a.n, kRealsIn<E>);
    pass_over(a, [&](Index, Index first, RowBlock<E> block) {
      std::vector<std::byte> records(block.rows * Neighbours::record_size(kRealsIn<E>));
      search.find(first, block, records);
      neighbours.set(first, records);
    });
    return neighbours;
  };
  const auto measure_columns = [&a](const Scaling& of_rows) {
    std::vector sizes(kMostParts, ColumnSizes(a.n));
    pass_over(a, [&](Index part, Index first, RowBlock<E> block) {
      sizes[part].add(block, std::span(of_rows.row_exponents).subspan(first, block.rows));
    });
    for (Index part = 1; part < kMostParts; ++part) sizes[0].add(sizes[part]);
    return sizes[0];
  };
  return {.find_neighbours = find_neighbours, .measure_columns = measure_columns, .strips = a.strips};
}

}  // namespace

template <Entry E>
std::vector<Strip> strips_of(const LocalMatrix<E>& a, const LocalModel& model, const Analysis& analysis,
                             Accuracy accuracy) {
  std::vector<Strip> strips(analysis.tiling.blocks());
  a.for_each(std::ssize(strips), [&](Index i) {
    CrossStrip<E> strip(analysis, model.points, i, accuracy);
    strip.begin(model.fill);
    for (Index j = 0; j < std::ssize(strips); ++j) strip.work(model.fill, j);
    strips[i] = std::move(strip).result();
  });
  return strips;
}

template <Entry E, Scalar T>
ReferenceLu<E, T>::ReferenceLu(LocalMatrix<E> a, Analysis analysis, Accuracy accuracy, Index levels)
    : a_(std::move(a)),
      analysis_(std::move(analysis)),
      copy_(a_, analysis_, accuracy),
      factors_(analysis_.tiling, copy_.take_columns(), skeleton::options_for(accuracy, levels), a_.for_each) {
}

template <Entry E, Scalar T>
ReferenceLu<E, T>::ReferenceLu(LocalMatrix<E> a, const LocalModel& model, Analysis analysis,
                               Accuracy accuracy, Index levels)
    : a_(std::move(a)),
      analysis_(std::move(analysis)),
      copy_(a_, analysis_, strips_of(a_, model, analysis_, accuracy)),
      factors_(analysis_.tiling, copy_.take_columns(), skeleton::options_for(accuracy, levels), a_.for_each) {
}

template <Entry E, Scalar T>
Matrix<E> ReferenceLu<E, T>::solve(Op op, View<const E> b) const {
  const Matrix<T> y = analysis_.to_positions<E, T>(op, b);
  factors_.solve(op, y);
  return analysis_.from_positions<E, T>(op, y);
}

template <Entry E, Scalar T>
RemoteSystem<E> ReferenceLu<E, T>::as_system() const {
  const auto multiply = [this](View<const E> x, Summation summation) {
    const auto products = Products<E>::zeros(a_.n, x.cols, summation);
    pass_over(a_, [&](Index, Index first, RowBlock<E> block) {
      multiply_rows_into<E>(analysis_.scaling, {first, block}, x, products, first);
    });
    return products;
  };
  const auto multiply_adjoint = [this](View<const E> y) {
    AdjointProducts<E> products(analysis_.scaling, y, Summation::working);
    for (Index first = 0; first < a_.n; first += kRowsAtOnce)
      a_.with_rows(first, std::min(kRowsAtOnce, a_.n - first), [&](RowBlock<E> rows) {
        products.add_rows({0, a_.n}, first, rows);
      });
    return products.sums().signed_sum;
  };
  return {.scaling = analysis_.scaling,
          .factor_roundoff = std::numeric_limits<RealOf<T>>::epsilon() / 2,
          .solve = [this](Op op, View<const E> b) { return solve(op, b); },
          .multiply = multiply,
          .rough = true,
          .fine = copy_.fine(),
          .ties = analysis_.ties<E>(std::same_as<T, E>),
          .multiply_adjoint = multiply_adjoint};
}

template <Entry E>
Analysis analyse(const LocalMatrix<E>& a, Index width) {
  std::vector by_largest(kMostParts, Equilibration(a.n)),
      by_sum(kMostParts, Equilibration(a.n, RowNorm::sum));
  pass_over(a, [&](Index part, Index first, RowBlock<E> block) {
    by_largest[part].add(first, block), by_sum[part].add(first, block);
  });
  for (Index part = 1; part < kMostParts; ++part)
    by_largest[0].add(by_largest[part]), by_sum[0].add(by_sum[part]);
  return analyse(surveyor_of(a), by_largest[0].scaling(), by_sum[0], width);
}

template <Entry E>
Analysis analyse(const LocalMatrix<E>& a, Index width, const TransposedScaling& scaling) {
  return analyse(surveyor_of(a), scaling, width);
}

template <Entry E>
void lift(const LocalMatrix<E>& a, Analysis& analysis) {
  lift(surveyor_of(a), analysis);
}

template <Entry E>
std::optional<Analysis> analyse(const LocalModel& model, Index width) {
  const std::vector<BlockSurvey> surveys = plan_surveys(model.points, width);
  if (surveys.empty()) return std::nullopt;
  std::vector<Analysis> blocks;
  for (const BlockSurvey& survey : surveys) {
    auto block = analyse_block<E>(model.fill, std::ssize(model.points), survey);
    if (!block) return std::nullopt;
    blocks.push_back(std::move(*block));
  }
  Analysis analysis = join_blocks(surveys, blocks);
  analysis.scaling.norm1 = estimate_norm1<E>(model.fill, analysis.scaling);
  return analysis;
}

#define INSTANTIATE(E)                                                                             \
  template std::optional<Analysis> analyse<E>(const LocalModel&, Index);                           \
  template Analysis analyse(const LocalMatrix<E>&, Index, const TransposedScaling&);               \
  template std::vector<Strip> strips_of(const LocalMatrix<E>&, const LocalModel&, const Analysis&, \
                                        Accuracy);                                                 \
  template class ReferenceLu<E>;                                                                   \
  template class ReferenceLu<E, E>;                                                                \
  template void lift(const LocalMatrix<E>&, Analysis&);                                            \
  template Analysis analyse<E>(const LocalMatrix<E>&, Index);
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric::low_rank
