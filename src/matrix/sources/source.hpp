#pragma once

#include <string>
#include <vector>

#include "core/api/dtype.hpp"
#include "core/digest.hpp"
#include "core/disk/disk.hpp"

// A matrix as the solver reads it. It knows no job and no epoch.
namespace farsolve::matrix {

// A matrix is cut into parts, which are runs of whole rows.
struct Shape {
  std::string bucket;  // which names it
  Index n = 0;
  Index rows_per_part = 1;
  Dtype dtype = pb::FLOAT64;

  bool operator==(const Shape&) const = default;
  Index parts() const { return ceil_div(n, rows_per_part); }
  Index first_row(Index part) const { return std::min(n, part * rows_per_part); }
  Index rows_in(Index part) const { return first_row(part + 1) - first_row(part); }
  Bytes row_size() const { return n * entry_bytes(dtype); }
};

struct Part {
  Index index = 0;
  Digest digest;
  std::vector<std::string> holders;  // that can give it without the network, the best first
};

// The only way by which the solver comes to entries of A. Every reading of a part, on any worker, gives the
// same bits. Calls wait in a fiber, and throw Failure.
class Source {
 public:
  virtual ~Source() = default;

  virtual const Shape& shape() const = 0;
  // Its rows, one after another.
  virtual Buffer read(const Part& part) const = 0;
  // The same in stretches of `stride` bytes, off the loop, for work that can be done again: if they turn out
  // to be wrong, the scanner is shown all of the part once more.
  virtual void scan(const Part& part, Bytes stride, const Scanner& scanner) const = 0;
  // Likewise for some of its rows, one at a time. They ascend, and are counted from the part's first.
  virtual void scan_rows(const Part& part, std::span<const Index> rows, const Scanner& scanner) const = 0;
  // It will be read soon.
  virtual void read_ahead(const Part& part) const = 0;
};

}  // namespace farsolve::matrix
