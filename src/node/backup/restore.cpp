#include "node/backup/restore.hpp"

#include "control/jobs/job_record.hpp"
#include "control/jobs/lifecycle.hpp"
#include "control/jobs/pins.hpp"
#include "control/jobs/provisional.hpp"
#include "control/jobs/readers.hpp"
#include "control/jobs/retention.hpp"
#include "core/api/job_id.hpp"
#include "core/validation.hpp"
#include "node/jobs/admission.hpp"
#include "node/jobs/import.hpp"
#include "node/saving/stored_input.hpp"
#include "store/coding/block_name.hpp"

namespace farsolve::node {
namespace {

using Restored = pb::RestoredJob;

constexpr int kMostRounds = 8;

void check_bucket(const std::string& bucket) {
  const auto name = parse_bucket_name(bucket);
  constexpr std::array<std::string_view, 5> kKinds{"result", "rhs", "matrix", "manifest", "patch"};
  if (!name || std::ranges::count(kKinds, name->kind) == 0 ||
      bucket != bucket_name(name->kind, name->job_id, name->upload))
    throw Failure(error(Code::invalid, "a backup has no such bucket"));
}

void check_saved_job(const pb::SavedJob& saved, const Directory& directory) {
  const pb::Job& job = saved.job();
  check_job_id(own_id(job.id())).value();
  if (const Index format = std::max(saved.format(), least_format(job)); format > directory.active_format())
    throw Failure(
        error(Code::conflict, "it needs data format {}; upgrade the cluster, and finish that", format));
  const bool has_ended = control::has_ended(job.state());
  if (!pb::JobState_IsValid(job.state()) ||
      (!has_ended && (job.state() != pb::QUEUED || !control::is_acknowledged(job) || !saved.with_matrix())))
    throw Failure(
        error(Code::invalid, "a backup has only jobs that have ended, or that it has the input of"));
  for (const pb::Blob& blob : blobs_of(job)) check_bucket(blob.bucket());
  if (!saved.with_matrix()) return;
  check_shape(shape_of(job)).value();
  for (const std::string& bucket : buckets_of(job.matrix())) check_bucket(bucket);
}

// Without what was true only of the workers that it had.
pb::Job as_it_comes_back(const pb::SavedJob& saved) {
  pb::Job job = saved.job();
  control::remove_all_readers(job);
  job.clear_recorded_state();
  for (pb::Attempt& attempt : *job.mutable_attempts()) attempt.clear_saved_factors();
  if (!control::has_ended(job.state())) {
    job.clear_affinity(), job.clear_allocation(), job.clear_low_rank_allocation(), job.clear_reserved_for();
    job.mutable_matrix()->clear_kept_at_site();
  } else if (saved.with_matrix()) {
    control::make_up_for_outage_so_far(job, saved.saved_at_s());
  } else if (job.state() != pb::DELETED) {
    job.clear_pin();
    job.mutable_options()->set_keep_s(0);
  }
  return job;
}

Restored::Outcome judge(const pb::Job& job, const std::optional<pb::Job>& own, bool has_new_owner) {
  const bool is_spent = job.state() == pb::DELETED || job.input_digest().empty();
  if (!own) return !has_new_owner ? Restored::ADDED : is_spent ? Restored::KNOWN : Restored::SET_ASIDE;
  if (!control::has_ended(own->state()) && !control::is_acknowledged(*own)) return Restored::ID_IN_USE;
  if (control::continues(*own, job)) return own->state() == pb::DELETED ? Restored::DELETED : Restored::KNOWN;
  if (is_spent) return Restored::KNOWN;
  return only_adds_to(*own, job) ? Restored::ADDED : Restored::SET_ASIDE;
}

class JobRestore : RestoreServices {
 public:
  JobRestore(const RestoreServices& services, const pb::SavedJob& saved)
      : RestoreServices(services), saved_(saved), job_(as_it_comes_back(saved)) {}

  Restored run(bool has_new_owner) {
    std::optional<pb::Job> own = listed();
    Restored::Outcome outcome = judge(job_, own, has_new_owner);
    const bool is_rival = outcome == Restored::SET_ASIDE;
    if (is_rival) {
      job_ = as_kept_aside(job_);
      own = listed();
      outcome = judge(job_, own, false);
      if (outcome == Restored::SET_ASIDE) outcome = Restored::ID_IN_USE;
    }
    Restored reply;
    reply.set_id(job_.id());
    if (outcome == Restored::ADDED || (outcome == Restored::KNOWN && own)) {
      find_missing_blocks(outcome == Restored::ADDED ? job_ : *own, reply);
      if (!reply.wanted().empty()) return reply;
    }
    if (outcome == Restored::ADDED && !(own = enter(own))) outcome = Restored::ID_IN_USE;
    if (own && outcome != Restored::ID_IN_USE) put_on_record(*own);
    if (!held_.empty()) control::release_buckets(table.etcd(), held_);
    const bool is_there = outcome == Restored::ADDED || outcome == Restored::KNOWN;
    reply.set_outcome(is_rival && is_there ? Restored::SET_ASIDE : outcome);
    return reply;
  }

