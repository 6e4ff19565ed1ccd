#include "node/http/server.hpp"

#include <poll.h>
#include <sys/ioctl.h>

#include <atomic>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/http.hpp>
#include <nlohmann/json.hpp>

#include "core/address.hpp"
#include "core/api/http_status.hpp"
#include "core/probe.hpp"
#include "core/runtime/fiber.hpp"
#include "net/movers.hpp"
#include "node/http/connection_table.hpp"
#include "node/http/target.hpp"

namespace farsolve::node {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using ErrorCode = boost::system::error_code;

namespace {

// One more displaces another, as ConnectionTable chooses. Those on their way out may take a moment.
constexpr Index kMaxConnections = 2048, kMaxLeaving = 256;
// For the whole head of a request.
constexpr Bytes kMaxHeadBytes = 8 * kKiB;
constexpr Seconds kIdleTimeout{30}, kTimeoutWithStranger{10};
// Between the further requests of all strangers together.
constexpr Seconds kStrangersInterval{0.002};
// A transfer holds memory that others wait for. In each such stretch it must keep the least rate, and one
// that ends it in the longest time.
constexpr Seconds kTransferTimeout{10}, kLongestTransfer{1800};
constexpr double kLeastBytesPerSecond = 4096;
// A client that is still sending would miss the reply if we hung up, so this much is read and dropped.
constexpr Bytes kMaxDiscardedBytes = 64 * kMiB;

struct Disconnected {};

// Lets a fiber wait for operations on one socket, which run on the socket's thread.
template <class Socket>
class Waiter {
 public:
  Waiter(Runtime& runtime, Socket& socket) : runtime_(runtime), socket_(socket) {}

  // Closes the socket once fewer than `least` bytes have moved in `timeout`, or when cancelled, and then
  // waits for the operation all the same, so that it may refer to the caller's locals.
  template <class Start>
  ErrorCode wait(Seconds timeout, Start start, Bytes least = 1, bool is_reading = false) {
    moved_ = 0;
    std::optional<ErrorCode> outcome;
    asio::post(socket_.get_executor(), [&] {
      start([this, &outcome](ErrorCode problem, auto...) {
        report([&outcome, problem] { outcome = problem; });
      });
    });
    const auto ended = [&] { return outcome.has_value(); };
    try {
      for (Bytes seen = 0; !signal_.wait_for(timeout, ended);) {
        const Bytes before = std::exchange(seen, moved_ + (is_reading ? unread() : 0));
        if (seen - before < least) return close_and_wait(ended), asio::error::timed_out;
      }
    } catch (const Cancelled&) {
      close_and_wait(ended);
      throw;
    }
    return *outcome;
  }

  // A completion condition that asks for everything, and counts what has moved.
  auto transfer_all() {
    return [this](ErrorCode problem, std::size_t moved) {
      return moved_ = Bytes(moved), problem ? 0 : std::size_t(kMiB);
    };
  }

 private:
  // A large body is read only when much of it has come.
  Bytes unread() {
    int bytes = 0;
    ioctl(socket_.native_handle(), FIONREAD, &bytes);
    return bytes;
  }

  void report(std::function<void()> note) {
    runtime_.post([this, note = std::move(note)] { note(), signal_.notify(); });
  }

  void close_and_wait(const std::function<bool()>& ended) {
    const Shield shield;
    bool closed = false;
    asio::post(socket_.get_executor(), [&] {
      ErrorCode ignored;
      socket_.close(ignored);
      report([&closed] { closed = true; });
    });
    signal_.wait([&] { return closed && ended(); });
  }

  Runtime& runtime_;
  Socket& socket_;
  Signal signal_;
  std::atomic<Bytes> moved_ = 0;
};

std::string bearer_token(boost::beast::string_view authorization) {
  const boost::beast::string_view scheme = "Bearer ";
  if (!boost::beast::iequals(authorization.substr(0, scheme.size()), scheme)) return "";
  return std::string(authorization.substr(scheme.size()));
}

std::string peer_of(const net::tls::Socket& socket) {
  ErrorCode ignored;
  return socket.remote_endpoint(ignored).address().to_string();
}

// Matches the end of the empty line, with or without its carriage return. The parser insists on that.
using Position = asio::buffers_iterator<asio::const_buffers_1>;
std::pair<Position, bool> end_of_head(Position begin, Position end) {
  for (Position at = begin; (at = std::find(at, end, '\n')) != end; ++at) {
    Position next = at + 1;
    if (next != end && *next == '\r') ++next;
    if (next == end) return {at, false};
    if (*next == '\n') return {next + 1, true};
  }
  return {end, false};
}

// All that is kept of a request's head. Beast's fields take twenty times their size, so they are not.
struct Head {
  std::string method, target, token;
  Bytes content_length = 0;
  bool expects_permission = false, keep_alive = false;
};

// Removes the head from the start of `bytes`, where it is whole.
Result<Head> take_head(std::string& bytes) {
  http::request_parser<http::empty_body> parser;
  parser.body_limit(std::numeric_limits<Bytes>::max());
  ErrorCode problem;
  bytes.erase(0, parser.put(asio::buffer(bytes), problem));
  if (problem || parser.chunked()) {
    return error(Code::invalid, "the request is malformed: {}",
                 problem ? problem.message() : "a body needs a Content-Length");
  }
  const auto& header = parser.get();
  return Head{.method = std::string(header.method_string()),
              .target = std::string(header.target()),
              .token = bearer_token(header[http::field::authorization]),
              .content_length = Bytes(parser.content_length().value_or(0)),
              .expects_permission = boost::beast::iequals(header[http::field::expect], "100-continue"),
              .keep_alive = header.keep_alive()};
}

// What all connections share.
struct ServerContext {
  const HttpServer::Handler handler;
  ConnectionTable table = {};
  Semaphore strangers_turn{1};
};

class Connection {
 public:
  Connection(Runtime& runtime, net::tls::Stream& socket, ServerContext& server_context,
             ConnectionTable::ConnectionId connection_id)
      : socket_(socket),
        waiter_(runtime, socket.lowest_layer()),
        server_context_(server_context),
        connection_id_(connection_id),
        peer_(peer_of(socket.lowest_layer())) {}

