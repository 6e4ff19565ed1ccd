#include "job/worker/low_rank/factors.hpp"

#include "core/probe.hpp"

namespace farsolve::job::low_rank {
namespace {

// For multipliers that wait to be used. Unpacked, and with those whose updates are put off, they take more.
constexpr Index kMemoryPerWindow = 32;

}  // namespace

void Factors::keep_to(const History& history) {
  if (history.origin() != origin) {
    analysis.reset(), engine.reset(), gathering.clear(), strips.clear(), panels.clear(), origin = 0;
    return;
  }
  if (!engine) return;
  std::erase_if(panels,
                [&](const auto& entry) { return !history.contains(PanelId::of(entry.second.lower)); });
  engine->keep_only([&](const ColumnState& column) {
    const bool same_history = history.passes_through(column.step, column.last_digest);
    if (!same_history) probe("low_rank.dropped_column_of_other_history");
    return same_history && column.number >= history.steps();
  });
}

void Factors::adopt(Buffer encoded, Analysis decoded, PanelDigest digest, Bytes memory) {
  if (analysis && digest == origin) return;
  keep_to(History(digest));
  encoded_analysis = std::move(encoded);
  analysis = std::make_shared<const Analysis>(std::move(decoded));
  origin = digest;
  scaling = analysis->scaling;
  engine = Engine::create(attempt.dtype(), {analysis, &analysis->tiling}, accuracy_of(attempt), origin,
                          memory / kMemoryPerWindow);
}

const Tiling& Factors::tiling() const {
  validate(analysis != nullptr, "a matrix is analysed before it is factored");
  return analysis->tiling;
}

Bytes Factors::memory_at_rest() const {
  Bytes size = engine ? engine->size() : 0;
  for (const auto& [step, panel] : panels) size += panel.size();
  for (const auto& [strip, some] : gathering) {
    for (const Buffer& row : some.rows) size += row.size();
  }
  for (const auto& [strip, tiles] : strips) {
    for (const PackedTiles& tile : tiles) size += tile.bytes().size();
  }
  return size;
}

void Factors::describe(wire::FoundFactors& found) const {
  found.set_tiles(std::ssize(panels));
  found.set_steps(analysis ? tiling().blocks() : 0);
}

void Factors::describe(const wire::Fence& fence, wire::SurvivingState& surviving) {
  if (!analysis) return;
  iterates.describe(fence.job_id(), surviving);
  wire::LowRankSurvivingState& held = *surviving.mutable_low_rank();
  held.set_origin(origin);
  for (const auto& [strip, tiles] : strips) held.add_strips(strip);
  for (const auto& [strip, some] : gathering) {
    wire::GatheredRows& gathered = *held.add_gathered();
    gathered.set_strip(strip);
    for (Index row = 0; row < std::ssize(some.rows); ++row) {
      if (!some.rows[row].empty()) gathered.add_rows(row);
    }
  }
  for (const auto& [step, panel] : panels) *held.add_panels() = report_of(tiling(), panel);
  for (const ColumnState& column : engine->columns()) {
    wire::ColumnState& state = *held.add_columns();
    state.set_number(column.number);
    state.set_replica(column.replica);
    state.set_step(column.step);
    state.set_last_digest(column.last_digest);
  }
}

}  // namespace farsolve::job::low_rank
