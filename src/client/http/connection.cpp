#include "client/http/connection.hpp"

#include <boost/asio/connect.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <optional>
#include <thread>

#include "core/fork_guard.hpp"
#include "net/pacing/blocking_flow.hpp"
#include "net/pacing/socket.hpp"
#include "net/tls/stream.hpp"

namespace farsolve::client {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using ErrorCode = boost::system::error_code;

namespace {

constexpr Bytes kMaxReplyBytes = 128 * kMiB;  // unless it goes to a sink
// So a body that has been written is all but gone, and a slow link has no more streams than we have bodies.
constexpr int kUnsentInKernel = kMiB;

constexpr Bytes kLargestWrite = 512 * kKiB;
constexpr Seconds kBetweenLooks{0.05};  // for a stop, while the cap holds a body back

// After an outage TCP waits as long again, and a NAT may have forgotten it. A new connection is then quicker.
constexpr Index kMostTimeouts = 4;
// A connection that only waits for its reply learns by these probes that its other end is gone.
constexpr int kProbeAfterS = 10, kProbeEveryS = 2, kMostProbes = 10;

Instant now() { return std::chrono::steady_clock::now(); }

constexpr char kWrongLogin[] = "it wants a valid user and password, as in http://USER:PASSWORD@HOST:PORT";

struct Broken {
  std::string why;
};

}  // namespace

class Connection::State {
 public:
  State(Address address, Login login, Line& line)
      : address_(std::move(address)), login_(std::move(login)), line_(line) {
    incoming_.reserve(64 * kKiB);
  }

  Status attempt(const WaitPolicy& policy, const std::function<void(State&)>& work) {
    policy_ = &policy;
    const std::stop_callback on_stop(policy.stop, [this] { asio::post(io_, [] {}); });
    const std::shared_ptr<void> at_exit(nullptr, [this](void*) { pacer_.reset(), passage_ = nullptr; });
    try {
      return work(*this), Status();
    } catch (const Broken& broken) {
      const std::optional<Proxy>& proxy = login_.office.proxy;
      return error(Code::unavailable, "{}{}: {}", address_, proxy ? " by the proxy " + proxy->address : "",
                   broken.why);
    }
  }

  Reply exchange(const Request& request, Passage& passage) {
    passage_ = &passage;
    Buffer lent = request.lend_body ? request.lend_body() : Buffer();
    connect();
    const std::string_view body = (lent.empty() ? request.body : lent.view()).substr(passage.body_from);
    // It lives until the reply, since the body's last bytes are still in flight.
    if (passage.link && request.is_paced()) pacer_.emplace(passage.link, handle());
    const std::optional<Reply> refusal = send(request, body);
    lent = {}, passage.turn = nullptr;
    if (refusal) return *refusal;
    Reply reply = receive(request);
    look();
    if (pacer_) line_.note_carried(traffic_.acknowledged - counted_, {}, {});
    return reply;
  }

  bool is_open() { return socket_.lowest_layer().is_open(); }

  void connect() {
    if (is_open()) return;
    const std::optional<Proxy>& proxy = login_.office.proxy;
    if (proxy && !proxy->authorization.empty()) await_turn(*proxy->login);
    const Address& next_hop = proxy ? proxy->address : address_;
    const auto colon = next_hop.rfind(':');
    ErrorCode problem;
    const auto found = [&] {
      const LookupGuard guard;
      return tcp::resolver(io_).resolve(next_hop.substr(0, colon), next_hop.substr(colon + 1), problem);
    }();
    if (problem) fail(problem);
    // As between the nodes, IPv4 comes first: many hosts have an IPv6 address that leads nowhere.
    std::vector<tcp::endpoint> choices(found.begin(), found.end());
    std::ranges::stable_partition(choices, [](const tcp::endpoint& one) { return one.address().is_v4(); });
    await([&](auto done) { asio::async_connect(socket_.lowest_layer(), choices, done); });
    look();
    for (const auto& [option, value] : {std::pair(TCP_NODELAY, 1),
                                        {TCP_NOTSENT_LOWAT, kUnsentInKernel},
                                        {TCP_KEEPIDLE, kProbeAfterS},
                                        {TCP_KEEPINTVL, kProbeEveryS},
                                        {TCP_KEEPCNT, kMostProbes}})
      setsockopt(handle(), IPPROTO_TCP, option, &value, sizeof value);
    socket_.lowest_layer().set_option(tcp::socket::keep_alive(true), problem);
    if (proxy) open_tunnel(*proxy);
    const std::string name = login_.office.server_name_at(address_);
    await([&](auto done) { socket_.async_handshake_with(name, login_.tls, done); });
  }

