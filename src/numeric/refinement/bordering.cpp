#include "numeric/refinement/bordering.hpp"

#include "numeric/kernels/blas.hpp"

namespace farsolve::numeric {
namespace {

constexpr Bytes kBatchBytes = 32 * kMiB;
constexpr Index kWidestBatch = 64;

// C += factor·op(A)·B
template <Entry E>
void add_product(View<E> c, double factor, Op op, In<E> a, In<E> b) {
  if (c.rows > 0 && c.cols > 0 && b.rows > 0) blas::gemm<E>(factor, op, a, b, 1, c);
}

// The rows, or the columns. Those that have not changed are in both matrices, in other scales.
struct Lines {
  std::vector<Index> changed;
  Index in_old;                     // of those
  std::vector<double> ratios = {};  // of each old one's scale to its new, or zero if it has changed
  std::vector<double> inverses = {};

  Lines(std::vector<Index> indices, Index old_n)
      : changed(std::move(indices)), in_old(std::ranges::lower_bound(changed, old_n) - changed.begin()) {}

  void compare(std::span<const int> old_exponents, std::span<const int> exponents) {
    for (std::size_t i = 0; i < old_exponents.size(); ++i) {
      ratios.push_back(std::ldexp(1.0, old_exponents[i] - exponents[i]));
      inverses.push_back(std::ldexp(1.0, exponents[i] - old_exponents[i]));
    }
    for (const Index i : std::span(changed).first(in_old)) ratios[i] = inverses[i] = 0;
  }
};

// diag(factors)·X, cut or padded to so many rows.
template <Entry E>
Matrix<E> carried_over(std::span<const double> factors, View<const E> x, Index rows) {
  const Matrix<E> y(rows, x.cols);
  for (Index k = 0; k < x.cols; ++k) {
    for (Index i = 0; i < std::ssize(factors); ++i) y(i, k) = x(i, k) * factors[i];
    std::fill(y.column(k) + factors.size(), y.column(k) + rows, E(0));
  }
  return y;
}

}  // namespace

template <Entry E>
class Bordering<E>::State {
 public:
  State(RemoteSystem<E> system, Index n, std::vector<Index> rows, std::vector<Index> cols)
      : old(std::move(system)),
        n_(n),
        rows_(std::move(rows), old.n()),
        cols_(std::move(cols), old.n()),
        size_(rows_.in_old + std::ssize(cols_.changed)),
        z_(old.n(), size_) {
    validate(std::ssize(rows_.changed) - rows_.in_old == n - old.n() &&
                 std::ssize(cols_.changed) - cols_.in_old == n - old.n(),
             "all that is appended has changed");
  }

  void solve_for_rows() {
    solve_in_batches(0, rows_.in_old, [this](Index first, Index count) {
      const auto units = Matrix<E>::zeros(old.n(), count);
      for (Index k = 0; k < count; ++k) units(rows_.changed[first + k], k) = 1;
      return units;
    });
  }

  void take(const Scaling& scaling, Buffer of_rows, Buffer of_cols) {
    row_adjoints_ = {std::move(of_rows), n_, std::ssize(rows_.changed)};
    col_adjoints_ = {std::move(of_cols), std::ssize(cols_.changed), n_};
    old.compute([&] { scale(scaling); });
    solve_in_batches(rows_.in_old, size_, [this](Index first, Index count) {
      const Matrix<E> loads = transposed<E>(col_adjoints_.block(first - rows_.in_old, 0, count, old.n()));
      for (Index k = 0; k < count; ++k) {
        for (Index i = 0; i < old.n(); ++i) loads(i, k) = conjugate(loads(i, k)) * -rows_.ratios[i];
      }
      return loads;
    });
    old.compute([this] { factor_conditions(); });
  }

  Matrix<E> solve(View<const E> r) const {
    const Matrix<E> z = solve_old(Op::plain, [&] { return carried_over<E>(rows_.ratios, r, old.n()); });
    Matrix<E> x;
    old.compute([&] {
      const auto u = Matrix<E>::zeros(size_, r.cols);
      copy<E>(gather_rows<E>(r, rows_.changed), for_rows(u));
      add_conditions(u, -1, z);
      conditions_->solve(Op::plain, u);
      add_product<E>(z, 1, Op::plain, z_, u);
      x = carried_over<E>(cols_.ratios, z, n_);
      add_to_rows<E>(x, cols_.changed, u.row_range(rows_.in_old, size_));
    });
    return x;
  }

