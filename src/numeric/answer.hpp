#pragma once

#include <string>
#include <string_view>

#include "numeric/remote_system.hpp"

namespace farsolve::numeric {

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

// What to tell the engineer about a singular matrix, given a clause that says how it showed, and perhaps
// a sentence from describe_motion().
std::string singular_reason(std::string_view evidence, std::string_view motion = "");

}  // namespace farsolve::numeric
