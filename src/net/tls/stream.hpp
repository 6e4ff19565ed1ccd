#pragma once

#include <utility>
// Asio 1.74 uses <utility> without including it.
#include <boost/asio/compose.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/container/static_vector.hpp>
#include <optional>

#include "net/tls/session.hpp"

namespace farsolve::net::tls {

using Socket = boost::asio::basic_stream_socket<boost::asio::ip::tcp, boost::asio::io_context::executor_type>;

// A TCP connection for Asio and Beast, encrypted from its handshake on. Unlike Asio's own TLS stream, it
// keeps no buffers while it is idle. One read and one write may be under way together, and it must outlive
// them. Handlers take (ErrorCode, std::size_t bytes). Ends are not announced: our protocols know their own
// lengths.
class Stream {
 public:
  using executor_type = Socket::executor_type;

  explicit Stream(boost::asio::io_context& context) : socket_(context) {}
  explicit Stream(Socket socket) : socket_(std::move(socket)) {}

  executor_type get_executor() { return socket_.get_executor(); }
  Socket& lowest_layer() { return socket_; }

  // From now on its handlers run there. No operation may be under way.
  ErrorCode move_to(boost::asio::io_context& context) {
    ErrorCode problem;
    const int descriptor = socket_.release(problem);
    if (problem) return problem;
    Socket moved(context);
    if (moved.assign(boost::asio::ip::tcp::v4(), descriptor, problem)) return ::close(descriptor), problem;
    socket_ = std::move(moved);
    return {};
  }

  // Call one of these once the socket is connected. With an empty context they succeed at once.
  template <class Handler>
  void async_handshake_with(const std::string& host, const Context& context, Handler&& handler) {
    if (context) session_ = std::make_unique<Session>(context, socket_.native_handle(), host);
    repeat([this] { return session_ ? session_->shake_hands() : Session::Step(); },
           std::forward<Handler>(handler));
  }
  template <class Handler>
  void async_answer_handshake(const Context& context, Handler&& handler) {
    async_handshake_with("", context, std::forward<Handler>(handler));
  }

  // See Session::expect().
  void expect(Bytes count) {
    if (session_) session_->expect(count);
  }

  template <class Buffers, class Handler>
  void async_read_some(const Buffers& buffers, Handler&& handler) {
    if (!session_) return socket_.async_read_some(buffers, std::forward<Handler>(handler));
    const auto places = first_of<std::span<char>>(buffers);
    const std::span<char> into = places.empty() ? std::span<char>() : places.front();
    repeat([this, into] { return session_->read_some(into); }, std::forward<Handler>(handler));
  }

  template <class Buffers, class Handler>
  void async_write_some(const Buffers& buffers, Handler&& handler) {
    if (!session_) return socket_.async_write_some(buffers, std::forward<Handler>(handler));
    const auto pieces = first_of<std::string_view>(buffers);
    repeat(
        [this, pieces] {
          return session_->write_some({pieces.data(), pieces.size()});
        },
        std::forward<Handler>(handler));
  }

 private:
  // The first few that are not empty.
  template <class Piece, class Buffers>
  static auto first_of(const Buffers& buffers) {
    boost::container::static_vector<Piece, 16> pieces;
    for (auto at = boost::asio::buffer_sequence_begin(buffers);
         at != boost::asio::buffer_sequence_end(buffers) && pieces.size() < pieces.capacity(); ++at) {
      const auto buffer = *at;
      if (buffer.size() > 0)
        pieces.emplace_back(
            static_cast<Piece::pointer>(const_cast<void*>(static_cast<const void*>(buffer.data()))),
            buffer.size());
    }
    return pieces;
  }

  // Makes an attempt, and again whenever the socket has what the last one needed.
  template <class Attempt>
  struct Repetition {
    Socket& socket;
    Attempt attempt;
    bool has_waited = false;
    std::optional<Session::Step> outcome = {};

    template <class Self>
    void operator()(Self& self, ErrorCode problem = {}) {
      if (outcome) return self.complete(outcome->problem, outcome->bytes);
      if (problem) return self.complete(problem, 0);
      const Session::Step step =
          socket.is_open() ? attempt() : Session::Step{.problem = boost::asio::error::operation_aborted};
      if (step.need != Session::Need::nothing) {
        has_waited = true;
        return socket.async_wait(step.need == Session::Need::input ? Socket::wait_read : Socket::wait_write,
                                 std::move(self));
      }
      if (has_waited) return self.complete(step.problem, step.bytes);
      outcome = step;  // a handler never runs inside the call that was given it
      boost::asio::post(socket.get_executor(), std::move(self));
    }
  };

  template <class Attempt, class Handler>
  void repeat(Attempt attempt, Handler&& handler) {
    std::decay_t<Handler> own = std::forward<Handler>(handler);
    boost::asio::async_compose<std::decay_t<Handler>, void(ErrorCode, std::size_t)>(
        Repetition<Attempt>{socket_, std::move(attempt)}, own, socket_);
  }

  Socket socket_;
  std::unique_ptr<Session> session_;
};

}  // namespace farsolve::net::tls