  // The same steps, backwards.
  Matrix<E> solve_adjoint(View<const E> r) const {
    const auto t = Matrix<E>::zeros(size_, r.cols);
    const Matrix<E> z = solve_old(Op::adjoint, [&] {
      copy<E>(gather_rows<E>(r, cols_.changed), t.row_range(rows_.in_old, size_));
      add_product<E>(t, 1, Op::adjoint, z_, carried_over<E>(cols_.ratios, r, old.n()));
      conditions_->solve(Op::adjoint, t);
      const auto rest = Matrix<E>::copy_of(r);
      add_product<E>(rest, -1, Op::plain, row_adjoints_, for_rows(t));
      const Matrix<E> loads = carried_over<E>(cols_.ratios, rest, old.n());
      for (Index k = 0; k < r.cols; ++k) {
        for (Index j = 0; j < cols_.in_old; ++j) loads(cols_.changed[j], k) = -t(j, k);
      }
      return loads;
    });
    Matrix<E> x;
    old.compute([&] {
      x = carried_over<E>(rows_.ratios, z, n_);
      add_to_rows<E>(x, rows_.changed, for_rows(t));
    });
    return x;
  }

  // The old copy gives what has not changed.
  std::optional<Matrix<E>> multiply(Op op, View<const E> y) const {
    const bool plain = op == Op::plain;
    Matrix<E> product;
    old.compute([&] { product = carried_over<E>((plain ? cols_ : rows_).inverses, y, old.n()); });
    const auto unchanged = old.fine->multiply(op, product);
    if (!unchanged) return std::nullopt;
    old.compute([&] {
      product = carried_over<E>((plain ? rows_ : cols_).inverses, *unchanged, n_);
      const std::vector<Index>&read = (plain ? cols_ : rows_).changed,
            &written = (plain ? rows_ : cols_).changed;
      const auto whole = Matrix<E>::zeros(std::ssize(written), y.cols);
      const Op way = plain ? Op::adjoint : Op::plain;
      add_product<E>(product, 1, way, plain ? col_adjoints_ : row_adjoints_, gather_rows<E>(y, read));
      add_product<E>(whole, 1, way, plain ? row_adjoints_ : col_adjoints_, y);
      add_to_rows<E>(product, written, whole);
    });
    return product;
  }

  // In the old scales, as far as there are any.
  void mix(Op op, bool undo, View<E> residuals) const {
    const Lines& lines = op == Op::plain ? rows_ : cols_;
    const auto rescale = [&](std::span<const double> factors) {
      for (Index k = 0; k < residuals.cols; ++k) {
        for (Index i = 0; i < old.n(); ++i) residuals(i, k) *= factors[i] == 0 ? 1 : factors[i];
      }
    };
    if (!undo) rescale(lines.ratios);
    old.ties->mix(op, undo, residuals.row_range(0, old.n()));
    if (undo) rescale(lines.inverses);
  }

  const RemoteSystem<E> old;

 private:
  // Of the conditions, those that the rows I make.
  View<E> for_rows(View<E> conditions) const { return conditions.row_range(cols_.in_old, size_); }

  // The columns lose their entries in the rows I, which the rows have.
  void scale(const Scaling& scaling) {
    rows_.compare(old.scaling.row_exponents, scaling.row_exponents);
    cols_.compare(old.scaling.col_exponents, scaling.col_exponents);
    const auto change = [&](E& entry, Index i, Index j) {
      const int exponent = scaling.row_exponents[i] + scaling.col_exponents[j];
      entry = std::abs(exponent) <= 1022 ? conjugate(entry) * power_of_two(exponent)
                                         : E(widened(conjugate(entry)) * wide_power_of_two(exponent));
    };
    for (Index k = 0; k < row_adjoints_.cols; ++k) {
      for (Index j = 0; j < n_; ++j) change(row_adjoints_(j, k), rows_.changed[k], j);
      std::fill_n(col_adjoints_.column(rows_.changed[k]), col_adjoints_.rows, E(0));
    }
    for (Index i = 0; i < n_; ++i) {
      for (Index k = 0; k < col_adjoints_.rows; ++k) change(col_adjoints_(k, i), i, cols_.changed[k]);
    }
  }

