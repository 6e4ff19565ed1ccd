#include "lu/dense/exchange/routes.hpp"

#include <algorithm>
#include <map>
#include <set>

#include "core/error.hpp"

namespace farsolve::lu {
namespace {

// Spreads a duty over candidates without falling into step with the cyclic placement.
template <class T>
T pick(const std::vector<T>& candidates, Index key) {
  return candidates[(std::uint64_t(key) * 0x9e3779b97f4a7c15 >> 32) * candidates.size() >> 32];
}

}  // namespace

Routes::Routes(const Layout& layout, Placement placement, WorkerId self, Index adopted_steps)
    : layout_(layout), placement_(std::move(placement)), self_(self), adopted_steps_(adopted_steps) {}

WorkerId Routes::source(const PieceId& piece, bool late) const {
  switch (piece.kind) {
    case Kind::proposal:
      return holder(piece.source, piece.step);
    case Kind::site_proposal:
      return relay(piece.source, piece.step).value();
    case Kind::decision:
    case Kind::winners:
      return through(relay(site(self_), piece.step), decider(piece.step));
    case Kind::share:
      return holder(piece.source, piece.column);
    case Kind::pivot_rows:
      return relay(site(self_), piece.column).value();
    case Kind::multipliers:
      if (piece.step < adopted_steps_) return upstream_in_replay(piece.source, piece.step);
      return upstream(piece.source, piece.step, late);
    case Kind::offer:
    case Kind::stolen_tile:
    case Kind::thief_share:
    case Kind::returned_tile:
      return self_;  // whoever asks for these knows whom to ask
  }
  broken_invariant("every piece has a route", std::source_location::current());
}

std::vector<WorkerId> Routes::teammates(Index group, Index step) const {
  std::set<WorkerId> found;
  for (Index column = step + 1; column < layout_.steps(); ++column) {
    const WorkerId other = holder(group, column);
    if (other != self_ && site(other) == site(self_)) found.insert(other);
  }
  return {found.begin(), found.end()};
}

std::vector<PieceId> Routes::ingredients(const PieceId& piece) const {
  std::vector<PieceId> result;
  if (piece.kind == Kind::site_proposal) {
    for (const Index group : groups_at(piece.source, piece.step))
      result.push_back({Kind::proposal, piece.step, group});
  } else if (piece.kind == Kind::decision) {
    for (const SiteId at : panel_sites(piece.step)) result.push_back({Kind::site_proposal, piece.step, at});
  } else if (piece.kind == Kind::pivot_rows) {
    for (Index group = 0; group < layout_.groups(); ++group) {
      result.push_back({Kind::share, piece.step, group, piece.column});
    }
  }
  return result;
}

PieceId Routes::product(const PieceId& ingredient) const {
  if (ingredient.kind == Kind::proposal) return {Kind::site_proposal, ingredient.step, site(self_)};
  if (ingredient.kind == Kind::site_proposal) return {Kind::decision, ingredient.step};
  return {Kind::pivot_rows, ingredient.step, 0, ingredient.column};
}

// Multipliers flow down a chain of a site's workers, in the order in which their tiles become the panel.
// Each then sends every stripe once, and the one on the critical path gets the origin's whole link.
WorkerId Routes::upstream(Index group, Index step, bool late) const {
  const WorkerId origin = holder(group, step);
  if (origin == self_ || (late && site(origin) == site(self_))) return origin;
  std::vector<WorkerId> chain{origin};
  for (Index column = step + 1; column < layout_.steps() && holder(group, column) != self_; ++column) {
    const WorkerId next = holder(group, column);
    if (site(next) == site(self_) && std::ranges::count(chain, next) == 0) chain.push_back(next);
  }
  return late && chain.size() > 1 ? chain[1] : chain.back();
}

// In a replay, only the workers whose tiles have yet to take the step form the chains. They may be in any
// site, so the chains' first workers form one too: nobody sends a stripe more than twice (journal/0301).
WorkerId Routes::upstream_in_replay(Index group, Index step) const {
  const WorkerId origin = holder(group, step);
  WorkerId last_head = origin;
  std::set<WorkerId> seen{origin};
  std::map<SiteId, WorkerId> tails{{site(origin), origin}};
  for (Index column = step + 1; column < layout_.steps() && origin != self_; ++column) {
    const WorkerId next = holder(group, column);
    if (placement_.first_steps.at(layout_.number({group, column})) > step) continue;
    if (next == self_) break;
    if (seen.insert(next).second && tails.insert_or_assign(site(next), next).second) last_head = next;
  }
  return tails.contains(site(self_)) ? tails.at(site(self_)) : last_head;
}

std::vector<Index> Routes::groups_at(SiteId at, Index column) const {
  std::vector<Index> groups;
  for (Index group = 0; group < layout_.groups(); ++group) {
    if (site(holder(group, column)) == at) groups.push_back(group);
  }
  return groups;
}

std::vector<SiteId> Routes::panel_sites(Index step) const {
  std::set<SiteId> sites;
  for (Index group = 0; group < layout_.groups(); ++group) sites.insert(site(holder(group, step)));
  return {sites.begin(), sites.end()};
}

std::optional<WorkerId> Routes::relay(SiteId at, Index column) const {
  const auto groups = groups_at(at, column);
  if (groups.empty()) return std::nullopt;
  return holder(pick(groups, column), column);
}

// One worker decides, because two processors need not round alike.
WorkerId Routes::decider(Index step) const { return relay(pick(panel_sites(step), step), step).value(); }

WorkerId Routes::through(std::optional<WorkerId> relay, WorkerId origin) const {
  return site(origin) == site(self_) || !relay || *relay == self_ ? origin : *relay;
}

}  // namespace farsolve::lu