 private:
  int handle() { return socket_.lowest_layer().native_handle(); }

  void open_tunnel(const Proxy& proxy) {
    const auto colon = address_.rfind(':');
    const bool is_ipv6 = address_.find(':') != colon;
    const std::string target =
        is_ipv6 ? fmt::format("[{}]{}", address_.substr(0, colon), address_.substr(colon)) : address_;
    http::request<http::empty_body> request(http::verb::connect, target, 11);
    request.set(http::field::host, target);
    if (!proxy.authorization.empty()) request.set(http::field::proxy_authorization, proxy.authorization);
    await([&](auto done) { http::async_write(socket_, request, done); });
    unsigned status = 100;
    while (status / 100 == 1) {
      http::response_parser<http::empty_body> reply;
      reply.skip(true);
      await([&](auto done) { http::async_read_header(socket_, incoming_, reply, done); });
      status = reply.get().result_int();
    }
    const bool is_wrong_login = status == unsigned(http::status::proxy_authentication_required);
    proxy.login->note_reply(is_wrong_login, now());
    if (is_wrong_login) throw Broken{kWrongLogin};
    if (status / 100 == 5) line_.note_unanswered(now());  // it has not reached the worker
    if (status / 100 != 2) throw Broken{fmt::format("it refused to connect, with status {}", status)};
    // They would pass for the worker's, without TLS.
    if (incoming_.size() > 0) throw Broken{"it sent bytes of its own"};
    look();
    is_tunnelled_ = true;
  }

  void await_turn(ProxyLogin& login) {
    while (!login.take_turn(now())) {
      if (login.was_refused()) throw Broken{kWrongLogin};
      if (policy_->stop.stop_requested()) throw Broken{"no answer"};
      std::this_thread::sleep_for(kBetweenLooks);
    }
  }

  // Returns once the cap lets so many more bytes go.
  void await_cap(Bytes bytes) {
    if (!login_.office.cap || bytes == 0) return;
    for (const Instant due = login_.office.cap->reserve(bytes, now()); now() < due;) {
      if (policy_->stop.stop_requested()) abandon();
      std::this_thread::sleep_for(std::min<Seconds>(due - now(), kBetweenLooks));
    }
    moved_at_ = now();
  }

  // A heavy body stays here until the worker has room for it. In its socket, it would take the memory that
  // the worker's other connections need. Returns the reply if that comes instead.
  std::optional<Reply> send(const Request& request, std::string_view body) {
    http::request<http::span_body<const char>> message(http::string_to_verb(request.method), request.target,
                                                       11);
    message.set(http::field::host, address_);
    message.set(http::field::content_type, request.content_type);
    if (request.is_heavy()) message.set(http::field::expect, "100-continue");
    if (!login_.token.empty()) message.set(http::field::authorization, "Bearer " + login_.token);
    if (!passage_->name.empty()) message.set("Transfer-Name", passage_->name);
    if (passage_->body_from > 0) message.set("Transfer-Offset", std::to_string(passage_->body_from));
    if (passage_->reply_from > 0)
      message.set(http::field::range, fmt::format("bytes={}-", passage_->reply_from));
    message.body() = {body.data(), body.size()};
    message.prepare_payload();
    http::request_serializer<http::span_body<const char>> serializer(message);
    if (request.is_heavy()) {
      await([&](auto done) { http::async_write_header(socket_, serializer, done); });
      if (Reply refusal = receive(request); refusal.status != int(http::status::continue_)) {
        close();
        return refusal;
      }
      if (request.on_asked_for) request.on_asked_for();
    }
    passage_->has_sent = true;
    if (pacer_) {
      if (!serializer.is_header_done())
        await([&](auto done) { http::async_write_header(socket_, serializer, done); });
      write_in_turns(body);
      return std::nullopt;
    }
    await_cap(std::ssize(body));
    while (!serializer.is_done())
      await([&](auto done) { http::async_write_some(socket_, serializer, done); });
    return std::nullopt;
  }

