#include "net/pacing/blocking_flow.hpp"

#include <utility>

#include "net/pacing/socket.hpp"

namespace farsolve::net::pacing {

using Clock = std::chrono::steady_clock;

namespace {

Flow::Connection with_packet_time(Flow::Connection connection, int socket) {
  connection.time_on_link = [socket](Seconds taken) {
    const Traffic traffic = traffic_of(socket);
    return std::max(traffic.least_round_trip, std::min(taken, traffic.round_trip));
  };
  return connection;
}

}  // namespace

BlockingFlow::BlockingFlow(std::shared_ptr<Link> link, int socket)
    : flow_(std::move(link), with_packet_time(connection_of(socket, [this] { wake(); }), socket)) {
  tune_for_bulk(socket);
}

Bytes BlockingFlow::await_turn(Bytes wanted, Seconds patience, std::stop_token stop) {
  resumed_at_ = std::min<Instant>(resumed_at_, Clock::now());
  while (!stop.stop_requested() &&
         Clock::now() - std::max(flow_.unanswered_since(), resumed_at_) < patience) {
    const Flow::Turn turn = flow_.ask(wanted, Clock::now());
    if (turn.granted > 0) return turn.granted;
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, stop, turn.ask_again_after, [this] { return std::exchange(woken_, false); });
  }
  flow_.give_way();
  resumed_at_ = Instant::max();
  return 0;
}

void BlockingFlow::wake() {
  const std::lock_guard lock(mutex_);
  woken_ = true;
  changed_.notify_one();
}

}  // namespace farsolve::net::pacing
