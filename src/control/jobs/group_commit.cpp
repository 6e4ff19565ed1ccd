#include "control/jobs/group_commit.hpp"

#include <algorithm>

#include "core/probe.hpp"

namespace farsolve::control {

Result<pb::Job> GroupCommit::rewrite(JobEdit edit) {
  const auto request = std::make_shared<Request>(Request{std::move(edit)});
  waiting_.push_back(request);
  sleep_for(Seconds(0));  // for those that were started together with this one
  const auto turn = turn_.acquire();
  while (!request->outcome) write_next_group();
  return *request->outcome;
}

void GroupCommit::write_next_group() {
  std::vector<std::shared_ptr<Request>> group;
  std::vector<JobEdit> edits;
  waiting_.remove_if([&](const std::weak_ptr<Request>& waiter) {
    const auto request = waiter.lock();
    if (!request) return true;
    if (std::ssize(edits) == kMostJobsInAWrite ||
        std::ranges::count(edits, request->edit.id, &JobEdit::id) > 0)
      return false;
    request->outcome = error(Code::unavailable, "It is not known whether the job was changed. Try again.");
    group.push_back(request);
    edits.push_back(request->edit);
    return true;
  });
  if (group.size() > 1) probe("control.jobs_written_together");
  std::vector<Result<pb::Job>> outcomes = rewrite_jobs(etcd_, guard_keys_, edits);
  for (std::size_t i = 0; i < group.size(); ++i) group[i]->outcome = std::move(outcomes[i]);
}

}  // namespace farsolve::control
