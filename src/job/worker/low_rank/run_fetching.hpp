#pragma once

#include "farsolve/compression.pb.h"
#include "job/protocol/low_rank_wire.hpp"
#include "job/protocol/peers.hpp"
#include "numeric/low_rank/fine/row_packer.hpp"

// How a strip's compressor comes by runs of its rows. It asks their readers, so any worker can compress any
// strip at any time, and any copy of a part will do.
namespace farsolve::job::low_rank {

struct WantedRuns {
  Epoch epoch;
  const Order& order;
  // Of each row that is wanted, by its position.
  std::map<Index, std::span<const Index>> own_tiles;
  Bytes row_size;  // about
  // Goes through the readers the other way round, so that what was read last is read first.
  bool backwards;
};

// `take` is given each row's position and its runs, perhaps twice. Returns false if some rows are missing,
// since further samples were asked of a reader of an earlier release. Throws Failure.
bool fetch_runs(Peers& peers, const Tiling& tiling, const matrix::Shape& shape,
                const wire::PlacedParts& parts, const WantedRuns& wanted,
                const std::function<void(Index position, Buffer runs)>& take);

}  // namespace farsolve::job::low_rank
