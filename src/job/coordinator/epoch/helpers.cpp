#include "job/coordinator/epoch/helpers.hpp"

#include "core/probe.hpp"
#include "core/runtime/log.hpp"

namespace farsolve::job {
namespace {

// Of a worker's memory, for the x of all a job's helpers, and of all jobs'. Every reader holds them.
constexpr Index kMemoryPerSharedX = 12, kMemoryPerAllSharedX = 3;
// So little always fits.
constexpr Bytes kLeastSharedX = kMiB;
// Helpers and slabs' holders are spared reading, unless they are more than this part of the worker group.
constexpr Index kWorkersPerSpared = 4;

}  // namespace

Helpers::Helpers(const Services& services, WorkerGroup& worker_group, const pb::Job& job,
                 const DistributedMatrix& matrix, wire::RefineBatch common, std::set<WorkerId> slab_holders)
    : services_(services),
      worker_group_(worker_group),
      job_(job),
      matrix_(matrix),
      common_(std::move(common)),
      slab_holders_(std::move(slab_holders)) {
  pb::Job& shape = *common_.mutable_job();
  shape.set_n(job.n());
  shape.set_rhs_count(job.rhs_count());
  shape.set_dtype(job.dtype());
  shape.mutable_matrix()->set_dtype(job.matrix().dtype());
  shape.mutable_matrix()->set_rounding(job.matrix().rounding());
  if (job.matrix().has_entry_error()) shape.mutable_matrix()->set_entry_error(job.matrix().entry_error());
  shape.mutable_options()->set_rhs_rounding(job.options().rhs_rounding());
  for (WorkerId worker = 0; worker < worker_group.size(); ++worker) {
    for (const wire::RhsRange& rhs_range : worker_group.surviving()[worker].iterates())
      backups_[decode(rhs_range)].push_back(worker);
  }
}

Buffer Helpers::earlier_iterates(RhsRange rhs_range) {
  return fetch_iterates(worker_group_.peers(), common_.epoch(), rhs_range, backups_[rhs_range]);
}

template <numeric::Entry E>
void Helpers::use_backup(numeric::RemoteSystem<E>& system, RhsRange rhs_range, const Buffer& start) {
  std::vector<WorkerId> free = candidates();
  const IterateBackup backup{worker_group_.peers(), common_.epoch(), take_backup(free, worker_group_.self())};
  job::use_backup(system, job_, rhs_range, start, backup, services_.settings);
}

template void Helpers::use_backup(numeric::RemoteSystem<double>&, RhsRange, const Buffer&);
template void Helpers::use_backup(numeric::RemoteSystem<numeric::Complex>&, RhsRange, const Buffer&);

// The best first. Each attempt has its own order, which mixes the sites.
std::vector<WorkerId> Helpers::candidates() const {
  const std::vector<lu::WorkerSlot> worker_slots = worker_group_.worker_slots();
  std::multimap<std::pair<bool, std::uint64_t>, WorkerId> ranked;
  for (WorkerId worker = 0; worker < worker_group_.size(); ++worker) {
    if (worker == worker_group_.self() || worker_slots[worker].threads == 0 || worker_group_.is_lost(worker))
      continue;
    const std::uint64_t lot =
        checksum(worker_group_.members()[worker].name, job_.attempts().rbegin()->factors());
    ranked.emplace(std::pair(slab_holders_.contains(worker), lot), worker);
  }
  std::vector<WorkerId> workers;
  for (const auto& [rank, worker] : ranked) workers.push_back(worker);
  return workers;
}

// At another site, if there is one.
std::optional<WorkerId> Helpers::take_backup(std::vector<WorkerId>& free, WorkerId of) const {
  if (free.empty()) return std::nullopt;
  const WorkerId backup = std::ranges::min(free, {}, [&](WorkerId worker) {
    return worker_group_.members()[worker].site == worker_group_.members()[of].site;
  });
  std::erase(free, backup);
  return backup;
}

Bytes Helpers::room_for_x() const {
  const Bytes memory = std::ranges::min(worker_group_.members(), {}, &Member::memory).memory;
  const auto queue = services_.jobs.queue();
  const Index jobs = queue ? std::ranges::count(queue.value(), true, &control::QueuePlace::running) : 1;
  return std::max(kLeastSharedX, memory / std::max(kMemoryPerSharedX, kMemoryPerAllSharedX * jobs));
}

std::vector<Helpers::Pair> Helpers::form_pairs(const std::deque<RhsRange>& batches) const {
  const Bytes room = room_for_x();
  std::vector<WorkerId> free = candidates();
  const Bytes batch_size =
      std::ranges::max(batches, {}, &RhsRange::count).count * job_.n() * entry_bytes(job_.dtype());
  const Index count = std::min({std::ssize(batches), ceil_div(std::ssize(free), 2), room / batch_size});
  std::vector<Pair> pairs;
  for (const WorkerId helper : std::span(free).first(count)) pairs.push_back({helper});
  free.erase(free.begin(), free.begin() + count);
  for (Pair& pair : pairs) pair.backup = take_backup(free, *pair.helper);
  return pairs;
}

void Helpers::spare(const std::vector<Pair>& pairs) {
  std::set<WorkerId> busy = slab_holders_;
  busy.insert(worker_group_.self());
  for (const Pair& pair : pairs) busy.insert(*pair.helper);
  if (std::ssize(busy) * kWorkersPerSpared > worker_group_.size()) busy.clear();
  common_.set_parts(matrix_.readers_sparing(busy).SerializeAsString());
}

void Helpers::refine(std::deque<RhsRange> batches, const numeric::Certificate& certificate, const GetRhs& get,
                     const TakeBatch& take) {
  std::vector<Pair> pairs = form_pairs(batches);
  if (pairs.size() < 2) return;
  JobLog{job_.id(), common_.epoch()}.info("{} workers refine {} batches of right-hand sides", pairs.size(),
                                          batches.size());
  spare(pairs);
  common_.set_condition(certificate.condition);
  common_.set_log2_inverse_norm(certificate.log2_inverse_norm);
  Signal stopped;
  bool goes_on = true;
  const auto work = [&](Index i) {
    for (Pair& pair = pairs[i]; goes_on && pair.helper && !batches.empty();) {
      const RhsRange rhs_range = batches.front();
      batches.pop_front();
      if (const auto refined = ask(pair, rhs_range, get(rhs_range))) {
        goes_on &= take(rhs_range, *refined);
        stopped.notify();
      } else {
        batches.push_front(rhs_range);
        pair = {pair.backup};
      }
    }
  };
  race({[&] { for_each_index(std::ssize(pairs), std::ssize(pairs), work).value(); },
        [&] { stopped.wait([&] { return !goes_on; }); }})
      .value();
}

std::optional<RefinedBatch> Helpers::ask(const Pair& pair, RhsRange rhs_range, const Buffer& b) {
  wire::RefineBatch request = common_;
  *request.mutable_rhs_range() = encode(rhs_range);
  std::vector<WorkerId>& earlier = backups_[rhs_range];
  assign(request.mutable_earlier_backups(), earlier);
  if (pair.backup) request.set_backup(*pair.backup), earlier.insert(earlier.begin(), *pair.backup);
  const auto reply = worker_group_.call<wire::RefinedBatch>(*pair.helper, request, b);
  if (reply) return probe("solve.helper_refined_batch"), decode(reply.value());
  const Code code = reply.error().code;
  if (code != Code::unavailable && code != Code::fenced) reply.value();
  probe("solve.helper_failed");
  JobLog{job_.id(), common_.epoch()}.warn("{} did not finish its right-hand sides: {}",
                                          worker_group_.members()[*pair.helper].name, reply.error().message);
  return std::nullopt;
}

}  // namespace farsolve::job
