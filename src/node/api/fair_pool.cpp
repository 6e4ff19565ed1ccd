#include "node/api/fair_pool.hpp"

#include <algorithm>
#include <vector>

#include "core/memory_shortage.hpp"
#include "core/probe.hpp"
#include "core/runtime/memory_ledger.hpp"

namespace farsolve::node {
namespace {

// For so long a client that is still sending keeps its turn.
constexpr Seconds kPatience{1};

}  // namespace

Semaphore::Permit FairPool::acquire(const std::string& user, Index amount) {
  const std::shared_ptr<Ticket> ticket(new Ticket{user, amount}, [this, user](Ticket* done) {
    release(user, *std::unique_ptr<Ticket>(done));
  });
  users_.try_emplace(user, User{.since = ++clock_}).first->second.waiting.push_back(ticket.get());
  while (grant_one()) continue;
  ticket->granted.wait([&] { return ticket->granted_from != nullptr; });
  wait_for_turn(*ticket);
  if (ledger_) ticket->charge = ledger_->note(std::clamp<Bytes>(amount, 0, main_.capacity));
  return ticket;
}

Buffer FairPool::receive(const Semaphore::Permit& permit, const std::function<Buffer()>& read) {
  Ticket& ticket = *static_cast<Ticket*>(permit.get());
  Buffer body;
  {
    Scope timer;
    if (ticket.turn) timer.spawn([&] { sleep_for(kPatience), ticket.turn.reset(); });
    body = read();
  }
  wait_for_turn(ticket);
  return body;
}

void FairPool::wait_for_turn(Ticket& ticket) {
  if (turns_ && !ticket.turn && memory_is_short()) ticket.turn = turns_->acquire(ticket.user, ticket.amount);
}

void FairPool::release(const std::string& name, Ticket& ticket) {
  User& user = users_[name];
  if (ticket.granted_from) {
    ticket.granted_from->taken -= ticket.amount;
    user.held -= ticket.amount;
  } else {
    user.waiting.remove(&ticket);
  }
  if (user.held == 0 && user.waiting.empty()) users_.erase(name);
  while (grant_one()) continue;
}

// Nobody passes the first in line for the main stock, or a large request would never find room.
bool FairPool::grant_one() {
  std::vector<User*> line;
  for (auto& [name, user] : users_) {
    if (!user.waiting.empty()) line.push_back(&user);
  }
  std::ranges::sort(line, {}, [](User* user) { return std::pair(user->held, user->since); });
  for (User* user : line) {
    Ticket& ticket = *user->waiting.front();
    const auto fits = [&](const Stock& stock) { return stock.taken + ticket.amount <= stock.capacity; };
    if (user == line.front() && (main_.taken == 0 || fits(main_))) {
      ticket.granted_from = &main_;
    } else if (user->held == 0 && fits(reserve_)) {
      probe("node.served_from_reserve");
      ticket.granted_from = &reserve_;
    } else {
      continue;
    }
    ticket.granted_from->taken += ticket.amount;
    user->held += ticket.amount;
    user->since = ++clock_;
    user->waiting.pop_front();
    ticket.granted.notify();
    return true;
  }
  return false;
}

}  // namespace farsolve::node
