#include "core/runtime/due.hpp"

#include <algorithm>
#include <array>

#include "core/error.hpp"

namespace farsolve {

DueShares::Account& DueShares::account_of(Due due) {
  const auto place = std::ranges::lower_bound(accounts_, due, {}, &Account::due);
  return place != accounts_.end() && place->due == due ? *place
                                                       : *accounts_.insert(place, {due, virtual_time_});
}

const DueShares::Account* DueShares::first_waiting() const {
  const Account* first = nullptr;
  for (const Account& account : accounts_) {
    if (account.waiting > 0 && (!first || account.starts < first->starts)) first = &account;
  }
  return first;
}

double DueShares::weight_of(Due due) const {
  constexpr std::array kByRank{1.0, 1.0 / 4, 1.0 / 16};
  const auto is_ahead = [due](const Account& other) {
    return other.waiting > 0 && other.due != kNotDue && other.due < due;
  };
  return kByRank[std::min<std::size_t>(std::ranges::count_if(accounts_, is_ahead), kByRank.size() - 1)];
}

Due DueShares::next() const {
  const Account* const first = first_waiting();
  require(first != nullptr, "it is the turn of somebody who waits");
  return first->due;
}

void DueShares::charge(Due due, double cost) {
  Account& own = account_of(due);
  const Account* const first = first_waiting();
  virtual_time_ = first ? std::min(own.starts, first->starts) : own.starts;
  own.starts = std::min(own.starts + cost / weight_of(due), virtual_time_ + most_passed_);
  std::erase_if(accounts_,
                [this](const Account& one) { return one.waiting == 0 && one.starts <= virtual_time_; });
}

bool DueShares::would_pass(Due due) const {
  const auto own = std::ranges::find(accounts_, due, &Account::due);
  const Account* const first = first_waiting();
  return first && own != accounts_.end() && own->waiting == 0 && own->starts < first->starts;
}

}  // namespace farsolve
