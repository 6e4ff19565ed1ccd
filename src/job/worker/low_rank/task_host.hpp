#pragma once

#include "job/protocol/rounds_wire.hpp"
#include "job/protocol/timeline.hpp"
#include "job/worker/low_rank/factors.hpp"

namespace farsolve::job::low_rank {

// Does the I/O for a worker's skeleton tasks in one epoch. A task runs when somebody asks for its results,
// and asks for its inputs in turn. So what a lost worker had is made again as far as it is needed, and no
// further. Calls wait in a fiber, and throw Failure.
class TaskHost {
 public:
  TaskHost(const Services& services, Peers& peers, Factors& factors, Timeline& timeline,
           const wire::StartRounds& start);

  const Plan& plan() const { return held_.plan; }
  void add_link(Index number, const Buffer& link);
  Buffer link(Index number);
  // Waits until the last level is closed.
  const std::shared_ptr<const Tiling>& root();

  Buffer serve(const wire::GetResults& request);
  // From the nearest host that answers.
  Results fetch(const Need& need);
  // As factors_of() has them, and it keeps them. They come from this site if they can, perhaps through a
  // `partner` that needs them too. Then it tries the other sites and the `others`, the checkpoint, and last
  // the hosts.
  Results obtain_factors(Index number, const std::vector<WorkerId>& others = {},
                         std::optional<WorkerId> partner = {});

  // All the results of a group's elimination, joined.
  Buffer outcome(Index number);
  // Those of any task. Throws not_found unless it has run here.
  Buffer held_results(TaskId task);
  // A later level is a chain of tasks on a few hosts, for which all others wait. This returns once that chain
  // is not about to pass through this worker, or has taken long.
  void let_chain_pass();
  // The attempt goes on without the rounds.
  void abandon();
  void report(wire::PollReply& poll_reply) const;

 private:
  void check_holdings() const;
  void spawn(std::function<void()> body);
  void follow_links();
  void await_links(Index count);
  void fetch_own_columns();
  void begin_next_matrix(Index level);
  bool is_ready_host(GroupId id);
  bool has_turn_soon() const;

  void begin(TaskId task);
  Results await(const Need& need);
  Results await_all(TaskId task);
  void keep(TaskId task, Results results);
  Results run(TaskId task);
  std::vector<Results> fetch_all(const std::vector<Need>& needs);
  Bytes block_bytes(Index level) const;
  Semaphore::Permit await_room_to_gather(Index level, Index blocks);
  std::optional<Results> restore_outcome(TaskId task);
  const pb::Blob* saved_merge(TaskId task) const;
  std::optional<Results> restore_merge(TaskId task);
  Results eliminate(TaskId task);
  Results remainder(TaskId task);
  Results merge_strip(TaskId task);
  void compute(TaskId task, std::string_view name, const std::function<void()>& work);
  Buffer ask(WorkerId host, const wire::GetResults& request);
  std::optional<Results> restore(Index number);
  [[noreturn]] void stop_for_other_bits();

  const Services& services_;
  Peers& peers_;
  Factors& factors_;
  Timeline& timeline_;
  const wire::StartRounds start_;
  const Dtype dtype_ = factors_.attempt.dtype();
  lu::skeleton::HeldRounds& held_ = factors_.rounds.value();
  HostTable hosts_{start_, peers_, held_.plan};
  std::set<TaskId> running_;
  std::set<Index> obtaining_;                                  // factors, by group
  std::multiset<std::pair<Index, Index>> waiting_for_thread_;  // by urgency
  Index free_threads_ = services_.directory.self().threads;
  std::map<Index, Semaphore> gathering_;  // by level, since one level's tiles wait for those of the last
  std::pair<Index, Index> latest_round_;  // level and colour, of the eliminations that it has had results of
  Instant chain_passed_at_;
  Index surveys_ahead_ = 0;
  bool abandoned_ = false;
  bool differs_ = false;
  bool checkpoint_lost_ = false;
  Status status_;
  Signal changed_;
  Scope scope_{services_.runtime};
};

}  // namespace farsolve::job::low_rank