  void write_in_turns(std::string_view body) {
    look();
    counted_ = traffic_.acknowledged;
    moved_at_ = now();
    const Bytes most =
        login_.office.cap ? std::min(login_.office.cap->slice(), kLargestWrite) : kLargestWrite;
    Bytes allowed = 0;
    for (Instant since = now(); !body.empty();) {
      if (allowed == 0) await_cap(allowed = std::min(std::ssize(body), most));
      const Bytes granted = pacer_->await_turn(allowed, silence(), policy_->stop);
      if (granted == 0) {
        go_on_or_abandon();
        continue;
      }
      for (asio::const_buffer rest(body.data(), granted); rest.size() > 0;) {
        await([&](auto done) {
          socket_.async_write_some(rest, [&rest, done](ErrorCode problem, std::size_t count) {
            rest += count;
            done(problem, count);
          });
        });
      }
      pacer_->wrote();
      body.remove_prefix(granted), allowed -= granted;
      look();
      const Instant before = std::exchange(since, now());
      line_.note_carried(traffic_.acknowledged - std::exchange(counted_, traffic_.acknowledged), before,
                         since);
      passage_->sending_time += since - before;
    }
  }

  Reply receive(const Request& request) {
    http::response_parser<http::string_body> parser;
    parser.body_limit(std::numeric_limits<Bytes>::max());
    parser.eager(false);
    await([&](auto done) { http::async_read_header(socket_, incoming_, parser, done); });
    Reply reply{int(parser.get().result_int())};
    if (reply.status == int(http::status::continue_)) return reply;
    if (!parser.content_length()) throw Broken{"the reply has no length"};
    const Bytes length = Bytes(*parser.content_length());
    Bytes skipped = 0;
    if (reply.status == int(http::status::partial_content) && passage_->reply_from > 0)
      reply.status = 200, skipped = passage_->reply_from;
    const bool to_sink = request.sink && reply.status == 200;
    if (!to_sink && length > kMaxReplyBytes) throw Broken{"the reply is too long"};

    for (Bytes offset = 0; offset < length;) {
      if (incoming_.size() == 0) read_more();
      const std::string_view piece(static_cast<const char*>(incoming_.data().data()),
                                   std::min<Bytes>(incoming_.size(), length - offset));
      to_sink ? request.sink(skipped + offset, piece) : void(reply.body += piece);
      offset += std::ssize(piece);
      if (to_sink && request.has_fixed_reply) passage_->reply_from = skipped + offset;
      incoming_.consume(piece.size());
    }
    return reply;
  }

  void read_more() {
    await([&](auto done) {
      socket_.async_read_some(incoming_.prepare(256 * kKiB),
                              [this, done](ErrorCode problem, std::size_t got) {
                                incoming_.commit(got);
                                done(problem, got);
                              });
    });
  }

  // Starts one operation and waits for it, as long as the policy allows.
  template <class Start>
  void await(Start start) {
    std::optional<ErrorCode> outcome;
    start([&outcome](ErrorCode problem, const auto&) { outcome = problem; });
    io_.restart();
    for (Instant since = moved_at_ = now(); !outcome;) {
      const auto left = std::chrono::ceil<std::chrono::microseconds>(since + silence() - now());
      // A process that was suspended finds its time used up, and the answer there.
      if (!policy_->stop.stop_requested() && (io_.run_one_for(left) || io_.poll_one())) continue;
      since = go_on_or_abandon();
    }
    if (*outcome) fail(*outcome);
  }

