#pragma once

#include <functional>

#include "numeric/low_rank/skeleton/merger.hpp"
#include "numeric/low_rank/skeleton/task.hpp"

// The rounds in one process. The workers of a cluster compute the same bits.
namespace farsolve::numeric::low_rank::skeleton {

// By block column and then by strip, as compress_all() gives them.
using TiledMatrix = std::vector<std::vector<PackedTiles>>;
// For each number below `count`, in any order or side by side.
using ForEach = std::function<void(Index count, const std::function<void(Index)>& work)>;
inline void one_by_one(Index count, const std::function<void(Index)>& work) {
  for (Index i = 0; i < count; ++i) work(i);
}

// What one group's worker did, for benchmarks. The seconds are of its thread's CPU.
struct Effort {
  Bytes tiles_in = 0, pieces_in = 0, pieces_out = 0, rows_out = 0;
  double survey_s = 0, eliminate_s = 0, remaining_s = 0;
};

struct FinishedLevel {
  Level level;
  std::vector<GroupFactors> factors;  // by group
  Merger merger;
  std::vector<Effort> efforts;  // by group
  std::vector<double> merge_s;  // by strip of the next matrix

  // Sweeps forward through y, and returns the next matrix's right-hand sides.
  template <Scalar T>
  Matrix<T> forward(Op op, View<T> y, const ForEach& for_each = one_by_one) const;
  // Given the next matrix's solution.
  template <Scalar T>
  void backward(Op op, In<T> solved, View<T> y, const ForEach& for_each = one_by_one) const;
};

// Runs at least one level, and leaves the root in `matrix`.
template <Scalar T>
std::vector<FinishedLevel> run_rounds(const Options& options, const Tiling& tiling, TiledMatrix& matrix,
                                      const ForEach& for_each);

}  // namespace farsolve::numeric::low_rank::skeleton