  void serve(const net::tls::Context& tls) {
    try {
      transfer(0, [&](auto done) { socket_.async_answer_handshake(tls, done); });
      while (serve_one()) {
        if (known_) continue;
        const auto turn = server_context_.strangers_turn.acquire();
        sleep_for(kStrangersInterval);
      }
    } catch (const Disconnected&) {
    }
  }

 private:
  // Returns whether another request may follow.
  bool serve_one() {
    // Beast's own limit counts only what one read leaves unparsed.
    const ErrorCode problem = waiter_.wait(known_ ? kIdleTimeout : kTimeoutWithStranger, [&](auto done) {
      asio::async_read_until(socket_, asio::dynamic_buffer(incoming_, kMaxHeadBytes), end_of_head, done);
    });
    if (problem && problem != asio::error::not_found) return false;
    const Result<Head> head =
        problem ? error(Code::invalid, "the request is malformed: its head has over {} bytes", kMaxHeadBytes)
                : take_head(incoming_);
    if (!head) {
      send(error_reply(head.error()), false);
      return false;
    }

    unread_ = head->content_length;
    awaits_permission_ = head->expects_permission;
    known_ = false;
    auto reply = capture([&] {
      HttpRequest request{
          .method = head->method, .token = head->token, .peer = peer_, .content_length = unread_};
      request.read_body = [this] { return read(unread_); };
      request.identify = [this](const std::string& user) {
        known_ = true, server_context_.table.identify(connection_id_, user);
      };
      request.check_client_waits = [this] { check_client_waits(); };
      parse_target(head->target, request);
      return server_context_.handler(request);
    });
    if (unread_ <= kMaxDiscardedBytes && !awaits_permission_) discard_body();
    const bool keep_alive = head->keep_alive && unread_ == 0;
    send(reply ? std::move(reply).value() : error_reply(reply.error()), keep_alive);
    return keep_alive;
  }

  void check_client_waits() {
    pollfd watched{.fd = socket_.lowest_layer().native_handle(), .events = POLLRDHUP, .revents = 0};
    if (watched.fd >= 0 && poll(&watched, 1, 0) == 0) return;
    probe("node.request_abandoned");
    throw Failure(error(Code::unavailable, "the client closed its end of the connection before the reply"));
  }

  void discard_body() {
    const Instant deadline = now() + (known_ ? kLongestTransfer : kTimeoutWithStranger);
    while (unread_ > 0 && now() < deadline) read(std::min(unread_, (known_ ? 64 : 16) * kKiB));
  }

  Buffer read(Bytes size) {
    if (std::exchange(awaits_permission_, false)) write("HTTP/1.1 100 Continue\r\n\r\n", {}, 0);
    const Buffer body = Buffer::allocate(size);
    asio::mutable_buffer rest(body.data(), size);
    const std::size_t buffered = asio::buffer_copy(rest, asio::buffer(incoming_));
    incoming_.erase(0, buffered);
    rest += buffered;
    const auto read_rest = [&](auto done) {
      socket_.expect(Bytes(rest.size()));
      asio::async_read(socket_, rest, waiter_.transfer_all(), done);
    };
    if (rest.size() > 0) transfer(size, read_rest, true);
    unread_ -= size;
    return body;
  }

  void send(HttpReply reply, bool keep_alive) {
    const Bytes size = reply.body.size() + reply.rest_size;
    const std::string phrase(http::obsolete_reason(http::int_to_status(reply.status)));
    write(
        fmt::format("HTTP/1.1 {} {}\r\nContent-Type: {}\r\nContent-Length: {}\r\nConnection: {}\r\n{}{}\r\n",
                    reply.status, phrase, reply.content_type, size, keep_alive ? "keep-alive" : "close",
                    reply.status == 401 ? "WWW-Authenticate: Bearer\r\n" : "", reply.headers),
        std::exchange(reply.body, {}).view(), size);
    while (reply.rest_size > 0) {
      const auto piece = reply.next_piece();
      if (!piece) throw Disconnected();
      write({}, piece->view(), size);
      reply.rest_size -= piece->size();
    }
  }

