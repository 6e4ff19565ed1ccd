#include "lu/dense/stealing/thief.hpp"

#include <utility>

#include "core/validation.hpp"

namespace farsolve::lu {
namespace {

constexpr double kBacklogToRefuse = 0.5;
// Guests may take one of so many parts of the window.
constexpr Index kGuestPart = 2;

}  // namespace

void Borrower::make(const PieceId& id, WorkerId lender) {
  if (id.kind == Kind::offer) return make_offer(id);
  const TileId tile{id.source, id.column};
  const auto guest = guests_.find(tile);
  if (id.kind == Kind::returned_tile && id.step >= requests_[tile].end_step) {
    requests_[tile] = {id.step};
    if (guest == guests_.end() || guest->second.end_step < id.step)
      bench_.exchange.want_from(lender, {Kind::lent_tile, id.step, id.source, id.column});
  } else if (id.kind == Kind::guest_share && guest != guests_.end()) {
    if (guest->second.first_step <= id.step && id.step < guest->second.tile.history())
      bench_.supply_share(guest->second.tile, id.step);
  }
}

void Borrower::take_lent_tile(const PieceId& id, const Buffer& bytes) {
  Request& request = requests_.at({id.source, id.column});
  if (request.end_step == id.step) request.lent = bytes;
}

void Borrower::advance() {
  for (auto& [id, request] : requests_) {
    const auto guest = guests_.find(id);
    if (guest != guests_.end() && guest->second.tile.busy) continue;
    if (guest == guests_.end()) {
      if (request.lent && bench_.shard.log.steps() >= LoanHeader::of(*request.lent).history())
        host(id, *std::exchange(request.lent, std::nullopt), request.end_step);
    } else if (guest->second.end_step < request.end_step) {
      dismiss(id);  // a want that was repeated too late brought it back
    } else if (Tile& tile = guest->second.tile; tile.step == request.end_step) {
      send_rows(bench_, tile, {Kind::returned_tile, tile.step, id.group, id.column}, guest->second.first_step,
                {}, [this, id = id] { dismiss(id); });
    }
  }
}

Index Borrower::end_step(const Tile& tile) const {
  const auto guest = guests_.find(tile.id);
  return guest == guests_.end() ? tile.id.column + 1 : guest->second.end_step;
}

Bytes Borrower::guest_bytes() const {
  Bytes bytes = 0;
  for (const auto& [id, guest] : guests_) bytes += guest.tile.elements.size();
  return bytes;
}

void Borrower::make_offer(const PieceId& offer) {
  const Index step = bench_.shard.log.steps();
  const Bytes tile_bytes = bench_.layout.elements({offer.source, 0}) * bench_.arithmetic.scalar_bytes();
  const bool yes = offered_in_step_ < step && bench_.orders.contains(offer.source) &&
                   kGuestPart * (guest_bytes() + tile_bytes) <= bench_.window &&
                   !bench_.has_backlog(kBacklogToRefuse);
  if (yes) offered_in_step_ = step;
  bench_.exchange.supply(offer, Buffer::copy_of(yes ? "yes" : ""));
}

void Borrower::host(TileId id, const Buffer& lent, Index end_step) {
  const LoanHeader header = LoanHeader::of(lent);
  const Tile arrival{id, bench_.arithmetic.allocate(bench_.layout.elements(id)), header.step, header.retired};
  const Rows live = bench_.live_rows(arrival);
  const Buffer rows = lent.slice(sizeof header, lent.size() - sizeof header);
  demand(rows.size() == bench_.size_of(live), "a loan moves all of the live rows");
  Tile& tile = (guests_[id] = {arrival, header.history(), end_step}).tile;
  bench_.activate(tile, end_step);
  const auto paste = [=, this] { bench_.arithmetic.paste(rows, live); };
  copy_for_loan(bench_, tile, paste, [] {});
}

void Borrower::dismiss(TileId id) {
  std::erase(bench_.active, &guests_.at(id).tile);
  bench_.inputs.release(id, bench_.layout.steps());
  guests_.erase(id);
}

}  // namespace farsolve::lu
