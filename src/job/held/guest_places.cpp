#include "job/held/guest_places.hpp"

#include <algorithm>

#include "core/probe.hpp"

namespace farsolve::job {

std::shared_ptr<GuestPlaces::Place> GuestPlaces::take(std::function<void()> leave) {
  ++waiting_;
  std::shared_ptr<void> waits(nullptr, [this](void*) { --waiting_; });
  make_way();
  const auto place = std::make_shared<Place>(Place{free_.acquire(), std::move(leave), now()});
  taken_.push_back(place), waits.reset();
  make_way();
  return place;
}

void GuestPlaces::make_way() {
  std::erase_if(taken_, [](const auto& place) { return place.expired(); });
  std::vector<std::shared_ptr<Place>> staying;
  for (const auto& place : taken_) {
    if (place.lock()->leave) staying.push_back(place.lock());
  }
  std::ranges::stable_sort(staying, std::greater(), &Place::used_at);
  for (; !staying.empty() && std::ssize(staying) + waiting_ > count_; staying.pop_back())
    probe("held.guest_made_way"), std::exchange(staying.back()->leave, {})();
}

}  // namespace farsolve::job
