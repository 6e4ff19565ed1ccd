#include "clients/c/calls/client.hpp"

#include "core/fork_guard.hpp"

namespace farsolve::c_library {

using client::Failover;

Client::Client(const std::string& config, const std::string& via)
    : endpoints_(client::read_endpoints(config).value()),
      login_(client::read_login(config).value()),
      pinned_(!via.empty()) {
  std::erase_if(endpoints_, [&](const client::Endpoint& each) { return pinned_ && each.name != via; });
  if (endpoints_.empty()) throw Failure(error(Code::invalid, "{} names no worker '{}'", config, via));
}

template <class Change>
void Client::with_idle(Change change) {
  const ForkGuard guard;
  const std::lock_guard lock(mutex_);
  // A child forgets its parent's. To destroy them, it would need locks that the fork may have left taken.
  if (std::exchange(process_, getpid()) != getpid()) std::construct_at(&idle_);
  change(idle_);
}

std::shared_ptr<Failover> Client::borrow() {
  std::shared_ptr<Failover> cluster;
  with_idle([&](Idle& idle) {
    if (!idle.empty()) cluster = idle.back(), idle.pop_back();
  });
  return cluster ? cluster : connect();
}

std::shared_ptr<Failover> Client::connect() const {
  const auto reach = pinned_ ? Failover::Reach::only_these : Failover::Reach::any_worker;
  return std::make_shared<Failover>(endpoints_, login_, reach);
}

void Client::give_back(std::shared_ptr<Failover> cluster) {
  with_idle([&](Idle& idle) { idle.push_back(std::move(cluster)); });
}

void Client::close_idle() {
  Idle closed;  // under no guard
  with_idle([&](Idle& idle) { closed.swap(idle); });
}

}  // namespace farsolve::c_library
