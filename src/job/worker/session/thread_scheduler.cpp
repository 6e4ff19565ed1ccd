#include "job/worker/session/thread_scheduler.hpp"

#include <algorithm>

namespace farsolve::job {
namespace {

// Of the time that older jobs compute, what a younger one earns.
constexpr double kYoungerShare = 0.25;
// Neither a long wait nor a long run in the older jobs' gaps is remembered beyond this.
constexpr Seconds kMostCredit{0.1};

}  // namespace

ThreadScheduler::Claim::Claim(ThreadScheduler& turns, Epoch seniority, std::function<bool()> launch)
    : turns_(turns), seniority_(seniority), launch_(std::move(launch)) {
  turns_.claims_.insert(std::ranges::upper_bound(turns_.claims_, seniority, {}, &Claim::seniority_), this);
}

ThreadScheduler::Claim::~Claim() { std::erase(turns_.claims_, this); }

void ThreadScheduler::Claim::offer_threads() {
  for (const bool with_credit : {true, false}) {
    for (Claim* claim : turns_.claims_) {
      if ((claim->credit_ > Seconds(0)) != with_credit) continue;
      while (turns_.free_threads_ > 0 && claim->launch_()) claim->took_thread();
    }
  }
}

void ThreadScheduler::Claim::give_back_thread(Seconds used) {
  ++turns_.free_threads_;
  credit_ = std::max(credit_ - used, -kMostCredit);
  for (Claim* claim : turns_.claims_) {
    if (claim->seniority_ > seniority_)
      claim->credit_ = std::min(claim->credit_ + kYoungerShare * used, kMostCredit);
  }
}

}  // namespace farsolve::job