  // It keeps each column near 1 meanwhile.
  Matrix<E> solve_old(Op op, const std::function<Matrix<E>()>& make_loads) const {
    Matrix<E> loads;
    std::vector<double> units;
    old.compute([&] {
      loads = make_loads();
      for (Index k = 0; k < loads.cols; ++k) {
        const double largest = max_abs<E>(loads.col_range(k, k + 1));
        if (largest == kInfinity) return;
        units.push_back(power_of_two(std::clamp(std::ilogb(largest), -1022, 1022)));
        for (E& entry : std::span(loads.column(k), loads.rows)) entry *= 1 / units[k];
      }
    });
    if (std::ssize(units) < loads.cols) return loads;  // whoever sees these gives the factors up
    const Matrix<E> solved = old.solve(op, loads);
    old.compute([&] {
      for (Index k = 0; k < loads.cols; ++k) {
        for (Index i = 0; i < loads.rows; ++i) loads(i, k) = solved(i, k) * units[k];
      }
    });
    return loads;
  }

  // Those columns of Z. Two batches are under way at a time, so that one travels while the other is worked
  // on.
  void solve_in_batches(Index next, Index end,
                        const std::function<Matrix<E>(Index first, Index count)>& loads) {
    const Index widest = std::clamp<Index>(kBatchBytes / (old.n() * Bytes(sizeof(E))), 1, kWidestBatch);
    const auto work = [&] {
      while (next < end) {
        const Index first = next, count = std::min(widest, end - first);
        next += count;
        const Matrix<E> solved = solve_old(Op::plain, [&] { return loads(first, count); });
        old.compute([&] { copy<E>(solved, z_.col_range(first, first + count)); });
      }
    };
    old.both(work, work);
  }

  // Those of z alone, without x[J].
  void add_conditions(View<E> sums, double factor, View<const E> z) const {
    for (Index k = 0; k < z.cols; ++k) {
      for (Index j = 0; j < cols_.in_old; ++j) sums(j, k) += factor * z(cols_.changed[j], k);
    }
    add_product<E>(for_rows(sums), factor, Op::adjoint, row_adjoints_, carried_over<E>(cols_.ratios, z, n_));
  }

  void factor_conditions() {
    const auto all = Matrix<E>::zeros(size_, size_);
    for (Index first = 0; first < size_; first += kWidestBatch)
      add_conditions(all.clipped(0, first, kAll, kWidestBatch), 1, z_.clipped(0, first, kAll, kWidestBatch));
    for (Index j = 0; j < std::ssize(cols_.changed); ++j) {
      for (Index i = 0; i < row_adjoints_.cols; ++i)
        for_rows(all)(i, rows_.in_old + j) += conjugate(row_adjoints_(cols_.changed[j], i));
    }
    conditions_.emplace(all);
  }

  const Index n_;
  Lines rows_, cols_;
  const Index size_;  // of u
  const Matrix<E> z_;
  Matrix<E> row_adjoints_, col_adjoints_;  // S[I, :]ᴴ and S[:, J]ᴴ
  std::optional<SquareLu<E>> conditions_;
};

template <Entry E>
Bordering<E>::Bordering(RemoteSystem<E> old, Index n, std::vector<Index> rows, std::vector<Index> cols)
    : state_(std::make_shared<State>(std::move(old), n, std::move(rows), std::move(cols))) {}

template <Entry E>
void Bordering<E>::solve_for_rows() {
  state_->solve_for_rows();
}

template <Entry E>
RemoteSystem<E> Bordering<E>::finish(Scaling scaling, Buffer of_rows, Buffer of_cols) {
  state_->take(scaling, std::move(of_rows), std::move(of_cols));
  const RemoteSystem<E>& old = state_->old;
  const auto solve = [state = state_](Op op, View<const E> b) {
    return op == Op::plain ? state->solve(b) : state->solve_adjoint(b);
  };
  RemoteSystem<E> system{.scaling = std::move(scaling),
                         .factor_roundoff = std::numeric_limits<float>::epsilon() / 2,
                         .solve = solve,
                         .both = old.both,
                         .compute = old.compute,
                         .rough = true};
  if (old.fine) system.fine = {std::bind_front(&State::multiply, state_), old.fine->accuracy};
  // They may have been patched away, so they account for none of the condition.
  if (old.ties) system.ties = {std::bind_front(&State::mix, state_), 1};
  return system;
}

#define INSTANTIATE(E) template class Bordering<E>;
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric
