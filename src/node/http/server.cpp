#include "node/http/server.hpp"

#include <poll.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/http.hpp>
#include <charconv>
#include <nlohmann/json.hpp>

#include "core/api/http_status.hpp"
#include "core/probe.hpp"
#include "core/runtime/fiber.hpp"
#include "net/listening.hpp"
#include "net/movers.hpp"
#include "net/pacing/socket.hpp"
#include "node/http/connection_table.hpp"
#include "node/http/target.hpp"
#include "node/http/transfers.hpp"
#include "node/http/waiter.hpp"

namespace farsolve::node {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using net::pacing::Traffic;
using ErrorCode = boost::system::error_code;

namespace {

// One more displaces another, as ConnectionTable chooses. Those on their way out may take a moment.
constexpr Index kMaxConnections = 2048, kMaxLeaving = 256;
// For the whole head of a request.
constexpr Bytes kMaxHeadBytes = 8 * kKiB;
constexpr Seconds kIdleTimeout{30}, kTimeoutWithStranger{10};
// Between the further requests of all strangers together.
constexpr Seconds kStrangersInterval{0.002};
// A transfer holds memory that others wait for. In each such stretch it must keep the least rate, and after
// the longest time it makes way. Its client can go on from there.
constexpr Seconds kTransferTimeout{10}, kLongestTransfer{1800};
constexpr double kLeastBytesPerSecond = 4096;
constexpr std::size_t kLongestName = 64;  // of a body
// A client that is still sending would miss the reply if we hung up, so this much is read and dropped.
constexpr Bytes kMaxDiscardedBytes = 64 * kMiB;

struct Disconnected {};

std::size_t in_large_steps(ErrorCode problem, std::size_t) { return problem ? 0 : kMiB; }

std::string bearer_token(boost::beast::string_view authorization) {
  const boost::beast::string_view scheme = "Bearer ";
  if (!boost::beast::iequals(authorization.substr(0, scheme.size()), scheme)) return "";
  return std::string(authorization.substr(scheme.size()));
}

std::string peer_of(const net::tls::Socket& socket) {
  ErrorCode ignored;
  return net::caller_of(socket, ignored).to_string();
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
  std::string body_name;
  Bytes body_offset = 0;
  std::optional<Bytes> range_from;
};

// The count of bytes that stands between `before` and `after`, if `text` is just that.
std::optional<Bytes> count_in(boost::beast::string_view text, const char* before = "",
                              const char* after = "") {
  if (!text.starts_with(before)) return std::nullopt;
  Bytes count = 0;
  const auto [end, problem] = std::from_chars(text.begin() + std::strlen(before), text.end(), count);
  if (problem != std::errc() || count < 0 || std::string_view(end, text.end()) != after) return std::nullopt;
  return count;
}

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
  const Bytes length = Bytes(parser.content_length().value_or(0));
  const auto name = header["Transfer-Name"];
  const std::optional<Bytes> offset =
      header.count("Transfer-Offset") ? count_in(header["Transfer-Offset"]) : 0;
  if (!offset || length < 0 || *offset > std::numeric_limits<Bytes>::max() - length ||
      (*offset > 0 && name.empty()) || name.size() > kLongestName) {
    return error(
        Code::invalid,
        "the request is malformed: Transfer-Offset counts bytes, of a body whose Transfer-Name has up "
        "to {} characters",
        kLongestName);
  }
  return Head{.method = std::string(header.method_string()),
              .target = std::string(header.target()),
              .token = bearer_token(header[http::field::authorization]),
              .content_length = length,
              .expects_permission = boost::beast::iequals(header[http::field::expect], "100-continue"),
              .keep_alive = header.keep_alive(),
              .body_name = std::string(name),
              .body_offset = *offset,
              .range_from = count_in(header[http::field::range], "bytes=", "-")};
}

// A digest does not cover every body whole: each record of pieces has its own. The rest of the query may
// change when a request is repeated.
std::string destination_of(const HttpRequest& request) {
  const auto run = request.query.find("run");
  return fmt::format("{}?{}", fmt::join(request.path, "/"), run == request.query.end() ? "" : run->second);
}

// What all connections share.
struct ServerContext {
  const HttpServer::Handler handler;
  Transfers transfers;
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
      if (waiter_.wait({kTimeoutWithStranger}, [&](auto done) { socket_.async_answer_handshake(tls, done); }))
        return;
      while (serve_one()) {
        if (is_known()) continue;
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
    const ErrorCode problem =
        waiter_.wait({is_known() ? kIdleTimeout : kTimeoutWithStranger}, [&](auto done) {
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
    user_.clear();
    const bool wants_only_head = head->method == "HEAD";
    auto reply = capture([&] {
      HttpRequest request{.method = wants_only_head ? "GET" : head->method,
                          .token = head->token,
                          .peer = peer_,
                          .content_length = head->body_offset + unread_,
                          .range_from = head->range_from};
      std::shared_ptr<void> announced;
      request.read_body = [&] { return read_body(head.value(), destination_of(request)); };
      request.arrived_of = [this](const std::string& name) {
        return server_context_.transfers.arrived({user_, name});
      };
      request.identify = [&](const std::string& user) {
        if (!is_known() && !head->body_name.empty())
          announced = server_context_.transfers.announce({user, head->body_name});
        user_ = user, server_context_.table.identify(connection_id_, user);
      };
      request.check_client_waits = [this] { check_client_waits(); };
      parse_target(head->target, request);
      return server_context_.handler(request);
    });
    if (unread_ <= kMaxDiscardedBytes && !awaits_permission_) discard_body();
    const bool keep_alive = head->keep_alive && unread_ == 0;
    send(reply ? std::move(reply).value() : error_reply(reply.error()), keep_alive, wants_only_head);
    return keep_alive;
  }

  void check_client_waits() {
    pollfd watched{.fd = socket_.lowest_layer().native_handle(), .events = POLLRDHUP, .revents = 0};
    if (watched.fd >= 0 && poll(&watched, 1, 0) == 0) return;
    probe("node.request_abandoned");
    throw Failure(error(Code::unavailable, "the client closed its end of the connection before the reply"));
  }

  bool is_known() const { return !user_.empty(); }
  Instant deadline_for_body() const { return now() + (is_known() ? kLongestTransfer : kTimeoutWithStranger); }

  void discard_body() {
    for (const Instant deadline = deadline_for_body(); unread_ > 0 && now() < deadline;) {
      if (fill(Buffer::allocate(std::min(unread_, (is_known() ? 64 : 16) * kKiB)), deadline))
        throw Disconnected();
    }
  }

  Buffer read_body(const Head& head, const std::string& destination) {
    const Transfers::Source source{[this](const Buffer& into) { return fill(into, deadline_for_body()); },
                                   [this] { waiter_.interrupt(); }, destination};
    if (head.body_offset > 0 || (is_known() && !head.body_name.empty())) {
      const auto body = server_context_.transfers.receive({user_, head.body_name}, head.body_offset + unread_,
                                                          head.body_offset, source);
      return body ? *body : throw Disconnected();
    }
    const Buffer body = Buffer::allocate(unread_);
    return source.fill(body) ? throw Disconnected() : body;
  }

  // Returns how far it has come, if the connection is cut.
  std::optional<Bytes> fill(const Buffer& body, Instant deadline) {
    if (std::exchange(awaits_permission_, false) && !write("HTTP/1.1 100 Continue\r\n\r\n", {}, deadline))
      return 0;
    asio::mutable_buffer rest(body.data(), body.size());
    const std::size_t buffered = asio::buffer_copy(rest, asio::buffer(incoming_));
    incoming_.erase(0, buffered);
    rest += buffered;
    const auto read_rest = [&](auto done) {
      socket_.expect(Bytes(rest.size()));
      asio::async_read(socket_, rest, in_large_steps, done);
    };
    if (rest.size() > 0 && !transfer(&Traffic::received, deadline, read_rest))
      return Bytes(buffered) + waiter_.moved();
    unread_ -= body.size();
    return std::nullopt;
  }

  void send(HttpReply reply, bool keep_alive, bool only_head = false) {
    const Instant deadline = now() + kLongestTransfer;
    const std::string phrase(http::obsolete_reason(http::int_to_status(reply.status)));
    const std::string head =
        fmt::format("HTTP/1.1 {} {}\r\nContent-Type: {}\r\nContent-Length: {}\r\nConnection: {}\r\n{}{}\r\n",
                    reply.status, phrase, reply.content_type, reply.body.size() + reply.rest_size,
                    keep_alive ? "keep-alive" : "close",
                    reply.status == 401 ? "WWW-Authenticate: Bearer\r\n" : "", reply.headers);
    if (only_head) reply.body = {}, reply.rest_size = 0;
    if (!write(head, std::exchange(reply.body, {}).view(), deadline)) throw Disconnected();
    while (reply.rest_size > 0) {
      const auto piece = reply.next_piece();
      if (!piece || now() > deadline || !write({}, piece->view(), deadline)) throw Disconnected();
      reply.rest_size -= piece->size();
    }
  }

  bool write(std::string_view head, std::string_view body, Instant deadline) {
    const std::array pieces = {asio::buffer(head), asio::buffer(body)};
    return transfer(&Traffic::acknowledged, deadline,
                    [&](auto done) { asio::async_write(socket_, pieces, in_large_steps, done); });
  }

  // The kernel is asked how far it has come, since it wakes us only for much.
  template <class Start>
  bool transfer(Bytes Traffic::*count, Instant deadline, Start start) {
    const auto moved = [&] { return net::pacing::traffic_of(socket_.lowest_layer().native_handle()).*count; };
    const auto keeps_pace = [&, seen = moved()]() mutable {
      const Bytes before = std::exchange(seen, moved());
      return double(seen - before) >= kLeastBytesPerSecond * kTransferTimeout.count() && now() < deadline;
    };
    return !waiter_.wait({kTransferTimeout, keeps_pace}, start);
  }

  net::tls::Stream& socket_;
  Waiter<net::tls::Socket> waiter_;
  ServerContext& server_context_;
  const ConnectionTable::ConnectionId connection_id_;
  const std::string peer_;
  std::string incoming_;
  Bytes unread_ = 0;  // of the current request's body
  bool awaits_permission_ = false;
  std::string user_;  // of the latest request, if it had a good token
};

net::Acceptor listen_on(asio::io_context& io, const Address& address) try {
  return net::listen_at(io, address);
} catch (const boost::system::system_error& problem) {
  throw Failure(error(Code::failed, "cannot serve the API on {}: {}", address, problem.what()));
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
  State(Runtime& runtime, const Address& address, net::tls::Context tls, Handler handler, Index threads,
        Bytes room_for_cut_bodies)
      : runtime_(runtime),
        tls_(std::move(tls)),
        server_context_{std::move(handler), {runtime, room_for_cut_bodies}},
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
      if (waiter.wait({kForever}, [&](auto done) { acceptor_.async_accept(socket->lowest_layer(), done); })) {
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
  net::Acceptor acceptor_;
  Semaphore connections_{kMaxConnections + kMaxLeaving};
  std::vector<ConnectionTable::ConnectionId> gone_;
  std::map<ConnectionTable::ConnectionId, Scope> fibers_;
  Scope scope_;
};

HttpServer::HttpServer(Runtime& runtime, const Address& address, net::tls::Context tls, Handler handler,
                       Index threads, Bytes room_for_cut_bodies)
    : state_(std::make_unique<State>(runtime, address, std::move(tls), std::move(handler), threads,
                                     room_for_cut_bodies)) {}

HttpServer::~HttpServer() = default;

}  // namespace farsolve::node
