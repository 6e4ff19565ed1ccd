#pragma once

#include "job/coordinator/epoch/matrix_turns.hpp"

namespace farsolve::job {

// The load cases that one epoch takes along: see MatrixTurns.
class Passengers {
 public:
  // Of those that wait for the matrix of `driver`, as many as its latest attempt can serve in one batch.
  Passengers(const Services& services, const pb::Job& driver);
  Passengers(const Passengers&) = delete;
  ~Passengers();

  // Makes the system's calls joint ones. The result searches for all their answers, and must run beside the
  // driver's own search, which ends with driver_is_done().
  template <numeric::Entry E>
  std::function<void()> share(numeric::RemoteSystem<E>& system);
  void driver_is_done() { --searches_; }
  bool has_answers() const { return has_answers_; }

  // Hands over the answers, with what the driver's record says of the factors.
  void set_down(const pb::Job& driver);

 private:
  struct Seat {
    std::shared_ptr<MatrixTurns::Ticket> ticket;
    std::shared_ptr<MatrixTurns::Answer> answer;
    bool is_solved = false;
  };

  const Services& services_;
  std::vector<Seat> seats_;
  Index searches_ = 1;
  bool has_answers_ = false;
};

}  // namespace farsolve::job
