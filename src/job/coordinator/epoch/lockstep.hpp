#pragma once

#include <list>

#include "core/runtime/fiber.hpp"
#include "job/protocol/wire.hpp"

namespace farsolve::job {

// Has the batches that are refined side by side set out on their passes together, so that one read of A
// serves them all. A pass departs when no member is on its way to one, or when one has waited for the whole
// `patience`. Whoever misses it is not waited for again until it has shown up. The job ends no sooner than
// that one, so it then waits for nobody, unless others are waiting too.
class Lockstep {
 public:
  explicit Lockstep(Seconds patience) : patience_(patience) {}
  Seconds patience() const { return patience_; }

  // It is on its way to a pass from the start.
  class Member {
   public:
    explicit Member(Lockstep& all);
    Member(const Member&) = delete;
    ~Member();

    wire::Company await_departure();
    // It is not waited for, until it asks for a pass again.
    void rest();

   private:
    friend Lockstep;
    enum class State { on_its_way, waiting, resting, left_behind };

    Lockstep& all_;
    State state_ = State::on_its_way;
    wire::Company company_;
  };

 private:
  Index count(Member::State state) const;
  wire::Company next_company(Index size);
  void depart();

  const Seconds patience_;
  std::list<Member*> members_;
  Index departures_ = 0;
  Signal changed_;
};

}  // namespace farsolve::job
