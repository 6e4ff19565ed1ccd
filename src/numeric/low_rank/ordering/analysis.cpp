#include "numeric/low_rank/ordering/analysis.hpp"

#include "farsolve/numeric.pb.h"

namespace farsolve::numeric::low_rank {
namespace {

// The rows, or the columns. But for the permutations, S⁻¹ = (C'/C)·Qᴴ·T⁻¹·W·(R'/R).
struct Side {
  Side(const Analysis& analysis, bool rows) : order(rows ? analysis.tiling.rows : analysis.tiling.columns) {
    const auto exponents = rows ? &Scaling::row_exponents : &Scaling::col_exponents;
    for (const Index i : order)
      factors.push_back(
          std::ldexp(1.0, (analysis.balancing.*exponents)[i] - (analysis.scaling.*exponents)[i]));
  }

  const std::vector<Index>& order;
  std::vector<double> factors;
};

using Lifts = std::vector<std::pair<Index, double>>;

// Those that are larger in the tiled matrix than in S, and by how much. Sums alone leave none so.
Lifts lifted_rows(const Analysis& analysis) {
  Lifts lifts;
  for (Index row = 0; row < analysis.tiling.n(); ++row) {
    const int by = analysis.balancing.row_exponents[row] - analysis.scaling.row_exponents[row];
    if (by > 0) lifts.emplace_back(row, std::ldexp(1.0, by));
  }
  return lifts;
}

template <class To, class From>
Matrix<To> converted(View<const From> from) {
  const Matrix<To> to(from.rows, from.cols);
  for (Index j = 0; j < from.cols; ++j)
    std::transform(from.column(j), from.column(j) + from.rows, to.column(j), [](From x) { return To(x); });
  return to;
}

}  // namespace

Buffer Analysis::encode_order() const {
  pb::Untyings message;
  message.set_of_rows(std::string(untying.encode().view()));
  message.set_of_columns(std::string(column_untying.encode().view()));
  return concatenate(std::array{tiling.encode(), Buffer::copy_of(message.SerializeAsString())});
}

void Analysis::decode_order(Index n, const Buffer& bytes) {
  tiling = Tiling::decode(n, bytes);
  pb::Untyings message;
  validate(message.ParseFromArray(bytes.data(), int(bytes.size())), "the untyings arrive whole");
  untying = Untying::decode(tiling, Buffer::copy_of(message.of_rows()));
  column_untying = Untying::decode(tiling, Buffer::copy_of(message.of_columns()));
}

double Analysis::largest_weight() const {
  double largest = 1;
  for (const Untying* each : {&untying, &column_untying}) {
    for (const Tie& tie : each->ties) {
      for (const Complex weight : tie.weights) largest = std::max(largest, modulus(weight));
    }
  }
  return largest;
}

template <Entry E>
std::optional<Ties<E>> Analysis::ties(bool lifted) const {
  const auto lifts = std::make_shared<const Lifts>(lifted ? lifted_rows(*this) : Lifts());
  if (!has_ties() && lifts->empty()) return std::nullopt;
  struct Mixer {
    Side side;
    Untying forth, back = forth.inverse();
  };
  const std::shared_ptr<const Mixer[]> mixers(
      new Mixer[2]{{Side(*this, true), untying}, {Side(*this, false), column_untying}});
  double magnification = largest_weight();
  for (const auto& [row, factor] : *lifts) magnification = std::max(magnification, factor);
  const auto mix = [mixers, lifts](Op op, bool undo, View<E> residuals) {
    const auto& [side, forth, back] = mixers[op != Op::plain];
    (undo ? back : forth).template apply_scattered<E>(side.order, side.factors, residuals);
    for (Index j = 0; op == Op::plain && j < residuals.cols; ++j) {
      for (const auto& [row, factor] : *lifts) residuals(row, j) *= undo ? 1 / factor : factor;
    }
  };
  return Ties<E>{mix, magnification};
}

template <Entry E>
Matrix<E> Analysis::into_tiled(Op op, View<const E> b) const {
  const Side side(*this, op == Op::plain);
  const Matrix<E> y(b.rows, b.cols);
  for (Index j = 0; j < b.cols; ++j) {
    for (Index i = 0; i < b.rows; ++i) y(i, j) = b(side.order[i], j) * side.factors[i];
  }
  (op == Op::plain ? untying : column_untying).apply<E>(Op::plain, 0, y);
  return y;
}

template <Entry E>
Matrix<E> Analysis::out_of_tiled(Op op, Matrix<E> y) const {
  (op == Op::plain ? column_untying : untying).apply<E>(Op::adjoint, 0, y);
  const Side side(*this, op != Op::plain);
  const Matrix<E> x(y.rows, y.cols);
  for (Index j = 0; j < y.cols; ++j) {
    for (Index i = 0; i < y.rows; ++i) x(side.order[i], j) = y(i, j) * side.factors[i];
  }
  return x;
}

template <Entry E, Scalar T>
Matrix<T> Analysis::to_positions(Op op, View<const E> b) const {
  return converted<T, E>(into_tiled<E>(op, b));
}

template <Entry E, Scalar T>
Matrix<E> Analysis::from_positions(Op op, In<T> y) const {
  return out_of_tiled<E>(op, converted<E, T>(y));
}

#define INSTANTIATE(E)                                                                 \
  template std::optional<Ties<E>> Analysis::ties<E>(bool) const;                       \
  template Matrix<E> Analysis::into_tiled<E>(Op, View<const E>) const;                 \
  template Matrix<E> Analysis::out_of_tiled<E>(Op, Matrix<E>) const;                   \
  template Matrix<LowPrecision<E>> Analysis::to_positions<E>(Op, View<const E>) const; \
  template Matrix<E> Analysis::to_positions<E, E>(Op, View<const E>) const;            \
  template Matrix<E> Analysis::from_positions<E, E>(Op, In<E>) const;                  \
  template Matrix<E> Analysis::from_positions<E>(Op, In<LowPrecision<E>>) const;
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric::low_rank
