#include "net/pacing/link.hpp"

#include <algorithm>
#include <utility>

#include "core/error.hpp"

namespace farsolve::net::pacing {
namespace {

constexpr Seconds kPollEvery{0.002}, kLongestPoll{0.01};
constexpr Seconds kStalledPollEvery{0.02};
constexpr Seconds kUntilWoken{1};
// A window is granted in so many pieces, so that it is spread over several connections.
constexpr Index kGrantsPerWindow = 8;
constexpr Bytes kLeastGrant = Window::kLeast / kGrantsPerWindow, kSmallWindow = Window::kLeast / 2;

}  // namespace

void Link::poll(Instant now) {
  if (now - polled_at_ < kPollEvery / 2) return;
  for (Flow* flow : sending_) flow->poll(now);
  // A queue keeps its order. So bytes that much later ones have overtaken wait for their peer, not for the
  // link.
  for (Flow* flow : sending_) flow->write_off_before(acknowledged_to_ - window_.target());
  std::erase_if(sending_, [](const Flow* flow) { return flow->grants_.empty(); });
  require(sending_.empty() ? in_flight_ == 0 : in_flight_ >= 0, "what is in flight belongs to some flow");
  window_.advance(now);
  polled_at_ = now;
}

bool Link::is_fast() {
  const std::lock_guard lock(mutex_);
  return window_.least() >= kSmallWindow;
}

// If silent peers hold the whole window, only one more grant can show that the link itself is clear.
bool Link::has_room(Instant now) const {
  return in_flight_ < window() || now - moved_at_ > 2 * std::max(window_.target(), round_trip_);
}

Flow* Link::choose_first() {
  if (line_.empty()) return nullptr;
  const auto first = std::ranges::find(line_, shares_.next(), &Flow::due_);
  if (first == line_.begin()) return nullptr;
  line_.splice(line_.begin(), line_, first);
  return line_.front();
}

Flow::Flow(std::shared_ptr<Link> link, Connection connection)
    : link_(std::move(link)), connection_(std::move(connection)) {
  const std::lock_guard lock(link_->mutex_);
  if (link_->flows_++ == 0) link_->window_.forget_round_trip();
  link_->window_.note_round_trip(connection_.round_trip);
}

Flow::~Flow() {
  const std::lock_guard lock(link_->mutex_);
  write_off_before(Instant::max());
  leave_line();
  std::erase(link_->sending_, this);
  --link_->flows_;
}

Flow::Turn Flow::ask(Bytes wanted, Instant now, Due due) {
  Link& link = *link_;
  const std::lock_guard lock(link.mutex_);
  require(wanted > 0 && written_ == granted_, "a flow writes one grant at a time");
  link.poll(now);
  if (is_stalled()) return {.ask_again_after = kStalledPollEvery};
  if (!place_ || due != due_) join_line(due);
  if (link.line_.front() != this) return {.ask_again_after = kUntilWoken};
  // On a virtual machine, a timer's ring costs as much as to send many kilobytes.
  const Seconds between_grants = link.round_trip_ / kGrantsPerWindow;
  if (!link.has_room(now)) return {.ask_again_after = std::clamp(between_grants, kPollEvery, kLongestPoll)};

  const Bytes usual = std::max(link.window() < kSmallWindow ? Window::kLeastOnSlowLink : kLeastGrant,
                               link.window() / kGrantsPerWindow);
  const Bytes size = ceil_div(wanted, ceil_div(wanted, usual));  // so that no scrap is left
  if (grants_.empty()) link.sending_.push_back(this);
  grants_.push_back({granted_ + size, size, now, link.in_flight_ + size});
  granted_ += size, link.in_flight_ += size;
  link.moved_at_ = now;
  link.shares_.charge(due_, double(size));
  leave_line();
  return {.granted = size};
}

void Flow::wrote() {
  const std::lock_guard lock(link_->mutex_);
  written_ = granted_;
}

void Flow::note_sent(Bytes sent, Bytes again) {
  const std::lock_guard lock(link_->mutex_);
  link_->window_.note_sent(sent, again);
}

bool Flow::follow_up(Instant now) {
  const std::lock_guard lock(link_->mutex_);
  link_->poll(now);
  return !grants_.empty();
}

void Flow::give_way() {
  const std::lock_guard lock(link_->mutex_);
  leave_line();
}

Instant Flow::unanswered_since() const {
  const std::lock_guard lock(link_->mutex_);
  return grants_.empty() ? Instant::max() : grants_.front().at;
}

void Flow::poll(Instant now) {
  Link& link = *link_;
  const Bytes acknowledged = written_ - connection_.unacknowledged();
  for (; !grants_.empty() && grants_.front().end <= acknowledged; grants_.pop_front()) {
    const Grant& grant = grants_.front();
    if (grant.counted == 0) {
      link.window_.note_overtaken(connection_.time_on_link(Seconds::max()), now);
      continue;
    }
    const Seconds earliest = link.polled_at_ - grant.at;
    link.in_flight_ -= grant.counted;
    link.window_.note(
        {grant.in_flight, connection_.time_on_link(earliest), connection_.time_on_link(now - grant.at)}, now);
    link.moved_at_ = now;
    if (grant.at >= link.acknowledged_to_) link.acknowledged_to_ = grant.at, link.round_trip_ = earliest;
  }
}

void Flow::write_off_before(Instant moment) {
  for (Grant& grant : grants_) {
    if (grant.at >= moment) break;
    link_->in_flight_ -= std::exchange(grant.counted, 0);
  }
  if (is_stalled()) leave_line();
}

void Flow::join_line(Due due) {
  leave_line();
  place_ = link_->line_.insert(link_->line_.end(), this);
  link_->shares_.add(due_ = due);
  if (Flow* const first = link_->choose_first(); first && first != this) first->connection_.wake();
}

void Flow::leave_line() {
  if (!place_) return;
  std::list<Flow*>& line = link_->line_;
  const bool was_first = line.front() == this;
  line.erase(*std::exchange(place_, {}));
  link_->shares_.remove(due_);
  if (!was_first || line.empty()) return;
  link_->choose_first();
  line.front()->connection_.wake();
}

std::shared_ptr<Link> Links::to(const std::string& site) {
  const std::lock_guard lock(mutex_);
  std::shared_ptr<Link>& link = links_[site];
  if (!link) link = std::make_shared<Link>(manner_);
  return link;
}

}  // namespace farsolve::net::pacing
