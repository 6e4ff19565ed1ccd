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

wire::Company Lockstep::Member::await_departure(bool is_light) {
  const Seconds patience = std::max<Seconds>(all_.patience_, now() - set_out_);
  const Instant latest = now() + all_.most_patience();
  const State own = state_ = is_light ? State::waiting_for_light : State::waiting;
  while (state_ == own) {
    const auto has_departed = [this, before = all_.departures_] { return all_.departures_ != before; };
    all_.changed_.wait_for(std::clamp<Seconds>(latest - now(), {}, patience),
                           [&] { return has_departed() || all_.count(State::on_its_way) == 0; });
    if (has_departed()) continue;
    const bool lets_light_go = now() < latest && all_.count(State::waiting_for_light) > 0;
    all_.depart(lets_light_go ? State::waiting_for_light : own, std::min(patience, all_.most_patience()));
  }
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

void Lockstep::depart(Member::State those, Seconds patience) {
  using State = Member::State;
  if (count(State::on_its_way) > 0) probe("solve.pass_left_a_batch_behind");
  wire::Company company;
  company.set_departure(++departures_);
  company.set_size(count(those));
  company.set_halves(halves_);
  company.set_patience_s(patience.count() / 4);  // of the readers: those that set out come soon
  for (Member* member : members_) {
    if (member->state_ == State::on_its_way) member->state_ = State::left_behind;
    if (member->state_ == those) member->state_ = State::on_its_way, member->company_ = company;
  }
  changed_.notify();
}

}  // namespace farsolve::job
