#pragma once

#include <map>
#include <memory>
#include <variant>

#include "job/protocol/fine_layout.hpp"
#include "job/protocol/iterate_backup.hpp"
#include "job/protocol/low_rank_wire.hpp"
#include "job/worker/session/held_factors.hpp"
#include "lu/skeleton/tasks.hpp"
#include "numeric/low_rank/fine/patch.hpp"
#include "numeric/low_rank/fine/strip.hpp"

namespace farsolve::job::low_rank {

// A strip that is being compressed.
struct Gathering {
  explicit Gathering(auto&&... arguments) : compressor(std::forward<decltype(arguments)>(arguments)...) {}

  std::variant<StripCompressor<double>, StripCompressor<numeric::Complex>> compressor;
  std::vector<Buffer> rows;  // their runs for this round, or empty until they come
  std::vector<char> worked;  // by tile, once the round has begun
  Bytes memory = 0;
};

// What a worker has of the fine copy. No job needs any of it, so it goes when memory is short.
struct FineHoldings {
  Bytes size() const;

  std::map<Index, std::vector<FineTile>> strips;  // that were compressed here, for the patches to fetch
  std::optional<FineLayout> layout;               // without its holders
  std::map<Index, std::shared_ptr<const Patch>> patches;
  Bytes filling = 0;
};

// What a worker has of one low-rank attempt.
struct Factors final : HeldFactors {
  using HeldFactors::HeldFactors;

  // Drops all that is not of this analysis, these links of skeleton rounds and this history of panels, and
  // the columns that the history has finished.
  void keep_to(PanelDigest analysis_origin, AnalysisName name, std::span<const PanelDigest> links,
               const History& history);
  // Drops everything, unless the analysis is the one that it has.
  void adopt(Buffer encoded, Analysis decoded, PanelDigest digest, AnalysisName name);
  const Tiling& tiling() const;  // throws Failure before there is an analysis
  // Has the engine and the panels be of this matrix: the compressed one, or the root of the rounds.
  void begin_ring(std::shared_ptr<const Tiling> of, bool is_root, PanelDigest digest, Accuracy accuracy,
                  Bytes memory);

  // Opens the account of the fine copy. Without a ledger there is room for everything.
  void charge_to(MemoryLedger& ledger);
  // Room for `more`, while the result lives. It waits for a while in a fiber. Null means a shortage, which
  // lasts for the epoch.
  MemoryLedger::Permit claim_room(Bytes more);
  // For the fine copy, which causes no shortage. It never waits.
  bool has_spare_room(Bytes more);

  bool complete() const override { return solved; }
  Bytes memory_at_rest() const override;
  Bytes memory_while_factoring() const override { return std::max(expected_bytes, memory_at_rest()); }
  Bytes memory_while_refining() const override { return memory_at_rest(); }
  void charge(Worth worth) override;
  void describe(wire::FoundFactors& found) const override;
  void describe(const wire::Fence& fence, wire::SurvivingState& surviving) override;

  Buffer encoded_analysis;
  std::shared_ptr<const Analysis> analysis;
  PanelDigest origin = 0;
  AnalysisName analysis_name = 0;
  std::map<Index, std::shared_ptr<Gathering>> gathering;  // by strip, until it is compressed
  std::map<Index, std::vector<PackedTiles>> strips;       // a rough tile for each column
  std::map<Index, wire::MadeStrip> made;                  // of those
  FineHoldings fine;
  std::optional<lu::skeleton::HeldRounds> rounds;  // with the analysis
  std::shared_ptr<const Tiling> ring_tiling;
  PanelDigest ring_origin = 0;
  std::unique_ptr<Engine> engine;
  std::map<Index, Panel> panels;  // that were finished here, or belong to a slab of this worker's
  KeptIterates iterates;
  Index n = 0;               // of their matrix, which a job that borrows them may have appended to
  Bytes expected_bytes = 0;  // at the most, while the strips are gathered
  bool solved = false;       // with these factors, of which only the slabs remain
  double due = 0;            // of the job that uses them
  // What their worker does for them.
  struct Keeper {
    std::function<void()> settle = [] {};  // charges all factors as they are now
    std::function<bool()> has_neighbours = [] { return false; }, is_due_first = [] { return true; };
    std::function<void()> note_shortage = [] {};
  } keeper;
  // While the store catches up, no round of a strip and no skeleton task begins.
  bool is_held_back = false;
  Signal let_go;
  enum class Shortage { none, crowded, own } shortage = Shortage::none;
  Shortage shortage_for_copy = Shortage::none;  // the latest of the epoch

 private:
  void drop_some_of_fine_copy();
  Shortage shortage_with(Bytes more) const;

  MemoryLedger* ledger_ = nullptr;
  std::optional<MemoryAccount> fine_account_;
  Bytes needed_ = 0, arriving_ = 0;  // without the fine copy: at the latest charge, and under permits
};

}  // namespace farsolve::job::low_rank
