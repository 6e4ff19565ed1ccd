#pragma once

#include <cstdint>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "core/api/matrix_pieces.hpp"
#include "core/weighted_sum.hpp"

namespace farsolve::client {

// Tells matrices apart whatever pieces they came in, and in whatever order, which their digests cannot:
//
//   F = Σ r(i) · s(j) · (bits(a_ij) + 1),   over the integers,
//
// where r and s are pseudo-random 64-bit weights that depend on the job's id. Two matrices that differ have
// the same F with a chance of about 2^-63. The 1 makes a missing entry differ from a zero. An entry that is
// added twice counts twice. It is not proof against forgery, so it only ever answers whether a job's owner
// repeats their own job.
class Fingerprint {
 public:
  using Sum = WeightedSum;

  Fingerprint(const std::string& job_id, MatrixParts parts);

  // The piece's terms. It may run on any thread.
  Sum sum_of(const MatrixPiece& piece, std::span<const double> numbers) const;
  // Adds to `sum` the terms of consecutive numbers of A, from entry `first` on, row after row.
  void add_terms(Sum& sum, Index first, std::span<const double> numbers) const;
  // The same for a row's entries in any columns.
  LineWeights weights_of(std::span<const Index> cols) const;
  void add_row(Sum& sum, Index row, const LineWeights& of_cols, const double* numbers) const;
  void add(const Sum& terms);
  // A SHA-256 of F and the shape.
  std::string hex() const;

 private:
  const LineWeights& column_weights() const;

  MatrixParts parts_;
  std::uint64_t row_key_ = 0, column_key_ = 0;
  // Made when first needed, since a shape that is about to be refused may be of any size.
  mutable std::once_flag has_weights_;
  mutable LineWeights column_weights_;
  Sum sum_ = {};
};

}  // namespace farsolve::client
