#pragma once

#include "client/http/failover.hpp"
#include "client/rows/row_source.hpp"

// Each unknown's typical size. The functions throw Failure.
namespace farsolve::client {

// A row or a column of valid scales.
std::vector<double> read_scales(const RowSource& source);

// Those of job `id`, if it has any and solves for the same unknowns: those of A, or of its transpose.
std::vector<double> scales_of_job(Failover& cluster, const std::string& id, bool transpose);

// What is uploaded as b: its entries row after row, and then the scales, as one vector. Both must outlive it.
class RhsAndScales final : public RowSource {
 public:
  RhsAndScales(const RowSource& b, std::span<const double> scales) : b_(b), scales_(scales) {}

  Index rows() const override { return b_.rows() * b_.cols() + std::ssize(scales_); }
  Index cols() const override { return 1; }
  Dtype dtype() const override { return b_.dtype(); }
  void read(Index first_row, std::span<double> out) const override;

 private:
  const RowSource& b_;
  const std::span<const double> scales_;
};

}  // namespace farsolve::client
