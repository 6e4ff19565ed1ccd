#pragma once

#include <optional>

#include "job/protocol/fine_layout.hpp"
#include "job/protocol/peers.hpp"

// Where the patches of a fine copy go.
namespace farsolve::job::low_rank {

struct FineSize {
  Bytes bytes = 0;
  double tolerance = 0;
  Index copies = 2;
};

// The strips of a row group were compressed in one site, so that its patches can be filled without a link
// between sites. Among few workers, it is one compressor's. The patches have no holders yet.
FineLayout lay_out_fine_copy(std::span<const lu::WorkerSlot> worker_slots, const Holders& strips,
                             FineSize size);

// Gives the patches that have none their holders, beside their strips if that site has enough workers.
void deal_patches(std::span<const lu::WorkerSlot> worker_slots, const Holders& strips, Index copies,
                  WorkerId coordinator, FineLayout& layout);

// The layout of which the workers have most patches, with those holders.
std::optional<FineLayout> surviving_fine_layout(std::span<const wire::SurvivingState> surviving,
                                                std::span<const WorkerId> with_analysis, Index blocks);
// For a worker that has the analysis, and was not heard in time for that. It becomes the last holder of each
// of its patches.
void add_late_holder(FineLayout& layout, WorkerId worker, const wire::LowRankSurvivingState& held);

}  // namespace farsolve::job::low_rank
