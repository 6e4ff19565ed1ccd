#pragma once

#include <list>

#include "core/runtime/fiber.hpp"
#include "job/protocol/wire.hpp"

namespace farsolve::job {

// Has the batches that are refined side by side set out on their passes together, so that one read of A
// serves them all. A pass departs when no member is on its way to one. The job ends no sooner than its
// slowest batch, so waiting costs little, while a batch that is left behind costs every reader a pass of its
// own. That happens only once a member has waited for as long as its own way took, and for the least
// `patience`. Whoever misses a pass is not waited for again until it has shown up.
// Batches need different numbers of light passes. So those go first, and all meet again for the heavy one.
class Lockstep {
 public:
  explicit Lockstep(Seconds patience, bool halves = false) : patience_(patience), halves_(halves) {}
  // No member waits longer.
  Seconds most_patience() const;

  // It is on its way to a pass from the start.
  class Member {
   public:
    explicit Member(Lockstep& all);
    Member(const Member&) = delete;
    ~Member();

    wire::Company await_departure(bool is_light);
    // It is not waited for, until it asks for a pass again.
    void rest();

   private:
    friend Lockstep;
    enum class State { on_its_way, waiting, waiting_for_light, resting, left_behind };

    Lockstep& all_;
    State state_ = State::on_its_way;
    Instant set_out_ = now();
    wire::Company company_;
  };

 private:
  Index count(Member::State state) const;
  void depart(Member::State those, Seconds patience);

  const Seconds patience_;
  const bool halves_;  // see DistributedMatrix::keep_company()
  std::list<Member*> members_;
  Index departures_ = 0;
  Signal changed_;
};

}  // namespace farsolve::job
