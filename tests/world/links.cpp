#include "tests/world/links.hpp"

#include <algorithm>
#include <utility>

#include "core/error.hpp"

namespace farsolve::world {

Port::Port(Links& links, SimulatedRuntime& runtime, Address address, std::string site)
    : links_(links), runtime_(runtime), address_(std::move(address)), site_(std::move(site)) {
  links_.ports_[address_] = this;
}

void Port::send(const Address& to, Packet packet, Priority priority) {
  if (open_) links_.send(*this, to, std::move(packet), priority);
}

Port::Flight Port::set_out(const Address& to, Priority priority, Bytes size) {
  Flight& connection = connections_[{to, priority}];
  if (!connection) connection = std::make_shared<Connection>(Connection{{to, priority}});
  connection->carriage.in_flight += size;
  connection->waiting_since = std::min(connection->waiting_since, links_.timeline_.now());
  connection->was_used = true;
  return connection;
}

std::vector<Carriage> Port::take_carriages() {
  std::vector<Carriage> carriages;
  for (const auto& [key, connection] : connections_) {
    const bool waits = connection->waiting_since < Instant::max();
    if (!std::exchange(connection->was_used, waits)) continue;
    Carriage& carriage = connection->carriage;
    carriage.silence = waits ? links_.timeline_.now() - connection->waiting_since : Seconds(0);
    carriages.push_back(carriage);
    carriage.delivered = carriage.segments = carriage.lost = 0, carriage.best_bytes_per_s = 0;
  }
  return carriages;
}

void Port::abandon(const Address& peer) {
  const auto had_some = std::erase_if(connections_, [&](const auto& connection) {
    return connection.second->is_abandoned = connection.first.first == peer;
  });
  if (had_some && links_.reachable(address_, peer))
    links_.report_loss(*links_.ports_.at(peer), address_, links_.latency(address_, peer));
}

void Tap::send(const Address& to, Packet packet, Priority priority) {
  if (!port_.open_) return;
  require(!links_.filter_ || links_.filter_(address(), to, packet), "a routed world's filter loses nothing");
  router_.send(to, std::move(packet), priority);
}

void Links::shape(const std::string& site, const std::string& other, Shape shape) {
  wires_[{site, other}] = wires_[{other, site}] = {shape};
}

Links::Passage Links::pass(const Port& sender, const Port& receiver, Bytes size) {
  Passage passage;
  const auto found = wires_.empty() ? wires_.end() : wires_.find({sender.site_, receiver.site_});
  if (found == wires_.end()) return passage;
  auto& [shape, free_at] = found->second;
  while (timeline_.happens(shape.loss)) ++passage.losses;
  if (shape.bytes_per_s == 0) return passage;
  free_at = std::max(free_at, timeline_.now()) + Seconds(double(size) / shape.bytes_per_s);
  passage.queued = free_at - timeline_.now();
  return passage;
}

void Port::close(bool silently) {
  if (!std::exchange(open_, false)) return;
  silent_ = silently;
  closed_at_ = links_.timeline_.now();
  for (const Address& peer : peers_) links_.report_closing(*this, *links_.ports_.at(peer));
}

void Links::block(const Names& from, const Names& to) { blocks_.emplace_back(from, to); }

const std::string& Links::site_of(const Address& address) const {
  const auto found = ports_.find(address);
  return found == ports_.end() ? address : found->second->site_;
}

bool Links::reachable(const Address& from, const Address& to) const {
  const auto named = [this](const Names& names, const Address& address) {
    return std::ranges::count(names, address) + std::ranges::count(names, site_of(address)) > 0;
  };
  const auto on_side = [&](const Names& side, const Names& other, const Address& address) {
    return side.empty() ? !named(other, address) : named(side, address);
  };
  return from == to || std::ranges::none_of(blocks_, [&](const auto& block) {
           return on_side(block.first, block.second, from) && on_side(block.second, block.first, to);
         });
}

Seconds Links::wait_for_path(const Address& from, const Address& to) {
  if (conditions_.first_packet_delay == Seconds(0) || from == to) return {};
  const Instant now = timeline_.now();
  const auto [entry, fresh] = paths_.try_emplace(std::minmax(from, to));
  Path& path = entry->second;
  if (fresh || now - path.used_at > conditions_.path_forgotten_after)
    path.open_at = now + conditions_.first_packet_delay * timeline_.fraction();
  path.used_at = now;
  return std::max<Seconds>(path.open_at - now, Seconds(0));
}

Seconds Links::latency(const Address& from, const Address& to) {
  Seconds round_trip = conditions_.site_round_trip;
  if (site_of(from) != site_of(to)) {
    const auto [distance, fresh] = distances_.try_emplace(std::minmax(site_of(from), site_of(to)));
    if (fresh) distance->second = timeline_.fraction();
    const Seconds spread = conditions_.most_wan_round_trip - conditions_.least_wan_round_trip;
    round_trip = conditions_.least_wan_round_trip + spread * distance->second;
  }
  Seconds delay = wait_for_path(from, to) + round_trip / 2 * (1 + conditions_.jitter * timeline_.fraction());
  if (timeline_.happens(conditions_.straggler_chance))
    delay += conditions_.straggler_delay * timeline_.fraction();
  return delay;
}

void Links::send(Port& sender, const Address& to, Packet packet, Priority priority) {
  if (!ports_.contains(to)) return report_loss(sender, to, conditions_.site_round_trip);
  Port& receiver = *ports_.at(to);
  const bool passes = (!filter_ || conditions_.routed || filter_(sender.address_, to, packet)) &&
                      reachable(sender.address_, to);
  const Bytes size = std::ssize(packet.header) + packet.payload.size() + std::ssize(packet.label);
  if (sender.site_ != receiver.site_) wan_bytes_ += size;
  sender.peers_.insert(to);
  receiver.peers_.insert(sender.address_);

  const bool remote = &sender != &receiver;
  const bool queues = remote && priority != Priority::urgent;
  Instant& sent_by = priority > Priority::bulk ? sender.background_sent_by_ : sender.bulk_sent_by_;
  Instant departure = queues ? std::max({timeline_.now(), sender.bulk_sent_by_, sent_by}) : timeline_.now();
  if (remote) departure += Seconds(double(size) / conditions_.node_bytes_per_s);
  if (queues) sent_by = departure;

  const Seconds delay = departure - timeline_.now() + (remote ? latency(sender.address_, to) : Seconds(0));
  constexpr Seconds kResendAfter{0.25};
  const Passage passage = pass(sender, receiver, size);
  const Port::Flight flight = conditions_.routed && remote ? sender.set_out(to, priority, size) : nullptr;
  const auto acknowledge = [=, this] {
    Carriage& carriage = flight->carriage;
    carriage.delivered += size, carriage.segments += 1 + passage.losses, carriage.lost += passage.losses;
    carriage.round_trip = 2 * delay + passage.queued;
    if (carriage.least_round_trip == Seconds(0) || carriage.round_trip < carriage.least_round_trip)
      carriage.least_round_trip = carriage.round_trip;
    carriage.best_bytes_per_s =
        std::max(carriage.best_bytes_per_s, double(size) / carriage.round_trip.count());
    flight->waiting_since = carriage.in_flight > 0 ? timeline_.now() : Instant::max();
  };
  timeline_.after(delay + passage.queued + kResendAfter * passage.losses,
                  [=, this, &sender, &receiver, packet = std::move(packet)]() mutable {
                    if ((!sender.open_ && sender.closed_at_ < departure) || (flight && flight->is_abandoned))
                      return;
                    if (flight) flight->carriage.in_flight -= size;
                    if (passes && reachable(sender.address_, receiver.address_)) {
                      if (flight && !receiver.silent_) acknowledge();
                      return arrive(sender, receiver, std::move(packet));
                    }
                    report_silence(sender, receiver.address_);
                    report_silence(receiver, sender.address_);
                  });
}

void Links::arrive(Port& sender, Port& receiver, Packet packet) {
  if (!receiver.open_) return report_closing(receiver, sender);
  if (&sender != &receiver && timeline_.happens(conditions_.reset_chance)) {
    report_loss(receiver, sender.address_, Seconds(0));
    return report_loss(sender, receiver.address_, latency(receiver.address_, sender.address_));
  }
  receiver.runtime_.run_when_awake([&sender, &receiver, packet = std::move(packet)]() mutable {
    if (receiver.open_ && receiver.receiver_.on_packet)
      receiver.receiver_.on_packet(sender.address_, std::move(packet));
  });
}

void Links::report_loss(Port& port, const Address& peer, Seconds delay) {
  port.runtime_.after(delay, [&port, peer] {
    if (port.open_ && port.receiver_.on_loss) port.receiver_.on_loss(peer);
  });
}

void Links::report_silence(Port& port, const Address& peer) {
  if (!port.silent_peers_.insert(peer).second) return;
  port.runtime_.after(conditions_.silence_noticed_after, [this, &port, peer] {
    port.silent_peers_.erase(peer);
    report_loss(port, peer, Seconds(0));
  });
}

void Links::report_closing(Port& closed, Port& to) {
  const bool machine_is_off = closed.silent_ && ports_.at(closed.address_) == &closed;
  if (machine_is_off || !reachable(closed.address_, to.address_)) return report_silence(to, closed.address_);
  report_loss(to, closed.address_, latency(closed.address_, to.address_));
}

}  // namespace farsolve::world
