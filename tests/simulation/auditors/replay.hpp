#pragma once

#include <array>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "numeric/entry.hpp"
#include "tests/simulation/random.hpp"

namespace farsolve::simulation {

// The matrix after some steps of one history, by plain loops that share nothing with the engine. Rows keep
// their places: winners stay as they were when they won, and the other rows hold their multipliers.
//
// How far rounding can move the elements is measured, not assumed: a few copies go through the same steps
// with every element shaken by a unit of round-off.
template <numeric::Entry E>
class Replay {
 public:
  Replay(numeric::View<const E> input, double roundoff);

  // One step on. Histories form a tree, and each is computed once.
  Replay& after(std::span<const Index> winners);

  // False once rounding decides the elements, as it does after a singular diagonal block.
  bool is_meaningful() const { return meaningful_; }
  E at(Index row, Index col) const { return exact_(row, col); }
  double tolerance(Index col) const { return tolerances_[col]; }

 private:
  Replay(const Replay& before, std::span<const Index> winners);
  void shake();
  void measure_tolerances();

  double roundoff_;
  Index eliminated_ = 0;
  std::vector<Index> live_;
  numeric::Matrix<E> exact_;
  std::array<numeric::Matrix<E>, 3> shaken_;
  std::vector<double> tolerances_;
  bool meaningful_ = true;
  std::map<std::vector<Index>, std::unique_ptr<Replay>> next_;
};

}  // namespace farsolve::simulation
