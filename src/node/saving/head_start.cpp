#include "node/saving/head_start.hpp"

#include "control/jobs/matrix_use.hpp"
#include "control/jobs/provisional.hpp"
#include "core/probe.hpp"
#include "node/jobs/promised_room.hpp"
#include "node/saving/acknowledger.hpp"

namespace farsolve::node {
namespace {

// Under either, the look takes about as long as the write that a later acknowledgement needs.
constexpr Index kLargeOverDeferred = 8, kManyWorkers = 32;

bool is_worth_it(const Directory& directory, const Settings& settings, const pb::Job& job,
                 const Submission& submission) {
  const std::vector<Member> workers = directory.workers();
  const Index live = std::ranges::count(workers, true, &Member::live);
  // With two down, both copies of a part may be out of reach, and the client should hear of it.
  return job.affinity().factored_by() == pb::LOW_RANK && !submission.shape.has_patch() &&
         !job.matrix().has_computed() && submission.options.keep_s() == 0 &&
         job.n() / kLargeOverDeferred >= settings.defer_parity_from_n && live >= kManyWorkers &&
         live + 1 >= std::ssize(workers);
}

// The commit will write just that into the record, so it must say so already. It stays true, since the open
// job holds the matrix.
bool is_whole_at_two_sites(control::JobTable& table, const pb::Job& job) {
  const auto seen = capture([&] { return table.matrices().get(control::matrix_id_of(job)); });
  if (!seen || !seen->record) return false;
  const pb::Matrix& record = *seen->record;
  return record.stored().bucket() == job.matrix().bucket() && record.state() == pb::Matrix::WHOLE &&
         record.durability() >= pb::TWO_SITES && record.erased_by().empty() && !record.home_copies_erased() &&
         !record.unreadable() && seen->evicted_patches.empty() && seen->unreadable_patches.empty();
}

}  // namespace

std::optional<StoredInput> input_for_head_start(control::JobTable& table, store::Store& store,
                                                const Directory& directory, const Settings& settings,
                                                const pb::Job& open_job, const Submission& submission) {
  if (submission.matrix_of.empty() || !is_worth_it(directory, settings, open_job, submission))
    return std::nullopt;
  bool is_whole = false;
  StoredInput input;
  side_by_side([&] { is_whole = is_whole_at_two_sites(table, open_job); },
               [&] { input = secure_rhs(store, directory, submission).value(); });
  if (!is_whole) return std::nullopt;
  probe("node.load_case_had_a_head_start");
  input.matrix = open_job.matrix(), input.has_parity = false;
  return input;
}

pb::Job check_behind_head_start(control::JobTable& table, store::Store& store, const Directory& directory,
                                const pb::Job& queued, const Submission& submission,
                                const StoredInput& input) {
  // A rival's commit may have come first.
  if (queued.input_digest() != input_digest(submission, manifest_of(input.matrix), {}) ||
      queued.matrix().bucket() != input.matrix.bucket() || queued.rhs().bucket() != input.rhs.bucket())
    return queued;
  const auto checked =
      secure_input(store, directory, submission, input.matrix, store::Redundancy::two_copies);
  if (!checked && checked.error().code == Code::not_found) checked.value();
  if (!checked || !checked->has_parity || !check_room_to_end(submission.shape, directory, store))
    return queued;
  const auto acknowledge = [&](pb::Job& latest) -> Status {
    // One that has ended needs its result saved too.
    if (!same_binding(latest, queued) || control::has_ended(latest.state())) return {};
    control::acknowledge(latest, pb::PARITY);
    latest.mutable_claim()->clear_shared_size();
    latest.mutable_stored_at_sites()->Assign(checked->sites.begin(), checked->sites.end());
    return {};
  };
  return table.update(queued.id(), acknowledge).value();
}

}  // namespace farsolve::node
