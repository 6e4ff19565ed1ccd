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

// Runs the errands through workers chosen at random, and holds every reply against the promises and
// against all the replies before it.
class Clients {
 public:
  Clients(Cluster& cluster, const Scenario& scenario, const Auditor& auditor);

  // Returns when every errand is over, and every acknowledged job has been seen to end.
  void run();
  // Fetches every job and result once more, through other workers.
  void look_again();
  std::string unfinished() const;

 private:
  // What all clients together know of an id.
  struct Known {
    const Errand* acknowledged = nullptr;
    bool may_be_cancelled = false;
    bool may_be_deleted = false;
    bool deleted = false;
    bool too_large = false;  // and rightly refused
    std::optional<pb::JobState> ending;
    Digest result;
    std::string last_heard;
  };

  template <class Request>
  auto insist(const std::string& id, Request request);
  void run_errand(const Errand& errand);
  Result<pb::Job> submit(const Errand& errand);
  Result<pb::Job> await_acknowledgement(const Errand& errand, pb::Job job);
  void leave_to_itself(const Errand& errand);
  void send_parts(const Errand& errand);
  void note_acknowledgement(const Errand& errand, const pb::Job& job);
  void check_refusal(const Errand& errand, const Error& refusal);
  bool fits_what_is_left(const System& system) const;
  void withdraw(const Errand& errand);
  void follow(const std::string& id);
  void check_ending(const pb::Job& job);
  void check_attempts(const pb::Job& job, const System& system) const;
  void fetch_result(const std::string& id);

  Cluster& cluster_;
  const Scenario& scenario_;
  const Auditor& auditor_;
  Dice dice_;
  std::map<std::string, Known> known_;
  std::set<const Errand*> running_;
  std::list<Errand> later_errands_;
};

}  // namespace farsolve::simulation
