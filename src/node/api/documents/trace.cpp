#include "node/api/documents/trace.hpp"

#include <cmath>
#include <nlohmann/json.hpp>

namespace farsolve::node {

std::string trace_document(const std::vector<job::wire::Timeline>& timelines) {
  double origin_s = HUGE_VAL;
  for (const auto& timeline : timelines) origin_s = std::min(origin_s, timeline.spans(0).start_s());
  const auto microseconds = [&](double at_s) { return std::llround((at_s - origin_s) * 1e6); };

  // One event at a time, since a tree of them all would be ten times the size of the text.
  std::string events;
  for (Index worker = 1; const auto& timeline : timelines) {
    const auto add = [&](nlohmann::json event) {
      event["pid"] = worker;
      events += (events.empty() ? "" : ",\n") + event.dump();
    };
    add({{"ph", "M"}, {"name", "process_name"}, {"args", {{"name", timeline.worker()}}}});
    add({{"ph", "M"}, {"name", "thread_name"}, {"tid", 1}, {"args", {{"name", "compute"}}}});
    add({{"ph", "M"}, {"name", "thread_name"}, {"tid", 2}, {"args", {{"name", "requests"}}}});
    for (const auto& span : timeline.spans()) {
      const auto start = microseconds(span.start_s());
      add({{"ph", "X"},
           {"name", span.name()},
           {"tid", span.track() + 1},
           {"ts", start},
           {"dur", microseconds(span.end_s()) - start},
           {"args", {{"step", span.step()}}}});
    }
    for (const auto& transfers : timeline.transfers()) {
      const double scale = 1e-6 / (transfers.end_s() - transfers.start_s());
      const auto rates = [&](double at_s, double sent, double received) {
        add({{"ph", "C"},
             {"name", "MB/s"},
             {"ts", microseconds(at_s)},
             {"args", {{"sent", sent}, {"received", received}}}});
      };
      rates(transfers.start_s(), std::round(transfers.sent() * scale),
            std::round(transfers.received() * scale));
      rates(transfers.end_s(), 0, 0);
    }
    ++worker;
  }
  return "{\"otherData\": " + nlohmann::json{{"origin_s", origin_s}}.dump() + ", \"traceEvents\": [\n" +
         events + "\n]}\n";
}

std::string binned_document(const std::vector<job::wire::Timeline>& timelines, Index bins) {
  double start_s = HUGE_VAL, end_s = -HUGE_VAL;
  for (const auto& timeline : timelines) {
    for (const auto& span : timeline.spans())
      start_s = std::min(start_s, span.start_s()), end_s = std::max(end_s, span.end_s());
  }
  const double bins_per_s = double(bins) / std::max(end_s - start_s, 1e-3);
  const auto place = [&](double at_s) {
    return std::clamp((at_s - start_s) * bins_per_s, 0.0, double(bins));
  };

  nlohmann::json workers = nlohmann::json::array();
  for (const auto& timeline : timelines) {
    std::vector<double> compute(bins), requests(bins);
    for (const auto& span : timeline.spans()) {
      std::vector<double>& shares = span.track() == job::wire::Span::COMPUTE ? compute : requests;
      const double from = place(span.start_s()), to = place(span.end_s());
      for (double at = from; at < to; at = std::floor(at) + 1)
        shares[Index(at)] += std::min(to, std::floor(at) + 1) - at;
    }
    for (auto* shares : {&compute, &requests}) {
      for (double& share : *shares) share = std::round(100 * std::min(1.0, share)) / 100;
    }
    workers.push_back({{"worker", timeline.worker()}, {"compute", compute}, {"requests", requests}});
  }
  return nlohmann::json{{"start_s", start_s}, {"end_s", end_s}, {"workers", workers}}.dump();
}

}  // namespace farsolve::node
