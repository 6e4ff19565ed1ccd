#include "numeric/low_rank/substitution.hpp"

#include "numeric/low_rank/compression/packed_products.hpp"

namespace farsolve::numeric::low_rank {
namespace {

template <Scalar T>
class Substitution {
 public:
  Substitution(const Tiling& tiling, const Panel& panel, View<T> y, Index first_position)
      : tiling_(tiling), panel_(panel), pivots_(panel.lower.pivots()), y_(y), first_(first_position) {}

  // y ← P_k·y, and y_i −= L_ik·y_k
  void lower(const skeleton::ForEach& for_each) const {
    swap_rows();
    const auto displaced = Matrix<T>::zeros(std::ssize(pivots_.displaced), y_.cols);
    subtract_product<T>(displaced, Op::plain, panel_.lower.tiles(), 0, own());
    add_to_rows<T>(y_, pivots_.displaced, displaced, first_);
    for_each(tiling_.blocks() - step() - 1, [&](Index k) {
      subtract_product<T>(block(step() + 1 + k), Op::plain, panel_.lower.tiles(), 1 + k, own());
    });
  }

  // y_k ← A11⁻¹·y_k, and y_i −= U_ik·y_k
  void upper(const skeleton::ForEach& for_each) const {
    divide(Op::plain);
    for_each(step(), [&](Index i) { subtract_product<T>(block(i), Op::plain, panel_.upper, i, own()); });
  }

  // y_k ← A11⁻ᴴ·(y_k − Σ U_ikᴴ·y_i)
  void upper_adjoint() const {
    for (Index i = 0; i < step(); ++i) subtract_product<T>(own(), Op::adjoint, panel_.upper, i, block(i));
    divide(Op::adjoint);
  }

  // y_k −= Σ L_ikᴴ·y_i, and y ← P_k·y
  void lower_adjoint() const {
    subtract_product<T>(own(), Op::adjoint, panel_.lower.tiles(), 0,
                        gather_rows<T>(y_, pivots_.displaced, first_));
    for (Index i = step() + 1; i < tiling_.blocks(); ++i)
      subtract_product<T>(own(), Op::adjoint, panel_.lower.tiles(), i - step(), block(i));
    swap_rows();
  }

 private:
  Index step() const { return pivots_.step; }
  View<T> block(Index i) const {
    return y_.row_range(tiling_.starts[i] - first_, tiling_.starts[i + 1] - first_);
  }
  View<T> own() const { return block(step()); }

  void divide(Op op) const { copy<T>(product<T>(op, panel_.inverse, 0, own()), own()); }

  void swap_rows() const {
    for (Index j = 0; j < y_.cols; ++j) {
      for (std::size_t i = 0; i < pivots_.losers.size(); ++i)
        std::swap(y_(pivots_.losers[i] - first_, j), y_(pivots_.winners[i] - first_, j));
    }
  }

  const Tiling& tiling_;
  const Panel& panel_;
  const Pivots& pivots_;
  const View<T> y_;
  const Index first_;
};

}  // namespace

template <Scalar T>
void substitute(const Tiling& tiling, const Panel& panel, Op op, Sweep sweep, View<T> y, Index first_position,
                const skeleton::ForEach& for_each) {
  const bool lower = uses_lower(op, sweep);
  const Index first = lower ? tiling.starts[panel.step()] : 0;
  const Index end = lower ? tiling.n() : tiling.starts[panel.step() + 1];
  require(first_position <= first && end <= first_position + y.rows, "a sweep has the rows that it needs");
  const Substitution<T> substitution(tiling, panel, y, first_position);
  if (op == Op::plain) return lower ? substitution.lower(for_each) : substitution.upper(for_each);
  lower ? substitution.lower_adjoint() : substitution.upper_adjoint();
}

#define INSTANTIATE(T)                                                                \
  template void substitute<T>(const Tiling&, const Panel&, Op, Sweep, View<T>, Index, \
                              const skeleton::ForEach&);
FARSOLVE_FOR_EACH_SCALAR(INSTANTIATE)

}  // namespace farsolve::numeric::low_rank