  [[noreturn]] void fail(ErrorCode problem) {
    if (problem == asio::error::connection_refused) line_.note_heard(now());
    if (problem == asio::error::network_unreachable || problem == asio::error::host_unreachable ||
        problem == asio::error::host_not_found_try_again)
      line_.note_unanswered(now());
    throw Broken{problem.message()};
  }

  Seconds silence() const { return policy_->silence + line_.allowance(); }

  // Returns whether bytes have moved since the last look. On a slow line they do long before a call ends.
  bool look() {
    const net::pacing::Traffic before = std::exchange(traffic_, net::pacing::traffic_of(handle()));
    if (pacer_ && traffic_.sent > before.sent)
      pacer_->note_sent(traffic_.sent - before.sent, traffic_.sent_again - before.sent_again);
    if (traffic_.acknowledged + traffic_.received <= before.acknowledged + before.received) return false;
    moved_at_ = std::max(moved_at_, now() - traffic_.quiet);
    // A proxy acknowledges and answers by itself, whatever has become of the line behind it.
    if (!login_.office.proxy || (is_tunnelled_ && traffic_.received > before.received))
      line_.note_heard(now() - traffic_.quiet, traffic_.round_trip);
    return true;
  }

  // Returns the time from which the next silence counts.
  Instant go_on_or_abandon() {
    if (policy_->stop.stop_requested()) abandon();
    look();
    if (now() - moved_at_ < silence()) return moved_at_;
    if (passage_) passage_->turn = nullptr;
    const bool may_wait = policy_->keep_waiting(now() - moved_at_);
    if (!look() && (!may_wait || (traffic_.acknowledged > 0 && traffic_.timeouts >= kMostTimeouts)))
      abandon();
    return now();
  }

  // Or the kernel would deliver the request once a cut has healed, long after it was repeated elsewhere.
  [[noreturn]] void abandon() {
    if (!policy_->stop.stop_requested()) line_.note_unanswered(now());
    ErrorCode ignored;
    socket_.lowest_layer().set_option(tcp::socket::linger(true, 0), ignored);
    socket_.lowest_layer().shutdown(tcp::socket::shutdown_send, ignored);  // a forked child may hold it too
    close();
    io_.run();
    throw Broken{"no answer"};
  }

  void close() {
    pacer_.reset();
    ErrorCode ignored;
    socket_.lowest_layer().close(ignored);
  }

  Address address_;
  Login login_;
  Line& line_;
  asio::io_context io_{1};
  net::tls::Stream socket_{io_};
  std::optional<net::pacing::BlockingFlow> pacer_;  // during a request with a large body
  boost::beast::flat_buffer incoming_;
  const WaitPolicy* policy_ = nullptr;
  Passage* passage_ = nullptr;
  net::pacing::Traffic traffic_;  // at the last look
  Bytes counted_ = 0;             // of the acknowledged bytes, towards the line's speed
  Instant moved_at_;
  bool is_tunnelled_ = false;
};

Connection::Connection(Address address, Login login, std::shared_ptr<Line> line)
    : address_(std::move(address)), login_(std::move(login)), line_(std::move(line)) {}

Connection::~Connection() = default;

Status Connection::open(const WaitPolicy& policy) { return attempt(policy, &State::connect); }

Result<Reply> Connection::exchange(const Request& request, const WaitPolicy& policy, Passage* passage) {
  Passage plain;
  Reply reply;
  const Status done =
      attempt(policy, [&](State& state) { reply = state.exchange(request, passage ? *passage : plain); });
  if (!done) return done.error();
  return reply;
}

Status Connection::attempt(const WaitPolicy& policy, const std::function<void(State&)>& work) {
  try {
    // Nothing of a closed one may stay: its TLS session would carry the request for the next tunnel.
    if (!state_ || !state_->is_open()) state_ = std::make_unique<State>(address_, login_, *line_);
    return state_->attempt(policy, work);
  } catch (const boost::system::system_error& problem) {  // the process is out of files, say
    return error(Code::unavailable, "{}: {}", address_, problem.code().message());
  }
}

}  // namespace farsolve::client
