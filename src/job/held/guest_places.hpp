#pragma once

#include <functional>
#include <list>

#include "core/runtime/fiber.hpp"

namespace farsolve::job {

// The few epochs of guests that one host runs at a time. Nobody is refused: guests take the places in the
// order in which they ask, and for each that waits, the one that was used longest ago is told to leave.
class GuestPlaces {
 public:
  struct Place {
    Semaphore::Permit permit;
    std::function<void()> leave;  // once the request under way is answered. Empty after the call
    Instant used_at;
  };

  explicit GuestPlaces(Index count) : count_(count), free_(count) {}

  // Waits in a fiber. The place is free again when the result is gone.
  std::shared_ptr<Place> take(std::function<void()> leave);

 private:
  void make_way();

  const Index count_;
  Semaphore free_;
  std::list<std::weak_ptr<Place>> taken_;
  Index waiting_ = 0;
};

}  // namespace farsolve::job
