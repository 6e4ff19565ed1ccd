#include "numeric/low_rank/panel.hpp"

#include "core/digest.hpp"
#include "farsolve/numeric.pb.h"

namespace farsolve::numeric::low_rank {
namespace {

bool ascends_within(const std::vector<Index>& positions, Index first, Index end) {
  return all_between(positions, first, end) &&
         std::ranges::adjacent_find(positions, std::greater_equal{}) == positions.end();
}

void check_shape(const PackedTiles& tiles, Index i, Index rows, Index cols) {
  validate(tiles.shape(i).rows == rows && tiles.shape(i).cols == cols, "a panel's tiles fit the tiling");
}

}  // namespace

Pivots Pivots::decode(const Tiling& tiling, const std::string& bytes) {
  pb::Pivots message;
  validate(message.ParseFromString(bytes) && is_below(message.step(), tiling.blocks()), "a panel has a step");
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

std::string Pivots::encode() const {
  pb::Pivots message;
  message.set_step(int(step));
  message.mutable_losers()->Assign(losers.begin(), losers.end());
  message.mutable_winners()->Assign(winners.begin(), winners.end());
  message.mutable_displaced()->Assign(displaced.begin(), displaced.end());
  message.set_previous_digest(previous_digest);
  message.set_max_u(max_u);
  message.set_max_multiplier(max_multiplier);
  message.set_zero_pivot(zero_pivot);
  message.set_usual_pivot(usual_pivot);
  return message.SerializeAsString();
}

bool Pivots::swaps_as(const Pivots& other) const {
  return losers == other.losers && winners == other.winners && displaced == other.displaced;
}

void check_multipliers(const Tiling& tiling, const Pivots& pivots, const PackedTiles& tiles, Index first) {
  for (Index i = 0; i < tiles.size(); ++i) {
    check_shape(tiles, i,
                first + i == 0 ? std::ssize(pivots.displaced) : tiling.width(pivots.step + first + i),
                tiling.width(pivots.step));
  }
}

PanelDigest origin_of(const Tiling& tiling) { return checksum(tiling.encode().view()); }

Multipliers::Multipliers(const Tiling& tiling, Buffer bytes)
    : tiles_(std::move(bytes)),
      pivots_(Pivots::decode(tiling, tiles_.note())),
      digest_(checksum(tiles_.bytes().view())) {
  validate(tiles_.size() == tiling.blocks() - pivots_.step, "a panel has a tile for each block below it");
  check_multipliers(tiling, pivots_, tiles_, 0);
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

}  // namespace farsolve::numeric::low_rank
