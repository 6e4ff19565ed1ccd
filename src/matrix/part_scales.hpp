#pragma once

#include <mutex>

#include "matrix/rows.hpp"

namespace farsolve::matrix {

// Adds parts to equilibrations, which are in the user's numbering. Any number of calls may be under way. They
// wait in a fiber, and throw Failure.
class Equilibrator {
 public:
  // All must outlive it.
  Equilibrator(const Rows& rows, numeric::Equilibration& to) : rows_(rows), all_{&to} {}
  Equilibrator(const Rows& rows, numeric::Equilibrations& to)
      : rows_(rows), all_{&to.by_largest, &to.by_sum} {}

  // Is shown the part as by Rows::scan_tiles(), with its rows' exponents in the first equilibration.
  using Visit = std::function<void(const Tile& tile, std::span<const int> exponents)>;
  struct Options {
    numeric::Count count = numeric::Count::in;
    // A row's scale comes before its entries. So without these, a strip is decoded twice.
    const numeric::RowMagnitudes* magnitudes = nullptr;
    Visit visit = {};
    std::function<void()> between = {};  // see TileScan
    Lane lane = Lane::compute;           // likewise
  };
  // If it fails, it has added nothing of a strip.
  void add(const Part& part, const Options& options);

 private:
  template <numeric::Entry E>
  void add_whole(const Part& part, const Options& options);
  template <numeric::Entry E>
  void add_by_tiles(const Part& part, const Options& options);

  const Rows& rows_;
  const std::vector<numeric::Equilibration*> all_;
  std::mutex adding_;
};

}  // namespace farsolve::matrix
