#include "lu/exchange.hpp"

#include <algorithm>

namespace farsolve::lu {
namespace {

constexpr Bytes kCacheEntryOverhead = 4 * kKiB;

}  // namespace

void Exchange::want(const PieceId& id, WorkerId by) {
  if (id.of_tournament() && id.step < oldest_tournament_) return;
  if (const auto known = recent_.find(id); known != recent_.end()) return deliver(id, known->second, by);

  const auto [entry, fresh] = wanters_.try_emplace(id);
  if (std::ranges::count(entry->second, by) == 0) entry->second.push_back(by);
  if (!fresh) return;
  const WorkerId source = routes_.source(id);
  source == routes_.self() ? events_.push_back({id}) : outbox_.wants[source].push_back(id);
}

void Exchange::supply(const PieceId& id, const Buffer& bytes) {
  remember(id, bytes);
  auto entry = wanters_.extract(id);
  if (!entry) return;
  if (id.kind == Kind::multipliers) {
    std::ranges::sort(entry.mapped(), {},
                      [&](WorkerId to) { return routes_.steps_until_panel(to, id.source, id.step); });
  }
  for (const WorkerId to : entry.mapped()) deliver(id, bytes, to);
}

void Exchange::ask_again(std::optional<WorkerId> source) {
  for (const auto& [id, wanters] : wanters_) {
    const WorkerId asked = routes_.source(id);
    if (asked != routes_.self() && asked == source.value_or(asked)) outbox_.wants[asked].push_back(id);
  }
}

void Exchange::forget_tournaments_before(Index step) {
  oldest_tournament_ = step;
  for (const Kind kind : {Kind::proposal, Kind::site_proposal, Kind::decision}) {
    recent_.erase(recent_.lower_bound({kind, 0}), recent_.lower_bound({kind, step}));
    wanters_.erase(wanters_.lower_bound({kind, 0}), wanters_.lower_bound({kind, step}));
  }
}

Exchange::Event Exchange::next_event() {
  Event event = events_.front();
  events_.pop_front();
  return event;
}

void Exchange::deliver(const PieceId& id, const Buffer& bytes, WorkerId to) {
  to == routes_.self() ? events_.push_back({id, bytes}) : outbox_.deliveries.push_back({to, id, bytes});
}

void Exchange::remember(const PieceId& id, const Buffer& bytes) {
  if (id.kind == Kind::share) return;  // as cheap to cut from its tile again
  if (!recent_.try_emplace(id, bytes).second || id.of_tournament()) return;
  evictable_.push_back(id);
  evictable_bytes_ += bytes.size() + kCacheEntryOverhead;
  while (evictable_bytes_ > cache_limit_) {
    evictable_bytes_ -= recent_.extract(evictable_.front()).mapped().size() + kCacheEntryOverhead;
    evictable_.pop_front();
  }
}

}  // namespace farsolve::lu
