#include "job/worker/low_rank/strip_tiles.hpp"

namespace farsolve::job::low_rank {
namespace {

// Every worker asks every other at once, so pings must be few, and the slowest holder must be passed by.
constexpr Patience kPatience{Seconds(0.2), Seconds(0.4)};
constexpr Seconds kRetryInterval{0.2};

}  // namespace

std::vector<Buffer> fetch_strip_tiles(Peers& peers, Epoch epoch, const std::vector<WorkerId>& holders,
                                      Index strip, std::span<const Index> columns) {
  wire::GetStripTiles request;
  request.set_epoch(epoch);
  request.add_strips(strip);
  assign(request.mutable_columns(), columns);
  const auto ask = [&](WorkerId holder) { return peers.call<wire::Done>(holder, request)->payload; };
  for (;; sleep_for(kRetryInterval)) {
    if (const auto joined = peers.ask_any(peers.nearest_first(holders), kPatience, ask))
      return split_buffers(joined.value(), std::ssize(columns));
  }
}

}  // namespace farsolve::job::low_rank
