#pragma once

#include "numeric/low_rank/compression/packing.hpp"
#include "numeric/low_rank/skeleton/level.hpp"

namespace farsolve::numeric::low_rank::skeleton {

// What a task tells one neighbour, or its own group: its skeleton, and the share of its Schur update that
// lies in the receiver's rows and, if the receiver's task is yet to come, in its columns.
class Piece {
 public:
  // Throws Failure unless the bytes are a piece of this level.
  Piece(const Level& level, Buffer bytes);
  // `tiles` has a row tile for each of `parts`, and then perhaps a column tile for each.
  template <Scalar T>
  static Piece pack(const Level& level, const Survivors& sender, Index to, std::span<const Part> parts,
                    std::span<const Tile<T>> tiles);

  Index from() const { return survivors_.group; }
  Index to() const { return to_; }
  const Survivors& survivors() const { return survivors_; }
  const Buffer& bytes() const { return tiles_.bytes(); }

  // The unknowns that the update touches, by ascending group. None, if it touches none of the receiver's.
  const std::vector<Part>& parts() const { return parts_; }
  // The receiver's rows among them. In a sweep, they are what it exchanges with the sender.
  std::span<const Index> rows() const;
  // To be added to A[rows(), parts()[i]], and to A[parts()[i], rows()].
  template <Scalar T>
  Tile<T> row_tile(Index i) const {
    return tiles_.unpack<T>(i);
  }
  template <Scalar T>
  Tile<T> column_tile(Index i) const {
    return tiles_.unpack<T>(std::ssize(parts_) + i);
  }

 private:
  PackedTiles tiles_;
  Survivors survivors_;
  Index to_ = 0;
  std::vector<Part> parts_;
};

// Throws Failure unless there is one piece for this group from each of the senders, in their order.
void check_senders(std::span<const Piece> pieces, std::span<const Index> senders, Index group);

}  // namespace farsolve::numeric::low_rank::skeleton
