#include "client/upload/shared_digests.hpp"

namespace farsolve::client {

SharedDigests::Ticket SharedDigests::add(Buffer bytes) {
  const auto ticket = std::make_shared<Entry>(Entry{std::move(bytes)});
  const std::lock_guard lock(mutex_);
  waiting_.push_back(ticket);
  return ticket;
}

DigestAndWaypoints SharedDigests::digest_of(const Ticket& ticket) {
  std::unique_lock lock(mutex_);
  ended_.wait(lock, [&] { return !ticket->is_taken; });
  if (ticket->hashed) return *ticket->hashed;
  const std::vector<Ticket> together = take_with(ticket);
  std::vector<std::string_view> views;
  for (const Ticket& one : together) views.push_back(one->bytes.view());
  // Also if memory runs out. Each of the others then takes its own.
  const std::shared_ptr<void> on_exit(nullptr, [&](void*) {
    if (!lock) lock.lock();
    for (const Ticket& one : together) one->is_taken = false;
    ended_.notify_all();
  });
  for (const Ticket& one : together) one->is_taken = true;
  lock.unlock();
  std::vector<DigestAndWaypoints> hashed = sha256_with_waypoints(views);
  lock.lock();
  for (std::size_t k = 0; k < together.size(); ++k) together[k]->hashed = std::move(hashed[k]);
  return *ticket->hashed;
}

std::vector<SharedDigests::Ticket> SharedDigests::take_with(const Ticket& own) {
  std::vector<Ticket> together = {own};
  for (; !waiting_.empty() && together.size() < digests_at_once(); waiting_.pop_front()) {
    Ticket other = waiting_.front().lock();
    if (other && other != own && !other->is_taken && !other->hashed) together.push_back(std::move(other));
  }
  return together;
}

}  // namespace farsolve::client
