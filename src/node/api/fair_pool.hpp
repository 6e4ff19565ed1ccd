#pragma once

#include <list>
#include <map>
#include <memory>
#include <string>

#include "core/runtime/fiber.hpp"

namespace farsolve::node {

// A Semaphore that one user cannot block for the others. Whoever holds the least goes first, and a user who
// holds nothing may have one request served from a reserve, however long the rest is held.
// It must outlive its permits.
class FairPool {
 public:
  // A request above the capacity has it to itself.
  FairPool(Index capacity, Index reserve) : FairPool(capacity, reserve, capacity) {}
  // While memory is short it has the smaller capacity, and the same reserve.
  FairPool(Index capacity, Index reserve, Index capacity_if_short)
      : capacity_(capacity), capacity_if_short_(capacity_if_short), main_{capacity}, reserve_{reserve} {}

  [[nodiscard]] Semaphore::Permit acquire(const std::string& user, Index amount = 1);

 private:
  struct Stock {
    Index capacity;
    Index taken = 0;
  };
  struct Ticket {
    Index amount;
    Stock* granted_from = nullptr;
    Signal granted = {};
  };
  struct User {
    Index held = 0;
    Index since = 0;  // they came, or were last served
    std::list<Ticket*> waiting = {};
  };

  void release(const std::string& name, Ticket& ticket);
  bool grant_one();

  const Index capacity_, capacity_if_short_;
  Stock main_, reserve_;
  std::map<std::string, User> users_;
  Index clock_ = 0;
};

}  // namespace farsolve::node
