#include "node/api/current_shares.hpp"

#include "node/api/versioned_change.hpp"

namespace farsolve::node {
namespace {

constexpr char kMarkKey[] = "version/unshared";
constexpr Index kJobsAtOnce = 16;
constexpr std::size_t kMostRemembered = 10'000;
constexpr Seconds kPatience{2};

}  // namespace

control::Transaction::Put CurrentShares::mark_of_ending() {
  return {kMarkKey, std::to_string(this_runtime().random())};
}

JobListing CurrentShares::confirm(JobListing listing, const Caller& caller) {
  // They are shown as any other user's, until they are confirmed.
  std::vector<std::pair<SharedView*, SharedView>> shared;
  for (SharedView& view : listing.jobs) {
    if (may_manage(caller, view->job.id()) || !may_read(caller, view->job)) continue;
    const auto hidden = std::make_shared<JobView>(*view);
    hidden->job.clear_shared_with();
    shared.emplace_back(&view, std::exchange(view, hidden));
  }
  if (shared.empty() || !worker_.members().quorum().check()) return listing;
  const auto confirm_each = [&] {
    const std::string mark = VersionedChange::current_version(worker_.etcd(), kMarkKey);
    if (std::exchange(mark_, mark) != mark || readers_->size() > kMostRemembered)
      readers_ = std::make_shared<ReadersOfJobs>();
    const auto readers = readers_;
    for_each_index(std::ssize(shared), kJobsAtOnce, [&](Index i) {
      const auto& [place, view] = shared[i];
      const std::string key = view->job.id() + " " + view->job.subject();
      pb::Job known;
      known.set_id(view->job.id());
      *known.mutable_shared_with() = (*readers)[key];
      if (!may_read(caller, known)) {
        const auto job = worker_.jobs().confirmed(known.id());
        if (!job || job->subject() != view->job.subject()) return;
        *known.mutable_shared_with() = (*readers)[key] = job->shared_with();
      }
      if (may_read(caller, known)) *place = view;
    }).value();
  };
  std::ignore = race({confirm_each, [] { sleep_for(kPatience); }});
  return listing;
}

}  // namespace farsolve::node
