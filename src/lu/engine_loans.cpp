// Speeds wander, and every step waits for the slowest worker. So one that falls behind lends a tile for some
// steps to a teammate with time to spare, which has the same multipliers anyway. What comes back is a piece
// like any other, and until then the tile stays as it was: a fault ends a loan, and loses only its
// arithmetic.
#include <algorithm>

#include "core/outside.hpp"
#include "core/probe.hpp"
#include "lu/engine.hpp"

namespace farsolve::lu {
namespace {

// In steps. A loan moves the tile twice, however long it lasts.
constexpr Index kLongestTerm = 12;
constexpr Index kShortestTerm = 5;
// A tile comes home this many steps before it is the panel.
constexpr Index kStepsAtHome = 4;
// Of the updates that a worker could do at once, in steps over all its tiles.
constexpr double kBehind = 3;
constexpr double kAhead = 0.5;
// Guests may take one of so many parts of the window.
constexpr Index kGuestPart = 2;
constexpr Index kTeammatesAsked = 4;  // in one step

// Precedes the live rows of a lent tile.
struct LoanHeader {
  Index step;
  Index retired;
};

Buffer header_of(const Tile& tile) {
  const Buffer header = Buffer::allocate(sizeof(LoanHeader));
  header.as<LoanHeader>()[0] = {tile.step, tile.retired};
  return header;
}

Index history_of_lent(const Buffer& piece) {
  const LoanHeader header = piece.as<const LoanHeader>()[0];
  return header.step + header.retired;
}

}  // namespace

// Whether the updates that wait for this worker alone amount to so many steps.
bool Engine::has_backlog(double steps) const {
  const double least = steps * std::ssize(active_);
  Index most = 0;
  for (const Tile* tile : active_) most += tile->retired;
  for (auto tile = active_.begin(); tile != active_.end() && most >= least; ++tile)
    most -= (*tile)->retired - ready_steps(**tile);
  return most > 0 && most >= least;
}

Bytes Engine::guest_bytes() const {
  Bytes bytes = 0;
  for (const auto& [id, guest] : guests_) bytes += guest.tile.elements.size();
  return bytes;
}

// The lender's side.

Index Engine::end_of_term(const Tile& tile) const {
  return std::min(tile.id.column - kStepsAtHome, tile.step + kLongestTerm);
}

// The last one, so that the others stay neighbours.
Tile* Engine::tile_to_lend(std::optional<Index> group) const {
  Tile* best = nullptr;
  for (Tile* tile : active_) {
    if (tile->busy || guests_.contains(tile->id) || tile->id.group != group.value_or(tile->id.group))
      continue;
    const Index end = end_of_term(*tile);
    if (end < tile->step + kShortestTerm || end <= tile->history()) continue;
    if (rows(*tile, tile->history()).count() > 0 && (!best || tile->id.column > best->id.column)) best = tile;
  }
  return best;
}

// Asks one teammate after another, until one says yes. At most one tile is lent in each step.
void Engine::seek_relief() {
  const Index step = shard_.log.steps();
  if (std::exchange(inquiry_.step, step) != step) {
    inquiry_.asked = 0;
    if (const auto unanswered = std::exchange(inquiry_.open, std::nullopt)) exchange_.cancel(*unanswered);
  }
  if (!lends_ || inquiry_.open || inquiry_.asked >= kTeammatesAsked || !has_backlog(kBehind)) return;
  const Tile* tile = tile_to_lend();
  if (!tile) return;
  const std::vector<WorkerId> teammates = routes_.teammates(tile->id.group, step);
  if (inquiry_.asked++ >= std::ssize(teammates)) return;
  inquiry_.teammate = teammates[++inquiry_.turn % std::ssize(teammates)];
  inquiry_.open = {Kind::offer, step, tile->id.group, inquiry_.turn * routes_.workers() + routes_.self()};
  exchange_.want_from(inquiry_.teammate, *inquiry_.open);
}

void Engine::take_offer(const PieceId& offer, bool yes) {
  if (offer != inquiry_.open) return;
  inquiry_.open.reset();
  Tile* tile = yes ? tile_to_lend(offer.source) : nullptr;
  if (!tile) return;
  inquiry_.asked = kTeammatesAsked;
  probe("lu.lent_tile");
  const Index end = end_of_term(*tile);
  const auto [group, column] = tile->id;
  loans_[tile->id] = {.end = end};
  std::erase(active_, tile);
  release_inputs(tile->id, end - tile->step);
  exchange_.want_from(inquiry_.teammate, {Kind::returned_tile, end, group, column});
  for (Index step = tile->history(); step < end; ++step)
    exchange_.want_from(inquiry_.teammate, {Kind::guest_share, step, group, column});
}

void Engine::tend_loans() {
  for (auto& [id, loan] : loans_) {
    Tile& tile = shard_.tiles.at(id);
    if (tile.busy) continue;
    if (loan.returned && shard_.log.steps() >= loan.end) {
      take_back(tile, loan);
    } else if (const PieceId piece{Kind::lent_tile, loan.end, id.group, id.column}; exchange_.wanted(piece)) {
      send_rows(tile, piece, tile.history(), header_of(tile), [] {});
    }
  }
}

void Engine::take_back(Tile& tile, const Loan& loan) {
  tile.busy = true;
  const auto largest = std::make_shared<double>();
  const auto run = [this, largest, piece = *loan.returned, changed = rows(tile, tile.history()),
                    won = rows(tile, tile.history(), loan.end)](Index) {
    arithmetic_.paste(piece, changed);
    *largest = arithmetic_.max_abs(won);
  };
  const auto finish = [this, &tile, largest, end = loan.end] {
    const Index first = tile.history();
    tile.growth.include({.max_u = *largest});
    tile.step = end, tile.retired = 0, tile.busy = false;
    loans_.erase(tile.id);
    activate(tile);
    for (Index step = first; step < end; ++step) {
      exchange_.cancel({Kind::guest_share, step, tile.id.group, tile.id.column});
      supply_share(tile, step);
    }
  };
  agenda_.add({.name = "loan", .step = tile.step, .rank = {Rank::feed_others}, .run = run, .finish = finish});
}

// The borrower's side.

bool Engine::is_lent_tile(const PieceId& id, const Buffer& bytes) const {
  if (bytes.size() < Bytes(sizeof(LoanHeader))) return false;
  const LoanHeader header = bytes.as<const LoanHeader>()[0];
  return is_below(header.step, id.step) && is_below(header.retired, Tile::kMostRetired + 1) &&
         history_of_lent(bytes) <= id.step;
}

void Engine::make_offer(const PieceId& offer) {
  const Bytes tile_bytes = layout_.elements({offer.source, 0}) * arithmetic_.scalar_bytes();
  const bool yes = offered_in_step_ < shard_.log.steps() && orders_.contains(offer.source) &&
                   kGuestPart * (guest_bytes() + tile_bytes) <= window_ && !has_backlog(kAhead);
  if (yes) offered_in_step_ = shard_.log.steps();
  exchange_.supply(offer, Buffer::copy_of(yes ? "yes" : ""));
}

void Engine::tend_guests() {
  for (auto& [id, request] : requests_) {
    const auto guest = guests_.find(id);
    if (guest != guests_.end() && guest->second.tile.busy) continue;
    if (guest == guests_.end()) {
      if (request.lent && shard_.log.steps() >= history_of_lent(*request.lent)) host(id, request);
    } else if (guest->second.end < request.end) {
      dismiss_guest(id);  // a want that was repeated too late brought it back
    } else if (Tile& tile = guest->second.tile; tile.step == request.end) {
      send_rows(tile, {Kind::returned_tile, request.end, id.group, id.column}, guest->second.first_step, {},
                [this, id = id] { dismiss_guest(id); });
    }
  }
}

void Engine::host(TileId id, Request& request) {
  const Buffer piece = *std::exchange(request.lent, std::nullopt);
  const LoanHeader header = piece.as<const LoanHeader>()[0];
  const Buffer elements = arithmetic_.allocate(layout_.elements(id));
  Tile& tile =
      (guests_[id] = {{id, elements, header.step, header.retired, true}, history_of_lent(piece), request.end})
          .tile;
  activate(tile);
  const auto run = [this, piece, live = rows(tile, tile.history())](Index) {
    arithmetic_.paste(piece.slice(sizeof(LoanHeader), piece.size() - sizeof(LoanHeader)), live);
  };
  agenda_.add({"loan", tile.step, {Rank::feed_others}, 1, run, [&tile] { tile.busy = false; }});
}

void Engine::dismiss_guest(TileId id) {
  std::erase(active_, &guests_.at(id).tile);
  release_inputs(id, layout_.steps());
  guests_.erase(id);
}

// Both sides.

// Supplies the header, and the tile's rows from those that `first_step` retires on.
void Engine::send_rows(Tile& tile, const PieceId& id, Index first_step, const Buffer& header,
                       std::function<void()> then) {
  tile.busy = true;
  const auto piece = std::make_shared<Buffer>();
  const auto run = [=, this, sent = rows(tile, first_step)](Index) {
    *piece = arithmetic_.cut(sent, header);
  };
  const auto finish = [=, this, &tile] {
    tile.busy = false;
    exchange_.supply(id, *piece);
    then();
  };
  agenda_.add({.name = "loan", .step = tile.step, .rank = {Rank::feed_others}, .run = run, .finish = finish});
}

void Engine::make_for_loan(const PieceId& id, WorkerId by) {
  const TileId tile{id.source, id.column};
  if (id.kind == Kind::offer) {
    make_offer(id);
  } else if (id.kind == Kind::returned_tile && id.step >= requests_[tile].end) {
    requests_[tile] = {id.step};
    const auto guest = guests_.find(tile);
    if (guest == guests_.end() || guest->second.end < id.step)
      exchange_.want_from(by, {Kind::lent_tile, id.step, id.source, id.column});
  } else if (id.kind == Kind::guest_share && guests_.contains(tile)) {
    const Guest& guest = guests_.at(tile);
    if (guest.first_step <= id.step && id.step < guest.tile.history()) supply_share(guest.tile, id.step);
  }
}

void Engine::take_for_loan(const PieceId& id, const Buffer& bytes) {
  const TileId tile{id.source, id.column};
  if (id.kind == Kind::offer) {
    take_offer(id, !bytes.empty());
  } else if (id.kind == Kind::lent_tile) {
    if (requests_.at(tile).end == id.step) requests_[tile].lent = bytes;
  } else if (const auto loan = loans_.find(tile); loan == loans_.end()) {
    return;
  } else if (id.kind == Kind::returned_tile) {
    loan->second.returned = bytes;
  } else {
    loan->second.shares[id.step] = bytes;
    make({Kind::share, id.step, id.source, id.column});
  }
}

}  // namespace farsolve::lu
