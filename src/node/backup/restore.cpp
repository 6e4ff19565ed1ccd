#include "node/backup/restore.hpp"

#include "control/jobs/job_record.hpp"
#include "control/jobs/lifecycle.hpp"
#include "control/jobs/matrix_findings.hpp"
#include "control/jobs/provisional.hpp"
#include "control/jobs/readers.hpp"
#include "control/jobs/retention.hpp"
#include "core/api/job_id.hpp"
#include "core/validation.hpp"
#include "node/backup/coming_back.hpp"
#include "node/jobs/admission.hpp"
#include "node/jobs/import.hpp"
#include "node/saving/slab_proof.hpp"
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
  for (const pb::SavedBlock& block : saved.proof()) {
    check_saved_block({block.bucket(), block.index(), block.name()});
    if (block.bucket() != proof_bucket(job.matrix()))
      throw Failure(error(Code::invalid, "a job in a backup has only its own matrix's proof"));
  }
  if (!saved.with_matrix()) return;
  check_shape(shape_of(job)).value();
  for (const std::string& bucket : buckets_of(job.matrix())) check_bucket(bucket);
}

Restored::Outcome judge(const pb::Job& job, const std::optional<pb::Job>& own, bool has_new_owner) {
  if (own && !control::has_ended(own->state()) && !control::is_acknowledged(*own)) return Restored::ID_IN_USE;
  switch (fate_of(job, own ? &*own : nullptr, has_new_owner)) {
    case Fate::known:
      return own->state() == pb::DELETED ? Restored::DELETED : Restored::KNOWN;
    case Fate::added:
      return Restored::ADDED;
    default:
      return is_spent(job) ? Restored::KNOWN : Restored::SET_ASIDE;
  }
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
    if (outcome == Restored::ADDED && job_.awaits_owner() && !directory.may_write(Feature::awaiting_owners))
      throw Failure(error(Code::conflict, "it has not ended, and so needs `farsolve upgrade finish` first"));
    const bool deletes = outcome == Restored::ADDED && own && job_.state() == pb::DELETED;
    const bool is_known = outcome == Restored::KNOWN && own;
    const bool changes_pin = is_known && merge_saved_pin(*own, saved_);
    if (outcome == Restored::ADDED || is_known) {
      find_missing_blocks(outcome == Restored::ADDED ? job_ : *own, reply);
      if (!reply.wanted().empty()) return reply;
    }
    if (outcome == Restored::ADDED && !(own = enter(own))) outcome = Restored::ID_IN_USE;
    if (changes_pin) own = enter_pin();
    if (own && outcome != Restored::ID_IN_USE) {
      if (has_matrix_) control::record_as_whole(table.etcd(), *own);
      put_on_record(*own, /*is_new=*/outcome == Restored::ADDED);
    }
    if (!held_.empty()) control::release_buckets(table.etcd(), held_);
    for (const std::string& bucket : changes_pin ? buckets_of(own->matrix()) : std::vector<std::string>())
      store.reconsider(bucket);
    const bool is_there = outcome == Restored::ADDED || outcome == Restored::KNOWN;
    reply.set_outcome(is_rival && is_there ? Restored::SET_ASIDE : outcome);
    reply.set_has_deleted(is_there && deletes);
    reply.set_awaits_owner(is_there && own && own->awaits_owner() && !control::has_ended(own->state()));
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
    const bool with_matrix = saved_.with_matrix() && holds_matrix(job, table.matrices().served_at()) &&
                             buckets_of(job.matrix()) == buckets_of(job_.matrix());
    has_matrix_ = with_matrix;
    if (with_matrix) held_ = buckets_of(job.matrix());
    for (const pb::Blob& blob : blobs) held_.push_back(blob.bucket());
    control::hold_buckets(table.etcd(), held_);

    Stock stock;
    for (const pb::Blob& blob : blobs) stock.take(store, blob);
    if (with_matrix) stock.take_matrix(store, job);
    std::vector<store::BlockId> proof;
    for (const pb::SavedBlock& block : saved_.proof()) {
      if (job.state() != pb::DELETED && job.matrix().bucket() == job_.matrix().bucket())
        proof.push_back({block.bucket(), block.index(), block.name()});
    }
    if (!proof.empty()) stock.take(proof, store.inventory(proof[0].bucket).value());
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
          if (!proof.empty()) store.protect_blocks(proof[0].bucket, proof, store::Redundancy::full).value();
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
    if (has_matrix_) control::record_as_whole(table.etcd(), job_);
    const auto note_absence = [&] {
      if (!has_matrix_ && !judged && control::awaits_acknowledgement(job_))
        control::record_as_absent(table.etcd(), job_);
    };
    note_absence();
    const auto entered = control::rewrite_job(table.etcd(), job_.id(), {}, [&](control::Draft& draft) {
      if (judge(job_, draft.job, false) != Restored::ADDED || draft.job.has_value() != judged.has_value())
        throw Failure(error(Code::fenced, "the id {} has just changed", job_.id()));
      draft.overrules = draft.job.has_value();
      draft.has_seen_matrix = has_matrix_;
      draft.job = draft.job ? in_place_of(*draft.job, job_, has_matrix_) : job_;
    });
    if (entered) note_absence();  // a record without uses may have been forgotten in between
    return !entered && entered.error().code == Code::conflict ? std::nullopt : std::optional(entered.value());
  }

  // Past the quota too, and whoever's the numbers are: it is no new pin.
  pb::Job enter_pin() {
    const auto add = [&](control::Draft& draft) {
      pb::Job& own = control::existing(draft, job_.id());
      if (has_matrix_ || !saved_.with_matrix()) draft.overrules = merge_saved_pin(own, saved_);
    };
    return control::rewrite_job(table.etcd(), job_.id(), {}, add).value();
  }

  // Whatever took a job's blocks may have taken its records too.
  void put_on_record(const pb::Job& job, bool is_new) {
    const auto record = is_new ? std::nullopt : record_on_file(job);
    const auto blocks = record ? store.inventory(record->bucket).value() : std::vector<store::Holding>();
    const auto lacks = [&](Index index) {
      return std::ranges::none_of(blocks,
                                  [&](const store::Holding& block) { return block.id.index == index; });
    };
    (record && lacks(record->index) ? records.secure_again(job) : records.secure(job)).value();
    if (job.has_pin() || (control::has_any_reader(job) && lacks(kSharesIndex)))
      records.secure_shares(job.id(), [](const pb::Job&) { return true; }).value();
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
