#include "node/jobs/records.hpp"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "control/etcd/keys.hpp"
#include "control/jobs/provisional.hpp"
#include "control/membership/history_guard.hpp"
#include "core/api/buckets.hpp"
#include "core/data_format.hpp"
#include "core/probe.hpp"
#include "core/validation.hpp"
#include "farsolve/control.pb.h"
#include "farsolve/node.pb.h"
#include "node/jobs/shape.hpp"

namespace farsolve::node {
namespace {

constexpr std::string_view kKind = "record", kRecoveryKind = "recovery";
constexpr Index kWidth = 16;
constexpr Index kBucketsPerRound = 64, kRoundsAtOnce = 8;
constexpr Seconds kReportInterval{1}, kReportTimeout{2};
constexpr Index kNeighboursAsked = 2;
// For those who read the job before its note was made.
constexpr Seconds kWritingRemembered{10};

pb::JobState state_to_record(const pb::Job& job) {
  return job.state() == pb::RUNNING ? pb::QUEUED : job.state();
}

bool needs_record(const pb::Job& job) {
  const pb::JobState state = state_to_record(job);
  return job.recorded_state() != state && !(state == pb::QUEUED && job.has_provisional());
}

// A record's index in its bucket: a later one overrules an earlier one.
Index stage_of(pb::JobState state) { return state == pb::DELETED ? 2 : control::has_ended(state) ? 1 : 0; }

// The same bytes whoever writes it, and whenever.
pb::Job record_of(pb::Job job) {
  job.clear_shared_with();  // or a recovery could undo an unshare
  if (job.state() == pb::RUNNING || job.state() == pb::QUEUED) {
    job.set_state(pb::QUEUED);
    control::resume(job);
    job.clear_recent_coordinators();
    job.clear_compared();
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
    job.clear_recent_coordinators();
  }
  // Once an outcome is on record, nothing is left for an acknowledgement to promise.
  if (control::awaits_acknowledgement(job)) job.clear_provisional();
  job.set_recorded_state(job.state());
  return job;
}

// A job of an impossible shape must neither reach the queue nor keep the others from being recovered.
pb::Job job_of(pb::Job record) {
  record.clear_recorded_in_era();
  const Status possible = check_shape(shape_of(record));
  if (possible || control::has_ended(record.state())) return record;
  probe("node.impossible_record");
  record.set_state(pb::FAILED);
  record.set_reason("its record is damaged: " + possible.error().message);
  return record;
}

std::uint64_t checksum_of_id_and_input(const pb::Job& job) {
  return checksum(job.input_digest(), checksum(job.id()));
}

// Follows the records of one id in the order in which they were made. A tombstone has no time, and comes
// last. Of two inputs, that of the later era holds the id: a recovery had found it free, and the other may be
// the late write of a worker that was given up.
Conflict settle(std::vector<pb::Job> records) {
  std::ranges::stable_sort(records, {}, [](const pb::Job& job) {
    const pb::Timing& timing = job.timing();
    return std::pair(job.state() == pb::DELETED,
                     control::has_ended(job.state()) ? timing.ended_at_s() : timing.acknowledged_at_s());
  });
  const std::string input = std::ranges::max_element(records, {}, &pb::Job::recorded_in_era)->input_digest();
  Conflict verdict{*std::ranges::find(records, input, &pb::Job::input_digest), {}};
  for (const pb::Job& record : records) {
    if (control::continues(record, verdict.kept)) {
      verdict.kept = record;
    } else if (!control::continues(verdict.kept, record)) {
      verdict.overruled.push_back(record);
    }
  }
  for (const pb::Job& record : records) {
    if (record.contested() && record.input_digest() == verdict.kept.input_digest())
      verdict.kept.set_contested(true);
  }
  return verdict;
}

Error must_wait(const std::string& reason) {
  probe("node.recovery_waits");
  return error(Code::unavailable,
               "recovery could miss jobs: {}. Wait, or give up workers that are gone for good with --without "
               "NAME, or all that are down with --force",
               reason);
}

}  // namespace

std::optional<store::BlockId> record_on_file(const pb::Job& job) {
  if (job.recorded_state() == pb::UPLOADING) return std::nullopt;
  return store::BlockId{bucket_name(kKind, job.id()), stage_of(job.recorded_state())};
}

Records::Records(Runtime& runtime, Rpc& rpc, control::KeyValue& etcd, control::Membership& members,
                 control::Accounts& accounts, control::JobTable& table, store::Store& store,
                 UnfinishedJobs& unfinished)
    : rpc_(rpc),
      doubted_table_(etcd),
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
  if (!needs_record(job)) return {};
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
    if (reply->message.done()) return Status();
  }
}

