#include <set>

#include "here/compression.hpp"
#include "here/factors.hpp"
#include "job/protocol/low_rank_wire.hpp"
#include "job/protocol/rounds_wire.hpp"
#include "numeric/low_rank/fine/local_copy.hpp"
#include "numeric/low_rank/tiled_lu.hpp"
#include "scheduler/ladder.hpp"

namespace farsolve::here {
namespace {

using namespace numeric::low_rank;
using numeric::Matrix;
using numeric::Op;

template <numeric::Scalar T, numeric::Entry E = numeric::EntryOf<T>>
struct Compressed {
  Compressed(Pool& pool, const Analysis& analysis, Strips strips, const pb::Attempt& attempt)
      : threads{analysis.tiling.n(), nullptr, pool.tasks()},
        copy(threads, analysis, std::move(strips)),
        lu(analysis.tiling, copy.take_columns(), job::low_rank::skeleton_options(attempt), pool.tasks()) {}

  const LocalMatrix<E> threads;  // its rows are not asked for
  LocalCopy<E> copy;
  const TiledLu<T> lu;
};

template <numeric::Scalar T>
void describe(const TiledLu<T>& lu, pb::Attempt& attempt) {
  attempt.set_factor_bytes(lu.entries() * numeric::kRealsIn<T> * attempt.bits() / 8);
  for (const skeleton::FinishedLevel& done : lu.levels()) {
    const std::set<Index> colours(done.level.colours.begin(), done.level.colours.end());
    attempt.set_skeleton_rounds(attempt.skeleton_rounds() + std::ssize(colours));
  }
}

lu::Growth growth_in(const std::vector<Panel>& panels) {
  lu::Growth growth;
  for (const Panel& panel : panels) {
    const Pivots& pivots = panel.lower.pivots();
    growth.include({pivots.max_u, pivots.max_multiplier, pivots.zero_pivot});
  }
  return growth;
}

template <numeric::Scalar T, numeric::Entry E>
Factored<E> factor_in(const Rows<E>& rows, const Analysis& analysis, Bytes memory, pb::Job& job) {
  pb::Attempt& attempt = *job.mutable_attempts()->rbegin();
  Pool& pool = rows.pool();
  auto compressed =
      compress(rows, analysis, job::low_rank::accuracy_of(attempt), memory, scheduler::may_go_dense(job));
  if (const auto* failure = std::get_if<job::AttemptFailure>(&compressed)) return *failure;
  Strips& strips = std::get<Strips>(compressed);
  for (const Strip& strip : strips) {
    for (const PackedTiles& tile : strip.rough)
      attempt.set_compressed_bytes(attempt.compressed_bytes() + tile.bytes().size());
  }
  const auto made = std::make_shared<const Compressed<T>>(pool, analysis, std::move(strips), attempt);
  describe(made->lu, attempt);
  if (auto failure = judge_growth(growth_in(made->lu.panels()), job)) return *failure;

  const auto solve = [made, &analysis, &pool](Op op, numeric::View<const E> b) {
    const Matrix<T> y = analysis.to_positions<E, T>(op, b);
    const Index width = std::max<Index>(numeric::kFewColumns, ceil_div(y.cols, pool.threads()));
    pool.for_each(ceil_div(y.cols, width), [&](Index k) {
      made->lu.solve(op, y.clipped(0, k * width, numeric::kAll, width), pool.tasks());
    });
    return analysis.from_positions<E, T>(op, y);
  };
  return numeric::RemoteSystem<E>{.scaling = analysis.scaling,
                                  .factor_roundoff = std::numeric_limits<numeric::RealOf<T>>::epsilon() / 2,
                                  .solve = solve,
                                  .rough = true,
                                  .fine = made->copy.fine(),
                                  .ties = analysis.ties<E>(std::same_as<T, E>)};
}

}  // namespace

template <numeric::Entry E>
Factored<E> factor_compressed(const Rows<E>& rows, const Analysis& analysis, Bytes memory, pb::Job& job) {
  return job.attempts().rbegin()->precision() == pb::FP64
             ? factor_in<E>(rows, analysis, memory, job)
             : factor_in<numeric::LowPrecision<E>>(rows, analysis, memory, job);
}

#define INSTANTIATE(E) \
  template Factored<E> factor_compressed(const Rows<E>&, const Analysis&, Bytes, pb::Job&);
using numeric::Complex;
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::here
