#include "job/protocol/peers.hpp"

#include "core/probe.hpp"

namespace farsolve::job {
namespace {

constexpr Seconds kUsualWithinSite{0.005}, kUsualBetweenSites{0.06};
// A wait looks at its candidates after this part of its patience, or of the time that it has lasted.
constexpr double kLooksInPatience = 2, kLooksInWait = 16;
constexpr Seconds kShortestLook{0.005}, kLongestLook{1};
// After a look that is so late, it is this worker that was paused. Answers to its pings may lie unread.
constexpr Seconds kStoodStill{0.4}, kTimeToCatchUp{0.1};

// One call of Peers::ask_any.
class Asking {
 public:
  Asking(Peers& peers, std::span<const Candidate> candidates, const std::function<Buffer(WorkerId)>& body)
      : peers_(peers), body_(body) {
    for (const Candidate& candidate : candidates) {
      if (std::ranges::count(calls_, candidate.worker, &Call::worker) > 0) continue;
      calls_.push_back({candidate});
      if (candidate.after.quiet > Seconds(0)) patience_ = std::min(patience_, candidate.after.quiet);
    }
  }

  Result<Buffer> run() {
    const Instant began = now();
    for (Seconds look{}; !outcome_ && outcome_.error().code != Code::conflict;) {
      if (std::ranges::all_of(calls_, [this](const Call& call) { return is_over(call); })) break;
      if (look > Seconds(0)) watch(look);
      ask_those_due();
      for (Call& call : calls_) call.is_first |= call.asked && look == Seconds(0);
      look = std::clamp(std::max<Seconds>(patience_ / kLooksInPatience, (now() - began) / kLooksInWait),
                        kShortestLook, kLongestLook);
      const Instant due = now() + look;
      const auto has_news = [this, before = ends_] { return ends_ != before; };
      if (!ended_.wait_for(look, has_news) && now() > due + kStoodStill)
        ended_.wait_for(kTimeToCatchUp, has_news);
    }
    return outcome_;
  }

 private:
  struct Call : Candidate {
    std::optional<Instant> asked = {};
    bool is_first = false;  // it was asked at the start
    bool failed = false;
  };

  bool is_over(const Call& call) const { return call.failed || peers_.is_lost(call.worker); }
  bool is_passed(const Call& call, Patience patience) const {
    return is_over(call) || peers_.silence(call.worker) >= patience.quiet ||
           (call.asked && now() - *call.asked >= patience.longest) ||
           (call.is_first && patience.lateness && patience.lateness->is_due());
  }

  // Nobody is pinged once all have been asked.
  void watch(Seconds look) {
    if (std::ranges::all_of(calls_, [this](const Call& call) { return call.asked || is_over(call); })) return;
    for (const Call& call : calls_) {
      if (call.asked && !is_over(call)) peers_.probe(call.worker, kLooksInPatience * look);
    }
  }

  // One that is known to be silent is asked only when it answers again, or nobody else is left.
  void ask_those_due() {
    const auto are_passed = [this](auto end, Patience patience) {
      return std::all_of(calls_.begin(), end, [&](const Call& call) { return is_passed(call, patience); });
    };
    const bool last_resort = are_passed(calls_.end(), {patience_});
    for (auto call = calls_.begin(); call != calls_.end(); ++call) {
      if (call->asked || is_over(*call) || !are_passed(call, call->after)) continue;
      last_resort || !is_passed(*call, {patience_}) ? ask(*call) : peers_.probe(call->worker, patience_);
    }
  }

  void ask(Call& call) {
    call.asked = now();
    if (call.after.quiet > Seconds(0) && &call != calls_.data()) probe("solve.asked_next_candidate");
    scope_.spawn([this, &call] {
      const Result<Buffer> result = capture([&] { return body_(call.worker); });
      call.failed = !result;
      if (!outcome_ && outcome_.error().code != Code::conflict) outcome_ = result;
      ++ends_;
      ended_.notify();
    });
  }

  Peers& peers_;
  const std::function<Buffer(WorkerId)>& body_;
  std::vector<Call> calls_;
  Seconds patience_ = kLongestLook;  // the least
  Result<Buffer> outcome_ = error(Code::unavailable, "no worker is left to ask");
  Index ends_ = 0;
  Signal ended_;
  Scope scope_;
};

}  // namespace

Result<Buffer> Peers::ask_any(std::span<const Candidate> candidates,
                              const std::function<Buffer(WorkerId)>& body) {
  return Asking(*this, candidates, body).run();
}

Result<Buffer> Peers::ask_any(std::span<const WorkerId> workers, Patience patience,
                              const std::function<Buffer(WorkerId)>& body) {
  std::vector<Candidate> candidates;
  for (const WorkerId worker : workers) candidates.push_back({worker, patience});
  std::ranges::stable_partition(candidates, [this](const Candidate& one) { return !is_slow(one.worker); });
  return ask_any(candidates, body);
}

std::vector<WorkerId> Peers::nearest_first(std::vector<WorkerId> workers) const {
  std::ranges::stable_sort(workers, {},
                           [this](WorkerId worker) { return std::pair(worker != self_, !is_near(worker)); });
  return workers;
}

void Peers::probe_silent(WorkerId worker) {
  liveness_->probe_silent((*this)[worker].address(), is_near(worker) ? kUsualWithinSite : kUsualBetweenSites);
}

void Peers::probe(WorkerId worker, Seconds interval) {
  if (worker == self_) return;
  liveness_->probe((*this)[worker].address(), interval,
                   is_near(worker) ? kUsualWithinSite : kUsualBetweenSites);
}

}  // namespace farsolve::job
