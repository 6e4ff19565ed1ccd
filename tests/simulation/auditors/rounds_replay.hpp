#pragma once

#include "job/protocol/rounds_wire.hpp"
#include "numeric/low_rank/skeleton/reference.hpp"

namespace farsolve::simulation {

// An attempt's skeleton rounds, as the sequential reference computes them. What the workers send must be the
// same to the bit.
class RoundsReplay {
 public:
  // Leaves the root in `matrix`.
  RoundsReplay(const pb::Attempt& attempt, const job::low_rank::Tiling& tiling,
               numeric::low_rank::skeleton::TiledMatrix& matrix);

  job::low_rank::Tiling root() const { return levels_.back().merger.tiling(); }
  // The digest of the last link, once that has been seen.
  std::optional<job::low_rank::PanelDigest> root_origin() const;

  void check_link(Index number, const Buffer& link, std::string_view whose);
  void check_results(const job::low_rank::Need& need, const Buffer& joined, std::string_view whose);
  void check_sweep(const With<job::wire::SweepGroups>& asked, const Buffer& back,
                   std::string_view whose) const;

 private:
  const Dtype dtype_;
  std::vector<numeric::low_rank::skeleton::FinishedLevel> levels_;
  job::low_rank::Plan plan_;
  // Whoever runs a task, and whenever, each of its items has one checksum.
  std::map<std::pair<job::low_rank::TaskId, Index>, std::uint64_t> checksums_;
};

// What a holder with these factors of the request's groups replies.
Buffer swept(Dtype dtype, const job::low_rank::Plan& plan,
             std::span<const numeric::low_rank::skeleton::GroupFactors> groups,
             const With<job::wire::SweepGroups>& asked);

}  // namespace farsolve::simulation
