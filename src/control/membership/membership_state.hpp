#pragma once

#include "control/membership/cluster_clock.hpp"
#include "control/membership/coordinator_role.hpp"
#include "control/membership/failure_detector.hpp"
#include "control/membership/format_upgrade.hpp"
#include "control/membership/membership.hpp"
#include "control/membership/name_guard.hpp"
#include "control/membership/voter_monitor.hpp"
#include "core/runtime/fiber.hpp"

// Only for the files that make up Membership.
namespace farsolve::control {

// Voters share workers' cores, and a write costs them twenty times a read. So while all is well only the
// coordinator writes heartbeats. The others look at a nearby voter, whose rising revision shows a quorum.
// Nothing is a lease, so nothing can expire.
class Membership::State {
 public:
  static constexpr Seconds kTimeAside{10};

  State(Runtime& runtime, Rpc& rpc, KeyValue& etcd, Disk& disk, const NodeConfig& config, Member member);
  Quorum quorum() const;
  Status confirm_sites();

  // looks.cpp
  bool wait_until_informed();

  // listing.cpp
  MemberSnapshot member_snapshot();
  bool edit_member(const std::string& worker, const std::function<void(pb::WorkerRecord&)>& change,
                   const std::vector<Transaction::Put>& also);
  bool anchor_registry();
  void refresh_registry();
  void leave();

  // duties.cpp
  void stand_for_coordinator(const std::function<void()>& duty);
  [[noreturn]] void keep_founding(const Founder::Restore& restore);

  Member self;
  const std::vector<std::string> sites;
  const HeartbeatTiming timing;
  WorkerRegistry registry;
  Troubles troubles;
  bool joined = false;
  Instant aside_until{};
  std::string crashed;  // a coordinator, as reported since the last look
  Index accounts_version = 0;
  Revision glimpsed_roster = 0;
  Instant glimpsed_at;
  Signal changed;
  Generations history;
  Founder founder;

 private:
  static constexpr Index kDelegatesPerSite = 2;
  static constexpr double kLooksPerBeat = 256;  // by all other workers together

  // So many workers that their retries alone would keep the voters from ever catching up.
  static bool is_crowd(Index workers) { return workers > 160; }
  static bool can_serve(const Member& worker) { return worker.live && !worker.draining; }
  static Error half_cut();
  static Error flapping();

  // looks.cpp
  void look_for_ever();
  void look_and_count_failures();
  bool must_beat() const;
  Index rank_in_site() const;
  void look();
  Outcome peek_cheaply(const std::vector<Read>& reads);
  void note_confirmed(const Outcome& seen);
  void await_upgrade();
  void check_format(const Entry& generation);
  Outcome write_heartbeat(std::vector<Read> reads);
  void watch_voters();

  // listing.cpp
  void check_name();
  void step_back(bool is_half_cut);
  bool sits_out_flapping() const;
  void stay_listed(bool saw_jobs);
  void wait_outside(const Error& why);
  void mark_down_predecessors();
  void measure_disk();

  // duties.cpp
  Revision compete(const std::string& reported);
  void leave_inherited_role();
  void count_latecomers();
  void compare_clocks();
  bool on_duty() const;
  bool wants_role() const;

  Seconds slow_look_interval() const { return timing.beat * std::ssize(registry.workers()) / kLooksPerBeat; }
  Index size() const { return std::max(planned_workers_, std::ssize(registry.workers())); }
  // The coordinator and the delegates are few, and carry on as in a small cluster.
  bool in_crowd() const { return is_crowd(size()) && !role_.mine() && !(joined && is_delegate()); }
  // Whether this worker writes nothing, and only looks now and then, until the voters have caught up.
  bool holds_back() const { return failures_ > 0 && in_crowd(); }

  // A few workers look often however large the cluster is, so that one soon succeeds a silent coordinator.
  bool is_delegate() const { return !voters_.is_half_cut() && rank_in_site() < kDelegatesPerSite; }

  bool in_doubt() const { return failures_ > 0 || (look_began_ && now() - *look_began_ > 2 * timing.beat); }

  KeyValue& etcd_;
  Disk& disk_;
  const Index planned_workers_, founding_workers_;
  FormatUpgrade upgrade_;
  ClusterClock clock_;
  CoordinatorRole role_;
  NameGuard name_guard_;
  VoterMonitor voters_;
  FailureDetector failure_detector_;
  std::weak_ptr<void> candidacy_;
  std::string last_holder_;  // of the role
  Revision last_beat_ = 0;
  Revision seen_to_ = 0;
  std::vector<Entry> confirmed_facts_;
  Instant trust_glances_until_;
  ClusterId seen_cluster_ = 0;
  Instant beaten_at_;
  Instant joined_at_;
  Instant next_look_;
  Instant informed_at_;                // the start of the latest look that succeeded
  Index failures_ = 0;                 // of looks, in a row
  std::optional<Instant> look_began_;  // while one is under way
  Instant unanswered_since_;           // the start of the first that failed
  std::optional<Error> refusal_;
  std::optional<Error> awaited_upgrade_;
  std::optional<Error> kept_out_;  // since its site would be too large
  bool site_is_dropped_ = false;
  bool has_pins_ = false;
  bool format_is_ours_ = false;
  Scope scope_;
};

}  // namespace farsolve::control
