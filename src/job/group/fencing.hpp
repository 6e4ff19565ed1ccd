#pragma once

#include <functional>
#include <optional>
#include <set>
#include <vector>

#include "job/protocol/services.hpp"
#include "job/protocol/wire.hpp"

namespace farsolve::job {

// A refused connection is a death, but one reset connection is not.
inline constexpr Index kFailedCallsForDeath = 3;

// In the order of the workers that were asked. Empty for one that is left out.
using Answers = std::vector<std::optional<wire::SurvivingState>>;

// Whether an epoch can begin on these answers, while the other workers are silent.
using AnswersSuffice = std::function<bool(const Answers&)>;

// Fences the workers, and hears what they have.
class RollCall {
 public:
  RollCall(const Services& services, wire::Fence fence, std::vector<Member> asked, Seconds timeout);

  // Waits for each until it answers, refuses, is listed as down, or has had its time. But once most have
  // answered and that would `suffice`, the rest are *late*: they are called for as long as this lives.
  // Throws fenced if one is in a later epoch.
  Answers take(const AnswersSuffice& suffice);
  bool was_late(const std::string& name) const { return late_.contains(name); }
  bool awaits(const std::string& name) const { return awaited_.contains(name); }
  // Of one that was late. Throws fenced likewise.
  const wire::SurvivingState& await_answer_of(const std::string& name);

 private:
  void call(Index i);
  void await_enough(const AnswersSuffice& suffice);
  void await_deaths() const;

  const Services& services_;
  const wire::Fence fence_;
  const std::vector<Member> asked_;
  const Instant began_, deadline_;
  Answers answers_;
  std::set<std::string> awaited_, late_;
  Status status_;
  Signal changed_;
  Scope calls_;
};

// A draining worker may be stopped at any time, which need not interrupt a job that has no tiles there.
// The rest must be a majority, to have all of the input among them.
void excuse_draining(const Directory& directory, const std::vector<Member>& asked, Answers& answers);

}  // namespace farsolve::job
