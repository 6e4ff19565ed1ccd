#include "net/tcp_network.hpp"

#include <spdlog/spdlog.h>

#include <map>
#include <set>

#include "core/probe.hpp"
#include "net/inbound.hpp"
#include "net/outbound.hpp"
#include "net/tls_listener.hpp"

namespace farsolve::net {
namespace {

// After a failure, so that a stream of packets to a dead peer does not become a stream of connections.
constexpr Seconds kRetryGap{0.05};
constexpr Seconds kHelloLimit{60};
constexpr Index kMostMovers = 8;

class TcpNetwork final : public Network {
 public:
  TcpNetwork(EventLoop& loop, const Address& address, tls::Context tls, TcpOptions options)
      : loop_(loop),
        tls_(std::move(tls)),
        options_(options),
        movers_(options.threads > 1 ? std::min(options.threads, kMostMovers) : 0),
        tls_listener_(loop, address, tls_, options.handshakes,
                      [this](Stream stream) { adopt(std::move(stream)); }),
        address_(tls_listener_.address()) {
    sweep();
  }

  ~TcpNetwork() override {
    loop_.cancel(sweep_timer_);
    movers_.stop();
    for (const auto& [id, outbound] : outbound_) outbound->close();
    for (const auto& [id, inbound] : inbound_) inbound.connection->close();
  }

  const Address& address() const override { return address_; }
  void attach(Receiver receiver) override { receiver_ = std::move(receiver); }

  void send(const Address& to, Packet packet, Priority priority) override {
    const Bytes label_size = packet.label.empty() ? 0 : std::ssize(packet.label) + 2;
    if (std::ssize(packet.header) + label_size > kLargestHeader || packet.payload.size() > kLargestPayload) {
      spdlog::error("dropped a packet to {}: it is larger than a frame can be", to);
      return report_loss(to);
    }
    if (to == address_) {
      return loop_.post(while_alive(
          alive_, [this, packet = std::move(packet)]() mutable { deliver(address_, std::move(packet)); }));
    }
    Route& route = routes_[priority][to];
    if (!route.connection) open(to, priority, route);
    if (route.connection->send(std::move(packet))) return;
    probe("net.queue_overflowed");
    report_loss(to);
  }

  std::shared_ptr<void> keep_connections() override { return keepers_; }

  std::vector<Carriage> take_carriages() override {
    std::vector<Carriage> carriages;
    for (const auto& [priority, routes] : routes_) {
      for (const auto& [peer, route] : routes) {
        if (auto carriage = route.connection ? route.connection->take_carriage() : std::nullopt)
          carriages.emplace_back(std::move(*carriage)).priority = priority;
      }
    }
    return carriages;
  }

  void abandon(const Address& peer) override {
    for (auto& [priority, routes] : routes_) {
      if (const auto route = routes.extract(peer); route && route.mapped().connection)
        route.mapped().connection->abandon();
    }
  }

 private:
  using Id = std::uint64_t;

  struct Route {
    Outbound* connection = nullptr;
    Instant not_before;
  };
  struct Accepted {
    std::shared_ptr<Inbound> connection;
    Instant at;
  };

  bool has_few_connections() const {
    return std::ssize(outbound_) + std::ssize(inbound_) < options_.most_probed_promptly;
  }

  std::shared_ptr<pacing::Link> link_to(const Address& peer, Priority priority) {
    std::shared_ptr<pacing::Link>& link = links_[{options_.site_of(peer), priority}];
    if (link) return link;
    if (priority <= Priority::bulk) return link = std::make_shared<pacing::Link>();
    using Manner = pacing::Window::Manner;
    return link =
               std::make_shared<pacing::Link>(priority == Priority::upload ? Manner::yields : Manner::trails,
                                              [&loop = loop_] { return loop.is_computing(); });
  }

