#include "job/worker/low_rank/panel_fetcher.hpp"

#include "core/probe.hpp"
#include "job/protocol/hedged_call.hpp"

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
  // A source that has dropped the step shows that it is no longer on its way, so the others need wait only
  // for those before them.
  std::set<Index> gone;
  Signal went;
  const auto await_turn = [&](Index i, Seconds hop) {
    const Instant from = now();
    const auto due = [&] {
      const double hops = std::max(0.0, sources[i].hedge_delay - head_start);
      const auto before = double(i - std::distance(gone.begin(), gone.lower_bound(i)));
      return from + (gone.empty() ? hops : std::min(hops, before)) * hop;
    };
    while (now() < due())
      went.wait_for(due() - now(), [&, known = gone.size()] { return gone.size() > known; });
  };
  const auto ask = [&](Index i) {
    if (sources[i].hedge_delay - head_start > 1)
      went.wait_for(kBeforeFarSources, [&] { return !gone.empty(); });
    const bool at_once = i == 0 && trusted == sources.begin();
    const Result<Buffer> bytes = capture([&] {
      if (!at_once) await_turn(i, hop_time(await_size(request, sources[i].worker)));
      return peers_.call<wire::PanelSize>(sources[i].worker, request)->payload;
    });
    if (!bytes && bytes.error().code == Code::not_found) gone.insert(i), went.notify();
    bytes.value();
    if (i > 0) probe("low_rank.passed_by_a_source");
    for (Index passed = 0; passed < i; ++passed) late_.insert(sources[passed].worker);
    late_.erase(sources[i].worker);
    return bytes.value();
  };
  if (sources.empty()) return error(Code::not_found, "no worker has it");
  std::vector<Way> ways;
  for (Index i = 0; i < std::ssize(sources); ++i)
    ways.push_back({std::nullopt, kAtOnce, std::bind_front(ask, i)});
  return hedged_call(peers_, std::move(ways));
}

Bytes PanelFetcher::await_size(wire::GetPanel request, WorkerId source) {
  request.set_only_size(true);
  const Bytes size = peers_.call<wire::PanelSize>(source, request)->message.size();
  late_.erase(source);
  return std::clamp<Bytes>(size, 0, kGiB);
}

}  // namespace farsolve::job::low_rank
