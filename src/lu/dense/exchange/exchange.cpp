#include "lu/dense/exchange/exchange.hpp"

#include <algorithm>

namespace farsolve::lu {
namespace {

constexpr Bytes kCacheEntryOverhead = 4 * kKiB;

}  // namespace

void Exchange::want(const PieceId& id, WorkerId by, const Buffer* held) {
  if (held) return deliver(id, *held, by);
  if (id.of_tournament() && id.step < oldest_tournament_) return;
  if (const auto known = recent_.find(id); known != recent_.end()) return deliver(id, known->second, by);

  const auto [entry, fresh] = requests_.try_emplace(id);
  auto& [source, wanters] = entry->second;
  if (std::ranges::count(wanters, by) == 0) wanters.push_back(by);
  if (!fresh) return;
  source = routes_.source(id, id.step < oldest_tournament_);
  source == routes_.self() ? events_.push_back({id, {}, by}) : outbox_.wants[source].push_back(id);
}

void Exchange::want_from(WorkerId source, const PieceId& id) {
  requests_[id] = {source, {routes_.self()}};
  outbox_.wants[source].push_back(id);
}

void Exchange::supply(const PieceId& id, const Buffer& bytes) {
  remember(id, bytes);
  if (const auto request = requests_.extract(id)) {
    for (const WorkerId to : request.mapped().wanters) deliver(id, bytes, to);
  }
}

void Exchange::ask_again(std::optional<WorkerId> source) {
  for (const auto& [id, request] : requests_) {
    if (request.source != routes_.self() && request.source == source.value_or(request.source))
      outbox_.wants[request.source].push_back(id);
  }
}

void Exchange::forget_tournaments_before(Index step) {
  oldest_tournament_ = step;
  for (const Kind kind : {Kind::proposal, Kind::site_proposal, Kind::decision}) {
    recent_.erase(recent_.lower_bound({kind, 0}), recent_.lower_bound({kind, step}));
    requests_.erase(requests_.lower_bound({kind, 0}), requests_.lower_bound({kind, step}));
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
  if (id.kind == Kind::share || id.of_steal()) return;  // only one worker is likely to ask
  if (!recent_.try_emplace(id, bytes).second || id.of_tournament()) return;
  evictable_.push_back(id);
  evictable_bytes_ += bytes.size() + kCacheEntryOverhead;
  while (evictable_bytes_ > cache_limit_) {
    evictable_bytes_ -= recent_.extract(evictable_.front()).mapped().size() + kCacheEntryOverhead;
    evictable_.pop_front();
  }
}

}  // namespace farsolve::lu
