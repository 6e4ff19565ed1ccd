#pragma once

#include <map>
#include <set>

#include "codec/slabs/cut.hpp"
#include "tests/simulation/auditors/rounds_replay.hpp"
#include "tests/simulation/system.hpp"

namespace farsolve::simulation {

// Every history of one low-rank attempt, computed again in sequence from the input. A panel is right if it is
// what its column becomes under the one chain of multipliers that it names.
class LowRankReplay {
 public:
  using Panel = job::low_rank::Panel;
  using PanelId = job::low_rank::PanelId;
  using PanelDigest = job::low_rank::PanelDigest;

  // With `rounds`, the panels are those of the root that the attempt's skeleton rounds leave. The strips of a
  // `cut` may become the blocks.
  LowRankReplay(const System& system, const pb::Attempt& attempt, bool rounds = false,
                const codec::Cut* cut = nullptr);
  RoundsReplay& rounds() { return rounds_.value(); }
  // Of the rounds. The last is the origin of the panels.
  void check_link(Index number, const Buffer& link, std::string_view whose);
  const job::low_rank::Tiling& tiling() const { return *tiling_; }
  numeric::low_rank::Bands bands() const;
  bool has_strays() const { return has_strays_; }
  // Of A's entries, how many its compressed tiles keep.
  double share_of_entries() const;

  // Some worker got other tiles for this column, so its panels cannot be judged.
  void excuse(Index column) { excused_.insert(column); }
  // Multipliers that were changed on their way. Histories may pass through them.
  void admit(const job::low_rank::Multipliers& multipliers);
  void admit(const Panel& panel);
  // It is judged as soon as the chain before it is known.
  void check(const PanelId& panel, std::string_view whose);
  void check(const job::low_rank::Multipliers& multipliers, std::string_view whose);
  void check(const Panel& panel, std::string_view whose);

  // The chain that ends with `last` and follows on `before`, first to last. Empty if it has a panel that
  // cannot be judged.
  std::vector<const Panel*> between(PanelDigest before, PanelDigest last) const;
  // Whether the chains that end with these two are known to have parted.
  bool conflict(PanelDigest one, PanelDigest other) const;

 private:
  template <numeric::Scalar T>
  Panel panel_after(const std::vector<const job::low_rank::Multipliers*>& chain) const;
  std::optional<std::vector<const job::low_rank::Multipliers*>> chain_to(PanelDigest last) const;
  bool judge(const PanelId& panel, std::string_view whose);

  const Dtype dtype_;
  const job::low_rank::Accuracy accuracy_;
  std::shared_ptr<const job::low_rank::Tiling> tiling_;
  PanelDigest origin_;
  std::optional<RoundsReplay> rounds_;
  std::vector<std::vector<job::low_rank::PackedTiles>> columns_;
  std::set<Index> excused_;
  std::map<PanelDigest, job::low_rank::Multipliers> multipliers_;
  std::map<PanelDigest, Panel> panels_;
  std::map<PanelDigest, std::pair<PanelId, std::string>> waiting_;  // with who has it
  bool has_strays_ = false;
};

// Whether the sequential reference's factors, with the attempt's rounds or cross approximation, leave some
// error nearly as it is. Then refinement may fail without any fault.
bool factors_are_too_rough(const System& system, const pb::Attempt& attempt);

}  // namespace farsolve::simulation
