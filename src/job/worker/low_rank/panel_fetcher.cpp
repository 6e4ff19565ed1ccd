#include "job/worker/low_rank/panel_fetcher.hpp"

#include "core/probe.hpp"
#include "job/passes/hedged_request.hpp"

namespace farsolve::job::low_rank {
namespace {

// Well above a healthy hop, since asking a second source doubles the bytes, and well below a pause.
Seconds hop_time(Bytes size) { return Seconds(0.12 + double(size) / 40e6); }
// Most bands have come by then, so that few sources are asked about each.
constexpr Seconds kBeforeFarSources{0.2};

}  // namespace

Result<Buffer> PanelFetcher::fetch(const wire::GetPanel& request, std::vector<Source> sources) {
  std::erase_if(sources, [this](const Source& source) { return lost_.contains(source.worker); });
  const auto trusted =
      std::ranges::find_if(sources, [this](const Source& source) { return !late_.contains(source.worker); });
  const double head_start =
      trusted == sources.end() ? sources.empty() ? 0 : sources.back().hedge_delay : trusted->hedge_delay;
  return hedged_request(std::ssize(sources), Seconds(0), [&](Index i) {
    const bool at_once = i == 0 && trusted == sources.begin();
    const double hedge_delay = std::max(0.0, sources[i].hedge_delay - head_start);
    const Buffer bytes =
        fetch_from(request, sources[i].worker, at_once ? std::nullopt : std::optional(hedge_delay));
    if (i > 0) probe("low_rank.passed_by_a_source");
    for (Index passed = 0; passed < i; ++passed) late_.insert(sources[passed].worker);
    late_.erase(sources[i].worker);
    return bytes;
  });
}

// With a hedge delay, it first waits for the source to have the panel, and then for that many hops.
Buffer PanelFetcher::fetch_from(wire::GetPanel request, WorkerId source, std::optional<double> hedge_delay) {
  if (hedge_delay) {
    if (*hedge_delay > 1) sleep_for(kBeforeFarSources);
    request.set_only_size(true);
    const Bytes size = peers_.call<wire::PanelSize>(source, request)->message.size();
    late_.erase(source);
    if (*hedge_delay > 0) sleep_for(*hedge_delay * hop_time(std::clamp<Bytes>(size, 0, kGiB)));
    request.set_only_size(false);
  }
  return peers_.call<wire::PanelSize>(source, request)->payload;
}

}  // namespace farsolve::job::low_rank
