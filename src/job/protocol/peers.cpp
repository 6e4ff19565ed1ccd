#include "job/protocol/peers.hpp"

#include "job/protocol/hedged_call.hpp"

namespace farsolve::job {
namespace {

constexpr Seconds kUsualWithinSite{0.005}, kUsualBetweenSites{0.06};

}  // namespace

Result<Buffer> Peers::ask_any(std::span<const Candidate> candidates,
                              const std::function<Buffer(WorkerId)>& body) {
  std::vector<Way> ways;
  for (const Candidate& one : candidates) {
    if (std::ranges::count(ways, one.worker, &Way::worker) == 0)
      ways.push_back({one.worker, one.after, [&] { return body(one.worker); }});
  }
  return hedged_call(*this, std::move(ways));
}

Result<Buffer> Peers::ask_any(std::span<const WorkerId> workers, Patience patience,
                              const std::function<Buffer(WorkerId)>& body) {
  std::vector<Candidate> candidates;
  for (const WorkerId worker : workers) candidates.push_back({worker, patience});
  std::ranges::stable_partition(candidates, [this](const Candidate& one) { return !is_slow(one.worker); });
  return ask_any(candidates, body);
}

void Peers::set_lost(std::set<WorkerId> lost) {
  if (std::exchange(lost_, std::move(lost)) == lost_) return;
  for (const auto& handler : *loss_handlers_) handler();
}

std::shared_ptr<void> Peers::on_loss(std::function<void()> handler) {
  loss_handlers_->push_front(std::move(handler));
  return {nullptr, [all = loss_handlers_, own = loss_handlers_->begin()](void*) { all->erase(own); }};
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
