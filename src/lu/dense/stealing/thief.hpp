#pragma once

#include <map>
#include <optional>

#include "lu/dense/stealing/steal.hpp"

namespace farsolve::lu {

// The side of a worker that has time to spare. A tile that it has borrowed is a guest.
class Borrower {
 public:
  explicit Borrower(Workbench& bench) : bench_(bench) {}

  // An offer, a guest's share or a returned tile, which `lender` wants.
  void make(const PieceId& id, WorkerId lender);
  void take_lent_tile(const PieceId& id, const Buffer& bytes);
  void advance();

  // Where this worker's part in the tile ends, whether or not it is a guest.
  Index end_step(const Tile& tile) const;
  Bytes guest_bytes() const;

 private:
  // What a lender last asked for, and the rows that it has sent for that.
  struct Request {
    Index end_step = 0;
    std::optional<Buffer> lent;
  };
  struct Guest {
    Tile tile;
    Index first_step;  // whose winners are retired here
    Index end_step;
  };

  void make_offer(const PieceId& offer);
  void host(TileId id, const Buffer& lent, Index end_step);
  void dismiss(TileId id);

  Workbench& bench_;
  std::map<TileId, Request> requests_;
  std::map<TileId, Guest> guests_;
  Index offered_in_step_ = -1;
};

}  // namespace farsolve::lu
