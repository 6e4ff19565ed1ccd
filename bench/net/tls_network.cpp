#include "net/stream.hpp"
// After it, for what it includes.
#include <boost/asio/read.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/write.hpp>
#include <deque>
#include <map>

#include "bench/net/rivals.hpp"
#include "core/address.hpp"

namespace farsolve::rivals {
namespace {

namespace asio = net::asio;
using net::ErrorCode;
using net::Tcp;
using TlsStream = asio::ssl::stream<net::Socket>;

Tcp::endpoint endpoint_of(const Address& address) {
  const HostAndPort where = split_address(address).value();
  return {asio::ip::make_address(where.host), static_cast<unsigned short>(where.port)};
}

// Calls `next` unless the operation failed. `owner` lives until then.
auto then(std::shared_ptr<void> owner, std::function<void()> next) {
  return [owner, next](ErrorCode problem, auto...) {
    if (!problem) next();
  };
}

struct Outbound : std::enable_shared_from_this<Outbound> {
  Outbound(asio::io_context& io, asio::ssl::context& tls) : stream(io, tls) {}

  void connect(const Address& to, Priority priority) {
    stream.lowest_layer().open(Tcp::v4());
    net::tune_for_sending(stream.next_layer(), priority);
    const auto shake_hands = [this] {
      stream.async_handshake(TlsStream::client, then(shared_from_this(), [this] { write(); }));
    };
    stream.lowest_layer().async_connect(endpoint_of(to), then(shared_from_this(), shake_hands));
  }

  // Heads are gathered, so that small packets share a record.
  void write() {
    busy = !queue.empty();
    if (!busy) return;
    heads.clear();
    for (payload = {}; !queue.empty() && payload.empty(); queue.pop_front()) {
      heads += queue.front().first;
      payload = queue.front().second;
    }
    const std::array pieces{asio::buffer(std::string_view(heads)), asio::buffer(payload.view())};
    asio::async_write(stream, pieces, then(shared_from_this(), [this] { write(); }));
  }

  TlsStream stream;
  std::deque<std::pair<std::string, Buffer>> queue;
  std::string heads;
  Buffer payload;
  bool busy = true;
};

struct Inbound : std::enable_shared_from_this<Inbound> {
  Inbound(asio::io_context& io, asio::ssl::context& tls, std::shared_ptr<Network::Receiver> receiver)
      : stream(io, tls), receiver(std::move(receiver)) {}

  void read(void* into, std::size_t size, std::function<void()> next) {
    // What has been decrypted already needs no trip through the loop.
    if (size == 0 || (size <= std::size_t(SSL_pending(stream.native_handle())) && ++depth % 64 != 0)) {
      if (size > 0) SSL_read(stream.native_handle(), into, int(size));
      return next();
    }
    asio::async_read(stream, asio::buffer(into, size), then(shared_from_this(), std::move(next)));
  }

  void read_packet() {
    read(&prefix, sizeof prefix, [this] {
      names.resize(prefix.from_size + prefix.header_size);
      payload = Buffer::allocate(prefix.payload_size);
      read(names.data(), names.size(), [this] {
        read(payload.data(), payload.size(), [this] {
          deliver(*receiver, prefix, names, std::exchange(payload, {}));
          read_packet();
        });
      });
    });
  }

  TlsStream stream;
  std::shared_ptr<Network::Receiver> receiver;
  Prefix prefix{};
  std::string names;
  Buffer payload;
  Index depth = 0;
};

class TlsNetwork final : public Network {
 public:
  TlsNetwork(EventLoop& loop, const Address& address)
      : io_(loop.context()), acceptor_(io_, endpoint_of(address)) {
    tls_.use_certificate_chain(asio::buffer(identity().certificate));
    tls_.use_private_key(asio::buffer(identity().key), asio::ssl::context::pem);
    address_ = fmt::format("{}:{}", split_address(address)->host, acceptor_.local_endpoint().port());
    accept();
  }

  ~TlsNetwork() override {
    *receiver_ = {};
    for (const auto& [route, outbound] : outbound_) net::reset(outbound->stream.next_layer());
  }

  const Address& address() const override { return address_; }
  void attach(Receiver receiver) override { *receiver_ = std::move(receiver); }
  void send(const Address& to, Packet packet, Priority priority) override {
    auto& outbound = outbound_[{to, priority}];
    if (!outbound) (outbound = std::make_shared<Outbound>(io_, tls_))->connect(to, priority);
    outbound->queue.emplace_back(head_of(address_, packet), packet.payload);
    if (!outbound->busy) outbound->write();
  }

 private:
  void accept() {
    const auto inbound = std::make_shared<Inbound>(io_, tls_, receiver_);
    acceptor_.async_accept(inbound->stream.next_layer(), then(inbound, [this, inbound] {
                             inbound->stream.async_handshake(
                                 TlsStream::server, then(inbound, [inbound] { inbound->read_packet(); }));
                             accept();
                           }));
  }

  asio::io_context& io_;
  asio::ssl::context tls_{asio::ssl::context::tlsv13};
  Tcp::acceptor acceptor_;
  Address address_;
  const std::shared_ptr<Receiver> receiver_ = std::make_shared<Receiver>();
  std::map<std::pair<Address, Priority>, std::shared_ptr<Outbound>> outbound_;
};

}  // namespace

std::unique_ptr<Network> listen_tls(EventLoop& loop, const Address& address) {
  return std::make_unique<TlsNetwork>(loop, address);
}

}  // namespace farsolve::rivals
