#pragma once

#include <array>
#include <list>
#include <set>

#include "core/runtime/network.hpp"

// The numbering that lets a packet be sent again by another way, and still arrive at most once.
namespace farsolve::net {

inline constexpr std::size_t kPriorities = 4;

inline Bytes weight_of(const Packet& packet) {
  constexpr Bytes kOverhead = 256;
  return kOverhead + std::ssize(packet.header) + packet.payload.size();
}

// The packets of one priority for one peer that are not known to have arrived.
struct Backlog {
  std::uint64_t confirmed = 0;  // the number of the first in `sent`
  std::list<Packet> sent, held;
  Bytes in_flight = 0;  // the weight of `sent`
  Instant moved_at;     // when it began to wait, or the latest was confirmed

  bool empty() const { return sent.empty() && held.empty(); }
  void take_back() { held.splice(held.begin(), sent), in_flight = 0; }
  // Even a held packet may have arrived, by an earlier way.
  void confirm(std::uint64_t count, Instant now) {
    for (; confirmed < count && !empty(); ++confirmed, moved_at = now) {
      if (!sent.empty()) in_flight -= weight_of(sent.front());
      (sent.empty() ? held : sent).pop_front();
    }
  }
};

// It lasts until a loss is reported, or until it has been idle for a while.
struct OutgoingStream {
  std::uint64_t id = 0;
  std::uint64_t receiver = 0;  // the process, once it has confirmed anything
  std::array<Backlog, kPriorities> backlogs = {};
  Bytes unasked = 0;  // sent since a receipt was last asked for
  Instant sent_at = {}, asked_at = {};
};

// Which numbers of one priority have arrived.
struct Arrivals {
  std::uint64_t in_a_row = 0;
  std::set<std::uint64_t> beyond;

  // Returns whether it is the first time.
  bool note(std::uint64_t number, std::uint64_t confirmed) {
    in_a_row = std::max(in_a_row, confirmed);
    const bool is_new = number >= in_a_row && beyond.insert(number).second;
    for (; !beyond.empty() && *beyond.begin() <= in_a_row; beyond.erase(beyond.begin()))
      in_a_row += *beyond.begin() == in_a_row;
    return is_new;
  }
};

struct IncomingStream {
  std::uint64_t id = 0;
  std::array<Arrivals, kPriorities> arrivals = {};
};

}  // namespace farsolve::net
