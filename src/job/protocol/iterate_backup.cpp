#include "job/protocol/iterate_backup.hpp"

#include "core/probe.hpp"

namespace farsolve::job {
namespace {

// A new epoch may give a backup another batch before the old one is fetched.
constexpr std::size_t kMostEntries = 2;
// Longer than a pause.
constexpr Seconds kTimeout{3};
// Less work than this is not worth the bytes.
constexpr double kLeastWorkS = 1;

}  // namespace

void KeptIterates::keep(const std::string& job_id, RhsRange rhs_range, Buffer iterates) {
  std::erase_if(entries_,
                [&](const Entry& entry) { return entry.job_id != job_id || entry.rhs_range == rhs_range; });
  entries_.push_front({job_id, rhs_range, std::move(iterates)});
  if (entries_.size() > kMostEntries) entries_.pop_back();
}

Buffer KeptIterates::find(const std::string& job_id, RhsRange rhs_range) const {
  const auto entry = std::ranges::find(entries_, rhs_range, &Entry::rhs_range);
  return entry != entries_.end() && entry->job_id == job_id ? entry->iterates : Buffer();
}

void KeptIterates::describe(const std::string& job_id, wire::SurvivingState& surviving) const {
  for (const Entry& entry : entries_) {
    if (entry.job_id == job_id) *surviving.add_iterates() = encode(entry.rhs_range);
  }
}

Buffer fetch_iterates(Peers& peers, Epoch epoch, RhsRange rhs_range, std::span<const WorkerId> backups) {
  wire::GetIterates request;
  request.set_epoch(epoch);
  *request.mutable_rhs_range() = encode(rhs_range);
  Buffer iterates;
  const auto ask = [&] {
    for (auto backup = backups.begin(); backup != backups.end() && iterates.empty(); ++backup) {
      if (const auto reply = peers.call_unless_lost<wire::Done>(*backup, request)) iterates = reply->payload;
    }
  };
  if (!backups.empty()) race({ask, [] { sleep_for(kTimeout); }}).value();
  return iterates;
}

template <numeric::Entry E>
void start_from(numeric::RemoteSystem<E>& system, const pb::Job& job, RhsRange rhs_range,
                const Buffer& start) {
  if (start.size() != rhs_range.count * job.n() * entry_bytes(job.dtype())) return;
  probe("solve.started_from_kept_iterates");
  system.start = {start, system.n(), rhs_range.count * columns_per_rhs(job)};
}

template <numeric::Entry E>
void use_backup(numeric::RemoteSystem<E>& system, RhsRange rhs_range, const IterateBackup& backup,
                const Settings& settings) {
  if (!backup.worker) return;
  wire::KeepIterates message;
  message.set_epoch(backup.epoch);
  *message.mutable_rhs_range() = encode(rhs_range);
  const Seconds interval(std::min(kLeastWorkS, settings.max_lost_work_s));
  system.before_pass = [=, sent_at = std::make_shared<Instant>(now())](const auto& iterates) {
    if (now() - *sent_at < interval || backup.peers.is_lost(*backup.worker)) return;
    *sent_at = now();
    backup.peers.tell(*backup.worker, message, iterates().buffer(), Priority::bulk);
  };
}

#define INSTANTIATE(E)                                                                          \
  template void start_from(numeric::RemoteSystem<E>&, const pb::Job&, RhsRange, const Buffer&); \
  template void use_backup(numeric::RemoteSystem<E>&, RhsRange, const IterateBackup&, const Settings&);
using numeric::Complex;
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::job
