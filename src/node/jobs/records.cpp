#include "node/jobs/records.hpp"

#include <algorithm>

#include "control/accounts/imported_users.hpp"
#include "control/etcd/keys.hpp"
#include "control/jobs/provisional.hpp"
#include "control/jobs/readers.hpp"
#include "control/jobs/retention.hpp"
#include "core/api/buckets.hpp"
#include "core/api/patched_matrix.hpp"
#include "core/probe.hpp"
#include "core/validation.hpp"
#include "farsolve/control.pb.h"
#include "farsolve/node.pb.h"
#include "matrix/manifest/proof_bucket.hpp"
#include "node/jobs/ended_shares.hpp"

namespace farsolve::node {
namespace {

constexpr Index kWidth = 16;
constexpr Seconds kReportInterval{1}, kReportTimeout{2};
constexpr Index kNeighboursAsked = 2;
// For those who read the job before its note was made.
constexpr Seconds kWritingRemembered{10}, kToldRemembered{1};
// Until then a note would only cross the writes of the job's coordinator.
constexpr Seconds kSmallJobLasts{0.7};
constexpr Seconds kSharesTriedAgainAfter{10};

using control::needs_record;
using control::state_to_record;

}  // namespace

pb::Job record_of(pb::Job job) {
  job.clear_shared_with(), job.clear_suspended_readers(), job.clear_pin();  // they have records of their own
  if (job.state() == pb::RUNNING || job.state() == pb::QUEUED) {
    job.set_state(pb::QUEUED);
    control::resume(job);
    job.clear_recent_coordinators();
    job.clear_retries();
    job.clear_stalls();
    job.clear_epoch();
    job.clear_coordinator();
    job.clear_progress();
    job.clear_attempts();
    job.clear_recoveries();
    job.clear_accuracy();
    pb::Timing timing;
    timing.set_created_at_s(job.timing().created_at_s());
    timing.set_acknowledged_at_s(job.timing().acknowledged_at_s());
    *job.mutable_timing() = timing;
    job.mutable_traffic()->clear_wan_rounds();
    job.mutable_traffic()->clear_solve_wan_bytes();
  }
  // It must fit into the spare page of a full disk.
  if (job.state() == pb::CANCELLED) {
    job.clear_attempts();
    job.clear_recoveries();
    job.clear_progress();
    job.clear_allocation();
    job.clear_low_rank_allocation();
    if (job.has_affinity()) job.mutable_affinity()->clear_team();
    job.clear_recent_coordinators();
  }
  control::stop_taking_parts(job);
  job.clear_acknowledgement_unrecorded();
  job.set_recorded_state(job.state());
  return job;
}

std::optional<store::BlockId> record_on_file(const pb::Job& job) {
  if (job.recorded_state() == pb::UPLOADING) return std::nullopt;
  return store::BlockId{bucket_name(kRecordKind, job.id()), stage_of(job.recorded_state())};
}

Records::Records(Runtime& runtime, Rpc& rpc, control::Membership& members, control::Accounts& accounts,
                 control::JobTable& table, store::Store& store, UnfinishedJobs& unfinished)
    : rpc_(rpc),
      members_(members),
      accounts_(accounts),
      table_(table),
      store_(store),
      unfinished_(unfinished),
      scope_(runtime) {
  service_ = rpc.serve<pb::PutOnRecord, pb::OnRecord>([this](const pb::PutOnRecord& request, Buffer) {
    validate(needs_record(request.job()), "a job that is to be put on record needs it");
    const auto writing = begin_writing(request.job());
    With<pb::OnRecord> reply;
    reply.message.set_done(
        writing->ended.wait_for(kReportInterval, [&] { return writing->outcome.has_value(); }));
    if (writing->outcome && !writing->outcome->ok())
      reply.message.set_failure(writing->outcome->error().message);
    return reply;
  });
}

Status Records::secure(const pb::Job& job) {
  if (!needs_record(job)) return {};
  const auto writing = begin_writing(job);
  writing->ended.wait([&] { return writing->outcome.has_value(); });
  return *writing->outcome;
}

Result<bool> Records::secure_if_room(const pb::Job& job) {
  if (!needs_record(job)) return true;
  const auto writing = begin_writing(job);
  writing->ended.wait([&] { return writing->outcome.has_value(); });
  if (writing->outcome->ok() || writing->lacked_room) return !writing->lacked_room;
  return writing->outcome->error();
}

Status Records::secure_again(pb::Job job) {
  job.clear_recorded_state();
  return secure(job);
}

// The coordinator is writing it anyway, but may be dead or behind a cut. Then one worker does for each site.
Status Records::have_secured(const pb::Job& job) {
  if (!needs_record(job) || unfinished_.is_on_record(job)) return {};
  if (writings_.contains(sha256(record_of(job).SerializeAsString()))) {
    if (const auto& outcome = begin_writing(job)->outcome; outcome && outcome->ok()) return {};
  }
  const std::vector<Member> workers = members_.workers();
  const auto live_one = [&](const std::string& name) {
    return std::ranges::find_if(workers,
                                [&](const Member& worker) { return worker.live && worker.name == name; });
  };
  auto coordinator = live_one(job.coordinator());
  if (coordinator == workers.end()) coordinator = live_one(members_.quorum().coordinator);
  if (coordinator != workers.end()) {
    const auto outcome = ask_to_secure(*coordinator, job);
    if (outcome && (outcome->ok() || coordinator->site == members_.self().site)) return *outcome;
    probe("node.record_left_to_site");
  }
  Index silent = 0;
  for (auto worker = workers.begin(); worker != workers.end() && silent < kNeighboursAsked; ++worker) {
    if (!worker->live || worker->site != members_.self().site || worker == coordinator) continue;
    if (const auto outcome = ask_to_secure(*worker, job)) return *outcome;
    ++silent;
  }
  return secure(job);
}

std::optional<Status> Records::ask_to_secure(const Member& worker, const pb::Job& job) {
  if (worker.name == members_.self().name) return secure(job);
  pb::PutOnRecord request;
  *request.mutable_job() = job;
  const Seconds timeout = kReportTimeout + first_contact(std::ssize(members_.workers()));
  for (;;) {
    const auto reply = rpc_.call<pb::OnRecord>(worker.address, request, timeout);
    if (!reply) return std::nullopt;
    if (!reply->message.failure().empty()) return Status(Error{Code::unavailable, reply->message.failure()});
    if (reply->message.done()) return remember_as_written(job), Status();
  }
}

// A client that has been told of an ending asks for the result next, before the job's note is made.
void Records::remember_as_written(const pb::Job& job) {
  const auto [entry, is_new] = writings_.try_emplace(sha256(record_of(job).SerializeAsString()));
  if (!is_new) return;
  (entry->second = std::make_shared<Writing>())->outcome = Status();
  scope_.spawn([this, digest = entry->first] { sleep_for(kToldRemembered), writings_.erase(digest); });
}

std::shared_ptr<Records::Writing> Records::begin_writing(const pb::Job& job) {
  const Digest digest = sha256(record_of(job).SerializeAsString());
  if (const auto begun = writings_.find(digest); begun != writings_.end()) return begun->second;
  const auto writing = writings_[digest] = std::make_shared<Writing>();
  scope_.spawn([=, this] {
    const Status written = write(job);
    writing->lacked_room = !written && written.error().code == Code::no_space;
    writing->outcome = written;
    if (!written)
      writing->outcome = error(Code::unavailable, "job {} cannot be put on record yet: {}", job.id(),
                               written.error().message);
    writing->ended.notify();
    if (writing->outcome->ok()) sleep_for(kWritingRemembered);
    writings_.erase(digest);
  });
  return writing;
}

Status Records::write(const pb::Job& job) {
  const pb::JobState state = state_to_record(job);
  unfinished_.announce(job);
  const auto is_decided = [&](const control::Entry& entry) {
    return control::continues(control::decode<pb::JobRecord>(entry).job(), job);
  };
  std::string bytes;
  const auto put_with = [&](store::Precedence precedence) {
    const store::BlockId block{bucket_name(kRecordKind, job.id()), stage_of(job.state()), sha256(bytes)};
    return store_.put(block, Buffer::copy_of(bytes), {}, {}, store::Redundancy::full, precedence);
  };
  // The last spare pages of full disks are for the jobs that have room to give back.
  const auto put_block = [&] {
    if (state != pb::DELETED && state != pb::CANCELLED) return put_with(store::Precedence::usual);
    const auto outcome = put_with(store::Precedence::may_free_nothing);
    if (outcome || outcome.error().code != Code::no_space) return outcome;
    std::vector<std::string> buckets = control::input_buckets(job);
    buckets.push_back(bucket_name("result", job.id()));
    return store_.room(buckets).stored > 0 ? put_with(store::Precedence::frees_room) : outcome;
  };
  const auto put = [&](control::Ballot generation, const control::Entry&) {
    bytes = record_bytes(record_of(job), generation);
    side_by_side([&] { members_.confirm_sites().value(); }, [&] { put_block().value(); });
  };
  const Status stored = store_.for_whole_cluster([&] {
    const std::string key = control::kJobs.key(job.id());
    const control::Entry hint = table_.etcd().recall({{control::KeyRange::only(key)}})->single(0);
    members_.history().anchor_lasting(hint, key, is_decided, put).value();
  });
  if (!stored) return stored;
  if (state == pb::QUEUED) unfinished_.announce_on_record(job);
  // Nobody need wait for the note: without it, the record is only written once more.
  std::vector<std::string> buckets = control::input_buckets(job);
  buckets.insert(buckets.end(), {bucket_name("result", job.id()), job.matrix().bucket()});
  if (state == pb::DELETED && control::upload_of(job.matrix()) != 0)
    buckets.push_back(matrix::proof_bucket(job.matrix()));
  // Any other job leaves its matrix as a cache, and a long chain has many buckets.
  if (state == pb::DELETED || job.options().has_keep_s()) {
    for (const std::uint64_t patch : control::patches_of(job))
      buckets.push_back(patch_bucket(job.matrix(), patch));
  }
  scope_.spawn([this, id = job.id(), input = job.input_digest(), buckets, state,
                acknowledged = control::is_acknowledged(job), is_small = control::is_small(job)] {
    if (state == pb::QUEUED && is_small && unfinished_.wait_for_ending(id, kSmallJobLasts)) return;
    std::ignore = table_.update(id, [&](pb::Job& latest) -> Status {
      if (latest.input_digest() != input || stage_of(latest.state()) != stage_of(state)) return {};
      latest.set_recorded_state(state);
      if (acknowledged) latest.clear_acknowledgement_unrecorded();
      return {};
    });
    if (state == pb::QUEUED) return;
    for (const std::string& bucket : buckets) store_.reconsider(bucket);
  });
  return {};
}

Status Records::secure_all() {
  const auto jobs = table_.list();
  if (!jobs) return jobs.error();
  return for_each_index(std::ssize(jobs.value()), kWidth, [&](Index i) { secure(jobs.value()[i]).value(); });
}

Status Records::secure_listed() {
  const auto ids = table_.unrecorded();
  if (!ids) return ids.error();
  sleep_for(kReportTimeout);  // most are being written just now
  return for_each_index(std::ssize(ids.value()), kWidth, [&](Index i) {
    if (const auto job = table_.peek(ids.value()[i])) secure(job.value()).value();
  });
}

Status Records::secure_shares(const std::string& id, const std::function<bool(const pb::Job&)>& is_decided,
                              const std::string& former_reader) {
  const auto job_in = [](const control::Entry& entry) { return control::decode<pb::JobRecord>(entry).job(); };
  const std::string bucket = bucket_name(kRecordKind, id);
  control::Revision revision = 0;
  const auto put = [&](control::Ballot generation, const control::Entry& entry) {
    const pb::Job job = job_in(entry);
    if (job.state() == pb::DELETED) return;
    const std::string bytes =
        record_bytes(control::record_of_shares(job), generation, revision = entry.modified);
    store_
        .for_whole_cluster([&] {
          store_
              .put({bucket, kSharesIndex, sha256(bytes)}, Buffer::copy_of(bytes), {}, {},
                   store::Redundancy::full, store::Precedence::may_free_nothing)
              .value();
        })
        .value();
  };
  const Status stored = members_.history().anchor(
      control::kJobs.key(id), [&](const control::Entry& entry) { return is_decided(job_in(entry)); }, put);
  // The earlier record has the job's other shares and its pin. So it stays, unless the upload has expired.
  if (!stored && stored.error().code == Code::no_space && !former_reader.empty() &&
      !members_.history().anchor(ended_share(id, former_reader, revision)) && former_reader == kEveryReader)
    std::ignore = capture([&] { erase_shares_before(bucket, revision, /*has_expired=*/true); });
  if (!stored) {
    secure_shares_later(id);
    return error(Code::unavailable, "the change is made, but cannot be put on record yet: {}",
                 stored.error().message);
  }
  scope_.spawn([=, this] { std::ignore = capture([&] { erase_shares_before(bucket, revision); }); });
  return {};
}

// The client may not ask again, and a loss of the voters would then undo an `unshare` that has taken effect.
void Records::secure_shares_later(const std::string& id) {
  if (!unrecorded_shares_.insert(id).second) return;
  scope_.spawn([=, this] {
    sleep_for(kSharesTriedAgainAfter);
    unrecorded_shares_.erase(id);
    const auto job = table_.get(id);
    if (!job && job.error().code == Code::not_found) {
      if (!capture([&] { erase_shares_of_expired(id); })) secure_shares_later(id);
      return;
    }
    if (!job && job.error().code != Code::unavailable) return;
    const auto before = table_.etcd().commit({});
    if (secure_shares(id, [&](const pb::Job& listed) { return listed.id() == id; }) && before)
      std::ignore = members_.history().anchor(ended_share(id, {}, before->revision));
  });
}

// Its ended shares keep their places in the standings until no worker has a record that they overrule.
void Records::erase_shares_of_expired(const std::string& id) {
  std::vector<std::string> all;
  for (const Member& worker : members_.workers()) {
    if (!worker.live) throw Failure(error(Code::unavailable, "worker {} is down", worker.name));
    all.push_back(worker.name);
  }
  const control::Revision revision = table_.etcd().commit({})->revision;
  if (const auto job = table_.get(id); job || job.error().code != Code::not_found)
    throw Failure(error(Code::unavailable, "job {} may have been opened again", id));
  const std::string bucket = bucket_name(kRecordKind, id);
  std::vector<store::Holding> blocks = store_.quorum_inventory(bucket, all).value();
  std::erase_if(blocks, [](const store::Holding& block) { return block.id.index != kSharesIndex; });
  const auto counts = [](const StoredRecord& record) { return record.stamp.superseded_in() == 0; };
  if (std::ranges::none_of(read_records(store_, blocks), counts))
    return members_.history().anchor(ended_share(id, {}, revision)).value();
  erase_shares_before(bucket, revision, /*has_expired=*/true);
  throw Failure(error(Code::unavailable, "the shares of job {} are still being erased", id));
}

// Or a user could fill the disks by changing them again and again.
void Records::erase_shares_before(const std::string& bucket, control::Revision revision, bool has_expired) {
  std::vector<store::Holding> blocks = store_.inventory(bucket).value();
  std::erase_if(blocks, [](const store::Holding& block) { return block.id.index != kSharesIndex; });
  const control::Ballot generation = members_.generation();
  for (StoredRecord& record : read_records(store_, blocks)) {
    if (record.stamp.superseded_in() != 0 || control::Revision(record.stamp.revision()) >= revision) continue;
    // An import tells by it where its workers parted from the cluster.
    if (!has_expired && generation != 0 && record.stamp.generation() != generation)
      std::ignore = keep_as_superseded(store_, record, generation);
    store_.erase(record.block.id);
  }
}

control::Founder::Restore Records::restorer(std::vector<Conflict>* conflicts) {
  return [=, this](const control::Inheritance& inheritance) {
    Restoration restoration = restore_jobs(store_, inheritance, accounts_.restore(inheritance));
    if (conflicts) *conflicts = std::move(restoration.conflicts);
    control::restore_imported_users(rpc_, members_.workers(), inheritance);
    return restoration.items;
  };
}

void Records::keep_founding() { members_.keep_founding(restorer(nullptr)); }

Result<std::vector<std::string>> Records::recover(const control::Orders& orders,
                                                  std::vector<Conflict>* conflicts) {
  return capture([&] {
    members_.found(orders, restorer(conflicts)).value();
    std::vector<std::string> ids;
    for (const std::vector<pb::Job> jobs = table_.list().value(); const pb::Job& job : jobs) {
      if (job.recorded_state() != pb::UPLOADING || needs_record(job)) ids.push_back(job.id());
    }
    return ids;
  });
}

}  // namespace farsolve::node
