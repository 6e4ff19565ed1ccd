#include "job/group/fencing.hpp"

#include <algorithm>
#include <set>

#include "core/probe.hpp"

namespace farsolve::job {
namespace {

constexpr Seconds kGlance{0.2};
constexpr Index kMostLateOneIn = 4;  // of the workers
// Once the others have answered, those get as long again, and this.
constexpr Seconds kMargin{0.05};

}  // namespace

RollCall::RollCall(const Services& services, wire::Fence fence, std::vector<Member> asked, Seconds timeout)
    : services_(services),
      fence_(std::move(fence)),
      asked_(std::move(asked)),
      began_(now()),
      deadline_(began_ + timeout),
      answers_(asked_.size()),
      calls_(services.runtime) {
  for (Index i = 0; i < std::ssize(asked_); ++i) {
    awaited_.insert(asked_[i].name);
    calls_.spawn([this, i] { call(i); });
  }
}

void RollCall::call(Index i) {
  const Member& worker = asked_[i];
  for (Index tries = 0; !answers_[i] && status_; ++tries) {
    const bool is_late = was_late(worker.name);
    if (!is_late && (tries >= kFailedCallsForDeath || now() >= deadline_)) break;
    if (is_late) sleep_for(kGlance);
    const auto reply = services_.rpc.call<wire::SurvivingState>(worker.address, fence_,
                                                                deadline_ - (is_late ? began_ : now()));
    if (reply) answers_[i] = reply->message;
    if (!reply && reply.error().code == Code::fenced) status_ = reply.error();
  }
  awaited_.erase(worker.name);
  changed_.notify();
}

Answers RollCall::take(const AnswersSuffice& suffice) {
  race({[this] { changed_.wait([this] { return awaited_.empty() || !status_; }); },
        [this] { await_deaths(); }, [&] { await_enough(suffice); }})
      .value();
  status_.value();
  late_.empty() ? calls_.cancel() : probe("solve.began_without_late_worker");
  return answers_;
}

void RollCall::await_enough(const AnswersSuffice& suffice) {
  changed_.wait([&] { return suffice && kMostLateOneIn * std::ssize(awaited_) <= std::ssize(asked_); });
  sleep_for(now() - began_ + kMargin);
  changed_.wait([&] { return suffice(answers_); });
  late_ = awaited_;
}

void RollCall::await_deaths() const {
  const auto may_answer = [this](const Member& worker) {
    return worker.live && awaited_.contains(worker.name);
  };
  sleep_for(Seconds(services_.settings.failure_timeout_s));
  while (std::ranges::any_of(services_.directory.workers(), may_answer)) sleep_for(kGlance);
}

const wire::SurvivingState& RollCall::await_answer_of(const std::string& name) {
  const auto& answer = answers_.at(std::ranges::find(asked_, name, &Member::name) - asked_.begin());
  changed_.wait([&] { return answer || !status_; });
  status_.value();
  return *answer;
}

void excuse_draining(const Directory& directory, const std::vector<Member>& asked, Answers& answers) {
  std::vector<Index> excused;
  Index staying = 0;
  for (Index i = 0; i < std::ssize(asked); ++i) {
    if (!answers[i]) continue;
    staying += !asked[i].draining;
    if (asked[i].draining && answers[i]->tiles().empty() && asked[i].name != directory.self().name)
      excused.push_back(i);
  }
  if (excused.empty() || 2 * staying <= std::ssize(directory.workers())) return;
  probe("solve.excused_draining_worker");
  for (const Index i : excused) answers[i].reset();
}

}  // namespace farsolve::job
