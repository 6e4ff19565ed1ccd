#include "node/saving/rescue.hpp"

#include <algorithm>

#include "control/jobs/provisional.hpp"
#include "core/api/job_id.hpp"
#include "core/api/parts.hpp"
#include "core/probe.hpp"
#include "core/validation.hpp"
#include "job/coordinator/record/missing_input.hpp"
#include "matrix/manifest/stored_parts.hpp"
#include "matrix/patches/chain.hpp"
#include "node/saving/spare_forms.hpp"
#include "node/saving/stored_input.hpp"

namespace farsolve::node {
namespace {

constexpr Seconds kTimeToReadManifest{0.5};

bool has_digest(const auto& digests, const store::BlockId& block) {
  return is_below(block.index, std::ssize(digests)) &&
         digests[block.index] == matrix::raw_digest_of(block.digest);
}

// To a worker that is cut off, or whose peers are mostly down, every input seems to be missing. Half of them
// may be down with one site.
bool hears_most_workers(store::Store& store, const Directory& directory, const pb::Job& job) {
  return std::ranges::count(directory.workers(), true, &Member::live) > store.wanted_tolerance() &&
         store.quorum_inventory(job.rhs().bucket(), {});
}

bool is_needed_without(const pb::Job& job, control::Matrix matrix, const Settings& settings) {
  pb::Job idle = job;
  control::stop_taking_parts(idle);
  idle.set_recorded_state(idle.state()), idle.clear_acknowledgement_unrecorded();
  matrix = as_used_by(idle, std::move(matrix));
  // An idle load case does not hold the matrix, but will ask for it.
  const auto will_ask = [&](const auto& use) {
    return use.first != job.id() && use.second.phase() == pb::MatrixUse::WITHOUT_ROOM;
  };
  return tenure_of(matrix, settings, control::time_for_expiry_s()).is_held() ||
         std::ranges::any_of(matrix.uses, will_ask);
}

// The client of a patch does not have the matrix under it. So the job that brought that takes it again,
// and likewise the job that brought a patch.
pb::Job reopen_for_others(control::JobTable& table, store::Store& store, const Directory& directory,
                          const Settings& settings, const pb::Job& job) {
  const std::string root = control::matrix_id_of(job);
  const auto& patches = job.matrix().patched().patches();
  const bool has_patch = job.has_patch() && !patches.empty();
  if ((root != job.id() && !has_patch) || job.state() == pb::DELETED) return job;
  const auto lacks_parts = [&] {
    const job::MissingInput missing = job::find_missing_input(store, job);
    const bool lacks_own = has_patch ? std::ranges::count(missing.patches, patches.rbegin()->depth()) > 0
                                     : missing.manifest || !missing.matrix_parts.empty();
    return lacks_own && hears_most_workers(store, directory, job);
  };
  const bool wanted = is_needed_without(job, table.matrices().peek(root), settings) &&
                      (control::restores_matrix(job) || lacks_parts());
  if (!wanted && !control::restores_matrix(job)) return job;
  if (wanted) probe("node.matrix_taken_again");
  const auto change = [&](pb::Job& latest) -> Status {
    if (latest.state() != pb::DELETED)
      wanted ? control::request_parts(latest) : control::stop_taking_parts(latest);
    return {};
  };
  return table.update(job.id(), change).value();
}

}  // namespace

pb::Job reopen_if_input_is_missing(control::JobTable& table, store::Store& store, const Directory& directory,
                                   const Settings& settings, const pb::Job& job) {
  if (control::is_done(job)) return reopen_for_others(table, store, directory, settings, job);
  if (takes_parts(job) || !needs_input(job)) return job;
  if (!job::find_missing_input(store, job).any() || !hears_most_workers(store, directory, job)) return job;
  const auto reopen = [](pb::Job& latest) -> Status {
    if (needs_input(latest)) control::request_parts(latest);
    return {};
  };
  return table.update(job.id(), reopen).value();
}

bool KnownInput::may_have(const pb::Job& job, const store::BlockId& block) {
  if (block.bucket == job.rhs().bucket()) return has_digest(job.rhs().digests(), block);
  if (block.bucket != job.matrix().bucket() && !job.matrix().patched().patches().empty()) {
    const pb::MatrixPatch& own = *job.matrix().patched().patches().rbegin();
    const auto listing = capture([&] { return matrix::read_listing(store_, job.matrix(), own); });
    return !listing || has_digest(listing->digests(), block);
  }
  const std::string wanted = job.matrix().manifest().SerializeAsString();
  // A manifest that is lost takes seconds to give up, so the others wait only briefly for the first reader.
  Semaphore::Permit turn;
  race({[&] { turn = reading_.acquire(); }, [] { sleep_for(kTimeToReadManifest); }}).value();
  if (manifest_ != wanted) {
    if (const auto manifest = store_.get_blob(job.matrix().manifest()))
      manifest_ = wanted, digests_ = digests_in(manifest->view());
  }
  if (manifest_ == wanted) return has_digest(digests_, block);
  // Only the commit can tell. Until then, nobody fills another user's bucket.
  const auto bucket = parse_bucket_name(block.bucket);
  return bucket && owner_of(bucket->job_id) == owner_of(job.id());
}

pb::Job rescue(control::JobTable& table, store::Store& store, const Directory& directory, const pb::Job& job,
               const Submission& submission) {
  const bool has_sender = submission.matrix_parts && submission.rereadable && job.matrix_of().empty();
  const auto redundancy = !job.has_provisional() ? store::Redundancy::full
                          : has_sender           ? store::Redundancy::one_copy
                                                 : store::Redundancy::two_copies;
  const StoredInput input = secure_again(store, directory, job, submission.matrix_parts, redundancy).value();
  // While the manifest was lost, any part was taken. Only an acknowledged id is never bound to other parts.
  if (control::is_acknowledged(job) && !job.uploads().empty()) {
    for (const store::BlockId& stray : input.strays) store.erase(stray);
    if (job.matrix().has_coding())
      shed_spare_forms(store, store.glimpse(job.matrix().bucket()).holdings, shape_of(job).matrix_size());
  }
  probe("node.input_sent_again");
  if (job.has_patch() && !control::patches_of(job).empty())
    table.matrices().record_look_at_patch(control::matrix_id_of(job), control::patches_of(job).back(), false);
  const auto close = [&](pb::Job& latest) -> Status {
    if (!needs_input(latest) || latest.input_digest() != job.input_digest()) return {};
    control::stop_taking_parts(latest);
    if (control::is_paused(latest) && latest.pause().cause() == pb::Pause::MISSING_INPUT)
      control::resume(latest);
    return {};
  };
  return table.update(job.id(), close).value();
}

}  // namespace farsolve::node
