#include "job/protocol/timeline.hpp"

namespace farsolve::job {
namespace {

constexpr Index kMostEntries = 30'000;
constexpr double kNoGapS = 1e-3;
constexpr double kTransferIntervalS = 0.05;
constexpr Seconds kTimeout{5};

}  // namespace

void Timeline::add(wire::Span::Track track, std::string_view name, Index step, double start_s) {
  auto& spans = *recorded_.mutable_spans();
  if (!spans.empty()) {
    wire::Span& last = *spans.rbegin();
    if (last.name() == name && last.step() == step && start_s - last.end_s() < kNoGapS)
      return last.set_end_s(clock_s());
  }
  if (spans.size() == kMostEntries) return;
  wire::Span& span = *spans.Add();
  span.set_track(track);
  span.set_name(std::string(name));
  span.set_step(step);
  span.set_start_s(start_s);
  span.set_end_s(clock_s());
}

void Timeline::count_transfer(Bytes sent, Bytes received) {
  auto& transfers = *recorded_.mutable_transfers();
  if (transfers.empty() || clock_s() >= transfers.rbegin()->end_s()) {
    if (transfers.size() == kMostEntries) return;
    transfers.Add()->set_start_s(clock_s());
    transfers.rbegin()->set_end_s(clock_s() + kTransferIntervalS);
  }
  wire::Transfers& current = *transfers.rbegin();
  current.set_sent(current.sent() + sent);
  current.set_received(current.received() + received);
}

std::vector<wire::Timeline> collect_timelines(const Services& services, const std::string& job_id,
                                              Index most_workers) {
  std::vector<Member> workers = services.directory.workers();
  std::erase_if(workers, [](const Member& worker) { return !worker.live; });
  const Index sample = std::min(most_workers, std::ssize(workers));
  wire::GetTimeline request;
  request.set_job_id(job_id);
  std::vector<wire::Timeline> timelines(sample);
  for_each_index(sample, sample, [&](Index i) {
    const Member& worker = workers[i * std::ssize(workers) / sample];
    auto reply = services.rpc.call<wire::Timeline>(worker.address, request, kTimeout);
    if (reply) timelines[i] = std::move(reply->message);
    timelines[i].set_worker(fmt::format("{} ({})", worker.name, worker.site));
  }).value();
  std::erase_if(timelines, [](const wire::Timeline& timeline) { return timeline.spans().empty(); });
  return timelines;
}

}  // namespace farsolve::job
