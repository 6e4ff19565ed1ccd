#include "lu/dense/stealing/victim.hpp"

#include <algorithm>

#include "core/probe.hpp"
#include "core/validation.hpp"

namespace farsolve::lu {
namespace {

// In steps. A loan moves the tile twice, however long it lasts.
constexpr Index kLongestTerm = 12;
constexpr Index kShortestTerm = 5;
// A tile comes home this many steps before it is the panel.
constexpr Index kStepsAtHome = 4;
constexpr double kBacklogToLend = 3;
constexpr Index kTeammatesAsked = 4;  // in one step

Index end_of_term(const Tile& tile) {
  return std::min(tile.id.column - kStepsAtHome, tile.step + kLongestTerm);
}

Buffer header_of(const Tile& tile) {
  const Buffer header = Buffer::allocate(sizeof(LoanHeader));
  header.as<LoanHeader>()[0] = {tile.step, tile.retired};
  return header;
}

}  // namespace

void Lender::take(const PieceId& id, const Buffer& bytes) {
  if (id.kind == Kind::offer) return take_offer(id, !bytes.empty());
  const auto loan = loans_.find({id.source, id.column});
  if (loan == loans_.end()) return;
  if (id.kind == Kind::returned_tile) {
    loan->second.returned = bytes;
  } else {
    loan->second.shares[id.step] = bytes;
    bench_.exchange.supply({Kind::share, id.step, id.source, id.column}, bytes);
  }
}

void Lender::advance() {
  seek_borrower();
  for (const auto& [id, loan] : loans_) {
    Tile& tile = bench_.shard.tiles.at(id);
    const PieceId lent{Kind::lent_tile, loan.end_step, id.group, id.column};
    if (tile.busy) continue;
    if (loan.returned && bench_.shard.log.steps() >= loan.end_step) {
      take_back(tile, loan);
    } else if (bench_.exchange.wanted(lent)) {
      send_rows(bench_, tile, lent, tile.history(), header_of(tile), [] {});
    }
  }
}

const Buffer* Lender::share(TileId tile, Index step) const {
  const auto loan = loans_.find(tile);
  return loan != loans_.end() && loan->second.shares.contains(step) ? &loan->second.shares.at(step) : nullptr;
}

// The last one, so that the others stay neighbours.
Tile* Lender::tile_to_lend(std::optional<Index> group) const {
  Tile* best = nullptr;
  for (Tile* tile : bench_.active) {
    if (tile->busy || tile->id.group != group.value_or(tile->id.group) || bench_.is_guest(*tile)) continue;
    const Index end = end_of_term(*tile);
    if (end < tile->step + kShortestTerm || end <= tile->history()) continue;
    if (bench_.live_rows(*tile).count() > 0 && (!best || tile->id.column > best->id.column)) best = tile;
  }
  return best;
}

// Asks one teammate after another, until one says yes. At most one tile is lent in each step.
void Lender::seek_borrower() {
  const Index step = bench_.shard.log.steps();
  if (std::exchange(inquiry_.step, step) != step) {
    inquiry_.asked = 0;
    if (const auto unanswered = std::exchange(inquiry_.open, std::nullopt))
      bench_.exchange.cancel(*unanswered);
  }
  if (!lends_ || inquiry_.open || inquiry_.asked >= kTeammatesAsked || !bench_.has_backlog(kBacklogToLend))
    return;
  const Tile* tile = tile_to_lend();
  if (!tile) return;
  const Routes& routes = bench_.routes;
  const std::vector<WorkerId> teammates = routes.teammates(tile->id.group, step);
  if (inquiry_.asked++ >= std::ssize(teammates)) return;
  inquiry_.teammate = teammates[++inquiry_.turn % std::ssize(teammates)];
  inquiry_.open = {Kind::offer, step, tile->id.group, inquiry_.turn * routes.workers() + routes.self()};
  bench_.exchange.want_from(inquiry_.teammate, *inquiry_.open);
}

void Lender::take_offer(const PieceId& offer, bool yes) {
  if (offer != inquiry_.open) return;
  inquiry_.open.reset();
  Tile* tile = yes ? tile_to_lend(offer.source) : nullptr;
  if (!tile) return;
  inquiry_.asked = kTeammatesAsked;
  probe("lu.lent_tile");
  const Index end = end_of_term(*tile);
  const auto [group, column] = tile->id;
  loans_[tile->id] = {.end_step = end};
  std::erase(bench_.active, tile);
  bench_.inputs.release(tile->id, end - tile->step);
  bench_.exchange.want_from(inquiry_.teammate, {Kind::returned_tile, end, group, column});
  for (Index step = tile->history(); step < end; ++step)
    bench_.exchange.want_from(inquiry_.teammate, {Kind::guest_share, step, group, column});
}

void Lender::take_back(Tile& tile, const Loan& loan) {
  const Index first = tile.history(), end = loan.end_step;
  const Rows changed = bench_.rows(tile, first), won = bench_.rows(tile, first, end);
  demand(loan.returned->size() == bench_.size_of(changed), "a loan returns the rows that were lent");
  const auto largest = std::make_shared<double>();
  const auto paste = [=, this, piece = *loan.returned] {
    bench_.arithmetic.paste(piece, changed);
    *largest = bench_.arithmetic.max_abs(won);
  };
  copy_for_loan(bench_, tile, paste, [=, this, &tile] {
    tile.growth.include({.max_u = *largest});
    tile.step = end, tile.retired = 0;
    loans_.erase(tile.id);
    bench_.activate(tile, tile.id.column + 1);
    for (Index step = first; step < end; ++step) {
      bench_.exchange.cancel({Kind::guest_share, step, tile.id.group, tile.id.column});
      bench_.supply_share(tile, step);
    }
  });
}

}  // namespace farsolve::lu
