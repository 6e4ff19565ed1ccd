#include "clients/stand_in/team_matrix.hpp"

namespace farsolve::stand_in {
namespace {

using namespace numeric;

Wide add(Wide a, Wide b) { return a + b; }
Wide larger(Wide a, Wide b) { return std::max(a, b); }
Op then(Op first, Op second) { return first == second ? Op::plain : Op::adjoint; }

}  // namespace

template <Scalar T>
TeamMatrix<T>::TeamMatrix(const RealLu& lu, Holds holds, Index loads)
    : lu_(lu),
      holds_(holds),
      width_(std::clamp<Index>(loads, RealLu::kFewestColumns, RealLu::kColumns)),
      block_(n_ * width_),
      next_(block_) {}

template <Scalar T>
View<T> TeamMatrix<T>::view(const Piece& piece) {
  const farsolve_array& a = piece.numbers;
  return {static_cast<T*>(a.data), a.rows, a.cols, a.col_stride};
}

template <Scalar T>
void TeamMatrix<T>::broadcast(Index columns) {
  lu_.team.broadcast(reinterpret_cast<double*>(block_.data()),
                     int(n_ * columns * (sizeof(Sum) / sizeof(double))));
}

template <Scalar T>
void TeamMatrix<T>::fold(Index columns, Team::Fold how) {
  lu_.team.fold_at_root({reinterpret_cast<Wide*>(block_.data()), n_ * columns * (sizeof(Sum) / sizeof(Wide))},
                        how);
}

// The block's columns are the piece's from `first` on, in this and the next.
template <Scalar T>
void TeamMatrix<T>::put(Index first, Index columns, const Piece& piece) const {
  const View<T> a = view(piece);
  for (Index j = 0; j < a.cols; ++j) {
    const Index k = piece.cols[j] - first;
    for (Index i = 0; k >= 0 && k < columns && i < a.rows; ++i)
      a(i, j) = T(block_[k * n_ + piece.rows[i]].value);
  }
}

template <Scalar T>
void TeamMatrix<T>::get(const Piece& piece, Index first, Index columns) {
  const View<T> a = view(piece);
  std::fill_n(block_.begin(), n_ * columns, Sum());
  for (Index j = 0; j < a.cols; ++j) {
    const Index k = piece.cols[j] - first;
    for (Index i = 0; k >= 0 && k < columns && i < a.rows; ++i)
      block_[k * n_ + piece.rows[i]].value = a(i, j);
  }
  fold(columns, add);
}

template <Scalar T>
void TeamMatrix<T>::read(const Piece& b, Index first, Index columns, View<E> into) {
  for (Index done = 0; done < columns; done += width_) {
    get(b, first + done, std::min(width_, columns - done));
    const View<E> some = into.clipped(0, done, n_, std::min(width_, columns - done));
    for (Index at = 0; at < n_ * some.cols; ++at) some(at % n_, at / n_) = E(block_[at].value);
  }
}

template <Scalar T>
void TeamMatrix<T>::write(View<const E> x, Index first, Index columns, const Piece& b) {
  for (Index done = 0; done < columns; done += width_) {
    const Index count = std::min(width_, columns - done);
    for (Index at = 0; lu_.team.is_root() && at < n_ * count; ++at)
      block_[at].value = x(at % n_, done + at / n_);
    broadcast(count), put(first + done, count, b);
  }
}

// The same as Equilibration's, which needs whole rows.
template <Scalar T>
Scaling TeamMatrix<T>::scaling(Op op) {
  const View<T> a = view(lu_.a);
  Scaling scaling{std::vector<int>(n_), std::vector<int>(n_)};
  // Finds the exponents of the rows of op(A), or of the columns of R·op(A). Returns their sums of moduli.
  const auto measure = [&](bool of_rows, std::vector<int>& exponents) {
    std::vector<Wide> scales(n_, 1), sums(n_);
    if (!of_rows) std::ranges::transform(scaling.row_exponents, scales.begin(), wide_power_of_two);
    std::ranges::fill(block_, Sum());
    for (Index j = 0; j < a.cols; ++j) {
      for (Index i = 0; i < a.rows; ++i) {
        Index line = lu_.a.rows[i], other = lu_.a.cols[j];
        if (of_rows != (op == Op::plain)) std::swap(line, other);
        const Wide size = std::max(std::abs(std::real(a(i, j))), std::abs(std::imag(a(i, j))));
        block_[line].moduli = std::max(block_[line].moduli, size * scales[other]);
        sums[line] += modulus(Value(a(i, j))) * scales[other];
      }
    }
    fold(1, larger), broadcast(1), lu_.team.fold_at_root(sums, add);
    for (Index k = 0; k < n_; ++k) exponents[k] = block_[k].moduli > 0 ? -std::ilogb(block_[k].moduli) : 0;
    return sums;
  };
  scaling.set_norm_inf(std::ranges::max(measure(true, scaling.row_exponents)));
  for (Index j = 0; const Wide sum : measure(false, scaling.col_exponents))
    scaling.norm1 = std::max(scaling.norm1, double(sum * wide_power_of_two(scaling.col_exponents[j++])));
  return scaling;
}

// The lower part has ones on its diagonal.
template <Scalar T>
void TeamMatrix<T>::multiply(Part part, Op op, Index columns, bool is_rough) {
  broadcast(columns);
  std::fill_n(next_.begin(), n_ * columns, Sum());
  if (part == Part::lower && lu_.team.is_root()) std::copy_n(block_.begin(), n_ * columns, next_.begin());
  product_.add({part, op, is_rough}, block_.data(), columns, next_.data());
  block_.swap(next_);
  fold(columns, add);
}

template <Scalar T>
void TeamMatrix<T>::multiply_by_factors(Op op, Index columns) {
  const auto swap_row = [&](Index i) {
    for (Index k = 0; k < columns; ++k) std::swap(block_[k * n_ + i], block_[k * n_ + lu_.swaps[i]]);
  };
  if (op == Op::plain) {
    multiply(Part::upper, op, columns), multiply(Part::lower, op, columns);
    for (Index i = n_ - 1; i >= 0; --i) swap_row(i);
  } else {
    for (Index i = 0; i < n_; ++i) swap_row(i);
    multiply(Part::lower, op, columns), multiply(Part::upper, op, columns);
  }
}

// Turns the root's block into the result. Returns whether there was a task.
template <Scalar T>
bool TeamMatrix<T>::obey(Order order) {
  lu_.team.broadcast(order.data(), order.size());
  const Task task = Task(order[0]);
  const Op op = Op(order[1]);
  const Index columns = Index(order[2]);
  if (task == Task::solve) {
    broadcast(columns), put(0, columns, lu_.work);
    lu_.getrs(op == Op::plain ? 'N' : 'C', int(columns));
    get(lu_.work, 0, columns);
  } else if (task != Task::none) {
    holds_ == Holds::matrix ? multiply(Part::all, op, columns, task == Task::multiply_roughly)
                            : multiply_by_factors(op, columns);
  }
  return task != Task::none;
}

template <Scalar T>
void TeamMatrix<T>::apply(Task task, Op op, Index columns, const auto& input, const auto& output) {
  for (Index first = 0; first < columns; first += width_) {
    const Index count = std::min(width_, columns - first);
    for (Index at = 0; at < n_ * count; ++at) {
      const Value value = input(at % n_, first + at / n_);
      block_[at] = {value, modulus(value)};
    }
    order(task, op, count);
    for (Index at = 0; at < n_ * count; ++at) output(at % n_, first + at / n_, block_[at]);
  }
}

template <Scalar T>
auto TeamMatrix<T>::system(Op op, const Scaling& scaling) -> RemoteSystem<E> {
  // diag(2^(sign·after))·M·diag(2^(sign·before))·X, where the task applies M.
  const auto scaled = [this](Task task, Op way, int sign, const std::vector<int>& after,
                             const std::vector<int>& before, View<const E> x) {
    const Matrix<E> result(n_, x.cols);
    apply(
        task, way, x.cols,
        [&](Index i, Index k) { return widened(x(i, k)) * wide_power_of_two(sign * before[i]); },
        [&](Index i, Index k, const Sum& sum) {
          result(i, k) = E(sum.value * wide_power_of_two(sign * after[i]));
        });
    return result;
  };
  const std::vector<int>&rows = scaling.row_exponents, &cols = scaling.col_exponents;
  RemoteSystem<E> system{scaling, std::numeric_limits<RealOf<T>>::epsilon() / 2};
  system.solve = [=](Op way, View<const E> b) {
    return scaled(Task::solve, then(op, way), -1, way == Op::plain ? cols : rows,
                  way == Op::plain ? rows : cols, b);
  };
  system.multiply_adjoint = [=](View<const E> y) {
    return scaled(Task::multiply, then(op, Op::adjoint), 1, cols, rows, y);
  };
  system.multiply = [this, op, rows](View<const E> x, Summation summation) {
    const auto products = Products<E>::zeros(n_, x.cols, summation);
    const bool is_rough = summation != Summation::doubled && x.cols > RealLu::kFewestColumns;
    apply(
        is_rough ? Task::multiply_roughly : Task::multiply, op, x.cols,
        [&](Index i, Index k) { return widened(x(i, k)); },
        [&](Index i, Index k, const Sum& sum) {
          const Wide scale = wide_power_of_two(rows[i]);
          const E rounded = products.signed_sum(i, k) = E(sum.value * scale);
          products.absolute_sum(i, k) = double(sum.moduli * scale);
          if (summation == Summation::doubled)
            products.remainder(i, k) = E(sum.value * scale - widened(rounded));
        });
    return products;
  };
  return system;
}

#define INSTANTIATE(T) template class TeamMatrix<T>;
FARSOLVE_FOR_EACH_SCALAR(INSTANTIATE)

}  // namespace farsolve::stand_in
