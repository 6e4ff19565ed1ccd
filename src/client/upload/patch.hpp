#pragma once

#include "client/http/failover.hpp"
#include "client/rows/complex_rows.hpp"
#include "client/upload/part.hpp"
#include "core/api/patch.hpp"

// The rows and columns that a job lays over another job's matrix. The functions throw Failure.
namespace farsolve::client {

// A row or a column of whole numbers, of any type.
std::vector<Index> read_indices(const RowSource& source, std::string_view name);

// A[I, :] = R, and then A[:, J] = C. The sources must outlive it.
class Patch {
 public:
  // R and C may be null, if their indices are empty. A vector is one row, or one column.
  Patch(PatchIndices indices, const RowSource* r, const RowSource* c);

  const PatchIndices& indices() const { return indices_; }
  Dtype dtype() const;
  double rounding() const;

  // Finds what is wrong with it, short of reading it, if it is to make a matrix of order n from `base`'s.
  void check(Failover& cluster, const std::string& base, Index n) const;
  void check_unchanged() const;
  // Says where R and C differ by more than rounding, if a few of the rows show that.
  std::optional<std::string> find_disagreement() const;
  // For a matrix of that dtype. This must outlive them.
  std::vector<Part> parts(Index n, Dtype dtype) const;

 private:
  struct Side {
    const RowSource* given = nullptr;
    std::unique_ptr<RowSource> as_row = {};  // if it is a vector that stands for one
    std::unique_ptr<ComplexRows> widened = {};

    const RowSource& rows() const { return as_row ? *as_row : *given; }
  };

  PatchIndices indices_;
  Side r_, c_;
};

}  // namespace farsolve::client
