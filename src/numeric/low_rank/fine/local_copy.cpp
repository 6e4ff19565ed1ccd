#include "numeric/low_rank/fine/local_copy.hpp"

#include <numeric>

namespace farsolve::numeric::low_rank {
namespace {

constexpr Index kRowsAtOnce = 24;
constexpr Bytes kSharesAtOnce = 512 * kMiB;  // of an adjoint product, which has one for each strip

template <Entry E>
std::vector<Buffer> packed_rows(const LocalMatrix<E>& a, const RowPacker& packer, const Tiling& tiling,
                                Index strip, const StripCompressor<E>& compressor) {
  const RowPacker::Prepared order(compressor.order());
  const auto rows = std::span(tiling.rows).subspan(tiling.starts[strip], tiling.width(strip));
  std::vector<Buffer> packed(rows.size());
  for (Index first = 0, count = 1; first < std::ssize(rows); first += std::exchange(count, 1)) {
    if (!compressor.wants(first)) continue;
    // Neighbouring rows are quicker to make together.
    while (first + count < std::ssize(rows) && count < kRowsAtOnce &&
           rows[first + count] == rows[first] + count && compressor.wants(first + count))
      ++count;
    a.with_rows(rows[first], count, [&](RowBlock<E> block) {
      for (Index i = first; i < first + count; ++i)
        packed[i] =
            packer.pack<E>(order, tiling.starts[strip] + i, compressor.own_tiles(i), block.row(i - first));
    });
  }
  return packed;
}

template <Entry E>
std::vector<Strip> strips_of(const LocalMatrix<E>& a, const Analysis& analysis, Accuracy accuracy) {
  const Tiling& tiling = analysis.tiling;
  const RowPacker packer(analysis, kRealsIn<E>);
  std::vector<Strip> strips(tiling.blocks());
  a.for_each(tiling.blocks(), [&](Index i) {
    StripCompressor<E> compressor(analysis, i, accuracy);
    for (; !compressor.done(); compressor.end_round()) {
      compressor.begin_round(packed_rows(a, packer, tiling, i, compressor));
      for (Index j = 0; j < tiling.blocks(); ++j) compressor.work(j);
    }
    strips[i] = std::move(compressor).result();
  });
  return strips;
}

}  // namespace

template <Entry E>
LocalMatrix<E> LocalMatrix<E>::of(RowBlock<E> a) {
  return {a.n,
          [a](Index first, Index rows, const Use& use) {
            use({a.row(first).data(), rows, a.n});
          },
          [](Index count, const Work& work) {
            for (Index i = 0; i < count; ++i) work(i);
          }};
}

template <Entry E>
LocalCopy<E>::LocalCopy(const LocalMatrix<E>& a, const Analysis& analysis, Accuracy accuracy)
    : LocalCopy(a, analysis, strips_of(a, analysis, accuracy)) {}

template <Entry E>
LocalCopy<E>::LocalCopy(const LocalMatrix<E>& a, const Analysis& analysis, std::vector<Strip> strips)
    : a_(a), tiling_(analysis.tiling), product_(analysis), columns_(tiling_.blocks()) {
  const bool is_fine = std::ranges::count(strips, 0, &Strip::fine_tolerance) == 0;
  std::vector<Index> all(tiling_.blocks());
  std::iota(all.begin(), all.end(), 0);
  for (const Index i : all) {
    for (const Index j : all) columns_[j].push_back(std::move(strips[i].rough[j]));
    if (!is_fine) continue;
    strips_.push_back({{i}, all, std::move(strips[i].fine)});
    fine_tolerance_ = std::max(fine_tolerance_, strips[i].fine_tolerance);
  }
}

template <Entry E>
std::optional<FineCopy<E>> LocalCopy<E>::fine() const {
  if (strips_.empty()) return std::nullopt;
  const auto multiply = [this](Op op, View<const E> y) {
    const Matrix<E> x = product_.before<E>(op, y), z = Matrix<E>::zeros(y.rows, y.cols);
    const auto rows_of = [this](View<E> all, Index i) {
      return all.row_range(tiling_.starts[i], tiling_.starts[i + 1]);
    };
    if (op == Op::plain) {
      a_.for_each(tiling_.blocks(),
                  [&](Index i) { copy<E>(strips_[i].multiply<E>(tiling_, op, x), rows_of(z, i)); });
    }
    const Index at_once = std::max<Index>(1, kSharesAtOnce / std::max<Bytes>(1, z.buffer().size()));
    for (Index first = 0; op == Op::adjoint && first < tiling_.blocks(); first += at_once) {
      std::vector<Matrix<E>> shares(std::min(at_once, tiling_.blocks() - first));
      a_.for_each(std::ssize(shares), [&](Index k) {
        shares[k] = strips_[first + k].multiply<E>(tiling_, op, rows_of(x, first + k));
      });
      for (const Matrix<E>& share : shares)
        std::transform(z.data, z.data + z.rows * z.cols, share.data, z.data, std::plus());
    }
    return std::optional(product_.after<E>(op, z));
  };
  return FineCopy<E>{multiply, kErrorPerTolerance * fine_tolerance_};
}

template <Entry E>
Bytes LocalCopy<E>::fine_size() const {
  return std::transform_reduce(strips_.begin(), strips_.end(), Bytes(0), std::plus(),
                               std::mem_fn(&Patch::size));
}

#define INSTANTIATE(E)            \
  template struct LocalMatrix<E>; \
  template class LocalCopy<E>;
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric::low_rank
