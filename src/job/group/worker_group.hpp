#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "job/group/adaptive_timeout.hpp"
#include "job/group/crash_tally.hpp"
#include "job/group/disproofs.hpp"
#include "job/group/fencing.hpp"
#include "job/protocol/peers.hpp"
#include "job/protocol/services.hpp"

namespace farsolve::job {

// Something that cost an epoch some of its workers, or ended it.
struct Fault {
  std::string cause;
  Instant at;         // as near as can be told
  Seconds unnoticed;  // how long the job went on without knowing
  bool links_may_be_broken = true;
  bool was_outlived = true;  // by the coordinator, which went on timing the job until it noticed
};

// Workers that the next epochs do not count on, and until when.
struct Exclusions {
  bool all_others = false;                      // the coordinator needs no worker but its own
  std::set<std::string> only = {};              // if there are any, the job needs no others
  std::map<std::string, Instant> absent = {};   // left out without asking
  std::map<std::string, Instant> crowded = {};  // they keep their tiles, and get no more
  std::set<std::string> recalled = {};          // that were let in again once, for parts that only they hold
  Seconds waited_for_senders{};                 // in vain, when the last epoch ended for that
  // Of each worker, the processes that have answered a fence.
  std::map<std::string, std::set<std::uint64_t>> incarnations = {};
  CrashTally crashes = {};
  Disproofs disproofs = {};
};

// Those that seem live, and are not excluded.
std::vector<Member> workers_to_ask(const Directory& directory, const Exclusions& exclusions);

struct PollCallbacks {
  std::function<wire::Poll(WorkerId)> next_poll;
  std::function<void(WorkerId, const wire::PollReply&)> on_poll_reply;
  // Whether the epoch goes on without the lost workers, which now include those of this fault.
  std::function<bool(const Fault&)> carry_on;
};

// The workers of one epoch, as its coordinator sees them.
class WorkerGroup {
 public:
  // Fences the workers that seem live. Those that answer in time form the group. So do the late ones, if the
  // others' answers `suffice`: each is taken to hold nothing, and to round as most do.
  static WorkerGroup form(const Services& services, const wire::Fence& fence, Exclusions& exclusions,
                          AdaptiveTimeout& adaptive_timeout, const AnswersSuffice& suffice = {});
  bool was_late(WorkerId worker) const { return roll_call_ && roll_call_->was_late(members_[worker].name); }
  bool has_late_members() const { return roll_call_ != nullptr; }
  // Returns once it has been fenced, or is lost. surviving() then has its answer. Throws Failure if that
  // rounds otherwise than it was taken to.
  void await_answer_of(WorkerId worker);
  // After a fault. Excludes those that other workers cannot reach, and returns the group of the rest.
  WorkerGroup without_broken_links();
  // The others only read the input and keep the tiles that they have, unless too few of the allocation's
  // workers are left.
  void confine_to(const std::vector<std::string>& allocation);
  // It gets no tiles, even if all the others are draining.
  void bar(WorkerId worker);
  // It gets no new work in this epoch, but for reading its parts.
  void spare(WorkerId worker) { members_[worker].draining = true; }
  // Lets go of those that get no tiles, have none and are not `readers`, so that their faults end no epoch.
  // Late ones may have tiles, unless the attempt `is_new`.
  void release_bystanders(const std::set<WorkerId>& readers, bool is_new);

  Index size() const { return std::ssize(members_); }
  WorkerId self() const { return peers_.self(); }
  Peers& peers() { return peers_; }
  // Of all the job's epochs.
  Disproofs& disproofs() const { return exclusions_.disproofs; }
  const std::vector<Member>& members() const { return members_; }
  const std::vector<wire::SurvivingState>& surviving() const { return surviving_; }
  double paused_share() const;  // of their time, lately
  std::vector<std::string> names() const;
  // Of all that answered, the bystanders too. The store's pieces are on any of them.
  const std::vector<std::string>& responders() const { return responders_; }
  std::vector<lu::WorkerSlot> worker_slots() const;
  std::optional<WorkerId> find(const std::string& name) const;
  // The most workers that a covered fault takes, short of a power cut: a minority, or a site.
  Index worst_loss() const;

  // Runs `body` for all at once. The first failure is thrown.
  void each(const std::function<void(WorkerId)>& body) const;

  // Polls the workers until one of them is lost, and the epoch cannot go on without it. A worker that is
  // still preparing counts as heard.
  Fault watch(const PollCallbacks& callbacks);
  bool is_lost(WorkerId worker) const { return lost_.contains(worker); }
  const std::set<WorkerId>& lost() const { return lost_; }
  // As Peers::call, but it fails once the worker is lost.
  template <class Reply, class Request>
  Result<With<Reply>> call(WorkerId worker, const Request& request, const Buffer& payload = {}) {
    return peers_.call_unless_lost<Reply>(worker, request, payload);
  }
  void set_prepared(WorkerId worker) { prepared_[worker] = true; }

  // The worker had neither memory nor disk for the tiles that it was given.
  void relieve(WorkerId worker);
  void end_epoch(bool keep_tiles, bool solved, bool gives_way);

 private:
  WorkerGroup(const Services& services, Epoch epoch, Exclusions& exclusions,
              AdaptiveTimeout& adaptive_timeout, std::vector<Member> members,
              std::vector<wire::SurvivingState> surviving);
  std::optional<Fault> poll(WorkerId worker, const PollCallbacks& callbacks, Seconds& silence);
  bool take_back(WorkerId worker, const Result<With<wire::PollReply>>& poll_reply);
  Fault crash_of(WorkerId worker, std::string_view what, Seconds unnoticed, Seconds exclude_for);
  std::optional<Fault> give_up_unreachable(WorkerId accuser, const wire::PollReply& poll_reply);
  std::optional<Fault> give_up_silent(const std::vector<Seconds>& silence);
  Seconds until_listed_as_down() const;
  Fault give_up(const std::vector<WorkerId>& workers, std::string_view what, Seconds unnoticed,
                Seconds exclude_for);

  const Services& services_;
  Epoch epoch_;
  Exclusions& exclusions_;
  AdaptiveTimeout& adaptive_timeout_;
  std::vector<Member> members_;
  std::vector<wire::SurvivingState> surviving_;
  std::shared_ptr<RollCall> roll_call_;  // if some were late
  std::vector<bool> prepared_;
  std::set<std::string> barred_;
  std::set<WorkerId> lost_;
  std::set<WorkerId> may_return_;  // of those
  const std::vector<std::string> responders_ = names();
  Peers peers_;
};

}  // namespace farsolve::job
