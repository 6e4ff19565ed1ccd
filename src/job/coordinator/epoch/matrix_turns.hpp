#pragma once

#include <list>
#include <map>
#include <memory>

#include "job/coordinator/epoch/right_hand_sides.hpp"

namespace farsolve::job {

// The jobs that one worker coordinates on one matrix. The invariants:
//
//  1. Only the job whose turn it is has an epoch on the workers, so each finds the factors as the last left
//  them.
//  2. It may take others along as *passengers*: it searches for their answers beside its own, and shares its
//     passes with them. Each has its own b, search and gate.
//  3. A passenger gets an x that has passed the gate, or nothing, and then has a turn of its own. Only its
//  own
//     epoch writes its record.
class MatrixTurns {
 public:
  struct Answer {
    pb::Job job;  // with the attempt, the progress and the accuracy
    std::optional<RightHandSides> rhs = {};
  };
  struct Ticket {
    std::optional<pb::Job> passenger;  // while it may be taken along
    bool is_aboard = false;
    std::shared_ptr<Answer> answer = {};
    Signal changed = {};
  };

  // Waits for the job's turn, which lasts as long as the result, or until the result has an answer.
  std::shared_ptr<Ticket> wait(const pb::Job& job);
  // Those that wait for this job's matrix, and may be taken along, in their order.
  std::vector<std::shared_ptr<Ticket>> passengers_for(const pb::Job& job) const;

 private:
  std::map<std::string, std::list<std::shared_ptr<Ticket>>> lines_;  // by matrix; the first has the turn
};

}  // namespace farsolve::job