 private:
  std::optional<pb::Job> listed() {
    const auto job = table.get(job_.id());
    return !job && job.error().code == Code::not_found ? std::nullopt : std::optional(job.value());
  }

  // Of those that the backup has, and that the job will need. If there is none, all are safe.
  void find_missing_blocks(const pb::Job& job, Restored& reply) {
    std::vector<pb::Blob> blobs = blobs_of(job);
    std::erase_if(blobs, [&, in_backup = blobs_of(job_)](const pb::Blob& blob) {
      return std::ranges::none_of(in_backup, [&](const pb::Blob& one) { return control::same(one, blob); });
    });
    const bool with_matrix = saved_.with_matrix() && holds_matrix(job, control::time_for_expiry_s()) &&
                             buckets_of(job.matrix()) == buckets_of(job_.matrix());
    has_matrix_ = with_matrix;
    if (with_matrix) held_ = buckets_of(job.matrix());
    for (const pb::Blob& blob : blobs) held_.push_back(blob.bucket());
    control::hold_buckets(table.etcd(), held_);

    Stock stock;
    for (const pb::Blob& blob : blobs) stock.take(store, blob);
    if (with_matrix) stock.take_matrix(store, job);
    for (const store::BlockId& block : stock.missing) {
      Restored::Wanted& wanted = *reply.add_wanted();
      wanted.set_into_bucket(block.bucket);
      *wanted.mutable_block() = saved_block({bucket_in_backup(block.bucket), block.index, block.digest});
    }
    if (!stock.missing.empty()) return;
    store
        .for_whole_cluster([&] {
          for (const pb::Blob& blob : blobs)
            store.protect_blocks(blob.bucket(), blocks_of(blob), store::Redundancy::full).value();
        })
        .value();
    if (with_matrix) secure_matrix_of(store, directory, job).value();
  }

  std::string bucket_in_backup(const std::string& bucket) const {
    if (bucket == job_.result().bucket()) return saved_.job().result().bucket();
    return bucket == job_.rhs().bucket() ? saved_.job().rhs().bucket() : bucket;
  }

  // Nothing if the id is bound to other data, which was lost before its acknowledgement.
  std::optional<pb::Job> enter(const std::optional<pb::Job>& judged) {
    const auto entered = control::rewrite_job(table.etcd(), job_.id(), {}, [&](control::Draft& draft) {
      if (judge(job_, draft.job, false) != Restored::ADDED || draft.job.has_value() != judged.has_value())
        throw Failure(error(Code::fenced, "the id {} has just changed", job_.id()));
      pb::Job job = job_;
      if (const auto& own = draft.job) {
        // Its readers and its matrix stay as the cluster has them.
        job.set_subject(own->subject());
        *job.mutable_shared_with() = own->shared_with();
        if (!has_matrix_) *job.mutable_options() = own->options();
        if (own->has_pin()) *job.mutable_pin() = own->pin();
        job.set_epoch(std::max(job.epoch(), own->epoch()));
      }
      draft.overrules = draft.job.has_value();
      draft.has_seen_matrix = has_matrix_;
      draft.job = std::move(job);
    });
    return !entered && entered.error().code == Code::conflict ? std::nullopt : std::optional(entered.value());
  }

  void put_on_record(const pb::Job& job) {
    records.secure(job).value();
    if (job.has_pin()) records.secure_shares(job.id(), [](const pb::Job&) { return true; }).value();
  }

  const pb::SavedJob& saved_;
  pb::Job job_;
  bool has_matrix_ = false;
  std::vector<std::string> held_;
};

}  // namespace

pb::RestoredJob restore_job(const RestoreServices& services, const pb::SavedJob& saved, bool has_new_owner) {
  check_saved_job(saved, services.directory);
  for (int round = 0; round < kMostRounds; ++round) {
    const auto outcome = capture([&] { return JobRestore(services, saved).run(has_new_owner); });
    if (outcome || outcome.error().code != Code::fenced) return outcome.value();
  }
  throw Failure(error(Code::unavailable, "too many others are changing the job; try again"));
}

void restore_block(const RestoreServices& services, const store::BlockId& block, const Buffer& bytes) {
  check_saved_block(block);
  Digest digest;
  offload(Lane::io, [&] { digest = sha256(bytes.view()); });
  if (digest != store::own_digest_of(block.digest))
    throw Failure(error(Code::invalid, "the block does not have the SHA-256 that its name states"));
  control::hold_buckets(services.table.etcd(), {block.bucket});
  // Like an upload's, the homes are dealt to all workers.
  std::vector<Member> homes = services.directory.workers();
  std::erase_if(homes, [](const Member& worker) { return !worker.live || worker.draining; });
  const Member home = homes.empty() ? Member() : homes[(checksum(block.bucket) + block.index) % homes.size()];
  services.store.put(block, bytes, home.site, home.name, store::Redundancy::full, store::Precedence::yields)
      .value();
}

void check_saved_block(const store::BlockId& block) {
  check_bucket(block.bucket);
  if (!store::is_block_name(block.digest) || !is_below(block.index, kLargestNumber))
    throw Failure(error(Code::invalid, "a block has no such name or number"));
}

}  // namespace farsolve::node
