#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <string>

#include "core/buffer.hpp"
#include "core/runtime/fiber.hpp"

namespace farsolve {
class MemoryLedger;
}  // namespace farsolve

namespace farsolve::node {

// A Semaphore that one user cannot block for the others. Whoever holds the least goes first, and a user who
// holds nothing may have one request served from a reserve, however long the rest is held.
// It must outlive its permits.
class FairPool {
 public:
  // A request above the capacity has it to itself.
  FairPool(Index capacity, Index reserve) : main_{capacity}, reserve_{reserve} {}
  // While memory is short, a request also needs a turn in a pool of the smaller capacity and the same
  // reserve.
  FairPool(Index capacity, Index reserve, Index capacity_if_short)
      : main_{capacity}, reserve_{reserve}, turns_(std::make_unique<FairPool>(capacity_if_short, reserve)) {}

  // For a pool of bytes. The ledger must outlive it.
  void charge_to(MemoryLedger& ledger) { ledger_ = &ledger; }

  [[nodiscard]] Semaphore::Permit acquire(const std::string& user, Index amount = 1);
  // Runs `read`, which lasts as long as a client likes, for the holder of one of this pool's permits. If the
  // client is slow, the holder gives up its turn meanwhile, and waits for another afterwards.
  Buffer receive(const Semaphore::Permit& permit, const std::function<Buffer()>& read);

 private:
  struct Stock {
    Index capacity;
    Index taken = 0;
  };
  struct Ticket {
    std::string user;
    Index amount;
    Stock* granted_from = nullptr;
    Signal granted = {};
    Semaphore::Permit turn = {}, charge = {};
  };
  struct User {
    Index held = 0;
    Index since = 0;  // they came, or were last served
    std::list<Ticket*> waiting = {};
  };

  void release(const std::string& name, Ticket& ticket);
  bool grant_one();
  void wait_for_turn(Ticket& ticket);

  Stock main_, reserve_;
  MemoryLedger* ledger_ = nullptr;
  std::unique_ptr<FairPool> turns_;  // null if it never narrows
  std::map<std::string, User> users_;
  Index clock_ = 0;
};

}  // namespace farsolve::node
