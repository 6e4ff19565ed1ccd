#include "net/paths/router.hpp"

#include <cstring>
#include <utility>

#include "core/probe.hpp"

namespace farsolve::net {
namespace {

using pb::Waybill;

// Less than this waits for a receipt that comes with another packet.
constexpr Bytes kWorthAReceipt = 16 * kKiB;
constexpr Bytes kWorthAPromptReceipt = kMiB;
constexpr Seconds kReceiptDelay{0.1}, kAskAgainAfter{5};
// Of one priority, through relays. Beyond the first, a peer gets one packet at a time, so that one which is
// paused holds up no other.
constexpr Bytes kWindow = 32 * kMiB, kWidestWindow = 96 * kMiB;
// Shorter than an idle connection lives, so that a restart within a stream is seen as a loss.
constexpr Seconds kStreamLasts{25};
constexpr Seconds kPeerRemembered{600};
// For so long, connections may still time out from when the link was bad.
constexpr Seconds kDoubtLasts{30}, kDetourAfterLoss{3};
// By then the peer knows of the detour, and does not take the reset for a loss.
constexpr Seconds kAbandonAfter{1};
constexpr Seconds kPingRelayAfter{0.4}, kRelayAnswersWithin{0.8};
// A relay's word of a loss can be lost too.
constexpr Seconds kLostAfter{60};

Waybill waybill_of(Waybill::Kind kind) {
  Waybill waybill;
  waybill.set_kind(kind);
  return waybill;
}

}  // namespace

Router::Router(Runtime& runtime, Network& direct) : runtime_(runtime), direct_(direct) {
  direct.attach({[this](const Address& from, Packet packet) { receive(from, std::move(packet)); },
                 [this](const Address& peer) { on_direct_loss(peer); }});
}

Router::~Router() {
  direct_.attach({[](const Address&, Packet) {}, [](const Address&) {}});
  if (receipt_timer_) runtime_.cancel(*receipt_timer_);
}

void Router::set_workers(const Member& self, const std::vector<Member>& workers) {
  relays_.set_workers(self, workers);
  choose_ways();
}

void Router::set_troubles(const Troubles& troubles) {
  relays_.set_troubles(troubles);
  choose_ways();
}

void Router::send(const Address& to, Packet packet, Priority priority) {
  if (!relays_.far_site_of(to)) return direct_.send(to, std::move(packet), priority);
  Peer& peer = peers_[to];
  if (!peer.out) {
    choose_way(to, peer);
    if (last_stream_ == 0) last_stream_ = runtime_.random() / 2;
    peer.out = OutgoingStream{++last_stream_};
  }
  // It may be kept for long, and a slice would keep all of its buffer.
  if (!packet.payload.empty() && packet.payload.size() < kWorthAReceipt)
    packet.payload = Buffer::copy_of(packet.payload.view());
  Backlog& backlog = peer.out->backlogs[std::size_t(priority)];
  peer.used_at = peer.out->sent_at = runtime_.now();
  if (backlog.empty()) backlog.moved_at = peer.used_at;
  backlog.held.push_back(std::move(packet));
  pump(to, peer);
}

void Router::pump(const Address& to, Peer& peer) {
  for (std::size_t priority = 0; peer.out && priority < kPriorities; ++priority) {
    OutgoingStream& out = *peer.out;
    for (Backlog& backlog = out.backlogs[priority]; !backlog.held.empty() && has_room(peer, priority);) {
      Waybill waybill;
      waybill.set_priority(priority);
      waybill.set_stream(out.id);
      waybill.set_number(backlog.confirmed + backlog.sent.size());
      waybill.set_confirmed(backlog.confirmed);
      backlog.sent.splice(backlog.sent.end(), backlog.held, backlog.held.begin());
      const Bytes weight = weight_of(backlog.sent.back());
      backlog.in_flight += weight, out.unasked += weight;
      waybill.set_wants_receipt(priority > 0 || !peer.via.empty() || out.unasked >= kWorthAReceipt);
      if (waybill.wants_receipt()) out.unasked = 0, out.asked_at = runtime_.now();
      transmit(to, peer, std::move(waybill), backlog.sent.back());
    }
  }
}

bool Router::has_room(const Peer& peer, std::size_t priority) const {
  if (peer.via.empty() || Priority(priority) == Priority::urgent) return true;
  Bytes in_flight = 0;
  for (const auto& [address, other] : detoured_) {
    if (other->out) in_flight += other->out->backlogs[priority].in_flight;
  }
  return in_flight < (peer.out->backlogs[priority].sent.empty() ? kWidestWindow : kWindow);
}

void Router::transmit(const Address& to, Peer& peer, Waybill waybill, Packet packet) {
  if (!peer.in.empty()) {
    if (process_ == 0) process_ = runtime_.random() | 1;
    waybill.set_process(process_);
    waybill.set_received_stream(peer.in.front().id);
    for (const Arrivals& arrivals : peer.in.front().arrivals) waybill.add_received(arrivals.in_a_row);
    if (Priority(waybill.priority()) <= Priority::bulk) peer.owed = 0;
  }
  if (!peer.via.empty()) waybill.set_destination(to);
  send_directly(peer.via.empty() ? to : peer.via, waybill, std::move(packet));
}

void Router::send_directly(const Address& to, const Waybill& waybill, Packet packet) {
  if (on_bulk && weight_of(packet) >= kWorthAReceipt) on_bulk();
  packet.label = waybill.SerializeAsString();
  direct_.send(to, std::move(packet), Priority(waybill.priority()));
}

void Router::send_filler(const Address& to, Bytes size) {
  Waybill waybill = waybill_of(Waybill::FILLER);
  if (size == 0) return send_directly(to, waybill);
  waybill.set_priority(std::uint32_t(Priority::bulk));
  const Buffer zeros = Buffer::allocate(size);
  std::memset(zeros.data(), 0, size);
  send_directly(to, waybill, {{}, zeros});
}

void Router::send_receipt(const Address& to, Peer& peer, bool wants_one) {
  Waybill waybill = waybill_of(Waybill::RECEIPT);
  waybill.set_wants_receipt(wants_one);
  if (wants_one) waybill.set_stream(peer.out->id);
  transmit(to, peer, std::move(waybill), {});
}

void Router::owe_receipt(const Address& to, Peer& peer, Bytes weight) {
  peer.owed += weight;
  if (peer.owed >= kWorthAPromptReceipt) return send_receipt(to, peer, false);
  owed_.insert(to);
  if (receipt_timer_) return;
  receipt_timer_ = runtime_.after(kReceiptDelay, [this] {
    receipt_timer_.reset();
    for (const Address& address : std::exchange(owed_, {})) {
      if (Peer& creditor = peers_[address]; creditor.owed > 0) send_receipt(address, creditor, false);
    }
  });
}

void Router::receive(const Address& from, Packet packet) {
  if (packet.label.empty()) return receiver_.on_packet(from, std::move(packet));
  Waybill waybill;
  if (!waybill.ParseFromString(std::exchange(packet.label, {})) || waybill.priority() >= kPriorities)
    return probe("rpc.dropped_malformed");
  if (!waybill.destination().empty()) return forward(from, std::move(waybill), std::move(packet));
  switch (waybill.kind()) {
    case Waybill::PACKET:
    case Waybill::RECEIPT:
      if (waybill.origin().empty()) return accept(from, waybill, std::move(packet));
      if (const std::string* site = relays_.far_site_of(waybill.origin()))
        in_doubt_until_[*site] = runtime_.now() + kDoubtLasts;
      return accept(waybill.origin(), waybill, std::move(packet));
    case Waybill::LOST:
      if (detoured_.contains(waybill.lost()) && detoured_.at(waybill.lost())->via == from)
        report_loss(waybill.lost());
      return;
    case Waybill::PING:
      return send_directly(from, waybill_of(Waybill::PONG));
    case Waybill::PONG:
      return void(pinged_at_.erase(from));
    default:
      return;
  }
}

void Router::forward(const Address& from, Waybill waybill, Packet packet) {
  const Address to = waybill.destination();
  forwarded_at_[to][from] = runtime_.now();
  if (!relays_.far_site_of(to)) return tell_senders_of_loss(to);
  waybill.clear_destination();
  waybill.set_origin(from);
  send_directly(to, waybill, std::move(packet));
}

void Router::accept(const Address& from, const Waybill& waybill, Packet packet) {
  constexpr std::size_t kStreamsRemembered = 8;
  Peer& peer = peers_[from];
  peer.used_at = runtime_.now();
  if (!peer.out) choose_way(from, peer);
  if (waybill.stream() != 0) {
    const auto known = std::ranges::find(peer.in, waybill.stream(), &IncomingStream::id);
    known == peer.in.end() ? peer.in.push_front({waybill.stream()})
                           : peer.in.splice(peer.in.begin(), peer.in, known);
    if (peer.in.size() > kStreamsRemembered) peer.in.pop_back();
  }
  const bool is_new =
      waybill.kind() == Waybill::PACKET && waybill.stream() != 0 &&
      peer.in.front().arrivals[waybill.priority()].note(waybill.number(), waybill.confirmed());
  read_receipt(from, peer, waybill);
  if (waybill.wants_receipt()) owe_receipt(from, peer, weight_of(packet));
  const bool is_blank = packet.header.empty() && packet.payload.empty();
  if (is_new && !is_blank) receiver_.on_packet(from, std::move(packet));
}

void Router::read_receipt(const Address& from, Peer& peer, const Waybill& waybill) {
  if (!peer.out || peer.out->id != waybill.received_stream() || waybill.received_size() != kPriorities)
    return;
  const std::uint64_t known = std::exchange(peer.out->receiver, waybill.process());
  if (known != 0 && known != waybill.process()) return report_loss(from);
  for (std::size_t priority = 0; priority < kPriorities; ++priority)
    peer.out->backlogs[priority].confirm(waybill.received(int(priority)), runtime_.now());
  if (peer.via.empty()) return;
  for (const auto& [address, other] : detoured_) pump(address, *other);
}

void Router::on_direct_loss(const Address& address) {
  const Instant now = runtime_.now();
  tell_senders_of_loss(address);
  if (is_relay(address)) {
    relays_.shun(address, now);
    choose_ways();
  }
  const std::string* site = relays_.far_site_of(address);
  if (!site || (!relays_.is_bad(*site) && in_doubt_until_[*site] <= now)) return report_loss(address);
  Peer& peer = peers_[address];
  peer.detour_until = now + kDetourAfterLoss;
  choose_way(address, peer);
  if (peer.via.empty()) return report_loss(address);
  probe("net.loss_left_to_relay");
  send(address, {}, Priority::urgent);
}

void Router::tell_senders_of_loss(const Address& address) {
  const auto senders = forwarded_at_.extract(address);
  if (!senders) return;
  Waybill notice = waybill_of(Waybill::LOST);
  notice.set_lost(address);
  for (const auto& [sender, at] : senders.mapped()) {
    if (runtime_.now() - at < kLostAfter) send_directly(sender, notice);
  }
}

void Router::report_loss(const Address& address) {
  if (const auto peer = peers_.find(address); peer != peers_.end()) peer->second.out.reset();
  receiver_.on_loss(address);
}

bool Router::is_relay(const Address& address) const {
  return std::ranges::any_of(detoured_, [&](const auto& peer) { return peer.second->via == address; });
}

void Router::choose_ways() {
  for (auto& [address, peer] : peers_) choose_way(address, peer);
}

void Router::choose_way(const Address& to, Peer& peer) {
  const Instant now = runtime_.now();
  const std::string* site = relays_.far_site_of(to);
  const bool is_bad = site && relays_.is_bad(*site);
  if (is_bad) in_doubt_until_[*site] = now + kDoubtLasts;
  const Address via = is_bad || (site && now < peer.detour_until) ? relays_.towards(*site, now) : Address();
  if (via == peer.via) return;
  peer.via = via;
  peer.abandon_at = via.empty() ? Instant::max() : now + kAbandonAfter;
  via.empty() ? void(detoured_.erase(to)) : void(detoured_[to] = &peer);
  if (!peer.out) return;
  if (!via.empty()) probe("net.took_detour");
  for (Backlog& backlog : peer.out->backlogs) backlog.take_back(), backlog.moved_at = now;
  send(to, {}, Priority::urgent);  // so that the new way has a connection, which the peer's death would break
}

void Router::review() {
  review_relays();
  for (auto& [address, peer] : peers_) review(address, peer);
  std::erase_if(peers_, [this](const auto& entry) {
    const Peer& peer = entry.second;
    return !peer.out && peer.via.empty() && reviewed_at_ - peer.used_at > kPeerRemembered;
  });
}

void Router::review_relays() {
  const Instant now = runtime_.now();
  // A pause of this process says nothing of them.
  const bool was_paused = now - std::exchange(reviewed_at_, now) > 2 * kRelayAnswersWithin;
  std::erase_if(pinged_at_, [&](const auto& ping) {
    if (was_paused || now - ping.second < kRelayAnswersWithin) return was_paused;
    probe("net.relay_fell_silent");
    relays_.shun(ping.first, now);
    return true;
  });
}

void Router::review(const Address& to, Peer& peer) {
  const Instant now = reviewed_at_;
  choose_way(to, peer);
  if (now >= peer.abandon_at) peer.abandon_at = Instant::max(), drop_connections(to);
  if (!peer.out) return;
  pump(to, peer);
  OutgoingStream& out = *peer.out;
  Seconds stuck{};
  Bytes in_flight = 0;
  for (const Backlog& backlog : out.backlogs) {
    if (!backlog.sent.empty()) stuck = std::max<Seconds>(stuck, now - backlog.moved_at);
    in_flight += backlog.in_flight;
  }
  if (!peer.via.empty() && stuck > kLostAfter) return report_loss(to);
  if (!peer.via.empty() && stuck > kPingRelayAfter && pinged_at_.emplace(peer.via, now).second)
    send_directly(peer.via, waybill_of(Waybill::PING));
  const bool awaits_receipt = in_flight > out.unasked;
  if (awaits_receipt && now - out.asked_at > kAskAgainAfter) out.asked_at = now, send_receipt(to, peer, true);
  const bool holds_some =
      std::ranges::any_of(out.backlogs, [](const Backlog& one) { return !one.held.empty(); });
  if (!awaits_receipt && !holds_some && now - out.sent_at > kStreamLasts) peer.out.reset();
}

void Router::renew_connections(const Address& peer) {
  if (detoured_.contains(peer) && detoured_.at(peer)->abandon_at == Instant::max()) drop_connections(peer);
}

void Router::drop_connections(const Address& peer) {
  if (is_relay(peer)) return;
  direct_.abandon(peer);
  tell_senders_of_loss(peer);
}

}  // namespace farsolve::net
