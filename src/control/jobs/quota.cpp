#include "control/jobs/quota.hpp"

#include <algorithm>
#include <map>
#include <set>

#include "control/etcd/keys.hpp"
#include "control/jobs/job_table.hpp"
#include "control/jobs/retention.hpp"
#include "core/api/dtype.hpp"
#include "core/api/job_id.hpp"
#include "core/api/parts.hpp"
#include "core/api/patched_matrix.hpp"
#include "core/probe.hpp"
#include "farsolve/control.pb.h"

namespace farsolve::control {
namespace {

std::string in_words(Bytes bytes) {
  return bytes < 1e9 ? fmt::format("{:.2f} MB", double(bytes) / 1e6)
                     : fmt::format("{:.2f} GB", double(bytes) / 1e9);
}

void check_room(const pb::User& owner, const pb::Charge& others, const pb::Charge& rise_to, bool is_new) {
  const Index most_jobs = owner.max_unfinished_jobs();
  if (is_new && most_jobs > 0 && others.unfinished_jobs() >= most_jobs) {
    probe("control.over_quota");
    throw Failure(error(Code::over_quota,
                        "{} has {} unfinished jobs, and a quota of {}; wait for one to end, or cancel one",
                        owner.name(), others.unfinished_jobs(), most_jobs));
  }
  const Bytes most_bytes = owner.max_stored_bytes();
  if (most_bytes == 0 || others.stored_bytes() + rise_to.stored_bytes() <= most_bytes) return;
  probe("control.over_quota");
  throw Failure(error(Code::over_quota,
                      "the job needs {}, and the other jobs of {} take {} of a quota of {}; wait for jobs to "
                      "end, delete results or kept matrices, or ask an admin for more",
                      in_words(rise_to.stored_bytes()), owner.name(), in_words(others.stored_bytes()),
                      in_words(most_bytes)));
}

// Of the other job's matrix that an unfinished one keeps from eviction; empty if there is none.
std::string borrowed_bucket(const std::optional<pb::Job>& job) {
  return job && !has_ended(job->state()) && !job->matrix_of().empty() ? job->matrix().bucket() : "";
}

Bytes matrix_size_of(const pb::Job& job) {
  if (job.matrix().has_computed()) return job.matrix().computed().file().size();
  const Index n = std::clamp<Index>(root_order(job), 0, kMaxOrder);
  return n * n * entry_bytes(job.matrix().dtype());
}

// Returns their size. A job is charged for the patches that it pins, and until it ends for its own. It
// borrows the others.
Bytes add_patches(const pb::Job& job, pb::Charge& charge) {
  const bool is_open = job.state() == pb::UPLOADING;
  const auto& patches = job.matrix().patched().patches();
  const auto bounded = [](Index count) { return std::clamp<Index>(count, 0, kMaxOrder); };
  Bytes all = is_open ? job.claim().patch_size() : 0;
  if (has_ended(job.state()) && !pins_matrix(job)) return all;
  for (const pb::MatrixPatch& patch : patches) {
    const Bytes size =
        bounded(patch.rows() + patch.cols()) * bounded(patch.n()) * entry_bytes(job.matrix().dtype());
    if (pins_matrix(job) || (!is_open && job.has_patch() && &patch == &*patches.rbegin())) {
      charge.add_patches(patch.number()), charge.add_patch_bytes(size), all += size;
    } else {
      pb::Charge::Borrowed& borrowed = *charge.add_borrowed_patches();
      borrowed.set_number(patch.number()), borrowed.set_size(size);
    }
  }
  return all;
}

using PatchSizes = std::map<std::uint64_t, Bytes>;

PatchSizes borrowed_patches(const std::vector<pb::Charge>& charges) {
  PatchSizes sizes;
  for (const pb::Charge& charge : charges) {
    for (const pb::Charge::Borrowed& patch : charge.borrowed_patches()) sizes[patch.number()] = patch.size();
  }
  return sizes;
}

// Those of one matrix are always allowed, like its root.
void check_borrowed_patches(const pb::User& owner, PatchSizes all, PatchSizes own) {
  if (std::ranges::includes(all, own) || std::ranges::includes(own, all)) return;
  all.merge(own);
  Bytes kept = 0;
  for (const auto& [number, size] : all) kept += size;
  if (kept <= owner.max_stored_bytes()) return;
  probe("control.over_quota");
  throw Failure(error(Code::over_quota,
                      "with this one, the unfinished jobs of {} would keep {} of stored patches, with a "
                      "quota of {}; wait for them to end, cancel them, or ask an admin for more",
                      owner.name(), in_words(kept), in_words(owner.max_stored_bytes())));
}

// The sizes by bucket, so that each matrix counts once however many jobs use it.
std::map<std::string, Bytes> borrowed_by_other_jobs(KeyValue& etcd, const std::string& id) {
  const Outcome seen = etcd.commit({.reads = {{kUploads.all()}, {kQueue.all()}}}).value();
  std::map<std::string, Bytes> sizes;
  const auto count = [&](const std::string& other, const Entry& listing) {
    if (other == id || owner_of(other) != owner_of(id)) return;
    const auto summary = decode<pb::JobSummary>(listing);
    if (summary.claim().matrix_size() > 0) return;
    if (summary.has_outline()) {
      sizes[summary.outline().matrix().bucket()] = matrix_size_of(summary.outline());
    } else {
      sizes[summary.claim().shared_bucket()] = summary.claim().shared_size();
    }
  };
  for (const Entry& listing : seen.reads[0]) count(kUploads.name(listing), listing);
  for (const Entry& listing : seen.reads[1]) count(kQueue.name(listing), listing);
  sizes.erase("");
  return sizes;
}

// One is always allowed, so that a small quota does for load cases on a large matrix.
void check_borrowing(KeyValue& etcd, const pb::User& owner, const pb::Job& job) {
  const std::map<std::string, Bytes> others = borrowed_by_other_jobs(etcd, job.id());
  if (others.empty() || others.contains(name_of_entries(job.matrix()))) return;
  Bytes kept = 0;
  for (const auto& [bucket, size] : others) kept += size;
  if (kept + matrix_size_of(job) <= owner.max_stored_bytes()) return;
  probe("control.over_quota");
  throw Failure(
      error(Code::over_quota,
            "the job would keep a stored matrix of {}, and the other unfinished jobs of {} keep {} "
            "of such, with a quota of {}; wait for them to end, cancel them, or ask an admin for more",
            in_words(matrix_size_of(job)), owner.name(), in_words(kept), in_words(owner.max_stored_bytes())));
}

std::vector<pb::Charge> charges_of(KeyValue& etcd, const std::string& user, const std::string& except_job) {
  const Outcome seen = etcd.commit({.reads = {{KeyRange::under(kCharges.key(user + "/"))}}}).value();
  std::vector<pb::Charge> charges;
  for (const Entry& entry : seen.reads[0]) {
    if (entry.key != charge_key(except_job)) charges.push_back(decode<pb::Charge>(entry));
  }
  return charges;
}

// Without the matrix and the patches of a charge that is counted `elsewhere`.
pb::Charge sum_of(const std::vector<pb::Charge>& charges, const pb::Charge& elsewhere = {}) {
  std::set<std::string> counted{elsewhere.matrix_id()};
  std::set<std::uint64_t> counted_patches(elsewhere.patches().begin(), elsewhere.patches().end());
  pb::Charge sum;
  for (const pb::Charge& charge : charges) {
    const bool is_over = charge.matrix_until_s() != 0 && charge.matrix_until_s() <= time_for_expiry_s();
    const bool counts = !is_over && counted.insert(charge.matrix_id()).second;
    sum.set_stored_bytes(sum.stored_bytes() + charge.stored_bytes() - (counts ? 0 : charge.matrix_bytes()));
    for (int i = 0; i < std::min(charge.patches_size(), charge.patch_bytes_size()); ++i) {
      if (is_over || !counted_patches.insert(charge.patches(i)).second)
        sum.set_stored_bytes(sum.stored_bytes() - charge.patch_bytes(i));
    }
    sum.set_unfinished_jobs(sum.unfinished_jobs() + charge.unfinished_jobs());
  }
  return sum;
}

}  // namespace

pb::Charge charge_of(const std::optional<pb::Job>& job) {
  pb::Charge charge;
  if (!job) return charge;
  const bool ended = has_ended(job->state());
  const Bytes claimed = ended ? 0 : job->claim().matrix_size();
  const bool holds_model = !ended && job->matrix().has_computed() && has_brought_matrix(*job);
  const Bytes matrix = pins_matrix(*job) || holds_model ? matrix_size_of(*job) : claimed;
  if (matrix > 0 && (holds_model || !job->input_digest().empty())) {
    charge.set_matrix_id(matrix_id_of(*job));
    charge.set_matrix_bytes(matrix);
    if (ended) charge.set_matrix_until_s(pinned_until_s(*job));
  }
  const pb::Claim& claim = job->claim();
  const Bytes outcome = job->result().size() + (keeps_rhs_with_result(*job) ? job->rhs().size() : 0);
  const Bytes input = matrix + add_patches(*job, charge);
  charge.set_stored_bytes(ended ? input + outcome
                                : std::max(input + 2 * claim.rhs_size(), claim.earlier_size()));
  charge.set_unfinished_jobs(ended ? 0 : 1);
  return charge;
}

void keep_charge_in_step(const std::optional<pb::Job>& before, const pb::Job& after,
                         Transaction& transaction) {
  const std::string was = charge_of(before).SerializeAsString(), is = charge_of(after).SerializeAsString();
  if (was == is) return;
  if (is.empty()) {
    transaction.erasures.push_back(KeyRange::only(charge_key(after.id())));
  } else {
    transaction.puts.push_back({charge_key(after.id()), encode(charge_of(after))});
  }
}

std::string charge_key(const std::string& job_id) {
  return kCharges.key(owner_of(job_id) + "/" + own_id(job_id));
}

pb::Charge usage_of(KeyValue& etcd, const std::string& user) { return sum_of(charges_of(etcd, user, {})); }

bool has_quota(const pb::User& user) { return user.max_stored_bytes() > 0 || user.max_unfinished_jobs() > 0; }

Result<pb::Job> rewrite_within_quota(KeyValue& etcd, const pb::User& owner, const std::string& id,
                                     std::vector<std::string> guard_keys,
                                     const std::function<void(Draft&)>& edit) {
  if (!has_quota(owner)) return rewrite_job(etcd, id, guard_keys, edit);
  guard_keys.push_back(kAdmitted.key(owner.name()));
  return rewrite_job(etcd, id, guard_keys, [&](Draft& draft) {
    const bool is_new = !draft.job;
    const pb::Charge before = charge_of(draft.job);
    const std::string had_borrowed = borrowed_bucket(draft.job);
    edit(draft);
    const pb::Charge after = charge_of(draft.job);
    const bool rises = is_new || sum_of({after}).stored_bytes() > sum_of({before}).stored_bytes();
    const std::string borrowed = borrowed_bucket(draft.job);
    const bool borrows = owner.max_stored_bytes() > 0 && !borrowed.empty() && borrowed != had_borrowed;
    if (rises) check_room(owner, sum_of(charges_of(etcd, owner.name(), id), after), after, is_new);
    if (borrows) check_borrowing(etcd, owner, *draft.job);
    const PatchSizes patches = borrowed_patches({after});
    const bool borrows_patches =
        owner.max_stored_bytes() > 0 && !std::ranges::includes(borrowed_patches({before}), patches);
    if (borrows_patches)
      check_borrowed_patches(owner, borrowed_patches(charges_of(etcd, owner.name(), id)), patches);
    if (rises || borrows || borrows_patches) draft.also.puts.push_back({guard_keys.back(), ""});
  });
}

}  // namespace farsolve::control
