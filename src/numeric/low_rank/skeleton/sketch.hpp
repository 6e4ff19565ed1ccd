#pragma once

#include <random>

#include "numeric/low_rank/skeleton/term.hpp"

namespace farsolve::numeric::low_rank::skeleton {

// The same on every machine.
using Random = std::minstd_rand;

// A·Ω for a fresh random Ω, so scaled that each row keeps its norm on average.
template <Scalar T>
Matrix<T> sampled(View<const T> a, Index samples, Random& random);

// The squared norms.
template <Scalar T>
std::vector<float> squares_of_rows(View<const T> a);

// F·Ω, where F has the columns of any number of terms side by side: so its rows depend on each other as F's
// do. A term X·Y is never expanded. It adds X·(Y·Ω) to a few more of the sketch's columns than its rank, and
// the terms take turns through the columns.
template <Scalar T>
class Sketch {
 public:
  // Goes on from these values, and writes to them.
  Sketch(Matrix<T> values, Random& random) : values_(std::move(values)), random_(random) {}

  // With each column multiplied by its weight, of which its group has one for each unknown, or none.
  void add(const Term<T>& term, std::span<const float> weights = {});

 private:
  const Matrix<T> values_;
  Random& random_;
  Index next_ = 0;
};

}  // namespace farsolve::numeric::low_rank::skeleton
