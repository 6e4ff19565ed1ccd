#pragma once

#include "codec/low_rank/integer_code.hpp"
#include "codec/low_rank/prediction.hpp"

// A tile minus its prediction, in units of the last place. The error is about the same along a row and down a
// column, whatever the entry. So an integer's order is a level for the row, plus an offset that the column
// learns from its symbols, minus the prediction's exponent.
namespace farsolve::codec {

class ResidualCode {
 public:
  explicit ResidualCode(const Kernels& kernels) : kernels_(kernels), prediction_(kernels) {}

  // `noise` is the log₂ of a usual error, before the scales. If the tile `has_zeros`, a prediction of about
  // that size stands for zero. False if the residual is over the writer's budget.
  bool write(ConstTile tile, const Factors& factors, double noise, bool has_zeros, IntegerWriter& to);
  // Of what was written last. See Factors::log_error.
  std::int8_t log_error() const;
  // Throws Failure. If it `checks_error`, also if the factors are further from the tile than they state.
  void read(IntegerReader& from, const Factors& factors, Tile tile, bool checks_error = false);

 private:
  void start(const Factors& factors);
  void start_measuring();
  void measure(const double* numbers, const double* predicted, int row_scale);
  void check_error(const Factors& factors, ConstTile tile);
  PredictedRow predict(const Factors& factors, ConstTile tile, Index i);

  const Kernels& kernels_;
  Prediction prediction_;
  IntegerRow row_;
  int spare_bits_ = 0;
  int least_exponent_ = 0;  // of a prediction that is not zero: biased, and before the scales
  Word largest_error_ = 0;  // its bits, before the scales
  Scratch<double> col_weights_;
  Scratch<Small> col_scales_, offsets_, exponents_;
};

}  // namespace farsolve::codec
