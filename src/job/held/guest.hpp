#pragma once

#include "job/coordinator/epoch/held_system.hpp"
#include "job/coordinator/epoch/model_referee.hpp"
#include "job/held/guest_places.hpp"

namespace farsolve::job {

// Answers from a job's factors where they lie, spread over the workers, in epochs of a guest: see
// job/protocol/guests.hpp. An epoch lasts while requests keep coming.
class Guest : public std::enable_shared_from_this<Guest> {
 public:
  // Its epochs run in `scope`. The services and the places must outlive that.
  Guest(const Services& services, Scope& scope, GuestPlaces& places, pb::Job job)
      : services_(services), scope_(scope), places_(places), job_(std::move(job)) {}

  // One at a time, in their order. Fails with `failed` if that takes a job. Throws Failure.
  HeldAnswer answer(const wire::SolveHeld& request, const Buffer& b);

 private:
  struct Ticket {
    wire::SolveHeld request;
    Buffer b;
    std::optional<Result<HeldAnswer>> outcome = {};
  };

  Result<HeldAnswer> ask_epoch(const wire::SolveHeld& request, const Buffer& b);
  void host_epoch();
  pb::Job job_for_epoch() const;
  void run_epoch(pb::Job job);
  void serve(const HeldSystem& system);
  void await_idleness_or_stall();

  const Services& services_;
  Scope& scope_;
  GuestPlaces& places_;
  const pb::Job job_;
  ModelReferee referee_{services_};
  Exclusions exclusions_;
  Semaphore turn_{1};
  std::shared_ptr<Ticket> ticket_;             // that waits for its outcome
  std::shared_ptr<GuestPlaces::Place> place_;  // while it has an epoch
  bool may_hurry_ = true;                      // unless the last epoch failed: see haste.hpp
  Instant leaves_at_;                          // from then on, the epoch ends before the next request
  Signal changed_;
};

}  // namespace farsolve::job
