#pragma once

#include "tests/simulation/auditors/rounds_replay.hpp"

namespace farsolve::simulation {

// Judges an attempt with skeleton rounds by its digests alone. So it still holds once some worker has been
// given other numbers, and the reference says nothing: all that an epoch saves or solves with must be what
// that epoch's links have sealed.
class SealedRounds {
 public:
  using PanelDigest = job::low_rank::PanelDigest;

  void add_link(Epoch epoch, const job::low_rank::Tiling& tiling, Index number, const Buffer& link);
  void note_results(const job::low_rank::Need& need, const Buffer& joined, std::string_view whose);
  void note_panel(const job::low_rank::PanelId& panel) { previous_[panel.digest] = panel.previous; }

  void check_sweep(Dtype dtype, const With<job::wire::SweepGroups>& asked, const Buffer& back,
                   std::string_view whose) const;
  // The epoch saves this panel of the root, or solves with it.
  void check_relied_on(Epoch epoch, PanelDigest panel, std::string_view whose);

 private:
  std::map<Epoch, job::low_rank::Plan> plans_;
  std::map<PanelDigest, Buffer> factors_;  // by their elimination's digest
  std::map<PanelDigest, PanelDigest> previous_;
  std::map<Epoch, std::vector<PanelDigest>> longest_;  // chain that it has relied on
};

}  // namespace farsolve::simulation
