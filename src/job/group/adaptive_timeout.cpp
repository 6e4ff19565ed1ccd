#include "job/group/adaptive_timeout.hpp"

#include <algorithm>

#include "core/directory.hpp"
#include "job/protocol/peers.hpp"

namespace farsolve::job {
namespace {

// A job waits for this many times the longest silence that ended, or a failure timeout for so many workers.
constexpr double kMargin = 3;
constexpr double kWorkersPerTimeout = 80;
// But for no more failure timeouts than this, and no greater part of the budget for lost work.
constexpr double kMostTimeouts = 3;
constexpr double kPartOfBudget = 0.05;
// What a worker that computes too gets through: connections in a failure timeout, and poll replies in a
// second.
constexpr Index kContactsPerTimeout = 256;
constexpr double kPollRepliesPerSecond = 500;

}  // namespace

void AdaptiveTimeout::survived(Seconds silence) { longest_silence_ = std::max(longest_silence_, silence); }

Seconds AdaptiveTimeout::for_contact(Index workers) const {
  return Seconds(settings_.failure_timeout_s) * (1 + workers / kContactsPerTimeout) + first_contact(workers) +
         grace_period(workers);
}

Seconds AdaptiveTimeout::for_poll_reply(Index workers) const {
  return Seconds(settings_.failure_timeout_s) + grace_period(workers) + poll_interval(workers) -
         kLeastPollInterval + Seconds(workers / kPollRepliesPerSecond);
}

// What is added to the failure timeout.
Seconds AdaptiveTimeout::grace_period(Index workers) const {
  const Seconds timeout(settings_.failure_timeout_s);
  const Seconds wanted = std::max(kMargin * longest_silence_, timeout * workers / kWorkersPerTimeout);
  const Seconds most = std::min(kMostTimeouts * timeout, Seconds(kPartOfBudget * settings_.max_lost_work_s));
  return std::max(Seconds(0), std::min(wanted, most) - timeout);
}

}  // namespace farsolve::job
