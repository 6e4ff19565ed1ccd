#include "job/coordinator/epoch/helpers.hpp"

#include "core/probe.hpp"
#include "core/runtime/log.hpp"

namespace farsolve::job {
namespace {

// Of a worker's memory, for the x of all a job's helpers, and of all jobs'. Every reader holds them.
constexpr Index kMemoryPerSharedX = 12, kMemoryPerAllSharedX = 3;
// So little always fits.
constexpr Bytes kLeastSharedX = kMiB;
// Helpers and slabs' holders are spared reading, unless they are more than this part of the crew.
constexpr Index kCrewPerSpared = 4;

}  // namespace

Helpers::Helpers(const Services& services, Crew& crew, const pb::Job& job, const SpreadInput& matrix,
                 wire::RefineBatch common, std::set<WorkerId> slab_holders)
    : services_(services),
      crew_(crew),
      job_(job),
      matrix_(matrix),
      common_(std::move(common)),
      slab_holders_(std::move(slab_holders)) {
  pb::Job& shape = *common_.mutable_job();
  shape.set_n(job.n());
  shape.set_rhs_count(job.rhs_count());
  shape.set_dtype(job.dtype());
  shape.mutable_matrix()->set_dtype(job.matrix().dtype());
  for (WorkerId worker = 0; worker < crew.size(); ++worker) {
    for (const wire::LoadRange& loads : crew.remains()[worker].iterates())
      deputies_[decode(loads)].push_back(worker);
  }
}

Buffer Helpers::earlier_iterates(LoadRange loads) {
  return fetch_iterates(crew_.peers(), common_.epoch(), loads, deputies_[loads]);
}

template <numeric::Entry E>
void Helpers::use_deputy(numeric::RemoteSystem<E>& system, LoadRange loads, const Buffer& start) {
  std::vector<WorkerId> free = candidates();
  const Deputy deputy{crew_.peers(), common_.epoch(), take_deputy(free, crew_.self())};
  job::use_deputy(system, job_, loads, start, deputy, services_.settings);
}

template void Helpers::use_deputy(numeric::RemoteSystem<double>&, LoadRange, const Buffer&);
template void Helpers::use_deputy(numeric::RemoteSystem<numeric::Complex>&, LoadRange, const Buffer&);

// The best first. Each attempt has its own order, which mixes the sites.
std::vector<WorkerId> Helpers::candidates() const {
  const std::vector<lu::Seat> seats = crew_.seats();
  std::multimap<std::pair<bool, std::uint64_t>, WorkerId> ranked;
  for (WorkerId worker = 0; worker < crew_.size(); ++worker) {
    if (worker == crew_.self() || seats[worker].threads == 0 || crew_.is_lost(worker)) continue;
    const std::uint64_t lot = checksum(crew_.members()[worker].name, job_.attempts().rbegin()->factors());
    ranked.emplace(std::pair(slab_holders_.contains(worker), lot), worker);
  }
  std::vector<WorkerId> workers;
  for (const auto& [rank, worker] : ranked) workers.push_back(worker);
  return workers;
}

// At another site, if there is one.
std::optional<WorkerId> Helpers::take_deputy(std::vector<WorkerId>& free, WorkerId of) const {
  if (free.empty()) return std::nullopt;
  const WorkerId deputy = std::ranges::min(
      free, {}, [&](WorkerId worker) { return crew_.members()[worker].site == crew_.members()[of].site; });
  std::erase(free, deputy);
  return deputy;
}

Bytes Helpers::room_for_x() const {
  const Bytes memory = std::ranges::min(crew_.members(), {}, &Member::memory).memory;
  const auto queue = services_.jobs.queue();
  const Index jobs = queue ? std::ranges::count(queue.value(), true, &control::QueuePlace::running) : 1;
  return std::max(kLeastSharedX, memory / std::max(kMemoryPerSharedX, kMemoryPerAllSharedX * jobs));
}

std::vector<Helpers::Pair> Helpers::form_pairs(const std::deque<LoadRange>& batches) const {
  const Bytes room = room_for_x();
  std::vector<WorkerId> free = candidates();
  const Bytes batch_size =
      std::ranges::max(batches, {}, &LoadRange::count).count * job_.n() * entry_bytes(job_.dtype());
  const Index count = std::min({std::ssize(batches), ceil_div(std::ssize(free), 2), room / batch_size});
  std::vector<Pair> pairs;
  for (const WorkerId helper : std::span(free).first(count)) pairs.push_back({helper});
  free.erase(free.begin(), free.begin() + count);
  for (Pair& pair : pairs) pair.deputy = take_deputy(free, *pair.helper);
  return pairs;
}

void Helpers::spare(const std::vector<Pair>& pairs) {
  std::set<WorkerId> busy = slab_holders_;
  busy.insert(crew_.self());
  for (const Pair& pair : pairs) busy.insert(*pair.helper);
  if (std::ssize(busy) * kCrewPerSpared > crew_.size()) busy.clear();
  common_.set_parts(matrix_.readers_sparing(busy).SerializeAsString());
}

void Helpers::refine(std::deque<LoadRange> batches, const numeric::Certificate& certificate,
                     const GetLoads& get, const TakeBatch& take) {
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
      const LoadRange loads = batches.front();
      batches.pop_front();
      if (const auto refined = ask(pair, loads, get(loads))) {
        goes_on &= take(loads, *refined);
        stopped.notify();
      } else {
        batches.push_front(loads);
        pair = {pair.deputy};
      }
    }
  };
  race({[&] { for_each_index(std::ssize(pairs), std::ssize(pairs), work).value(); },
        [&] { stopped.wait([&] { return !goes_on; }); }})
      .value();
}

std::optional<RefinedBatch> Helpers::ask(const Pair& pair, LoadRange loads, const Buffer& b) {
  wire::RefineBatch request = common_;
  *request.mutable_loads() = encode(loads);
  std::vector<WorkerId>& earlier = deputies_[loads];
  assign(request.mutable_earlier_deputies(), earlier);
  if (pair.deputy) request.set_deputy(*pair.deputy), earlier.insert(earlier.begin(), *pair.deputy);
  const auto reply = crew_.call<wire::RefinedBatch>(*pair.helper, request, b);
  if (reply) return probe("solve.helper_refined_batch"), decode(reply.value());
  const Code code = reply.error().code;
  if (code != Code::unavailable && code != Code::fenced) reply.value();
  probe("solve.helper_failed");
  JobLog{job_.id(), common_.epoch()}.warn("{} did not finish its right-hand sides: {}",
                                          crew_.members()[*pair.helper].name, reply.error().message);
  return std::nullopt;
}

}  // namespace farsolve::job
