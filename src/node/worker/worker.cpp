#include "node/worker/worker.hpp"

#include <thread>

#include "control/etcd/keys.hpp"
#include "control/jobs/commit_fence.hpp"
#include "control/jobs/retention.hpp"
#include "control/voter/voter_gossip.hpp"
#include "core/api/job_id.hpp"
#include "core/runtime/log.hpp"
#include "core/runtime/memory_ledger.hpp"
#include "farsolve/node.pb.h"
#include "job/coordinator/record/paused_jobs.hpp"
#include "job/held/held_solves.hpp"
#include "matrix/sources/tally.hpp"
#include "net/paths/speed_watch.hpp"
#include "node/jobs/import_leftovers.hpp"
#include "node/jobs/lost_records.hpp"
#include "node/jobs/matrix_keeper.hpp"
#include "node/jobs/promised_room.hpp"
#include "node/jobs/upload_expiry.hpp"
#include "node/room/idle_load_cases.hpp"
#include "node/saving/false_parts.hpp"
#include "node/saving/late_proofs.hpp"
#include "node/worker/drain_mark.hpp"
#include "node/worker/planned_stop.hpp"
#include "scheduler/schedule.hpp"

namespace farsolve::node {
namespace {

constexpr Seconds kRecordSweepInterval{30};
constexpr Seconds kPausedReviewInterval{2};
// A review can ask every worker about every part, so it rests for this many times as long as it took.
constexpr double kRestPerReview = 5;
constexpr Seconds kLongestReview{12};  // that counts
constexpr Seconds kNewcomerReviewInterval{1};
// By then, an answer that was stored in the smaller cluster is in the job table, or its coordinator deposed.
constexpr Seconds kLeastJoining{10};
constexpr Index kNewcomersAtOnce = 8;

// No wait brings back a block that cannot be read while every worker is live.
bool outlives_minority(const store::Protection& protection, const std::vector<Member>& workers) {
  const Index minority = (std::ssize(workers) - 1) / 2;
  if (!protection.complete || protection.under_protected > 0) return false;
  if (protection.unreadable == 0) return protection.tolerance >= minority;
  return protection.wanted_tolerance >= minority && std::ranges::all_of(workers, &Member::live);
}

// A low-rank attempt has its checkpoint in the store, and a lack of memory may be why it is paused.
bool keeps_tiles_while_paused(const pb::Job& job) {
  const bool dense = !job.attempts().empty() && job.attempts().rbegin()->method() == pb::DENSE;
  return job.pause().cause() == pb::Pause::LOST_COORDINATORS ||
         (job.pause().cause() == pb::Pause::REPEATED_FAILURE && dense);
}

bool shares_core_with_voter(const NodeConfig& config) {
  const auto host_of = [](const Address& address) { return address.substr(0, address.rfind(':')); };
  const auto is_here = [&](const VoterConfig& voter) {
    return host_of(voter.client_address) == host_of(config.address);
  };
  return std::ranges::any_of(config.voters, is_here) && std::thread::hardware_concurrency() == 1;
}

std::vector<Address> supervisors_near(const NodeConfig& config) {
  std::vector<Address> addresses;
  for (const VoterConfig& voter : config.voters) {
    if (voter.site != config.site) continue;
    if (const auto address = capture([&] { return control::supervisor_address(voter); }))
      addresses.push_back(address.value());
  }
  return addresses;
}

Member member_of(const NodeConfig& config, Bytes memory, const matrix::ModelLauncher* launcher) {
  return {.name = config.name,
          .site = config.site,
          .address = config.address,
          .api_address = config.api_address,
          .threads = config.settings.threads,
          .memory = memory,
          .shares_core_with_voter = shares_core_with_voter(config),
          .processor = launcher ? launcher->processor() : 0,
          .model_memory =
              launcher ? std::min(launcher->memory_limit(), matrix::memory_for_processes(memory, 0)) : 0,
          .release = std::string(kRelease),
          .newest_format = kDataFormat};
}

MemoryLedger& open_ledger(store::Store& store, Bytes memory) {
  MemoryLedger& ledger = store.companion<MemoryLedger>();
  return ledger.set_memory(memory), ledger;
}

}  // namespace

Worker::Worker(Seams seams, NodeConfig config, Bytes memory, scheduler::Speed speed)
    : disk_(seams.disk),
      seams_{seams.runtime, disk_, seams.rpc, seams.etcd, seams.launcher},
      config_(std::move(config)),
      members_(seams.runtime, seams.rpc, seams.etcd, disk_, config_,
               member_of(config_, memory, seams.launcher)),
      table_(
          recent_reads_, [this](const std::string& name) { return accounts_.user(name); },
          seams.runtime.now()),
      accounts_(seams.runtime, seams.rpc, disk_, members_, config_),
      store_(seams.runtime, seams.rpc, disk_, members_, config_.settings),
      cluster_profiler_(seams.runtime, seams.rpc, members_, seams.etcd, config_.settings, speed),
      unfinished_(seams.runtime, seams.rpc, members_, table_),
      records_(seams.runtime, seams.rpc, members_, accounts_, table_, store_, unfinished_),
      surveys_(&open_ledger(store_, memory)),
      uploads_(seams.runtime, seams.rpc, disk_, table_, members_, store_, records_, cluster_profiler_.meter(),
               surveys_, config_.settings),
      jobs_(table_, members_, store_, records_, unfinished_, cluster_profiler_, config_.settings),
      refinement_memory_(store_.companion<MemoryLedger>(), [this] { return solver_->factor_bytes(); }),
      scope_(seams.runtime) {
  if (seams.router) {
    speed_watch_ = std::make_unique<net::SpeedWatch>(
        seams.runtime, seams.rpc, *seams.router, members_, disk_.gauge(), supervisors_near(config_),
        [this](const Troubles& troubles) { members_.set_troubles(troubles); });
  }
  // The store owns the service, so that it lasts for as long as writes are taken.
  store_.keep_room([room = promised_room(table_, members_, config_.settings),
                    service = unmark_on_writes(seams.rpc, seams.etcd, config_.name)] { return room(); });
  store_.open().value();
  // First of all for a scanner that heard of this start while the store could not answer it yet.
  scope_.spawn([this] {
    for (;; store_.wait_for_loss()) members_.renew_disk_mark();
  });
  const auto record_eviction = [this](const std::string& bucket, Portion portion) {
    return capture([&] {
      return table_.matrices().record_erasure(bucket, portion, config_.name, store_.wanted_tolerance(),
                                              config_.settings);
    });
  };
  const auto joined = std::make_shared<std::pair<control::Ballot, double>>();
  const auto retention = [this, joined](const std::string& bucket, Retention confirm_from) {
    return capture([&] {
      const Retention asked =
          control::retention_of(bucket, grouped_reads_, config_.settings, confirm_from).value();
      auto& [generation, since_s] = *joined;
      if (std::exchange(generation, members_.generation()) != members_.generation())
        since_s = this_runtime().cluster_time_s();
      const bool may_be_needed = asked == Retention::drop && members_.history().has_unread_disks() &&
                                 may_serve_an_import(bucket, since_s, table_, config_.settings);
      return may_be_needed ? Retention::cache : asked;
    });
  };
  store_.maintain(retention, record_eviction);
  scope_.spawn([this] { excuse_planned_absences(seams_.rpc, members_); });
  solver_.emplace(services());
  held_solves_ = std::make_unique<job::HeldSolves>(services());
  delegation_.emplace(services(), members_, [this](const std::string& id) { tell_of_run(id); });
  dispatcher_.emplace(
      seams.runtime, table_, members_, config_.settings,
      [this](const auto& queue) {
        const bool some_wait = !queue.empty() && !queue.back().running;
        const auto background = some_wait ? cluster_profiler_.background(table_) : scheduler::Background();
        return scheduler::admit(queue, members_.workers(), config_.settings, cluster_profiler_.hardware(),
                                background);
      },
      [this](const control::Admission& admission) { return run_job(admission); },
      [this](const control::Upload& upload, Seconds idle) {
        if (idle < longest_idleness(upload.claim, accounts_.user(owner_of(upload.id)), config_.settings))
          return false;
        return end_shares_of_upload(table_, records_, upload.id), true;
      });
  acknowledger_.emplace(seams.runtime, seams.rpc, table_, members_, store_, records_, config_.settings);
  news_ = seams.rpc.listen<pb::JobNews>([this](const Address&, const pb::JobNews& news, Buffer) {
    if (const pb::Job& job = news.job(); control::is_paused(job))
      solver_->release(job.id(), job.epoch(), keeps_tiles_while_paused(job));
    if (dispatcher_) dispatcher_->expect_change(news.job().state() == pb::QUEUED ? news.job().id() : "");
    if (news.job().has_provisional()) acknowledger_->expect_change();
    if (control::waits_for_parity(news.job()) && check_shape(shape_of(news.job())))
      solver_->expect(shape_of(news.job()).matrix_size());
  });
  scope_.spawn([this] { records_.keep_founding(); });
  scope_.spawn([this] { keep_records_while_coordinator(); });
  scope_.spawn([this] { keep_lost_records(members_, table_, store_, records_); });
  scope_.spawn([this] { review_pauses_while_coordinator(); });
  scope_.spawn([this] { count_newcomers_while_coordinator(); });
  scope_.spawn(
      [this] { release_idle_load_cases(table_, members_, [this] { return members_.is_coordinator(); }); });
  scope_.spawn([this] { keep_matrices(members_, table_, store_, config_.settings); });
  scope_.spawn([this] {
    const Rpc::Registration sifting = serve_sifting(seams_.rpc, members_, store_),
                            tallies = matrix::serve_tallies(patch_reader_);
    keep_proofs(seams_.rpc, members_, table_, store_);
  });
  scope_.spawn([this] { keep_pins_through_outages(members_, table_, records_); });
}

Worker::~Worker() = default;

pb::Speeds Worker::speeds() { return speed_watch_ ? speed_watch_->speeds() : pb::Speeds(); }

void Worker::leave() {
  dispatcher_->stop();
  dispatcher_.reset();
  delegation_->resign();
  members_.leave();
}

void Worker::wait_until_disk_is_dead() {
  const Error failure = disk_.wait_until_dead();
  spdlog::error("This worker leaves the cluster, since its disk keeps failing: {}", failure.message);
}

job::Services Worker::services() {
  return {
      seams_.runtime, seams_.rpc,       seams_.disk,   members_,           store_,
      table_,         config_.settings, utilisations_, refinement_memory_, store_.companion<MemoryLedger>(),
      surveys_,       models_,          patch_reader_, matrix_turns_};
}

Status Worker::run_job(const control::Admission& admission) {
  const std::string& id = admission.job_id;
  const bool began_alone = jobs_begun_ == jobs_ended_;
  const Index number = ++jobs_begun_, parts_before = cluster_profiler_.meter().parts_noted();
  const std::shared_ptr<void> count_ending(nullptr, [this](void*) { ++jobs_ended_; });
  const Status outcome = delegation_->coordinate(admission);
  const bool alone =
      began_alone && number == jobs_begun_ && parts_before == cluster_profiler_.meter().parts_noted();
  if (const auto job = table_.recall(id); !job || !control::is_small(job.value()))
    scope_.spawn([this, id, alone] { cluster_profiler_.learn_from(table_.get(id).value(), alone); });
  return outcome;
}

// This worker has just stopped coordinating the job.
void Worker::tell_of_run(const std::string& id) {
  scope_.spawn([this, id] {
    auto job = table_.recall(id);
    if (!job || !control::has_ended(job->state())) job = table_.get(id);
    if (control::is_paused(job.value())) return unfinished_.announce(job.value());
    records_.secure(job.value()).value();
  });
}

// An ended job's input is kept until its ending is on record, and whoever ended it may have crashed.
void Worker::keep_records_while_coordinator() {
  for (control::Ballot swept_in = 0;;) {
    members_.history().keep_room_for(store_.usage().buckets);
    sleep_for(kRecordSweepInterval);
    if (!members_.is_coordinator()) continue;
    const control::Ballot generation = members_.generation();
    if (generation == swept_in ? records_.secure_listed() : records_.secure_all()) swept_in = generation;
  }
}

void Worker::review_pauses_while_coordinator() {
  for (Seconds took{};;) {
    sleep_for(std::max(kPausedReviewInterval, kRestPerReview * took));
    const Instant began = now();
    if (members_.is_coordinator()) std::ignore = capture([this] { job::review_paused_jobs(services()); });
    took = std::min<Seconds>(now() - began, kLongestReview);
  }
}

// A newcomer raises the minority that may be lost, so it counts only once repair has caught up with that.
void Worker::count_newcomers_while_coordinator() {
  struct Newcomer {
    Instant seen_at;
    bool fenced = false;  // no commit that knew nothing of it can succeed any more
  };
  for (std::map<std::string, Newcomer> newcomers;;) {
    const Instant began = now();
    std::vector<std::string> due;
    auto earlier = std::exchange(newcomers, {});
    for (const std::string& name : members_.joining()) {
      newcomers[name] = earlier.try_emplace(name, Newcomer{began}).first->second;
      if (began - newcomers[name].seen_at >= kLeastJoining) due.push_back(name);
    }
    if (!due.empty() && members_.is_coordinator()) {
      std::ignore = capture([&] {
        if (std::ranges::any_of(due, [&](const std::string& name) { return !newcomers.at(name).fenced; })) {
          control::fence_commits(etcd(), table_);
          for (auto& [name, newcomer] : newcomers) newcomer.fenced = true;
        }
        for (const auto reading : {RequiredData::Reading::recent, RequiredData::Reading::fresh}) {
          const store::Protection protection =
              required_data_.protection(reading, RequiredData::Caches::left_out);
          if (!outlives_minority(protection, members_.workers())) return;
        }
        // Or workers that are a minority now could found a generation, by a roster from before they came.
        members_.history().anchor(control::kRegistryKey, [](const control::Entry&) { return true; }).value();
        for_each_index(std::ssize(due), kNewcomersAtOnce, [&](Index i) {
          std::ignore = members_.end_joining(due[i]);
        }).value();
      });
    }
    sleep_for(std::max<Seconds>(kNewcomerReviewInterval, std::min<Seconds>(now() - began, kLongestReview)));
  }
}

}  // namespace farsolve::node
