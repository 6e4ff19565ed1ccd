#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "control/voter/seat_rules.hpp"
#include "core/buffer.hpp"

namespace farsolve::control {

inline constexpr Bytes kSeedPiece = 4 * kMiB;

// The seam between a voter's supervisor, and etcd with its files. Calls wait in a fiber and throw Failure.
class MemberHost {
 public:
  struct Report {
    std::uint64_t seat = 0;  // 0 if etcd does not answer
    bool votes = false;
    bool has_leader = false;
    bool leads = false;
  };
  struct Start {
    pb::Charter charter;
    std::optional<pb::SeatOffer> offer;  // a founder has none
    std::function<Buffer(Bytes offset, Bytes size)> read_seed;
    std::function<void(const Report&)> report;  // from when etcd has been started
  };
  // The database of the last member, open for reading.
  class OldDatabase {
   public:
    virtual ~OldDatabase() = default;
    virtual pb::DatabaseFacts examine(const pb::ExamineDatabase& request) = 0;
  };

  virtual ~MemberHost() = default;

  // Runs a new member until it exits or turns out damaged. Cancelling the call kills the member.
  virtual void run(const Start& start) = 0;
  // While it runs.
  virtual std::vector<pb::Seat> seats() = 0;
  // Returns, for a new seat, an offer without a ticket.
  virtual pb::SeatOffer change(const SeatChange& change) = 0;
  // Whether that voter's host name has an address.
  virtual bool can_resolve(int /*voter*/) { return true; }
  // Makes that seat the leader.
  virtual void hand_over(std::uint64_t /*seat*/) {}

  // One at a time. No member runs from the start of the call until the result is destroyed.
  virtual std::unique_ptr<OldDatabase> open_old_database() = 0;
  // Of that database's file, until the next member has voted for a while.
  virtual Buffer read_old_database(Bytes offset, Bytes size) = 0;
};

}  // namespace farsolve::control