  void open(const Address& peer, Priority priority, Route& route) {
    const Id id = next_id_++;
    const auto link = link_to(peer, priority);
    const auto on_end = [=, this](bool lossy) {
      asio::dispatch(loop_.context(), while_alive(alive_, [=, this] {
                       Route& current = routes_[priority][peer];
                       if (current.connection == outbound_.at(id).get())
                         current = {nullptr, loop_.now() + kRetryGap};
                       if (lossy) report_loss(peer);
                       outbound_.erase(id);
                     }));
    };
    asio::io_context& context =
        priority != Priority::urgent && !movers_.empty() ? movers_.next() : loop_.context();
    const auto connection = std::make_shared<Outbound>(context, tls_, options_, peer, priority, link, on_end);
    connection->start(address_, route.not_before - loop_.now(), has_few_connections());
    route.connection = connection.get();
    outbound_.emplace(id, connection);
  }

  void adopt(Stream stream) {
    const Id id = next_id_++;
    Inbound::Listener listener{
        [this](const Address& from, Packet packet) { deliver(from, std::move(packet)); },
        [this, id](std::optional<Address> lost) {
          if (lost) report_loss(*lost);
          inbound_.erase(id);
        }};
    const auto connection =
        std::make_shared<Inbound>(loop_, options_, movers_, std::move(stream), std::move(listener));
    inbound_.emplace(id, Accepted{connection, loop_.now()});
    connection->start(has_few_connections());
  }

  void deliver(const Address& from, Packet packet) {
    if (receiver_.on_packet) receiver_.on_packet(from, std::move(packet));
  }

  // On a later turn, so that send() never calls back, and once for a whole burst of losses.
  void report_loss(const Address& peer) {
    if (!unreported_.insert(peer).second) return;
    loop_.post(while_alive(alive_, [this, peer] {
      unreported_.erase(peer);
      if (receiver_.on_loss) receiver_.on_loss(peer);
    }));
  }

  // Closes idle connections, and those of strangers who never said hello.
  void sweep() {
    const Instant now = loop_.now();
    const bool kept = keepers_.use_count() > 1;
    for (auto& [priority, routes] : routes_) {
      for (auto& [peer, route] : routes) {
        if (kept || !route.connection || !route.connection->idle_since(now - options_.idle_limit)) continue;
        probe("net.closed_idle");
        std::exchange(route.connection, nullptr)->say_goodbye();
      }
      std::erase_if(routes, [now](const auto& entry) {
        return !entry.second.connection && entry.second.not_before < now;
      });
    }
    const auto is_stranger = [now](const auto& entry) {
      return !entry.second.connection->greeted() && now - entry.second.at > kHelloLimit;
    };
    for (const auto& entry : inbound_) {
      if (is_stranger(entry)) entry.second.connection->close();
    }
    std::erase_if(inbound_, is_stranger);
    sweep_timer_ = loop_.after(std::min(options_.idle_limit, kHelloLimit) / 4, [this] { sweep(); });
  }

  EventLoop& loop_;
  const tls::Context tls_;
  const TcpOptions options_;
  Movers movers_;
  TlsListener tls_listener_;
  const Address address_;
  Receiver receiver_;
  std::map<std::pair<std::string, Priority>, std::shared_ptr<pacing::Link>> links_;  // by site
  Id next_id_ = 0;
  std::map<Id, std::shared_ptr<Outbound>> outbound_;  // those saying goodbye too
  std::map<Id, Accepted> inbound_;
  std::map<Priority, std::map<Address, Route>> routes_;
  std::set<Address> unreported_;
  Runtime::Timer sweep_timer_ = 0;
  const std::shared_ptr<void> keepers_ = std::make_shared<char>();
  const std::shared_ptr<void> alive_ = std::make_shared<char>();
};

}  // namespace

Result<std::unique_ptr<Network>> listen_tcp(EventLoop& loop, const Address& address, tls::Context tls,
                                            TcpOptions options) {
  return capture([&]() -> std::unique_ptr<Network> {
    return std::make_unique<TcpNetwork>(loop, address, std::move(tls), options);
  });
}

}  // namespace farsolve::net