std::shared_ptr<Records::Writing> Records::begin_writing(const pb::Job& job) {
  const Digest digest = sha256(record_of(job).SerializeAsString());
  if (const auto begun = writings_.find(digest); begun != writings_.end()) return begun->second;
  const auto writing = writings_[digest] = std::make_shared<Writing>();
  scope_.spawn([=, this] {
    const Status written = write(job);
    writing->lacked_room = !written && written.error().code == Code::no_space;
    writing->outcome = written ? written
                               : error(Code::unavailable, "job {} cannot be put on record yet: {}", job.id(),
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
  pb::Job record = record_of(job);
  const auto put_with = [&](store::Precedence precedence) {
    const std::string bytes = stamped(record.SerializeAsString());
    const store::BlockId block{bucket_name(kKind, job.id()), stage_of(job.state()), sha256(bytes)};
    return store_.put(block, Buffer::copy_of(bytes), {}, {}, store::Redundancy::full, precedence);
  };
  // The last spare pages of full disks are for the jobs that have room to give back.
  const auto put_block = [&] {
    if (state != pb::DELETED && state != pb::CANCELLED) return put_with(store::Precedence::usual);
    const auto outcome = put_with(store::Precedence::may_free_nothing);
    if (outcome || outcome.error().code != Code::no_space) return outcome;
    const std::vector<std::string> buckets{bucket_name("result", job.id()), bucket_name("matrix", job.id()),
                                           bucket_name("rhs", job.id())};
    return store_.room(buckets).stored > 0 ? put_with(store::Precedence::frees_room) : outcome;
  };
  const auto put = [&](Epoch highest) {
    record.set_recorded_in_era(control::era_of(highest));
    store_
        .for_whole_cluster(
            [&] { side_by_side([&] { members_.confirm_sites().value(); }, [&] { put_block().value(); }); })
        .value();
  };
  const Status stored = members_.history().anchor(control::kJobs.key(job.id()), is_decided, put);
  if (!stored) return stored;
  if (state == pb::QUEUED) unfinished_.announce_on_record(job);
  // Nobody need wait for the note: without it, the record is only written once more.
  scope_.spawn([this, id = job.id(), input = job.input_digest(), matrix = job.matrix().bucket(), state] {
    std::ignore = table_.update(id, [&](pb::Job& latest) -> Status {
      if (latest.input_digest() == input && stage_of(latest.state()) == stage_of(state))
        latest.set_recorded_state(state);
      return {};
    });
    if (state == pb::QUEUED) return;
    for (const auto kind : {"matrix", "rhs", "result"}) store_.reconsider(bucket_name(kind, id));
    store_.reconsider(matrix);
  });
  return {};
}

Status Records::secure_all() {
  const auto jobs = table_.list();
  if (!jobs) return jobs.error();
  return for_each_index(std::ssize(jobs.value()), kWidth, [&](Index i) { secure(jobs.value()[i]).value(); });
}

// Those that are whole, by stage. One that is not was never finished, so no client has seen it.
std::vector<pb::Job> Records::records_in(const std::vector<store::Holding>& holdings) {
  std::vector<pb::Job> records(holdings.size());
  for_each_index(std::ssize(holdings), kWidth, [&](Index i) {
    const std::string& bucket = holdings[i].id.bucket;
    const auto bytes = store_.get(holdings[i].id, holdings[i].holders);
    if (!bytes || !parse_bounded(unstamped(bytes->view(), bucket).value(), records[i]))
      throw Failure(error(Code::unavailable, "the record in {} cannot be read now", bucket));
  }).value();
  return records;
}

Result<Records::Eras> Records::eras_of_recoveries(const std::vector<std::string>& witnesses) {
  return capture([&] {
    const std::string bucket = bucket_name(kRecoveryKind, "");
    Eras eras;
    for (const auto found = store_.quorum_inventory(bucket, witnesses).value(); const auto& holding : found) {
      const auto bytes = store_.get(holding.id, holding.holders);
      pb::RecoveryRecord record;
      if (!bytes || !parse_bounded(unstamped(bytes->view(), bucket).value(), record))
        throw Failure(error(Code::unavailable, "the record of an earlier recovery cannot be read now"));
      eras.latest = std::max(eras.latest, record.era());
      for (const std::uint64_t job : record.jobs())
        eras.of_jobs[job] = std::max(eras.of_jobs[job], record.era());
    }
    return eras;
  });
}

// A recovery must also succeed on full disks, and with few workers. Then the clock alone orders its era.
void Records::put_recovery_on_record(const std::vector<Conflict>& verdicts) {
  pb::RecoveryRecord record;
  record.set_era(doubted_table_.era().value());
  for (const Conflict& verdict : verdicts) record.add_jobs(checksum_of_id_and_input(verdict.kept));
  const std::string bytes = stamped(record.SerializeAsString());
  const auto stored = store_.put({bucket_name(kRecoveryKind, ""), 0, sha256(bytes)}, Buffer::copy_of(bytes));
  if (!stored) spdlog::warn("This recovery cannot be put on record: {}", stored.error().message);
}

// One for each id, most of them with nothing overruled.
Result<std::vector<Conflict>> Records::all_records(const std::vector<std::string>& witnesses,
                                                   const Eras& eras) {
  return capture([&] {
    const std::vector<std::string> buckets = store_.buckets(bucket_name(kKind, ""), witnesses).value();
    std::vector<Conflict> verdicts;
    for_each_index(ceil_div(std::ssize(buckets), kBucketsPerRound), kRoundsAtOnce, [&](Index round) {
      const auto rest = std::span(buckets).subspan(round * kBucketsPerRound);
      const auto found =
          store_.quorum_inventories(rest.first(std::min(kBucketsPerRound, std::ssize(rest))), witnesses)
              .value();
      for_each_index(std::ssize(found), kWidth, [&](Index i) {
        if (found[i].empty()) return;
        std::vector<pb::Job> records = records_in(found[i]);
        for (pb::Job& record : records) {
          const auto kept = eras.of_jobs.find(checksum_of_id_and_input(record));
          if (kept != eras.of_jobs.end())
            record.set_recorded_in_era(std::max(record.recorded_in_era(), kept->second));
        }
        verdicts.push_back(settle(std::move(records)));
      }).value();
    }).value();
    return verdicts;
  });
}

// The workers that must answer. Throws Failure unless all of them are live.
std::vector<std::string> Records::summon_witnesses(const Waiver& waiver) {
  const control::MemberSnapshot member_snapshot = members_.member_snapshot().value();
  std::vector<std::string> witnesses, absent;
  std::set<std::string> sites;
  for (const Member& worker : member_snapshot.workers) {
    sites.insert(worker.site);
    if (!waiver.workers.contains(worker.name)) (worker.live ? witnesses : absent).push_back(worker.name);
  }
  if (!absent.empty()) throw Failure(must_wait(fmt::format("no word from {}", fmt::join(absent, ", "))));
  if (waiver.other_sites) return witnesses;
  if (!member_snapshot.rebuilt) {
    throw Failure(
        error(Code::invalid,
              "no worker has reported that the voters were rebuilt; start one whose disk is intact, "
              "or use --force"));
  }
  // The workers that have joined may all have lost their memory of the registry.
  if (2 * sites.size() <= members_.sites().size()) {
    throw Failure(error(Code::invalid,
                        "workers of only {} of {} sites are known, so jobs could be missed; wait for "
                        "the others, or use --force if there are none",
                        sites.size(), members_.sites().size()));
  }
  if (const Status all = members_.history().check_none_forgotten(member_snapshot.workers); !all)
    throw Failure(must_wait(all.error().message));
  return witnesses;
}

Result<std::vector<std::string>> Records::recover(const Waiver& waiver, std::vector<Conflict>* conflicts) {
  return capture([&] {
    const control::HistoryGuard::Attempt attempt = members_.history().begin_recovery();
    const std::vector<std::string> witnesses = summon_witnesses(waiver);
    if (const Status users = accounts_.recover(witnesses, waiver.workers.empty() && !waiver.other_sites);
        !users)
      throw Failure(must_wait(users.error().message));
    const auto eras = eras_of_recoveries(witnesses);
    if (!eras) throw Failure(must_wait(eras.error().message));
    auto found = all_records(witnesses, eras.value());
    if (!found) throw Failure(must_wait(found.error().message));
    std::vector<Conflict> verdicts = std::move(found).value();

    std::ranges::sort(verdicts, {}, [](const Conflict& verdict) {
      return std::pair(verdict.kept.timing().acknowledged_at_s(), verdict.kept.id());
    });
    if (!attempt.was_endorsed) doubted_table_.begin_recovery(attempt.lineage.modified, eras->latest).value();
    std::vector<std::string> ids;
    std::vector<pb::Job> jobs;
    for (const Conflict& verdict : verdicts) {
      ids.push_back(jobs.emplace_back(job_of(verdict.kept)).id());
      if (verdict.overruled.empty()) continue;
      probe("node.records_conflict");
      spdlog::error("Job {} has conflicting records, and one is kept", ids.back());
      if (conflicts) conflicts->push_back(verdict);
    }
    doubted_table_.restore_all(std::move(jobs)).value();
    // Voters that have gone back in time may list the job without it.
    const auto mark = [](pb::Job& job) { return job.set_contested(true), Status(); };
    for (const Conflict& verdict : verdicts) {
      if (verdict.kept.contested()) doubted_table_.update(verdict.kept.id(), mark).value();
    }
    if (!attempt.was_endorsed) put_recovery_on_record(verdicts);
    // Whatever is not restored now will be collected.
    if (summon_witnesses(waiver) != witnesses) throw Failure(must_wait("workers are still joining"));
    std::set<std::string> known = waiver.workers;
    known.insert(witnesses.begin(), witnesses.end());
    members_.history().finish_recovery(attempt, known);
    probe("node.recovered_from_records");
    return ids;
  });
}

}  // namespace farsolve::node
