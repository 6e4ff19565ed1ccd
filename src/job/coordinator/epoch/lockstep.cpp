#include "job/coordinator/epoch/lockstep.hpp"

#include "core/probe.hpp"

namespace farsolve::job {

Lockstep::Member::Member(Lockstep& all) : all_(all) { all_.members_.push_back(this); }

Lockstep::Member::~Member() {
  all_.members_.remove(this);
  all_.changed_.notify();
}

wire::Company Lockstep::Member::await_departure() {
  state_ = State::waiting;
  all_.changed_.wait_for(all_.patience_,
                         [this] { return state_ != State::waiting || all_.count(State::on_its_way) == 0; });
  if (state_ == State::waiting) all_.depart();
  return company_;
}

void Lockstep::Member::rest() {
  state_ = State::resting;
  all_.changed_.notify();
}

Index Lockstep::count(Member::State state) const {
  return std::ranges::count(members_, state, &Member::state_);
}

// Those that set out come soon, so the readers need less patience.
void Lockstep::depart() {
  if (count(Member::State::on_its_way) > 0) probe("solve.pass_left_a_batch_behind");
  wire::Company company;
  company.set_departure(++departures_);
  company.set_size(count(Member::State::waiting));
  company.set_patience_s(patience_.count() / 2);
  for (Member* member : members_) {
    const bool departs = member->state_ == Member::State::waiting;
    if (departs) member->company_ = company;
    member->state_ = departs ? Member::State::on_its_way : Member::State::resting;
  }
  changed_.notify();
}

}  // namespace farsolve::job
