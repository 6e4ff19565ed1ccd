#include "job/protocol/liveness.hpp"

#include "job/protocol/peers.hpp"

namespace farsolve::job {
namespace {

constexpr double kRoundTripsAllowed = 1.5;
constexpr Seconds kBetweenRefusals{1}, kClearlySilent{0.35};

}  // namespace

void Liveness::probe(const Address& address, Seconds interval, Seconds usual) {
  const auto [entry, is_new] = peers_.try_emplace(address, Peer{usual});
  Peer& peer = entry->second;
  if (!is_new && (peer.under_way || now() - peer.pinged < (peer.refused ? kBetweenRefusals : interval)))
    return;
  peer.under_way = true;
  peer.pinged = now();
  if (!pings_) pings_.emplace();
  pings_->spawn([this, entry = entry] { ping(entry->first, entry->second); });
}

void Liveness::probe_silent(const Address& address, Seconds usual) {
  probe(address, {}, usual);
  peers_.at(address).pinged = std::min<Instant>(peers_.at(address).pinged, now() - kClearlySilent);
}

void Liveness::ping(const Address& address, Peer& peer) {
  peer.refused = !rpc_.call<wire::Done>(address, wire::Ping(), kUntilDone);
  peer.under_way = false;
  const Seconds took = now() - peer.pinged;
  // An answer that took far longer than the guess has met a pause.
  if (!peer.refused && (took < peer.round_trip || (!peer.measured && took < 4 * peer.round_trip)))
    peer.round_trip = took, peer.measured = true;
}

Seconds Liveness::silence(const Address& address) const {
  const auto entry = peers_.find(address);
  if (entry == peers_.end()) return {};
  const Peer& peer = entry->second;
  if (peer.refused) return kUntilDone;
  if (!peer.under_way) return {};
  return std::max<Seconds>(now() - peer.pinged - kRoundTripsAllowed * peer.round_trip, {});
}

}  // namespace farsolve::job
