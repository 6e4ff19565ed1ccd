#include "node/saving/acknowledger.hpp"

#include "control/jobs/provisional.hpp"
#include "core/probe.hpp"
#include "core/runtime/log.hpp"
#include "farsolve/node.pb.h"
#include "job/coordinator/record/missing_input.hpp"
#include "node/jobs/promised_room.hpp"
#include "node/pieces/homes.hpp"
#include "node/saving/slab_proof.hpp"
#include "node/saving/stored_input.hpp"

namespace farsolve::node {
namespace {

constexpr Seconds kPoll{0.5};
// After news of a change, until the nearest voter has surely applied it.
constexpr Seconds kEagerPoll{0.03}, kEagerFor{0.5};
// A job that has not started by then has to queue.
constexpr Seconds kTimeToStart{3};
constexpr Seconds kRetryAfter{1}, kLongestTry{3600};
// By then the directory would have listed the others as down, if they were.
constexpr Seconds kLongestIsolation{15};
constexpr Seconds kLongestWaitForHolders{30}, kLookAtAbandonedAfter{600};

// A matrix that stays as a cache gets its parity too, unless that would only be evicted.
Result<StoredInput> secure_as(pb::Durability least, store::Store& store, const Directory& directory,
                              const pb::Job& job, Bytes& wan_bytes) {
  const auto secure = [&](store::Redundancy redundancy) {
    return secure_again(store, directory, job, {}, redundancy, &wan_bytes);
  };
  if (least == pb::PARITY) return secure(store::Redundancy::full);
  const auto copied = secure(store::Redundancy::two_copies);
  if (!copied || copied->has_parity || job.options().has_keep_s() ||
      !store.has_room_for_parity_of_cache(stored_size_of(job), job.matrix().bucket()))
    return copied;
  const auto with_parity = secure(store::Redundancy::full);
  return !with_parity && with_parity.error().code == Code::no_space ? copied : with_parity;
}

}  // namespace

bool same_binding(const pb::Job& one, const pb::Job& other) {
  return control::awaits_acknowledgement(one) && one.input_digest() == other.input_digest() &&
         one.provisional().committed_at_s() == other.provisional().committed_at_s() &&
         !control::has_given_up_room(one) && one.claim().grants() == other.claim().grants();
}

pb::Job secure_and_acknowledge(Rpc& rpc, control::JobTable& table, store::Store& store,
                               const Directory& directory, Records& records, const pb::Job& job,
                               Bytes& wan_bytes) {
  if (control::has_given_up_room(job)) throw Failure({Code::no_space, job.reason()});
  const bool ended = control::has_ended(job.state());
  // First, since the answer waits for this, and the copies fill the links.
  if (ended) records.secure(job).value();
  if (job.state() == pb::SOLVED) {
    const std::vector<Digest> digests(job.result().digests().begin(), job.result().digests().end());
    store.for_whole_cluster([&] { store.protect(job.result().bucket(), digests).value(); }).value();
  }
  const pb::Durability durability = control::durability_to_be_saved(job);
  const auto prove = [&] {
    if (job.matrix().has_coding() && job.matrix_of().empty())
      store_proof(rpc, directory, store, job.matrix(), job.n());
  };
  StoredInput input;
  Status proved;  // if slabs are missing, the other says so better
  side_by_side([&] { input = secure_as(durability, store, directory, job, wan_bytes).value(); },
               [&] { proved = capture(prove); });
  if (!proved) prove();
  require(input.uncopied_size == 0, "an acknowledged matrix is at two sites");
  if (!ended) check_room_to_end(shape_of(job), directory, store).value();

  const auto acknowledge = [&](pb::Job& latest) -> Status {
    if (!same_binding(latest, job)) return {};
    control::acknowledge(latest, durability);
    latest.mutable_stored_at_sites()->Assign(input.sites.begin(), input.sites.end());
    const Bytes second_copies = std::max<Bytes>(0, input.wan_bytes - job.traffic().upload_wan_bytes());
    latest.set_parity_wan_bytes(wan_bytes + second_copies);
    return {};
  };
  const pb::Job latest = table.update(job.id(), acknowledge).value();
  if (ended) store.reconsider(job.matrix().bucket());
  probe(ended ? "node.acknowledged_by_outcome" : "node.acknowledged_by_parity");
  return latest;
}

Acknowledger::Acknowledger(Runtime& runtime, Rpc& rpc, control::JobTable& table, control::Membership& members,
                           store::Store& store, Records& records, const Settings& settings)
    : runtime_(runtime),
      rpc_(rpc),
      table_(table),
      members_(members),
      store_(store),
      records_(records),
      settings_(settings),
      claims_(rpc, table, members, store, settings),
      scope_(runtime) {
  service_ = rpc.serve<pb::TryToAcknowledge, pb::TriedToAcknowledge>([this](const auto& request, Buffer) {
    const pb::Job job = table_.get(request.job_id()).value();
    if (Bytes sent = request.wan_bytes(); control::awaits_acknowledgement(job)) try_here(job, sent);
    return With{pb::TriedToAcknowledge()};
  });
  scope_.spawn([this] {
    for (;; sleep_for(kPoll)) serve();
  });
}

void Acknowledger::expect_change() {
  eager_until_ = runtime_.now() + kEagerFor;
  told_.notify();
}

void Acknowledger::await_change() {
  if (now() < eager_until_) return sleep_for(kEagerPoll);
  told_.wait_for(kPoll, [this] { return now() < eager_until_; });
}

// Two that both take themselves for the coordinator do no harm: protecting only adds pieces.
void Acknowledger::serve() {
  std::set<std::string> active;
  for (Scope jobs; members_.is_coordinator(); await_change()) {
    const auto ids = table_.provisional();
    for (const std::string& id : ids ? ids.value() : std::vector<std::string>()) {
      if (!active.insert(id).second) continue;
      jobs.spawn([&, id] {
        if (!capture([&] { see_through(id); })) sleep_for(kRetryAfter);
        active.erase(id);
      });
    }
  }
}

void Acknowledger::see_through(const std::string& id) {
  const Instant first_seen = now();
  Bytes wan_bytes = 0;
  Index failures = 0;
  std::string logged;
  std::optional<Instant> short_since;
  for (Loss loss;;) {
    pb::Job job = table_.peek(id).value();
    const Stage stage = stage_of(job, first_seen);
    if (stage == Stage::done) return;
    if (control::is_abandoned(job, settings_) && !control::has_given_up_room(job))
      return sleep_for(kLookAtAbandonedAfter);
    const auto await_next_stage = [&] {
      for (;; await_change()) {
        if (const auto latest = table_.peek(id); latest && stage_of(latest.value(), first_seen) != stage)
          return;
      }
    };
    bool has_room = false;
    const auto try_to_acknowledge = [&] {
      job = stage == Stage::ended ? claims_.obtain_copies(job) : claims_.obtain_parity(job);
      has_room = true;
      if (!control::awaits_acknowledgement(job)) return;
      failures == 0 ? try_here(job, wan_bytes) : try_elsewhere(job, wan_bytes, failures);
    };
    const Instant began = now();
    if (stage == Stage::solving) {
      probe("node.parity_yielded");
      failures = 0, loss = {}, short_since = {};
      await_next_stage();
    } else if (const Status tried = race({try_to_acknowledge, await_next_stage}); !tried) {
      probe("node.acknowledgement_failed");
      if (std::exchange(logged, tried.error().message) != tried.error().message)
        JobLog{id}.info("It cannot be acknowledged yet: {}", logged);
      const bool met_full_disk = has_room && tried.error().code == Code::no_space;
      // A try on full disks takes as long as an eviction, so that begins at once.
      if (failures == 0 && met_full_disk) look_for_room(job, met_full_disk, short_since);
      if (++failures == 1) continue;
      control::has_given_up_room(job) ? void(loss = {}) : look_for_loss(job, loss);
      look_for_room(job, met_full_disk, short_since);
      sleep_for(std::clamp<Seconds>(now() - began, kRetryAfter, 10 * kRetryAfter));
      // Its id stays bound. A client that sends the parts again acknowledges it, so only a holder's return
      // is left to look for.
      if (stage == Stage::ended && !loss.what.empty())
        sleep_for(std::min<Seconds>(now() - loss.since, kLongestWaitForHolders));
    }
  }
}

void Acknowledger::try_here(const pb::Job& job, Bytes& wan_bytes) {
  records_.secure(secure_and_acknowledge(rpc_, table_, store_, members_, records_, job, wan_bytes)).value();
}

// Behind a broken link, the coordinator may never see the pieces that others do, and nor may its site.
// So the other sites take turns.
void Acknowledger::try_elsewhere(const pb::Job& job, Bytes wan_bytes, Index turn) {
  std::map<std::string, std::vector<Member>> sites;
  for (const Member& worker : takers(members_)) sites[worker.site].push_back(worker);
  if (sites.size() > 1) sites.erase(members_.self().site);
  const std::vector<Member>& workers = std::next(sites.begin(), turn % std::ssize(sites))->second;
  pb::TryToAcknowledge request;
  request.set_job_id(job.id());
  request.set_wan_bytes(wan_bytes);
  // A worker that is out of reach is not always listed as down.
  const Member& worker = workers[runtime_.random() % workers.size()];
  const auto watch = [&] {
    for (;; sleep_for(kRetryAfter))
      rpc_.call<pb::StoreDone>(worker.address, pb::StorePing(), Seconds(settings_.failure_timeout_s)).value();
  };
  race({[&] { rpc_.call<pb::TriedToAcknowledge>(worker.address, request, kLongestTry).value(); }, watch})
      .value();
  sleep_for(kEagerFor);  // until the nearest voter knows
}

Acknowledger::Stage Acknowledger::stage_of(const pb::Job& job, Instant first_seen) const {
  if (!control::awaits_acknowledgement(job)) return Stage::done;
  if (control::has_ended(job.state())) return Stage::ended;
  const bool starts =
      job.state() == pb::QUEUED && !control::is_paused(job) && now() - first_seen < kTimeToStart;
  const bool low_rank = job.state() == pb::RUNNING &&
                        (job.attempts().empty() || job.attempts().rbegin()->method() == pb::LOW_RANK);
  const bool overdue =
      runtime_.cluster_time_s() - job.provisional().committed_at_s() >= settings_.defer_parity_s;
  return (starts || low_rank) && !overdue ? Stage::solving : Stage::needs_parity;
}

// To a worker that is cut off, every input seems to be missing. Another should then be the coordinator.
bool Acknowledger::hears_most_workers(const pb::Job& job) {
  if (std::ranges::count(members_.workers(), true, &Member::live) <= store_.wanted_tolerance()) return false;
  const bool hears = store_.quorum_inventory(job.rhs().bucket(), {}).ok();
  isolated_since_ = hears ? std::nullopt : std::optional(isolated_since_.value_or(now()));
  if (!hears && now() - *isolated_since_ > kLongestIsolation) isolated_since_.reset(), members_.stand_aside();
  return hears;
}

// Whatever stops a job, full disks may be behind it: its parts cannot be sent again, or those ahead cannot
// end.
void Acknowledger::look_for_room(const pb::Job& job, bool met_full_disk,
                                 std::optional<Instant>& short_since) {
  if (!met_full_disk && !claims_.disks_are_full(job)) return short_since.reset();
  short_since = short_since.value_or(now());
  claims_.make_way(job, *short_since);
}

// Unbinding is safe even if the client is only slow: its next commit binds the id again.
void Acknowledger::look_for_loss(const pb::Job& job, Loss& loss) {
  const job::MissingInput missing =
      hears_most_workers(job) ? job::find_missing_input(store_, job) : job::MissingInput();
  if (!missing.any()) return void(loss = {});
  const std::string what = job::reason_for(missing, job, members_);
  const bool is_news = what != loss.what || !job.takes_parts_again();
  if (is_news) loss = {what, now()};
  if (!is_news && (control::has_ended(job.state()) || now() - loss.since < lapse_after(settings_))) return;
  const auto change = [&](pb::Job& latest) -> Status {
    if (!same_binding(latest, job)) return {};
    if (!is_news && control::is_paused(latest)) {
      control::unbind(latest);
    } else if (latest.state() == pb::QUEUED && !control::is_paused(latest)) {
      control::pause(latest, pb::Pause::MISSING_INPUT, what);
    } else if (is_news) {
      control::request_parts(latest);
    }
    return {};
  };
  const bool unbound = table_.update(job.id(), change)->state() == pb::UPLOADING;
  probe(unbound ? "node.id_unbound" : "node.parts_requested");
  if (unbound) JobLog{job.id()}.warn("Its input is lost and nobody sends it again, so it is an upload again");
}

}  // namespace farsolve::node
