#include "control/etcd/cross_check.hpp"

#include <algorithm>
#include <cmath>

#include "control/etcd/etcd_wire.hpp"
#include "core/probe.hpp"
#include "core/runtime/fiber.hpp"

namespace farsolve::control {
namespace {

// A voter refuses a revision that it has not applied yet, as it may a moment after the source has.
constexpr Seconds kFirstPause{0.005}, kLongestPause{0.5};
constexpr Index kRefusalsOfALaggard = 2;  // after which another voter is asked as well
// If most voters refuse for so long, the source may have made the revision up.
constexpr Seconds kTimeToCatchUp{1.5};
// A call that times out drops its connection.
constexpr Seconds kShortestTimeout{1};
// A voter's first answers include the opening of its connection.
constexpr Index kAnswersToJudgeDistance = 4;
constexpr Seconds kPassedOverFor{120};

}  // namespace

// One question, put to more and more voters.
class CrossCheck::Poll {
 public:
  enum class Stance { unasked, silent, refuses, agrees, differs };

  Poll(const CrossCheck& check, std::size_t source, const std::vector<Read>& reads, const Outcome& answer,
       Instant deadline)
      : check_(check),
        answer_(answer),
        request_(peek_request(reads, answer.revision).SerializeAsString()),
        deadline_(deadline),
        ballots_(check.voters_.size()) {
    ballots_[source].stance = Stance::agrees;
  }

  Stance stance(std::size_t voter) const { return ballots_[voter].stance; }
  std::optional<Seconds> round_trip(std::size_t voter) const { return ballots_[voter].round_trip; }
  Index count(Stance stance) const { return std::ranges::count(ballots_, stance, &Ballot::stance); }

  // Asks until so many have agreed or may soon, and asks again those that are due.
  void ask(Index wanted) {
    Index hopeful = std::ranges::count_if(ballots_, &Ballot::is_hopeful);
    for (const std::size_t voter : check_.order_) {
      Ballot& ballot = ballots_[voter];
      if (ballot.stance == Stance::unasked && hopeful++ < wanted) {
        ballot.stance = Stance::silent;
        send(voter);
      } else if (ballot.ask_again_at <= now()) {
        send(voter);
      }
    }
  }

  void await_news(Instant until) {
    for (const Ballot& ballot : ballots_) until = std::min(until, ballot.ask_again_at);
    inbox_->arrived.wait_for(std::max<Seconds>(until - now(), Seconds(0)),
                             [&] { return !inbox_->replies.empty(); });
    for (const auto& [voter, reply] : std::exchange(inbox_->replies, {})) {
      Ballot& ballot = ballots_[voter];
      if (const auto theirs = outcome_of(reply); theirs && theirs->cluster == answer_.cluster) {
        ballot.stance = theirs->reads == answer_.reads ? Stance::agrees : Stance::differs;
        ballot.round_trip = now() - ballot.asked_at;
      } else {
        ballot.stance = Stance::refuses;
        ballot.ask_again_at = now() + std::min(kLongestPause, kFirstPause * std::pow(4, ballot.refusals++));
      }
    }
  }

 private:
  struct Ballot {
    Stance stance = Stance::unasked;
    Index refusals = 0;
    Instant asked_at = {}, ask_again_at = Instant::max();
    std::optional<Seconds> round_trip = {};

    bool is_hopeful() const {
      if (stance == Stance::refuses) return refusals < kRefusalsOfALaggard;
      return stance == Stance::silent || stance == Stance::agrees;
    }
  };
  // Shared with the calls in flight, which may outlive the poll.
  struct Inbox {
    std::vector<std::pair<std::size_t, Result<std::string>>> replies;
    Signal arrived;
  };

  void send(std::size_t voter) {
    ballots_[voter].asked_at = now(), ballots_[voter].ask_again_at = Instant::max();
    const EtcdCall call{.to = check_.voters_[voter].client_address,
                        .method = kTxnMethod,
                        .request = request_,
                        .timeout = std::max<Seconds>(deadline_ - now(), kShortestTimeout)};
    check_.transport_.start(call, [voter, inbox = inbox_](Result<std::string> reply) {
      inbox->replies.emplace_back(voter, std::move(reply));
      inbox->arrived.notify();
    });
  }

  const CrossCheck& check_;
  const Outcome& answer_;
  const std::string request_;
  const Instant deadline_;
  std::vector<Ballot> ballots_;  // by voter
  const std::shared_ptr<Inbox> inbox_ = std::make_shared<Inbox>();
};

CrossCheck::Verdict CrossCheck::judge(std::size_t source, const std::vector<Read>& reads,
                                      const Outcome& answer, Seconds patience, Instant deadline) {
  using enum Poll::Stance;
  // To etcd, any other revision would mean the latest.
  if (answer.revision <= 0) return Verdict::unconfirmed;
  const Index all = std::ssize(voters_);
  const Instant began = now(), ask_all_at = began + patience;
  Poll poll(*this, source, reads, answer, deadline);
  while (poll.count(agrees) < needed()) {
    if (poll.count(differs) >= needed()) {
      probe("control.voter_contradicted");
      return Verdict::contradicted;
    }
    const bool is_refused = all - poll.count(refuses) - poll.count(differs) < needed();
    if (now() >= deadline || (is_refused && now() - began > kTimeToCatchUp)) return Verdict::unconfirmed;
    const bool is_patient = now() < ask_all_at;
    poll.ask(is_patient ? needed() : all);
    poll.await_news(is_patient ? std::min(ask_all_at, deadline) : deadline);
  }
  reorder(poll);
  return Verdict::confirmed;
}

void CrossCheck::reorder(const Poll& poll) {
  using enum Poll::Stance;
  for (std::size_t voter = 0; voter < records_.size(); ++voter) {
    if (poll.stance(voter) == unasked) continue;
    Record& record = records_[voter];
    record.passed_over_until = poll.stance(voter) == agrees ? Instant() : now() + kPassedOverFor;
    if (const auto took = poll.round_trip(voter))
      ++record.answers, record.quickest = std::min(record.quickest, *took);
  }
  std::ranges::stable_partition(order_, [&](std::size_t voter) { return poll.stance(voter) == agrees; });
  if (!prefers_near_) return;
  std::ranges::stable_sort(order_, {}, [this, at = now()](std::size_t voter) {
    const Record& record = records_[voter];
    return std::pair(record.passed_over_until > at,
                     record.answers < kAnswersToJudgeDistance ? Seconds(0) : record.quickest);
  });
}

}  // namespace farsolve::control
