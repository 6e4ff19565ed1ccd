#include "numeric/low_rank/panel.hpp"

#include "core/digest.hpp"
#include "farsolve/numeric.pb.h"

namespace farsolve::numeric::low_rank {
namespace {

bool ascends_within(const std::vector<Index>& positions, Index first, Index end) {
  return all_between(positions, first, end) &&
         std::ranges::adjacent_find(positions, std::greater_equal{}) == positions.end();
}

Pivots parse_pivots(const Tiling& tiling, const std::string& note) {
  pb::Pivots message;
  validate(message.ParseFromString(note) && is_below(message.step(), tiling.blocks()), "a panel has a step");
  const Pivots pivots{message.step(),
                      {message.losers().begin(), message.losers().end()},
                      {message.winners().begin(), message.winners().end()},
                      {message.displaced().begin(), message.displaced().end()},
                      message.previous_digest(),
                      message.max_u(),
                      message.max_multiplier(),
                      message.zero_pivot(),
                      message.usual_pivot()};
  const Index first = tiling.starts[pivots.step], below = tiling.starts[pivots.step + 1];
  validate(pivots.losers.size() == pivots.winners.size() && ascends_within(pivots.losers, first, below) &&
               ascends_within(pivots.winners, below, tiling.n()) &&
               ascends_within(pivots.displaced, below, tiling.n()),
           "a step swaps rows of its block with rows below");
  return pivots;
}

void check_shape(const PackedTiles& tiles, Index i, Index rows, Index cols) {
  validate(tiles.shape(i).rows == rows && tiles.shape(i).cols == cols, "a panel's tiles fit the tiling");
}

}  // namespace

PanelDigest origin_of(const Tiling& tiling) { return checksum(tiling.encode().view()); }

Multipliers::Multipliers(const Tiling& tiling, Buffer bytes)
    : tiles_(std::move(bytes)),
      pivots_(parse_pivots(tiling, tiles_.note())),
      digest_(checksum(tiles_.bytes().view())) {
  const Index step = pivots_.step, width = tiling.width(step);
  validate(tiles_.size() == tiling.blocks() - step, "a panel has a tile for each block below it");
  check_shape(tiles_, 0, std::ssize(pivots_.displaced), width);
  for (Index i = 1; i < tiles_.size(); ++i) check_shape(tiles_, i, tiling.width(step + i), width);
}

template <Scalar T>
Multipliers Multipliers::pack(const Tiling& tiling, const Pivots& pivots, std::span<const Tile<T>> tiles,
                              Accuracy accuracy) {
  pb::Pivots message;
  message.set_step(int(pivots.step));
  message.mutable_losers()->Assign(pivots.losers.begin(), pivots.losers.end());
  message.mutable_winners()->Assign(pivots.winners.begin(), pivots.winners.end());
  message.mutable_displaced()->Assign(pivots.displaced.begin(), pivots.displaced.end());
  message.set_previous_digest(pivots.previous_digest);
  message.set_max_u(pivots.max_u);
  message.set_max_multiplier(pivots.max_multiplier);
  message.set_zero_pivot(pivots.zero_pivot);
  message.set_usual_pivot(pivots.usual_pivot);
  return {tiling, PackedTiles::pack<T>(tiles, accuracy, message.SerializeAsString()).bytes()};
}

Buffer Panel::encode() const {
  return join_buffers(std::array{lower.bytes(), upper.bytes(), inverse.bytes()});
}

Panel Panel::decode(const Tiling& tiling, const Buffer& bytes) {
  const std::vector<Buffer> pieces = split_buffers(bytes, 3);
  const Panel panel{{tiling, pieces[0]}, PackedTiles(pieces[1]), PackedTiles(pieces[2])};
  const Index width = tiling.width(panel.step());
  validate(panel.upper.size() == panel.step() && panel.inverse.size() == 1,
           "a panel has a tile for each block above it");
  for (Index i = 0; i < panel.step(); ++i) check_shape(panel.upper, i, tiling.width(i), width);
  check_shape(panel.inverse, 0, width, width);
  return panel;
}

#define INSTANTIATE(T) \
  template Multipliers Multipliers::pack<T>(const Tiling&, const Pivots&, std::span<const Tile<T>>, Accuracy);
FARSOLVE_FOR_EACH_SCALAR(INSTANTIATE)

}  // namespace farsolve::numeric::low_rank
