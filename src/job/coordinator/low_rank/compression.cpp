#include "job/coordinator/low_rank/compression.hpp"

#include <numeric>

#include "core/probe.hpp"
#include "scheduler/ladder.hpp"

namespace farsolve::job::low_rank {
namespace {

// Of A's entries. With more, the dense method is quicker.
constexpr double kMostEntries = 0.6;

// Gives each strip a worker, and says which strips and rows they lack.
void deal_strips(const WorkerGroup& worker_group, const RecoveredState& recovered, const Tiling& tiling,
                 wire::Compress& request) {
  const std::vector<lu::WorkerSlot> worker_slots = worker_group.worker_slots();
  std::vector<WorkerId> takers;
  for (WorkerId worker = 0; worker < worker_group.size(); ++worker) {
    if (worker_slots[worker].threads > 0) takers.push_back(worker);
  }
  std::vector<Index> dealt(worker_group.size());
  for (const auto& [strip, gatherer] : recovered.gatherers) ++dealt[gatherer.first];
  for (Index strip = 0; strip < tiling.blocks(); ++strip) {
    if (const auto held = recovered.compressors.find(strip); held != recovered.compressors.end()) {
      request.add_compressors(held->second);
      continue;
    }
    request.add_missing_strips(strip);
    if (const auto begun = recovered.gatherers.find(strip); begun != recovered.gatherers.end()) {
      const auto& [worker, gathered] = begun->second;
      validate(all_below(gathered.rows(), tiling.width(strip)), "a gathered row is in its strip");
      request.mutable_gathered()->resize(tiling.n());
      for (const Index row : gathered.rows()) (*request.mutable_gathered())[tiling.starts[strip] + row] = 1;
      request.add_compressors(worker);
      continue;
    }
    const WorkerId taker = std::ranges::min(takers, {}, [&](WorkerId worker) {
      return std::pair(double(dealt[worker] + 1) / double(worker_slots[worker].threads),
                       worker == worker_group.self());
    });
    request.add_compressors(taker);
    ++dealt[taker];
  }
}

}  // namespace

Compression::Compression(const Services& services, JobJournal& job_journal, WorkerGroup& worker_group,
                         DistributedMatrix& matrix, const RecoveredState& recovered)
    : services_(services),
      job_journal_(job_journal),
      worker_group_(worker_group),
      matrix_(matrix),
      recovered_(recovered) {}

std::optional<AttemptFailure> Compression::run(const Tiling& tiling, const Buffer& encoded_analysis,
                                               bool needed) {
  pb::Attempt& attempt = job_journal_.attempt();
  wire::Compress request;
  const bool measured = attempt.compressed_bytes() > 0;
  if (needed) deal_strips(worker_group_, recovered_, tiling, request);
  for (const WorkerId compressor : request.compressors()) holders_.push_back({compressor});
  if (measured && request.missing_strips().empty()) request.clear_compressors();
  if (measured && !request.missing_strips().empty()) probe("low_rank.compressed_strip_again");
  if (!request.gathered().empty()) probe("low_rank.kept_gathered_rows");
  if (request.compressors().empty() && std::ssize(recovered_.with_analysis) == worker_group_.size())
    return std::nullopt;

  if (!request.compressors().empty()) job_journal_.begin_activity("compressing the matrix");
  const wire::Compressed size = ask_to_compress(request, encoded_analysis);
  const double share = double(size.entries()) / double(tiling.n() * tiling.n());
  if (share > kMostEntries && scheduler::may_go_dense(job_journal_.job()))
    return AttemptFailure{"incompressible",
                          fmt::format("the compressed matrix has {:.0f}% of its entries", 100 * share)};
  if (!measured) attempt.set_compressed_bytes(size.bytes());
  return std::nullopt;
}

wire::Compressed Compression::ask_to_compress(const wire::Compress& common, const Buffer& encoded_analysis) {
  std::vector<WorkerId> workers(worker_group_.size());
  std::iota(workers.begin(), workers.end(), 0);
  const bool all_have_it = std::ssize(recovered_.with_analysis) == worker_group_.size();
  const BroadcastTree tree = matrix_.share(all_have_it ? Buffer() : encoded_analysis, workers);
  wire::Compressed all;
  worker_group_.each([&](WorkerId worker) {
    wire::Compress request = common;
    const Buffer payload = tree.address(worker, *request.mutable_shared());
    const wire::Compressed own =
        worker_group_.peers().call<wire::Compressed>(worker, request, payload)->message;
    all.set_bytes(all.bytes() + own.bytes());
    all.set_entries(all.entries() + own.entries());
  });
  return all;
}

bool Compression::survives() const {
  return !holders_.empty() && lu::each_has_one_left(holders_, worker_group_.lost());
}

}  // namespace farsolve::job::low_rank
