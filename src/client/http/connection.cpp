#include "client/http/connection.hpp"

#include <boost/asio/connect.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <optional>

#include "core/fork_guard.hpp"
#include "net/pacing/blocking_flow.hpp"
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

constexpr Bytes kLargestUnpaced = 64 * kKiB, kLargestWrite = 512 * kKiB;

struct Broken {
  std::string why;
};

}  // namespace

class Connection::State {
 public:
  State(Address address, Login login) : address_(std::move(address)), login_(std::move(login)) {
    incoming_.reserve(64 * kKiB);
  }

  Result<Reply> exchange(const Request& request, const WaitPolicy& policy,
                         const std::shared_ptr<net::pacing::Link>& link) {
    policy_ = &policy;
    const std::stop_callback on_stop(policy.stop, [this] { asio::post(io_, [] {}); });
    try {
      Buffer lent = request.lend_body ? request.lend_body() : Buffer();
      if (!socket_.lowest_layer().is_open()) connect();
      const std::string_view body = lent.empty() ? request.body : lent.view();
      if (link && std::ssize(body) > kLargestUnpaced)
        pacer_.emplace(link, socket_.lowest_layer().native_handle());
      const std::optional<Reply> refusal = send(request, body);
      lent = {};
      Reply reply = refusal ? *refusal : receive(request);
      pacer_.reset();  // only now, since the body's last bytes were still in flight
      return reply;
    } catch (const Broken& broken) {
      pacer_.reset();
      return error(Code::unavailable, "{}: {}", address_, broken.why);
    }
  }

 private:
  void connect() {
    const auto colon = address_.rfind(':');
    ErrorCode problem;
    const auto found = [&] {
      const LookupGuard guard;
      return tcp::resolver(io_).resolve(address_.substr(0, colon), address_.substr(colon + 1), problem);
    }();
    if (problem) throw Broken{problem.message()};
    await([&](auto done) { asio::async_connect(socket_.lowest_layer(), found, done); });
    socket_.lowest_layer().set_option(tcp::no_delay(true), problem);
    setsockopt(socket_.lowest_layer().native_handle(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kUnsentInKernel,
               sizeof kUnsentInKernel);
    await([&](auto done) { socket_.async_handshake_with(address_.substr(0, colon), login_.tls, done); });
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
    if (pacer_) {
      if (!serializer.is_header_done())
        await([&](auto done) { http::async_write_header(socket_, serializer, done); });
      write_in_turns(body);
      return std::nullopt;
    }
    while (!serializer.is_done())
      await([&](auto done) { http::async_write_some(socket_, serializer, done); });
    return std::nullopt;
  }

  void write_in_turns(std::string_view body) {
    while (!body.empty()) {
      const Bytes granted =
          pacer_->await_turn(std::min(std::ssize(body), kLargestWrite), policy_->silence, policy_->stop);
      if (granted == 0 && (policy_->stop.stop_requested() || !policy_->keep_waiting())) abandon();
      for (asio::const_buffer rest(body.data(), granted); rest.size() > 0;) {
        await([&](auto done) {
          socket_.async_write_some(rest, [&rest, done](ErrorCode problem, std::size_t count) {
            rest += count;
            done(problem, count);
          });
        });
      }
      pacer_->wrote();
      body.remove_prefix(granted);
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
    const bool to_sink = request.sink && reply.status == 200;
    if (!to_sink && length > kMaxReplyBytes) throw Broken{"the reply is too long"};

    for (Bytes offset = 0; offset < length;) {
      if (incoming_.size() == 0) read_more();
      const std::string_view piece(static_cast<const char*>(incoming_.data().data()),
                                   std::min<Bytes>(incoming_.size(), length - offset));
      to_sink ? request.sink(offset, piece) : void(reply.body += piece);
      offset += std::ssize(piece);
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
    const auto silence = std::chrono::duration_cast<std::chrono::microseconds>(policy_->silence);
    while (!outcome) {
      if (!policy_->stop.stop_requested() && (io_.run_one_for(silence) || policy_->keep_waiting())) continue;
      abandon();
    }
    if (*outcome) throw Broken{outcome->message()};
  }

  // Or the kernel would deliver the request once a cut has healed, long after it was repeated elsewhere.
  [[noreturn]] void abandon() {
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
  asio::io_context io_{1};
  net::tls::Stream socket_{io_};
  std::optional<net::pacing::BlockingFlow> pacer_;  // during a request with a large body
  boost::beast::flat_buffer incoming_;
  const WaitPolicy* policy_ = nullptr;
};

Connection::Connection(Address address, Login login)
    : address_(std::move(address)), login_(std::move(login)) {}

Connection::~Connection() = default;

Result<Reply> Connection::exchange(const Request& request, const WaitPolicy& policy,
                                   std::shared_ptr<net::pacing::Link> link) {
  try {
    if (!state_) state_ = std::make_unique<State>(address_, login_);
    return state_->exchange(request, policy, link);
  } catch (const boost::system::system_error& problem) {  // the process is out of files, say
    return error(Code::unavailable, "{}: {}", address_, problem.code().message());
  }
}

}  // namespace farsolve::client
