// Let T = M⁻¹·S. If e ← (I − T)·e makes random vectors vanish, no eigenvalue of T is negative, and det T > 0.
// If it does not, its iterates V span the motions in which M is far off. Then T ← (I + V·G·Vᵀ)·T mends those,
// by a factor whose determinant is known. The proof is always the vanishing, so a poor V costs only time.
#include "numeric/refinement/determinant.hpp"

#include "numeric/refinement/refinement.hpp"

namespace farsolve::numeric {
namespace {

constexpr Index kWitnesses = 4, kMotions = 12, kMostMendings = 4, kFewestSteps = 4, kMostSteps = 30;
// A motion that does not shrink keeps its share of a witness. That is under this with about this chance.
constexpr double kVanished = 4e-3;
constexpr double kSlowestShrinking = 0.7;

Matrix<double> identity(Index n) {
  const auto ones = Matrix<double>::zeros(n, n);
  for (Index k = 0; k < n; ++k) ones(k, k) = 1;
  return ones;
}

void orthonormalise(const Matrix<double>& a) {
  for (Index k = 0; k < a.cols; ++k) {
    const std::span column(a.column(k), a.rows);
    for (Index earlier = 0; earlier < 2 * k; ++earlier) {
      const double* const other = a.column(earlier % k);
      double along = 0;
      for (Index i = 0; i < a.rows; ++i) along += other[i] * column[i];
      for (Index i = 0; i < a.rows; ++i) column[i] -= along * other[i];
    }
    const double length = norm2<double>(column);
    for (double& entry : column) entry = std::isnormal(length) ? entry / length : 0;
  }
}

// −op(A)·B
Matrix<double> minus_product(Op op, View<const double> a, View<const double> b) {
  const auto product = Matrix<double>::zeros(op == Op::plain ? a.rows : a.cols, b.cols);
  subtract_product<double>(product, op, a, b);
  return product;
}

class Comparison {
 public:
  explicit Comparison(const RemoteSystem<double>& system) : system_(system) {}

  std::optional<bool> run() {
    for (; !witnesses_vanish(); mend()) {
      if (std::ssize(mendings_) == kMostMendings) return std::nullopt;
    }
    return differs_;
  }

 private:
  struct Mending {
    Matrix<double> v, g;
  };

  Matrix<double> draw(Index width) {
    const Vector<double> numbers = random_vector<double>(n_ * width, system_.seed + ++draws_);
    return Matrix<double>::copy_of({numbers.data(), n_, width, n_});
  }

  // (I − T)·e
  Matrix<double> step(View<const double> e) const {
    const Matrix<double> product = *stored_as_copy(system_).multiply(Op::plain, e);
    const auto next = Matrix<double>::copy_of(system_.solve(Op::plain, product));
    system_.compute([&] {
      for (const auto& [v, g] : mendings_) {
        const Matrix<double> along = minus_product(Op::plain, g, minus_product(Op::adjoint, v, next));
        for (double& entry : along.buffer().as<double>()) entry = -entry;
        subtract_product<double>(next, Op::plain, v, along);
      }
      for (Index k = 0; k < e.cols; ++k) {
        for (Index i = 0; i < n_; ++i) next(i, k) = e(i, k) - next(i, k);
      }
    });
    return next;
  }

  bool witnesses_vanish() {
    Matrix<double> e = draw(kWitnesses);
    double size = kInfinity;
    for (Index steps = 1; steps <= kMostSteps; ++steps) {
      e = step(e);
      const double before = std::exchange(size, norm2<double>(e.buffer().as<const double>()));
      if (size <= kVanished) return true;
      if (!(size < (steps < kFewestSteps ? kInfinity : kSlowestShrinking * before))) break;
    }
    return false;
  }

  // With H = Vᵀ·T·V and G = H⁻¹ − I.
  void mend() {
    Matrix<double> v, moved = draw(std::min(kMotions, n_));
    for (Index steps = 0; steps < 2 * kFewestSteps; ++steps) {
      system_.compute([&] { orthonormalise(v = moved); });
      moved = step(v);
    }
    system_.compute([&] {
      const Matrix<double> h = identity(v.cols), g = identity(v.cols), factor = identity(v.cols);
      subtract_product<double>(h, Op::adjoint, v, moved);
      SquareLu<double>(h).solve(Op::plain, g);
      for (Index k = 0; k < v.cols; ++k) g(k, k) -= 1;
      if (max_abs<double>(g) == kInfinity) return;
      // det(I + V·G·Vᵀ) = det(I + G·Vᵀ·V)
      subtract_product<double>(factor, Op::plain, g, minus_product(Op::adjoint, v, v));
      differs_ ^= SquareLu<double>(factor).is_negative();
      mendings_.push_back({v, g});
    });
  }

  const RemoteSystem<double>& system_;
  const Index n_ = system_.n();
  std::vector<Mending> mendings_;
  std::uint64_t draws_ = 0;
  bool differs_ = false;
};

}  // namespace

bool is_odd(std::span<const Index> permutation) {
  std::vector<Index> order(permutation.begin(), permutation.end());
  bool odd = false;
  for (Index i = 0; i < std::ssize(order); ++i) {
    for (; order[i] != order[order[i]]; odd = !odd) std::swap(order[i], order[order[i]]);
  }
  return odd;
}

std::optional<bool> differs_in_sign_from_factors(const RemoteSystem<double>& system) {
  return Comparison(system).run();
}

}  // namespace farsolve::numeric
