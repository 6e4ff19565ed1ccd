// How an epoch makes the factors of an earlier matrix serve a patched one.
#include <numeric>

#include "core/probe.hpp"
#include "job/coordinator/epoch/epoch_run.hpp"
#include "job/protocol/refinement_memory.hpp"
#include "matrix/patches/changes.hpp"
#include "numeric/refinement/bordering.hpp"
#include "scheduler/borrowing.hpp"

namespace farsolve::job {

AttemptFailure EpochRun::lost_what_was_borrowed() {
  probe("patch.lost_borrowed_factors");
  return {Outcome::checkpoint_lost, "the workers no longer have all the factors of the earlier matrix"};
}

// The scales and the norms are found afresh from every entry, since the gate and the verdict rest on them.
template <numeric::Entry E>
std::variant<numeric::RemoteSystem<E>, AttemptFailure> EpochRun::correct_for_patches(
    numeric::RemoteSystem<E> borrowed) {
  const pb::Job& job = job_journal_.job();
  const pb::Ancestor ancestor = job_journal_.attempt().borrowed();
  room_for_correction_ =
      services_.refinement_memory.acquire_for_correction(scheduler::correction_memory(job, ancestor));
  const Instant began = now();
  run_in_fibers(borrowed);

  numeric::Scaling scaling;
  std::optional<AttemptFailure> flaw;
  Seconds until_scaled{};
  const auto find_scaling = [&] {
    flaw = flaw_in(scaling = matrix_.find_scaling());
    if (!flaw && has_special_scales()) scaling = special_scales().of_stored;
    until_scaled = now() - began;
  };
  std::optional<numeric::Bordering<E>> bordering;
  matrix::ChangedEntries entries;
  const auto fetch_and_begin = [&, patched = job.matrix(), n = job.n()] {
    const matrix::Changes changes(services_.patch_reader, patched, n, input_.patch_holders(),
                                  ancestor.depth());
    bordering.emplace(std::move(borrowed), n, changes.rows(), changes.cols());
    std::vector<Index> all(n);
    std::iota(all.begin(), all.end(), 0);
    side_by_side([&] { entries = changes.fetch(all); }, [&] { bordering->solve_for_rows(); });
  };
  side_by_side(find_scaling, fetch_and_begin);
  if (flaw) return *flaw;

  const Seconds until_begun = now() - began;
  std::optional<numeric::RemoteSystem<E>> corrected;
  side_by_side([&] { matrix_.share_scaling(scaling); },
               [&] { corrected = bordering->finish(scaling, entries.of_whole_rows, entries.in_cols); });
  probe("patch.corrected_borrowed_factors");
  log().info(
      "Correcting the factors for the patches took {:.2f} s. The scales were found after {:.2f}, and the "
      "rows "
      "were done after {:.2f}",
      Seconds(now() - began).count(), until_scaled.count(), until_begun.count());
  return *corrected;
}

#define INSTANTIATE(E)                                                                           \
  template std::variant<numeric::RemoteSystem<E>, AttemptFailure> EpochRun::correct_for_patches( \
      numeric::RemoteSystem<E>);
using numeric::Complex;
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::job
