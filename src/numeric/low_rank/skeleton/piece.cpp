#include "numeric/low_rank/skeleton/piece.hpp"

#include "numeric/low_rank/skeleton/wire.hpp"

namespace farsolve::numeric::low_rank::skeleton {

Piece::Piece(const Level& level, Buffer bytes) : tiles_(std::move(bytes)) {
  Note note = Note::decode(level, tiles_.note());
  survivors_ = std::move(note.survivors), parts_ = std::move(note.parts), to_ = note.receiver;
  const Index count = std::ssize(parts_), own = std::ssize(rows());
  const bool has_columns = level.precedes(from(), to_);
  validate((count == 0 || own > 0) && tiles_.size() == (has_columns ? 2 : 1) * count,
           "a piece has the receiver's tiles");
  for (Index i = 0; i < count; ++i) {
    check_shape(tiles_, i, own, parts_[i].size());
    if (has_columns) check_shape(tiles_, count + i, parts_[i].size(), own);
  }
}

template <Scalar T>
Piece Piece::pack(const Level& level, const Survivors& sender, Index to, std::span<const Part> parts,
                  std::span<const Tile<T>> tiles) {
  const Note note{sender, {parts.begin(), parts.end()}, to};
  // The weights magnify the rounding of a skeleton's rows, and those are few.
  Accuracy accuracy = level.options.tiles;
  if (!level.precedes(sender.group, to)) accuracy.bits = kAllBits<T>;
  return {level, PackedTiles::pack<T>(tiles, accuracy, note.encode()).bytes()};
}

std::span<const Index> Piece::rows() const {
  const auto own = std::ranges::find(parts_, to_, &Part::group);
  return own == parts_.end() ? std::span<const Index>() : own->rows;
}

void check_senders(std::span<const Piece> pieces, std::span<const Index> senders, Index group) {
  validate(std::ranges::equal(pieces, senders, {}, &Piece::from) &&
               std::ranges::count(pieces, group, &Piece::to) == std::ssize(pieces),
           "a group has the pieces that it needs");
}

#define INSTANTIATE(T)                                                                        \
  template Piece Piece::pack<T>(const Level&, const Survivors&, Index, std::span<const Part>, \
                                std::span<const Tile<T>>);
FARSOLVE_FOR_EACH_SCALAR(INSTANTIATE)

}  // namespace farsolve::numeric::low_rank::skeleton
