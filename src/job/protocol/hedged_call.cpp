#include "job/protocol/hedged_call.hpp"

#include "core/probe.hpp"

namespace farsolve::job {
namespace {

// A wait looks at its workers after this part of its patience, or of the time that it has lasted.
constexpr double kLooksInPatience = 2, kLooksInWait = 16;
constexpr Seconds kShortestLook{0.005}, kLongestLook{1};
// After a look that is so late, it is this worker that was paused. Answers to its pings may lie unread.
constexpr Seconds kStoodStill{0.4}, kTimeToCatchUp{0.1};
constexpr Index kMostTries = 5;
constexpr Seconds kBetweenTries{0.05};
// A second try that takes longer to break has met a dead link, which a new epoch must avoid.
constexpr Seconds kLongestBreak{2};

class HedgedCall {
 public:
  HedgedCall(Peers& peers, std::vector<Way> ways, IsFinal is_final) : peers_(peers), is_final_(is_final) {
    for (Way& way : ways) {
      if (way.after.quiet > Seconds(0)) patience_ = std::min(patience_, way.after.quiet);
      calls_.push_back({std::move(way)});
    }
  }

  Result<Buffer> run() {
    const Instant began = now();
    const auto told_of_losses = peers_.on_loss([this] { note_news(); });
    peers_.hedge_budget().note_call();
    for (Call& call : calls_) {
      if (call.await_turn) scope_.spawn([&] { call.await_turn(), call.has_turn = true, note_news(); });
    }
    for (Seconds look{}; !is_settled();) {
      if (std::ranges::all_of(calls_, [this](const Call& call) { return is_over(call); })) break;
      if (look > Seconds(0)) watch(look);
      ask_those_due();
      for (Call& call : calls_) call.is_first |= call.asked && look == Seconds(0);
      look = std::clamp(std::max<Seconds>(std::min(patience_, kLongestLook) / kLooksInPatience,
                                          (now() - began) / kLooksInWait),
                        kShortestLook, kLongestLook);
      for (const Call& call : calls_) {
        if (patience_ >= kUntilDone && !call.asked)
          look = std::min(look, std::max(call.after.longest / kLooksInWait, kShortestLook));
      }
      const Instant due = now() + look;
      const auto has_news = [this, before = news_] { return news_ != before; };
      if (!changed_.wait_for(look, has_news) && now() > due + kStoodStill)
        changed_.wait_for(kTimeToCatchUp, has_news);
    }
    return outcome_;
  }

 private:
  struct Call : Way {
    std::optional<Instant> asked = {};
    bool is_first = false;  // it was asked at the start
    bool has_turn = false;
    bool broke = false, failed = false;
  };

  void note_news() { ++news_, changed_.notify(); }
  bool is_settled() const { return outcome_ || is_final_(outcome_.error()); }
  bool is_over(const Call& call) const {
    return call.failed || (call.worker && peers_.is_lost(*call.worker));
  }
  bool is_away(const Call& call, Seconds quiet) const {
    return is_over(call) || call.broke || quiet == Seconds(0) ||
           (call.worker && quiet < kUntilDone && peers_.silence(*call.worker) >= quiet);
  }
  bool is_late(const Call& call, const Call& next) const {
    const Patience& patience = next.after;
    return call.asked && (next.has_turn || now() - *call.asked >= patience.longest ||
                          (call.is_first && patience.lateness && patience.lateness->is_due()));
  }

  // Nobody is pinged once all have been asked.
  void watch(Seconds look) {
    if (patience_ >= kUntilDone ||
        std::ranges::all_of(calls_, [this](const Call& call) { return call.asked || is_over(call); }))
      return;
    for (const Call& call : calls_) {
      if (call.asked && call.worker && !is_over(call)) peers_.probe(*call.worker, kLooksInPatience * look);
    }
  }

  // One that is known to be silent is asked only when it answers again, or nobody else is left.
  void ask_those_due() {
    const Seconds least = patience_ < kUntilDone ? std::min(patience_, kLongestLook) : kUntilDone;
    const bool last_resort =
        std::ranges::all_of(calls_, [&](const Call& one) { return is_away(one, least); });
    for (auto next = calls_.begin(); next != calls_.end(); ++next) {
      if (next->asked || is_over(*next)) continue;
      const auto was_away = [&](const Call& one) { return is_away(one, next->after.quiet); };
      const auto is_passed = [&](const Call& one) { return was_away(one) || is_late(one, *next); };
      if (!std::all_of(calls_.begin(), next, is_passed)) continue;
      if (!last_resort && is_away(*next, least)) {
        peers_.probe(*next->worker, least);
      } else if (std::all_of(calls_.begin(), next, was_away) || next->is_spare ||
                 peers_.hedge_budget().take()) {
        ask(*next);
      }
    }
  }

  void ask(Call& call) {
    call.asked = now();
    if (call.after.quiet > Seconds(0) && &call != calls_.data()) probe("solve.asked_next_candidate");
    scope_.spawn([this, &call] {
      const Result<Buffer> result = try_until_whole(call);
      call.failed = !result;
      if (!is_settled()) outcome_ = result;
      note_news();
    });
  }

  Result<Buffer> try_until_whole(Call& call) {
    for (Index tries = 1;; ++tries, sleep_for(kBetweenTries)) {
      const Instant asked = now();
      Result<Buffer> result = capture(call.body);
      if (result || !call.worker || !is_broken_call(result.error(), peers_[*call.worker].address()) ||
          tries == kMostTries || (tries > 1 && now() - asked >= kLongestBreak))
        return result;
      probe("solve.repeated_broken_call");
      call.broke = true, note_news();
    }
  }

  Peers& peers_;
  const IsFinal is_final_;
  std::vector<Call> calls_;
  Seconds patience_ = kUntilDone;  // the least
  Result<Buffer> outcome_ = error(Code::unavailable, "no worker is left to ask");
  Index news_ = 0;
  Signal changed_;
  Scope scope_;
};

}  // namespace

Result<Buffer> hedged_call(Peers& peers, std::vector<Way> ways, IsFinal is_final) {
  return HedgedCall(peers, std::move(ways), is_final).run();
}

}  // namespace farsolve::job
