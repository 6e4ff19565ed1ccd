#include "job/protocol/iterate_backup.hpp"

#include "core/probe.hpp"

namespace farsolve::job {
namespace {

// A new epoch may give a deputy another batch before the old one is fetched.
constexpr std::size_t kMostEntries = 2;
// Longer than a pause.
constexpr Seconds kPatience{3};
// Less work than this is not worth the bytes.
constexpr double kLeastWorkS = 1;

}  // namespace

void KeptIterates::keep(const std::string& job_id, LoadRange loads, Buffer iterates) {
  std::erase_if(entries_, [&](const Entry& entry) { return entry.job_id != job_id || entry.loads == loads; });
  entries_.push_front({job_id, loads, std::move(iterates)});
  if (entries_.size() > kMostEntries) entries_.pop_back();
}

Buffer KeptIterates::find(const std::string& job_id, LoadRange loads) const {
  const auto entry = std::ranges::find(entries_, loads, &Entry::loads);
  return entry != entries_.end() && entry->job_id == job_id ? entry->iterates : Buffer();
}

void KeptIterates::describe(const std::string& job_id, wire::Remains& remains) const {
  for (const Entry& entry : entries_) {
    if (entry.job_id == job_id) *remains.add_iterates() = encode(entry.loads);
  }
}

Buffer fetch_iterates(Peers& peers, Epoch epoch, LoadRange loads, std::span<const WorkerId> deputies) {
  wire::GetIterates request;
  request.set_epoch(epoch);
  *request.mutable_loads() = encode(loads);
  Buffer iterates;
  const auto ask = [&] {
    for (auto deputy = deputies.begin(); deputy != deputies.end() && iterates.empty(); ++deputy) {
      if (const auto reply = peers.call_unless_lost<wire::Done>(*deputy, request)) iterates = reply->payload;
    }
  };
  if (!deputies.empty()) race({ask, [] { sleep_for(kPatience); }}).value();
  return iterates;
}

template <numeric::Entry E>
void use_deputy(numeric::RemoteSystem<E>& system, const pb::Job& job, LoadRange loads, const Buffer& start,
                const Deputy& deputy, const Settings& settings) {
  if (start.size() == loads.count * job.n() * entry_bytes(job.dtype())) {
    probe("solve.started_from_kept_iterates");
    system.start = {start, system.n(), loads.count * columns_per_load(job)};
  }
  if (!deputy.worker) return;
  wire::KeepIterates message;
  message.set_epoch(deputy.epoch);
  *message.mutable_loads() = encode(loads);
  const Seconds interval(std::min(kLeastWorkS, settings.max_lost_work_s));
  system.before_pass = [=, sent_at = std::make_shared<Instant>(now())](const auto& iterates) {
    if (now() - *sent_at < interval || deputy.peers.is_lost(*deputy.worker)) return;
    *sent_at = now();
    deputy.peers.tell(*deputy.worker, message, iterates().buffer(), Priority::bulk);
  };
}

#define INSTANTIATE(E)                                                                          \
  template void use_deputy(numeric::RemoteSystem<E>&, const pb::Job&, LoadRange, const Buffer&, \
                           const Deputy&, const Settings&);
using numeric::Complex;
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::job
