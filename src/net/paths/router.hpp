#pragma once

#include <optional>

#include "core/runtime/runtime.hpp"
#include "farsolve/paths.pb.h"
#include "net/paths/relays.hpp"
#include "net/paths/streams.hpp"

namespace farsolve::net {

// A Network that sends through a worker at a third site while the link to a peer's site is bad.
//
// - A packet for another site is numbered, and kept until a receipt covers it or a loss is reported. When the
//   way changes, what is kept is sent again, and the receiving process drops what it has had.
// - A connection that breaks on a link in doubt is no loss, if a relay finds the same process at the other
// end.
// - A packet passes one relay at most. Both hops are ordinary connections, with their certificates and
// pacing.
// - A relay holds little more than a window of each sender's bulk.
class Router final : public Network {
 public:
  Router(Runtime& runtime, Network& direct);
  Router(const Router&) = delete;
  ~Router() override;

  const Address& address() const override { return direct_.address(); }
  void attach(Receiver receiver) override { receiver_ = std::move(receiver); }
  void send(const Address& to, Packet packet, Priority priority) override;
  std::shared_ptr<void> keep_connections() override { return direct_.keep_connections(); }
  std::vector<Carriage> take_carriages() override { return direct_.take_carriages(); }

  // Until it has been told of the workers, it only passes packets on.
  void set_workers(const Member& self, const std::vector<Member>& workers);
  void set_troubles(const Troubles& troubles);
  const std::string* far_site_of(const Address& peer) const { return relays_.far_site_of(peer); }
  void review();  // at least once a second

  // Bytes that are only there to be measured, and take no detour.
  void send_filler(const Address& to, Bytes size);
  // TCP remembers that a link was slow. This makes it forget, if nothing else needs that link.
  void renew_connections(const Address& peer);
  // Hears of every large packet that leaves for another site.
  std::function<void()> on_bulk;

 private:
  struct Peer {
    Address via;  // empty for the direct way
    std::optional<OutgoingStream> out;
    std::list<IncomingStream> in;  // the one last heard of first
    Bytes owed = 0;                // for which it wants a receipt
    Instant used_at, detour_until, abandon_at = Instant::max();
  };

  void pump(const Address& to, Peer& peer);
  bool has_room(const Peer& peer, std::size_t priority) const;
  void transmit(const Address& to, Peer& peer, pb::Waybill waybill, Packet packet);
  void send_directly(const Address& to, const pb::Waybill& waybill, Packet packet = {});
  void send_receipt(const Address& to, Peer& peer, bool wants_one);
  void owe_receipt(const Address& to, Peer& peer, Bytes weight);

  void receive(const Address& from, Packet packet);
  void forward(const Address& from, pb::Waybill waybill, Packet packet);
  void accept(const Address& from, const pb::Waybill& waybill, Packet packet);
  void read_receipt(const Address& from, Peer& peer, const pb::Waybill& waybill);

  void on_direct_loss(const Address& address);
  void tell_senders_of_loss(const Address& address);
  void report_loss(const Address& address);
  bool is_relay(const Address& address) const;
  void choose_ways();
  void choose_way(const Address& to, Peer& peer);
  void review(const Address& to, Peer& peer);
  void review_relays();
  void drop_connections(const Address& peer);

  Runtime& runtime_;
  Network& direct_;
  Receiver receiver_;
  Relays relays_;
  std::uint64_t process_ = 0, last_stream_ = 0;  // drawn when first needed
  std::map<Address, Peer> peers_;
  std::map<Address, Peer*> detoured_;
  std::map<std::string, Instant> in_doubt_until_;  // links, by site
  std::set<Address> owed_;
  std::optional<Runtime::Timer> receipt_timer_;
  std::map<Address, Instant> pinged_at_;  // relays that have not answered yet
  Instant reviewed_at_;
  std::map<Address, std::map<Address, Instant>> forwarded_at_;  // by destination and sender
};

}  // namespace farsolve::net
