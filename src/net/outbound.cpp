#include "net/outbound.hpp"

#include <spdlog/spdlog.h>

#include <boost/asio/connect.hpp>
#include <boost/asio/dispatch.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/write.hpp>

#include "core/address.hpp"
#include "core/probe.hpp"
#include "net/pacing/socket.hpp"
#include "net/rate_limited_log.hpp"

namespace farsolve::net {
namespace {

// A second try, rather than one long one, because the kernel's gaps between SYNs double.
constexpr int kConnectTries = 2;
constexpr Seconds kFollowUpEvery{0.025};
constexpr Bytes kLargestUnpaced = 4 * kKiB;

Instant steady_now() { return std::chrono::steady_clock::now(); }

// Asio's default would hand the kernel only 64 KiB at a time.
std::size_t as_much_as_possible(const ErrorCode& problem, std::size_t) { return problem ? 0 : kGiB; }

Bytes size_of(const FrameWriter::Batch& batch) {
  Bytes size = 0;
  for (const std::string_view piece : batch) size += std::ssize(piece);
  return size;
}

}  // namespace

Outbound::Outbound(asio::io_context& context, tls::Context tls, const TcpOptions& options, Address peer,
                   Priority priority, std::shared_ptr<pacing::Link> link, OnEnd on_end)
    : context_(context),
      tls_(std::move(tls)),
      options_(options),
      peer_(std::move(peer)),
      priority_(priority),
      link_(std::move(link)),
      on_end_(std::move(on_end)),
      resolver_(context),
      stream_(context),
      timer_(context) {}

// Asio cannot take back a timer that has already expired, so they are counted.
void Outbound::after(Seconds delay, std::function<void()> action) {
  timer_.expires_after(std::chrono::ceil<asio::steady_timer::duration>(std::max(delay, Seconds(0))));
  timer_.async_wait(guarded([this, number = ++timers_set_, action = std::move(action)](ErrorCode) {
    if (number == timers_set_) action();
  }));
}

void Outbound::start(const Address& own_address, Seconds delay, bool probed) {
  probed_ = probed;
  push(hello_from(own_address, options_.version));
  asio::dispatch(context_, guarded([this, delay] { after(delay, [this] { resolve(); }); }));
}

void Outbound::resolve() {
  const Result<HostAndPort> target = split_address(peer_);
  if (!target) return give_up(target.error().message);
  const std::string port = std::to_string(target->port);

  // Asio looks names up one at a time on a thread of its own. A literal need not queue behind them.
  ErrorCode not_literal;
  const asio::ip::address literal = asio::ip::make_address(target->host, not_literal);
  if (!not_literal) {
    return connect(Tcp::resolver::results_type::create({literal, target->port}, target->host, port),
                   kConnectTries);
  }
  after(options_.connect_limit * kConnectTries, [this] { give_up("its name was not resolved in time"); });
  look_up(Tcp::v4(), target->host, port);
}

// IPv6 only for a name that has nothing else: many hosts have such an address that leads nowhere.
void Outbound::look_up(Tcp version, const std::string& host, const std::string& port) {
  resolver_.async_resolve(version, host, port, Tcp::resolver::numeric_service,
                          guarded([=, this](ErrorCode problem, const auto& endpoints) {
                            if (problem && version == Tcp::v4()) return look_up(Tcp::v6(), host, port);
                            cancel_timer();
                            problem ? fail(problem) : connect(endpoints, kConnectTries);
                          }));
}

void Outbound::connect(const Tcp::resolver::results_type& endpoints, int tries_left) {
  after(options_.connect_limit, [this] { drop_socket(); });
  asio::async_connect(stream_.lowest_layer(), endpoints,
                      guarded([=, this](ErrorCode problem, const Tcp::endpoint&) {
                        cancel_timer();
                        const bool timed_out = !stream_.lowest_layer().is_open();
                        if (!problem && !timed_out) return shake_hands();
                        if (!timed_out) return fail(problem);
                        if (tries_left == 1) return give_up("it did not answer");
                        probe("net.retried_connect");
                        connect(endpoints, tries_left - 1);
                      }));
  // With more, Asio closes sockets by itself.
  if (endpoints.size() == 1) meter_.watch(stream_.lowest_layer().native_handle());
}

void Outbound::shake_hands() {
  meter_.watch(stream_.lowest_layer().native_handle());
  watch_for_silence(stream_, options_.silence_limit);
  if (probed_) probe_when_idle(stream_, options_.silence_limit / 2);
  tune_for_sending(stream_, priority_);
  after(options_.handshakes.handshake, [this] { give_up("it did not finish the handshake"); });
  stream_.async_handshake_with(split_address(peer_)->host, tls_,
                               guarded([this](ErrorCode problem, std::size_t) {
                                 cancel_timer();
                                 problem ? fail(problem) : begin_sending();
                               }));
}

void Outbound::begin_sending() {
  connected_ = true;
  const auto wake = [this] {
    asio::post(context_, guarded([this] {
                 if (awaits_turn_) write();
               }));
  };
  flow_.emplace(link_, pacing::connection_of(stream_.lowest_layer().native_handle(), wake));
  // A peer answers only at the end, so this read is also how a dead connection shows itself.
  stream_.async_read_some(asio::buffer(&answer_, 1), guarded([this](ErrorCode problem, std::size_t) {
                            problem ? fail(problem) : hear_answer();
                          }));
  write();
}

void Outbound::hear_answer() {
  if (answer_ == Answer::incompatible) {
    warn_rate_limited(steady_now(),
                      fmt::format("{} refuses version {} of the protocol; its log says which node to upgrade",
                                  peer_, options_.version.current));
    return give_up("its version is incompatible");
  }
  if (answer_ != Answer::all_arrived || !leaving_) return give_up("it is not a farsolve node");
  close();
  on_end_(false);
}

bool Outbound::send(Packet packet) {
  if (queued_ > options_.queue_limit) return false;
  was_used_ = true;
  push(frame_of(std::move(packet)));
  return true;
}

void Outbound::say_goodbye() { push({FrameKind::goodbye}); }

void Outbound::abandon() {
  asio::post(context_, guarded([this] {
               drop_socket();
               close();
               on_end_(false);
             }));
}

std::optional<Carriage> Outbound::take_carriage() {
  if (!was_used_) return {};
  Carriage carriage{peer_};
  const bool has_more = !idle_since(steady_now());
  was_used_ = meter_.read(carriage, steady_now()) || has_more;
  return carriage;
}

void Outbound::push(Frame frame) {
  queued_ += FrameWriter::memory_of(frame);
  idle_since_ = Instant::max();
  asio::dispatch(context_, guarded([this, frame = std::move(frame)]() mutable {
                   leaving_ = frame.kind == FrameKind::goodbye;
                   const Due before = writer_.due();
                   writer_.push(std::move(frame));
                   if (awaits_turn_ && writer_.due() != before) return write();
                   // Writing on the next turn lets everything sent in this one share a system call.
                   if (connected_ && !std::exchange(writing_, true))
                     asio::post(context_, guarded([this] { write(); }));
                 }));
}

void Outbound::write() {
  awaits_turn_ = false;
  idle_since_ = Instant::max();
  cancel_timer();
  if (size_of(unwritten_) == 0) {
    writing_ = !writer_.empty();
    if (!writing_) {
      idle_since_ = steady_now();
      follow_up();
      return writer_.release_batch();
    }
    const Bytes before = writer_.queued();
    unwritten_ = writer_.next_batch();
    queued_ -= before - writer_.queued();
  }
  // The fragments of a small matrix are urgent by their size, and can overrun a slow link all the same.
  if (priority_ == Priority::urgent && (size_of(unwritten_) <= kLargestUnpaced || link_->is_fast()))
    return flow_->give_way(), write_some(size_of(unwritten_));
  const pacing::Flow::Turn turn = flow_->ask(size_of(unwritten_), steady_now(), writer_.due());
  turn.granted > 0 ? write_some(turn.granted) : await_turn(turn.ask_again_after);
}

void Outbound::write_some(Bytes count) {
  std::array<asio::const_buffer, std::tuple_size_v<FrameWriter::Batch>> pieces;
  for (std::size_t i = 0; i < pieces.size(); ++i) {
    pieces[i] = asio::buffer(unwritten_[i].substr(0, count));
    unwritten_[i].remove_prefix(pieces[i].size());
    count -= Bytes(pieces[i].size());
  }
  asio::async_write(stream_, pieces, as_much_as_possible, guarded([this](ErrorCode problem, std::size_t) {
                      if (problem) return fail(problem);
                      if (flow_) flow_->wrote();
                      write();
                    }));
}

void Outbound::await_turn(Seconds delay) {
  awaits_turn_ = true;
  after(delay, [this] { write(); });
}

// The window grows only by acknowledgements that are seen in time, and the next burst will need it.
void Outbound::follow_up() {
  if (flow_ && flow_->follow_up(steady_now())) after(kFollowUpEvery, [this] { follow_up(); });
}

void Outbound::fail(const ErrorCode& problem) {
  if (tls::is_objection(problem))
    warn_rate_limited(steady_now(), fmt::format("cannot talk to {}: {}", peer_, problem.message()));
  give_up(problem.message());
}

void Outbound::give_up(std::string_view why) {
  probe(connected_ ? "net.lost_connection" : "net.could_not_connect");
  spdlog::log(connected_ ? spdlog::level::info : spdlog::level::debug, "no connection to {}: {}", peer_, why);
  drop_socket();
  close();
  on_end_(true);
}

void Outbound::drop_socket() {
  meter_.watch(SocketMeter::kNoSocket);
  reset(stream_);
}

void Outbound::close() {
  closed_ = true;
  meter_.watch(SocketMeter::kNoSocket);
  flow_.reset();
  timer_.cancel();
  resolver_.cancel();
  ErrorCode ignored;
  stream_.lowest_layer().close(ignored);
}

}  // namespace farsolve::net
