#include "job/coordinator/epoch/lockstep.hpp"

#include "core/probe.hpp"

namespace farsolve::job {

Lockstep::Member::Member(Lockstep& all) : all_(all) { all_.members_.push_back(this); }

Lockstep::Member::~Member() {
  all_.members_.remove(this);
  all_.changed_.notify();
}

wire::Company Lockstep::Member::await_departure() {
  if (state_ == State::left_behind && all_.count(State::waiting) == 0) return all_.next_company(1);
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
wire::Company Lockstep::next_company(Index size) {
  wire::Company company;
  company.set_departure(++departures_);
  company.set_size(size);
  company.set_patience_s(patience_.count() / 2);
  return company;
}

void Lockstep::depart() {
  using State = Member::State;
  if (count(State::on_its_way) > 0) probe("solve.pass_left_a_batch_behind");
  const wire::Company company = next_company(count(State::waiting));
  for (Member* member : members_) {
    if (member->state_ == State::on_its_way) member->state_ = State::left_behind;
    if (member->state_ == State::waiting) member->state_ = State::on_its_way, member->company_ = company;
  }
  changed_.notify();
}

}  // namespace farsolve::job
