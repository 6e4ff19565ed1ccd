#pragma once

#include <map>
#include <optional>

#include "lu/dense/stealing/steal.hpp"

namespace farsolve::lu {

// A slow worker's side of its loans.
class Lender {
 public:
  // One of this worker's tiles, while a teammate brings it to `end_step`.
  struct Loan {
    Index end_step;
    std::map<Index, Buffer> shares;  // by step
    std::optional<Buffer> returned;
  };

  explicit Lender(Workbench& bench) : bench_(bench) {}

  void forbid_loans() { lends_ = false; }
  // An offer, a guest's share or a returned tile.
  void take(const PieceId& id, const Buffer& bytes);
  void advance();

  const std::map<TileId, Loan>& loans() const { return loans_; }
  // Null unless the tile is lent, and its borrower has sent this share.
  const Buffer* share(TileId tile, Index step) const;

 private:
  // The search for a borrower in one step.
  struct Inquiry {
    Index step = -1;
    Index asked = 0;
    Index turn = 0;
    WorkerId teammate = 0;
    std::optional<PieceId> open;
  };

  Tile* tile_to_lend(std::optional<Index> group = std::nullopt) const;
  void seek_borrower();
  void take_offer(const PieceId& offer, bool yes);
  void take_back(Tile& tile, const Loan& loan);

  Workbench& bench_;
  bool lends_ = true;
  Inquiry inquiry_;
  std::map<TileId, Loan> loans_;
};

}  // namespace farsolve::lu