  // `size` is that of the whole body, which sets the least rate.
  void write(std::string_view head, std::string_view body, Bytes size) {
    const std::array pieces = {asio::buffer(head), asio::buffer(body)};
    transfer(size, [&](auto done) { asio::async_write(socket_, pieces, waiter_.transfer_all(), done); });
  }

  template <class Start>
  void transfer(Bytes size, Start start, bool is_reading = false) {
    const double rate = std::max(kLeastBytesPerSecond, double(size) / kLongestTransfer.count());
    if (waiter_.wait(kTransferTimeout, start, Bytes(rate * kTransferTimeout.count()), is_reading))
      throw Disconnected();
  }

  net::tls::Stream& socket_;
  Waiter<net::tls::Socket> waiter_;
  ServerContext& server_context_;
  const ConnectionTable::ConnectionId connection_id_;
  const std::string peer_;
  std::string incoming_;
  Bytes unread_ = 0;  // of the current request's body
  bool awaits_permission_ = false;
  bool known_ = false;  // the latest request had a good token
};

tcp::acceptor listen_on(asio::io_context& io, const Address& address) {
  const HostAndPort where = split_address(address).value();
  try {
    return {io, *tcp::resolver(io).resolve(where.host, std::to_string(where.port)).begin()};
  } catch (const boost::system::system_error& problem) {
    throw Failure(error(Code::failed, "cannot serve the API on {}: {}", address, problem.what()));
  }
}

}  // namespace

HttpReply error_reply(const Error& error) {
  const HttpError kind = http_error_of(error.code);
  const nlohmann::json document = {{"code", kind.name}, {"message", error.message}};
  return {kind.status, "application/json",
          Buffer::copy_of(document.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace))};
}

class HttpServer::State {
 public:
  State(Runtime& runtime, const Address& address, net::tls::Context tls, Handler handler, Index threads)
      : runtime_(runtime),
        tls_(std::move(tls)),
        server_context_{std::move(handler)},
        movers_(std::max<Index>(threads, 1)),
        acceptor_(listen_on(movers_.next(), address)),
        scope_(runtime) {
    scope_.spawn([this] { accept_forever(); });
  }

 private:
  void accept_forever() {
    constexpr Seconds kForever{1e9};
    Waiter waiter(runtime_, acceptor_);
    for (;;) {
      const auto permit = connections_.acquire();
      const auto socket = std::make_shared<net::tls::Stream>(movers_.next());
      if (waiter.wait(kForever, [&](auto done) { acceptor_.async_accept(socket->lowest_layer(), done); })) {
        sleep_for(Seconds(0.1));  // out of descriptors, most likely
        continue;
      }
      ErrorCode ignored;
      socket->lowest_layer().set_option(tcp::no_delay(true), ignored);
      connection_id(socket, permit);
    }
  }

  void connection_id(std::shared_ptr<net::tls::Stream> socket, Semaphore::Permit permit) {
    for (const ConnectionTable::ConnectionId gone : std::exchange(gone_, {})) fibers_.erase(gone);
    if (server_context_.table.size() == kMaxConnections) {
      probe("node.connection_displaced");
      const ConnectionTable::ConnectionId displaced = server_context_.table.most_dispensable();
      server_context_.table.leave(displaced);
      fibers_.at(displaced).cancel();
    }
    const ConnectionTable::ConnectionId connection_id =
        server_context_.table.take(peer_of(socket->lowest_layer()));
    const std::shared_ptr<void> stay(nullptr, [this, connection_id](void*) {
      server_context_.table.leave(connection_id);
      gone_.push_back(connection_id);
    });
    fibers_.try_emplace(connection_id, runtime_)
        .first->second.spawn([this, socket, connection_id, stay, permit] {
          Connection(runtime_, *socket, server_context_, connection_id).serve(tls_);
        });
  }

  Runtime& runtime_;
  const net::tls::Context tls_;
  ServerContext server_context_;
  net::Movers movers_;
  tcp::acceptor acceptor_;
  Semaphore connections_{kMaxConnections + kMaxLeaving};
  std::vector<ConnectionTable::ConnectionId> gone_;
  std::map<ConnectionTable::ConnectionId, Scope> fibers_;
  Scope scope_;
};

HttpServer::HttpServer(Runtime& runtime, const Address& address, net::tls::Context tls, Handler handler,
                       Index threads)
    : state_(std::make_unique<State>(runtime, address, std::move(tls), std::move(handler), threads)) {}

HttpServer::~HttpServer() = default;

}  // namespace farsolve::node
