#pragma once

#include <functional>
#include <optional>
#include <string>

#include "numeric/kernels.hpp"
#include "numeric/scaling.hpp"

namespace farsolve::numeric {

// Some rows of R·A·X and of R·|A|·|X|, with R the scaling's, which keeps them in range.
template <Entry E>
struct Products {
  Matrix<E> signed_sum;
  Matrix<double> absolute_sum;
};

// Up to this many columns of X, multiply_rows() is as fast on a few rows as on many.
inline constexpr Index kFewColumns = 4;

// Fills the rows of the products that belong to `block`. Shares no code with the factorisation.
template <Entry E>
void multiply_rows(const Scaling& scaling, Index first_row, RowBlock<E> block, In<E> x, View<E> signed_sum,
                   View<double> absolute_sum);

// What an accepted answer has shown of the matrix itself: it is not singular, and its inverse is so large.
struct Certificate {
  double condition = 0;
  double log2_inverse_norm = 0;  // of C·S⁻¹, which may be out of FP64's range
};

// A system whose matrix and factors lie elsewhere. Its calls are slow, cost little more for many
// columns than for one, and may throw.
template <Entry E>
struct RemoteSystem {
  Scaling scaling;
  double factor_roundoff;  // of the precision that S was factored in
  // op(S)⁻¹·B through the factors. The caller keeps each column of B within FP32's range.
  std::function<Matrix<E>(Op, View<const E> b)> solve;
  // All n rows, from the stored input.
  std::function<Products<E>(View<const E> x)> multiply;
  // Runs both, perhaps overlapping their waits. Each may call solve.
  std::function<void(std::function<void()>, std::function<void()>)> both;
  // Runs arithmetic that may take a large part of a second and makes none of the calls above.
  std::function<void(std::function<void()>)> compute = [](const std::function<void()>& work) { work(); };
  // From an earlier answer with these low-precision factors. It spares the probe and the condition estimate.
  std::optional<Certificate> certificate = {};
  // Two, if each right-hand side is complex and given to a real matrix as its real and its imaginary part.
  Index columns_per_load = 1;

  Index n() const { return std::ssize(scaling.row_exponents); }
  bool low_precision() const { return factor_roundoff > kEpsilon; }
};

enum class Verdict {
  solved,
  inaccurate,       // these factors cannot reach the gate; others may
  ill_conditioned,  // low-precision factors cannot tell this matrix from a singular one
  singular,
  unrepresentable,  // x overflows or underflows FP64; no other attempt can help
};

// All of an answer but x.
struct Findings {
  Verdict verdict;
  std::string reason;  // unless solved: what happened and what to do about it
  std::string warning;
  double backward_error = 0;
  double componentwise_error = 0;
  double forward_error_estimate = 0;
  double condition_estimate = 0;
  double log2_inverse_norm = 0;
  Index refinement_steps = 0;
};

template <Entry E>
struct Answer : Findings {
  Matrix<E> x;  // only if solved
};

// Solves, refines, estimates the condition and applies the gate to the very x that it returns.
template <Entry E>
Answer<E> find_answer(const RemoteSystem<E>& system, In<E> b);

// What to tell the engineer about a singular matrix, given a clause that says how it showed.
std::string singular_reason(std::string_view evidence);

}  // namespace farsolve::numeric
