#include "matrix/models/guests.hpp"

#include "core/probe.hpp"

namespace farsolve::matrix {
namespace {

constexpr Seconds kFirstTurn{4}, kInterval{0.1};

}  // namespace

void Guests::host(const Wish& wish, const std::function<void(const Buffer&)>& work) {
  files_.check(wish.file);
  Guest guest{wish, kFirstTurn};
  line_.push_back(&guest);
  const std::shared_ptr<void> leave_line(nullptr, [&](void*) { std::erase(line_, &guest); });
  if (arranging_.size() == 0) {
    arranging_.spawn([this] {
      while (!line_.empty()) sleep_for(kInterval), arrange(kInterval);
    });
  }
  for (bool is_done = false; !is_done; files_.make_way()) {
    arrange({});
    arranged_.wait([&] { return guest.room != nullptr; });
    const auto take_turn = [&] {
      const Buffer file = files_.get(wish.file, wish.route);
      guest.turn_ends_at = now() + guest.turn;
      work(file), is_done = true;
    };
    race({take_turn, [&] { arranged_.wait([&] { return guest.must_leave; }); }}).value();
    guest.room.reset(), guest.turn_ends_at = Instant::max(), guest.must_leave = false;
    std::ranges::stable_partition(line_, [&](const Guest* other) { return other->wish.user != wish.user; });
  }
  std::erase(line_, &guest), arrange({});
}

// `waited` is the time since it was last counted.
void Guests::arrange(Seconds waited) {
  bool is_promised = false;  // the memory that comes free, to one that is further ahead
  for (Guest* guest : line_) {
    const Wish& wish = guest->wish;
    if (guest->room) {
      guest->must_leave = guest->must_leave || files_.is_in_the_way(*guest->room);
      continue;
    }
    guest->room = files_.take_room(wish.file, wish.process, is_promised);
    if (guest->room || !files_.fits_without_guests(wish.file, wish.process)) continue;
    is_promised = true;
    bool waits_for_others = false;
    for (Guest* other : line_) {
      if (!other->room || other->wish.user == wish.user) continue;
      waits_for_others = true;
      if (now() > other->turn_ends_at && !std::exchange(other->must_leave, true)) probe("model.turn_ended");
    }
    if (waits_for_others) guest->turn += waited;
  }
  arranged_.notify();
}

}  // namespace farsolve::matrix
