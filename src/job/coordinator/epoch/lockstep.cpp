#include "job/coordinator/epoch/lockstep.hpp"

#include "core/probe.hpp"

namespace farsolve::job {

Seconds Lockstep::most_patience() const {
  constexpr double kTimesTheLeast = 32;
  constexpr Seconds kLongest{120};
  return std::min(kTimesTheLeast * patience_, kLongest);
}

Lockstep::Member::Member(Lockstep& all) : all_(all) { all_.members_.push_back(this); }

Lockstep::Member::~Member() {
  all_.members_.remove(this);
  all_.changed_.notify();
}

wire::Company Lockstep::Member::await_departure() {
  const Seconds patience =
      std::min(all_.most_patience(), std::max<Seconds>(all_.patience_, now() - set_out_));
  state_ = State::waiting;
  all_.changed_.wait_for(patience,
                         [this] { return state_ != State::waiting || all_.count(State::on_its_way) == 0; });
  if (state_ == State::waiting) all_.depart(patience);
  set_out_ = now();
  return company_;
}

void Lockstep::Member::rest() {
  state_ = State::resting;
  all_.changed_.notify();
}

Index Lockstep::count(Member::State state) const {
  return std::ranges::count(members_, state, &Member::state_);
}

void Lockstep::depart(Seconds patience) {
  using State = Member::State;
  if (count(State::on_its_way) > 0) probe("solve.pass_left_a_batch_behind");
  wire::Company company;
  company.set_departure(++departures_);
  company.set_size(count(State::waiting));
  company.set_patience_s(patience.count() / 4);  // of the readers: those that set out come soon
  for (Member* member : members_) {
    if (member->state_ == State::on_its_way) member->state_ = State::left_behind;
    if (member->state_ == State::waiting) member->state_ = State::on_its_way, member->company_ = company;
  }
  changed_.notify();
}

}  // namespace farsolve::job
