#pragma once

#include <functional>
#include <optional>

#include "numeric/kernels/kernels.hpp"
#include "numeric/system/certificate.hpp"
#include "numeric/system/products.hpp"

namespace farsolve::numeric {

inline constexpr Bytes kMostDirectionBytes = 256 * kMiB;

template <Entry E>
using Multiply = std::function<Products<E>(View<const E> x, Summation)>;

// A compressed copy F of S = R·A·C, in the same scales as the factors. It only proposes iterates: nothing is
// judged by it, so a wrong one costs time and no more.
template <Entry E>
struct FineCopy {
  // op(F)·Y, summed in FP64, for a Y with entries near 1 or below. Any call may give nothing, and then the
  // stored input serves for a step.
  std::function<std::optional<Matrix<E>>(Op, View<const E> y)> multiply;
  double accuracy;  // about ‖F·y − S·y‖ / ‖|S||y|‖
};

// Nearly dependent rows or columns of S, which were mixed before it was compressed. Rough solves leave
// residuals that are small only once they are mixed in the same way.
template <Entry E>
struct Ties {
  // Mixes residuals of op(S) in place, or undoes that. It is plain arithmetic.
  std::function<void(Op, bool undo, View<E> residuals)> mix;
  double magnification;  // by the largest weight: so much of the condition is known exactly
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
  Multiply<E> multiply;
  // Runs both, perhaps overlapping their waits. Each may call solve and multiply.
  std::function<void(std::function<void()>, std::function<void()>)> both =
      [](const auto& first, const auto& second) { first(), second(); };
  // Runs arithmetic that may take a large part of a second and makes none of the calls above.
  std::function<void(std::function<void()>)> compute = [](const std::function<void()>& work) { work(); };
  // From an earlier answer with these low-precision factors. It spares the probe and the condition estimate.
  std::optional<Certificate> certificate = {};
  // In its place, while another search is making it: this waits for it, once x has been refined.
  std::function<Certificate()> await_certificate = {};
  // Two, if each right-hand side is complex and given to a real matrix as its real and its imaginary part.
  Index columns_per_rhs = 1;
  // The factors are low-rank ones, good to a few digits. See find_answer().
  bool rough = false;
  // The number by which the user knows the first right-hand side, if they are one batch of many.
  Index first_rhs = 0;
  // For the past directions of all right-hand sides together.
  Bytes direction_bytes = kMostDirectionBytes;
  // Is shown the iterates of all right-hand sides before each product. A later search for the same b may
  // `start` from them. That saves it passes, and nothing else: the probe starts afresh, and the gate is the
  // same.
  std::function<void(const std::function<Matrix<E>()>& iterates)> before_pass = {};
  Matrix<E> start = {};
  // Of the probe and the condition estimate. A matrix can be made to fool any one seed, so a job takes
  // it from the digest of its matrix. The same numbers then meet the same probe on every run.
  std::uint64_t seed = 2;
  // The factors were computed in other scales, in which their errors may be small, and yet large in these.
  bool rescaled = false;
  EntryErrors entry_errors = {};
  std::optional<FineCopy<E>> fine = {};
  std::optional<Ties<E>> ties = {};
  // Tight factors are to be had. So these rough ones give way, where they would crawl on the stored matrix.
  bool may_give_way = false;
  // Sᴴ·Y from the stored input. Rough factors need it to estimate a softness of which they know nothing.
  std::function<Matrix<E>(View<const E> y)> multiply_adjoint = {};
  // `multiply` is several times quicker with Summation::near.
  bool has_near_products = false;

  Index n() const { return std::ssize(scaling.row_exponents); }
  Index rhs_of(Index column) const { return first_rhs + column / columns_per_rhs; }
  // Rough factors in FP64, with a copy that shows the softest motions.
  bool is_tight() const { return rough && factor_roundoff <= kEpsilon && fine; }
  bool low_precision() const { return rough || factor_roundoff > kEpsilon; }
};

}  // namespace farsolve::numeric
