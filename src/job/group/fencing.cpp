#include "job/group/fencing.hpp"

#include <algorithm>
#include <set>

#include "core/probe.hpp"

namespace farsolve::job {
namespace {

constexpr Seconds kGlance{0.2};

}  // namespace

Answers fence_workers(const Services& services, const wire::Fence& fence, const std::vector<Member>& asked,
                      Seconds timeout) {
  Answers answers(asked.size());
  std::set<std::string> awaited;
  for (const Member& worker : asked) awaited.insert(worker.name);
  const Instant deadline = now() + timeout;
  const auto ask = [&](Index i) {
    for (Index tries = 0; !answers[i] && tries < kFailedCallsForDeath && now() < deadline; ++tries) {
      const auto reply = services.rpc.call<wire::SurvivingState>(asked[i].address, fence, deadline - now());
      if (reply) answers[i] = reply->message;
      if (!reply && reply.error().code == Code::fenced) throw Failure(reply.error());
    }
    awaited.erase(asked[i].name);
  };
  const auto until_the_rest_are_down = [&] {
    const auto may_answer = [&](const Member& worker) {
      return worker.live && awaited.contains(worker.name);
    };
    sleep_for(Seconds(services.settings.failure_timeout_s));
    while (std::ranges::any_of(services.directory.workers(), may_answer)) sleep_for(kGlance);
  };
  race({[&] { for_each_index(std::ssize(asked), std::ssize(asked), ask).value(); }, until_the_rest_are_down})
      .value();
  return answers;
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
