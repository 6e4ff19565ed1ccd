#include "job/worker/low_rank/factors.hpp"

#include "core/probe.hpp"
#include "scheduler/memory_model.hpp"

namespace farsolve::job::low_rank {
namespace {

// For multipliers that wait to be used. Unpacked, and with those whose updates are put off, they take more.
constexpr Index kMemoryPerWindow = 32;
// A step is unpacked, relayed, encoded and given parity without asking for room.
constexpr Bytes kPanelsUnderWay = 6, kMemoryPerPanelsUnderWay = 6;
// Uploads and requests that hold less than this part of the memory crowd out no job.
constexpr Bytes kMemoryPerFewRequests = 32;
// The job that is due first outwaits the others, which go back to the queue and leave it their room.
constexpr Seconds kPatienceOfFirst{20}, kPatienceOfOthers{2};

}  // namespace

Bytes FineHoldings::size() const {
  Bytes size = filling;
  for (const auto& [strip, tiles] : strips) {
    for (const FineTile& tile : tiles) size += tile.bytes().size();
  }
  for (const auto& [number, patch] : patches) size += patch->size();
  return size;
}

void Factors::keep_to(PanelDigest analysis_origin, AnalysisName name, std::span<const PanelDigest> links,
                      const History& history) {
  if (analysis_origin != origin || !may_be_same(name, analysis_name)) {
    if (analysis && analysis_origin == origin) probe("low_rank.dropped_analysis_of_same_tiling");
    analysis.reset(), rounds.reset(), gathering.clear(), strips.clear(), made.clear(), fine = {};
    scaling.reset(), origin = analysis_name = 0;
  }
  if (rounds) rounds->keep_to(links);
  if (!analysis || history.origin() != ring_origin)
    ring_tiling.reset(), engine.reset(), panels.clear(), ring_origin = 0;
  if (!engine) return;
  std::erase_if(panels,
                [&](const auto& entry) { return !history.contains(PanelId::of(entry.second.lower)); });
  engine->keep_only([&](const ColumnState& column) {
    const bool same_history = history.passes_through(column.step, column.last_digest);
    if (!same_history) probe("low_rank.dropped_column_of_other_history");
    return same_history && column.number >= history.steps();
  });
}

void Factors::adopt(Buffer encoded, Analysis decoded, PanelDigest digest, AnalysisName name) {
  if (analysis && name == analysis_name) return;
  keep_to(digest, name, {}, History(0));
  encoded_analysis = std::move(encoded);
  analysis = std::make_shared<const Analysis>(std::move(decoded));
  origin = digest, analysis_name = name;
  scaling = analysis->scaling;
  rounds = {lu::skeleton::Plan(origin, analysis->tiling.starts)};
}

void Factors::begin_ring(std::shared_ptr<const Tiling> of, bool is_root, PanelDigest digest,
                         Accuracy accuracy, Bytes memory) {
  if (engine && digest == ring_origin) return;
  panels.clear();
  ring_tiling = std::move(of);
  ring_origin = digest;
  using numeric::low_rank::Bands;
  engine = Engine::create(attempt.dtype(), is_root ? Bands::of_root(ring_tiling) : Bands::whole(ring_tiling),
                          accuracy, ring_origin, memory / kMemoryPerWindow);
}

const Tiling& Factors::tiling() const {
  validate(analysis != nullptr, "a matrix is analysed before it is factored");
  return analysis->tiling;
}

Bytes Factors::memory_at_rest() const {
  Bytes size = (engine ? engine->size() : 0) + (rounds ? rounds->size() : 0);
  for (const auto& [step, panel] : panels) size += panel.size();
  for (const auto& [strip, some] : gathering) size += some->memory;
  size += fine.size();
  for (const auto& [strip, tiles] : strips) {
    for (const PackedTiles& tile : tiles) size += tile.bytes().size();
  }
  return size;
}

void Factors::charge_to(MemoryLedger& ledger) {
  ledger_ = &ledger;
  fine_account_.emplace(&ledger, Worth::dear, [this] { drop_some_of_fine_copy(); });
}

void Factors::charge(Worth worth) {
  const Bytes apart = worth == Worth::needed ? fine.size() : 0;
  needed_ = memory_at_rest() - apart;
  Bytes largest_panel = 0;
  for (const auto& [step, panel] : panels) largest_panel = std::max(largest_panel, panel.size());
  const Bytes under_way =
      solved ? 0 : std::min(kPanelsUnderWay * largest_panel, ledger_->memory() / kMemoryPerPanelsUnderWay);
  account->set_worth(worth);
  account->set_held(needed_ + (in_use ? under_way + model_bytes : 0));
  fine_account_->set_held(apart);
}

// Strips can be made again.
void Factors::drop_some_of_fine_copy() {
  if (!fine.strips.empty() || !fine.patches.empty()) {
    probe("low_rank.dropped_fine_copy");
    shortage_for_copy = shortage_with(fine.size());
    fine.strips.empty() ? fine.patches.clear() : fine.strips.clear();
  }
  fine_account_->set_held(fine.size());
}

MemoryLedger::Permit Factors::claim_room(Bytes more) {
  if (shortage != Shortage::none) return nullptr;
  const auto claim = std::make_shared<MemoryAccount>(ledger_, Worth::needed);
  if (!ledger_) return claim;
  keeper.settle();
  const auto await = [&] {
    const bool outwaits = keeper.is_due_first() && shortage_with(more) == Shortage::crowded;
    return claim->take(more, due, outwaits ? kPatienceOfFirst : kPatienceOfOthers);
  };
  // What asks for nothing must not wait behind others, since it may be about to give memory back.
  const bool fits =
      (more == 0 && claim->take(0)) || (needed_ + arriving_ + more <= ledger_->capacity() && await());
  if (!fits && shortage == Shortage::none) shortage = shortage_with(more), keeper.note_shortage();
  if (shortage != Shortage::none) return nullptr;
  arriving_ += more;
  return {claim.get(), [this, claim, more](void*) { arriving_ -= more; }};
}

bool Factors::has_spare_room(Bytes more) {
  keeper.settle();
  if (shortage == Shortage::none && (!ledger_ || fine_account_->take(more))) return true;
  shortage_for_copy = shortage != Shortage::none ? shortage : shortage_with(fine.size() + more);
  return false;
}

// Whose fault it is, if `more` does not fit. The process may take as much again as is counted, so factors
// that are smaller than that are not to blame.
Factors::Shortage Factors::shortage_with(Bytes more) const {
  const Bytes own = needed_ + arriving_ + more;
  const bool is_large = own > (ledger_->memory() - scheduler::working_memory(0)) / 2;
  const Bytes others = ledger_->held(Worth::needed) - account->held() - arriving_;
  const bool is_alone = !keeper.has_neighbours() && others < ledger_->memory() / kMemoryPerFewRequests;
  return own > ledger_->capacity() || (is_large && is_alone) ? Shortage::own : Shortage::crowded;
}

void Factors::describe(wire::FoundFactors& found) const {
  found.set_tiles(std::ssize(panels));
  found.set_steps(ring_tiling ? ring_tiling->blocks() : 0);
}

void Factors::describe(const wire::Fence& fence, wire::SurvivingState& surviving) {
  if (!analysis) return;
  iterates.describe(fence.job_id(), surviving);
  wire::LowRankSurvivingState& held = *surviving.mutable_low_rank();
  held.set_origin(origin);
  held.set_analysis_name(analysis_name);
  for (const auto& [strip, tiles] : strips) held.add_strips(strip);
  for (const auto& [strip, tiles] : fine.strips) held.add_fine_strips(strip);
  for (const auto& [strip, some] : gathering) held.add_begun_strips(strip);
  for (const auto& [number, patch] : fine.patches) held.add_patches(number);
  if (!fine.patches.empty()) *held.mutable_fine_layout() = fine.layout->encode();
  assign(held.mutable_links(), rounds->plan.digests());
  held.set_groups(rounds->plan.groups());
  for (const auto& [task, items] : rounds->results) {
    if (task.kind != lu::skeleton::Kind::elimination) continue;
    held.add_group_factors(rounds->plan.number_of({task.level, task.group}));
    if (std::ssize(items) > lu::skeleton::kFirstPiece) held.add_outcomes(*held.group_factors().rbegin());
  }
  if (!engine) return;
  held.set_ring_origin(ring_origin);
  for (const auto& [step, panel] : panels) *held.add_panels() = report_of(*ring_tiling, panel);
  for (const ColumnState& column : engine->columns()) {
    wire::ColumnState& state = *held.add_columns();
    state.set_number(column.number);
    state.set_replica(column.replica);
    state.set_step(column.step);
    state.set_last_digest(column.last_digest);
  }
}

}  // namespace farsolve::job::low_rank
