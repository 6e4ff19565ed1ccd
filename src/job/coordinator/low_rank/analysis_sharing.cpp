#include "job/coordinator/low_rank/analysis_sharing.hpp"

#include "core/probe.hpp"
#include "farsolve/compression.pb.h"

namespace farsolve::job::low_rank {
namespace {

// For a worker whose call has failed.
constexpr Seconds kTimeToGiveUp{0.5};

}  // namespace

void AnalysisSharing::begin(const Buffer& encoded, bool if_it_still_has_it) {
  std::vector<WorkerId> takers;
  for (WorkerId worker = 0; worker < worker_group_.size(); ++worker) {
    const bool may_have_it = recovered_.origin != 0 && worker_group_.was_late(worker);
    if (!may_have_it && std::ranges::count(recovered_.with_analysis, worker) == 0) takers.push_back(worker);
  }
  if (!takers.empty() && std::ranges::count(takers, worker_group_.self()) == 0)
    takers.push_back(worker_group_.self());  // it is the root
  if (!takers.empty()) tree_ = matrix_.share(encoded, takers);
  for (WorkerId worker = 0; worker < worker_group_.size(); ++worker) {
    const BroadcastTree* const tree = std::ranges::count(takers, worker) > 0 ? &*tree_ : nullptr;
    scope_.spawn([=, this] {
      const Status given = capture([&] { give(worker, encoded, tree, if_it_still_has_it); });
      given ? void(done_.insert(worker)) : void(status_ = given);
      changed_.notify();
    });
  }
}

void AnalysisSharing::give(WorkerId worker, const Buffer& encoded, const BroadcastTree* tree,
                           bool if_it_still_has_it) {
  worker_group_.await_answer_of(worker);
  const bool had_it = recovered_.is_analysis_of(worker_group_.surviving()[worker].low_rank());
  if (!tree && had_it && !if_it_still_has_it) return;
  wire::AdoptAnalysis request;
  request.mutable_shared()->set_epoch(epoch_);
  if (tree) {
    wire::AdoptAnalysis by_relays;
    const Buffer payload = tree->address(worker, *by_relays.mutable_shared());
    if (worker_group_.call<wire::Done>(worker, by_relays, payload)) return;
    probe("low_rank.analysis_sent_again");  // the relays may have gone on to a later pass
  }
  const auto adopted = worker_group_.call<wire::Done>(worker, request, had_it ? Buffer() : encoded);
  if (adopted) return;
  race(
      {[&] { worker_group_.peers().await_loss_among(std::array{worker}); }, [] { sleep_for(kTimeToGiveUp); }})
      .value();
  if (!worker_group_.is_lost(worker)) adopted.value();
}

void AnalysisSharing::await_adoption_by(WorkerId worker) {
  changed_.wait([&] { return done_.contains(worker); });
}

void AnalysisSharing::await_failure() {
  changed_.wait([this] { return !status_; });
  throw Failure(status_.error());
}

}  // namespace farsolve::job::low_rank
