#pragma once

#include <list>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "tests/simulation/auditors/auditor.hpp"
#include "tests/simulation/cluster.hpp"
#include "tests/simulation/scenario.hpp"

namespace farsolve::simulation {

// Runs the client tasks through workers chosen at random, and holds every reply against the promises and
// against all the replies before it.
class Clients {
 public:
  Clients(Cluster& cluster, const Scenario& scenario, const Auditor& auditor);

  // Returns when every client task is over, and every acknowledged job has been seen to end.
  void run();
  // Fetches every job and result once more, through other workers.
  void look_again();
  std::string unfinished() const;

 private:
  // What all clients together know of an id.
  struct Known {
    // One that is cancelled after its acknowledgement still lends its matrix, and takes it again.
    bool may_be_spent() const { return may_be_deleted || (may_be_cancelled && !is_saved); }

    const ClientTask* acknowledged = nullptr;  // or answered, which binds the id just as well
    bool is_saved = false;                     // it has been shown as acknowledged
    bool may_be_cancelled = false;
    bool may_be_deleted = false;
    bool deleted = false;
    bool was_refused = false;  // rightly, for its size or for want of its matrix
    std::optional<pb::JobState> ending;
    Digest result;
    std::string last_heard;
  };

  template <class Request>
  auto insist(const std::string& id, Request request);
  void run_client_task(const ClientTask& client_task);
  node::UploadPlan open(const ClientTask& client_task, const std::string& run);
  Result<pb::Job> submit(const ClientTask& client_task);
  Result<pb::Job> await_acknowledgement(const ClientTask& client_task, pb::Job job);
  void leave_to_itself(const ClientTask& client_task);
  std::optional<pb::Job> commit_shares(const ClientTask& client_task);
  const CodedMatrix* send_cut(const ClientTask& client_task, const node::UploadPlan& plan);
  void send_parts(const ClientTask& client_task, const CodedMatrix* coded);
  void note_acknowledgement(const ClientTask& client_task, const pb::Job& job);
  void check_refusal(const ClientTask& client_task, const Error& refusal);
  bool fits_what_is_left(const System& system) const;
  void withdraw(const ClientTask& client_task);
  void follow(const std::string& id);
  void check_ending(const pb::Job& job);
  void check_attempts(const pb::Job& job, const System& system) const;
  void fetch_result(const std::string& id);

  Cluster& cluster_;
  const Scenario& scenario_;
  const Auditor& auditor_;
  Random rng_;
  std::map<std::string, Known> known_;
  std::set<const ClientTask*> running_;
  std::list<ClientTask> later_client_tasks_;
};

}  // namespace farsolve::simulation
