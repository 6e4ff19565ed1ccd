#pragma once

#include <optional>
#include <variant>

#include "solve/input.hpp"
#include "solve/ladder.hpp"
#include "solve/plan.hpp"
#include "solve/recollection.hpp"
#include "solve/right_hand_sides.hpp"
#include "solve/spread_system.hpp"
#include "solve/time_left.hpp"
#include "solve/tracker.hpp"

namespace farsolve::solve {

// What a coordinator carries from one epoch of a job to the next. Losing it costs only time.
struct Carried {
  Patience patience;
  Instant job_started;
  Instant epoch_began;
  Shunned shunned;
  std::optional<Fault> fault;  // not yet in the job's record
  OpenRecoveries recoveries;
  Paces paces;  // that the next epoch is to balance
  Index moves = 0;
  std::optional<numeric::Scaling> scaling;
  Recollection recollection;
  std::optional<RightHandSides> rhs;
};

// A verified x, row after row.
struct Solution {
  Buffer x;
};

// Takes an attempt from where its plan starts to an answer or a setback, unless a fault comes first.
class EpochRun {
 public:
  using Ending = std::variant<Solution, Setback, Paces>;  // the last: move tiles, and go on

  EpochRun(const Services& services, Ledger& ledger, Crew& crew, const Input& input, Plan plan,
           Carried& carried);
  ~EpochRun();

  // Throws a Failure if the epoch cannot go on.
  Ending run();

 private:
  Ending work();
  void keep_record();
  void update_record();
  wire::Prepare common_plan() const;
  std::vector<wire::TileState> prepare();
  std::optional<Setback> load(const std::vector<wire::TileState>& restarted);
  std::optional<Ending> factor(const std::vector<wire::TileState>& restarted);
  Ending factor_and_refine(const std::vector<wire::TileState>& restarted);
  Setback get_ready_to_refine();
  Ending refine();
  template <numeric::Entry E>
  numeric::Findings find_answer();
  void enter_phase(const char* phase);

  const Services& services_;
  Ledger& ledger_;
  Crew& crew_;
  const Input& input_;
  const Plan plan_;
  Carried& carried_;
  Tracker tracker_;
  ProgressClock progress_clock_;
  Pacer pacer_;
  SpreadSystem system_;
  std::optional<numeric::Certificate> certificate_;
  bool fetched_ = false;  // that, and the right-hand sides
  bool gathered_ = false;
  Signal got_ready_;  // for each of those two
  Seconds set_up_{};  // from the epoch's beginning until the workers were prepared
  Instant clock_;     // up to when the phases' times are counted
  bool keep_tiles_ = true;
};

}  // namespace farsolve::solve
