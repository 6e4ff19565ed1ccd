#include "tests/simulation/auditors/auditor.hpp"

#include <limits>

#include "control/etcd/keys.hpp"
#include "farsolve/control.pb.h"
#include "job/passes/input.hpp"
#include "numeric/verdict/local_system.hpp"
#include "tests/simulation/auditors/special_scales.hpp"
#include "tests/simulation/expect.hpp"

namespace farsolve::simulation {
namespace {

using control::decode;
using control::has_ended;
namespace wire = job::wire;

// Shorter than a wide-area round trip, so shorter than a step or a recovery.
constexpr Seconds kLookInterval{0.02};

bool one_extends_other(std::span<const Index> one, std::span<const Index> other) {
  const auto [in_one, in_other] = std::ranges::mismatch(one, other);
  return in_one == one.end() || in_other == other.end();
}

// The matrix's rows as they lie in the tile: each winner has changed places with the first live row.
std::vector<Index> rows_in(const lu::Shard& shard, const lu::Tile& tile) {
  std::vector<Index> rows = shard.layout.rows_of(tile.id.group);
  auto first_live = rows.begin();
  for (const Index winner : shard.log.winners(0, tile.history())) {
    const auto place = std::find(first_live, rows.end(), winner);
    if (place != rows.end()) std::iter_swap(first_live++, place);
  }
  return rows;
}

template <numeric::Entry E>
E element(const job::Factors& factors, const lu::Tile& tile, Index i, Index j) {
  if (factors.attempt.precision() == pb::FP32)
    return factors.shard.matrix<numeric::LowPrecision<E>>(tile)(i, j);
  return factors.shard.matrix<E>(tile)(i, j);
}

double shown(double x) { return x; }
std::string shown(numeric::Complex z) { return fmt::format("{}{:+}i", z.real(), z.imag()); }

}  // namespace

Auditor::Auditor(Cluster& cluster, const Scenario& scenario) : cluster_(cluster), scenario_(scenario) {}

void Auditor::on_write(const Address& writer, const control::Entry& entry) {
  if (!entry.key.starts_with(control::kJobs.prefix)) return;
  const pb::Job job = decode<pb::JobRecord>(entry).job();
  // What no client has seen may go with the old job table, and the clients watch over the rest.
  if (std::exchange(etcd_rebuilds_, cluster_.etcd_rebuilds()) != cluster_.etcd_rebuilds()) {
    jobs_.clear();
    checkpoints_.clear();
    low_rank_.forget_job_table();
    passes_.forget_job_table();
    completeness_.forget_job_table();
  }
  check_change(writer, std::exchange(jobs_[job.id()], job), job);
  passes_.on_record(job, scenario_.cut_of(job));
  completeness_.on_record(job, scenario_.cut_of(job));
  if (job.state() == pb::RUNNING && job.allocation_size() == 1 && job.allocation(0) == job.coordinator())
    lone_systems_[{job.coordinator(), job::matrix_key(job)}] = {&scenario_.system_with_matrix_of(job),
                                                                scenario_.cut_of(job)};
  if (job.state() != pb::RUNNING || job.attempts().empty()) return;
  if (const pb::Attempt& attempt = *job.attempts().rbegin(); !attempt.has_borrowed())
    systems_[attempt.factors()] = {&scenario_.system_with_entries_of(job), scenario_.cut_of(job)};
  check_checkpoint(job);
}

void Auditor::on_event(const Event& event) {
  completeness_.on_event(event);
  if (!scenario_.low_rank) return;
  low_rank_.on_event(event);
  passes_.on_event(event);
}

void Auditor::check_result(const std::string& job_id, const System& system, const Buffer& x) const {
  if (scenario_.low_rank) passes_.check_result(job_id, system, x);
}

void Auditor::check_change(const Address& writer, const pb::Job& before, const pb::Job& after) const {
  const std::string& id = after.id();
  expect(after.epoch() >= before.epoch(), "{} went back to epoch {}", id, after.epoch());
  if (after.state() == pb::DELETED || before.state() == pb::UPLOADING) return;
  // LossAuditor judges whether the id had to come free.
  if (before.has_provisional() && !has_ended(before.state()) && after.state() == pb::UPLOADING) return;
  expect(after.input_digest() == before.input_digest(), "the input of {} changed", id);
  expect(after.attempts_size() >= before.attempts_size(), "{} forgot an attempt", id);
  const bool moved_on = after.state() == pb::SOLVED || after.timing().solve_s() != before.timing().solve_s();
  if (before.state() == pb::RUNNING && moved_on)
    expect(writer == before.coordinator(), "{} wrote for {}, which {} coordinates", writer, id,
           before.coordinator());
  if (!has_ended(before.state())) return;
  expect(after.state() == before.state() && after.result_sha256() == before.result_sha256(),
         "{} had ended, and ended again in another way", id);
}

void Auditor::check_checkpoint(const pb::Job& job) {
  const auto entries = cluster_.etcd().entries(control::KeyRange::under(control::log_prefix(job.id())));
  expect(!entries.empty(), "{} has an attempt and no log", job.id());
  if (const pb::Attempt& attempt = *job.attempts().rbegin(); attempt.method() == pb::LOW_RANK)
    return low_rank_.on_record(job, *systems_.at(attempt.factors()).system, scenario_.cut_of(job), entries);
  const auto layout = decode<wire::Layout>(entries[0]);
  History winners;
  for (const control::Entry& entry : std::span(entries).subspan(1)) {
    const auto steps = decode<wire::Winners>(entry);
    expect(steps.first_step() * layout.panel_width() == std::ssize(winners),
           "the log of {} has a gap or an overlap at step {}", job.id(), steps.first_step());
    winners.insert(winners.end(), steps.rows().begin(), steps.rows().end());
  }
  const Index step = job.progress().checkpoint_step();
  const Index reported = std::min(layout.n(), step * layout.panel_width());
  expect(reported == std::ssize(winners), "{} reports checkpoint {}, and its log has {} winners", job.id(),
         step, winners.size());

  const FactorsId factors = job.attempts().rbegin()->factors();
  History& earlier = checkpoints_[{job.id(), factors}];
  expect(winners.size() >= earlier.size() && one_extends_other(winners, earlier),
         "the checkpoint of {} in epoch {} does not extend the one before", job.id(), job.epoch());
  if (winners.size() > earlier.size()) probe("audit.checkpoint");
  earlier = winners;
  check_agreement(job.epoch(), factors, winners, "the checkpoint");
}

void Auditor::check_agreement(Epoch epoch, FactorsId factors, std::span<const Index> winners,
                              std::string_view whose) {
  History& longest = histories_[{epoch, factors}];
  expect(one_extends_other(winners, longest), "epoch {} has two histories: see {}", epoch, whose);
  if (winners.size() > longest.size()) longest.assign(winners.begin(), winners.end());
}

void Auditor::watch_workers() {
  for (;; sleep_for(kLookInterval)) {
    for (const world::Node* machine : cluster_.workers()) {
      const node::Worker* worker = cluster_.process(*machine);
      if (!worker) continue;
      worker->solver().inspect([&](const job::HeldFactors& factors, Epoch epoch) {
        if (const auto* dense = dynamic_cast<const job::Factors*>(&factors))
          check_factors(machine->name(), *dense, epoch);
      });
    }
  }
}

// Only a coordinator that is its job's whole allocation may keep its log back. Its tiles are judged as any
// are.
void Auditor::note_unlogged_attempt(const std::string& worker, const job::Factors& factors) {
  const auto known = lone_systems_.find({worker, factors.matrix});
  if (known != lone_systems_.end()) systems_[factors.attempt.factors()] = known->second;
}

void Auditor::check_factors(const std::string& worker, const job::Factors& factors, Epoch epoch) {
  const lu::PanelLog& log = factors.shard.log;
  if (epoch != 0) check_agreement(epoch, factors.attempt.factors(), log.winners_since(0), worker);
  if (!systems_.contains(factors.attempt.factors())) note_unlogged_attempt(worker, factors);
  auto& judged = judged_[{worker, factors.attempt.factors()}];
  for (const auto& [id, tile] : factors.shard.tiles) {
    // A tile with no history may still be loading. What it was given shows when it has one.
    if (tile.busy || tile.history() == 0) continue;
    expect(tile.history() <= log.steps(), "a tile of {} is ahead of its log", worker);
    const TileVersion version{epoch, tile.step, tile.retired, tile.elements.data(),
                              log.fingerprint(tile.history())};
    if (std::exchange(judged[id], version) == version) continue;
    job::with_entry(factors.attempt.dtype(),
                    [&, &tile = tile]<class E>(E) { check_tile<E>(worker, factors, tile); });
  }
}

template <numeric::Entry E>
void Auditor::check_tile(const std::string& worker, const job::Factors& factors, const lu::Tile& tile) {
  const lu::Shard& shard = factors.shard;
  Replay<E>* replay = &input_of<E>(factors);
  for (Index step = 0; step < tile.step; ++step) replay = &replay->after(shard.log.winners(step));
  // A row that was retired ahead of the tile is as it was when it won.
  std::map<Index, const Replay<E>*> retired_ahead;
  Replay<E>* ahead = replay;
  for (Index step = tile.step + 1; step < tile.history(); ++step) {
    ahead = &ahead->after(shard.log.winners(step - 1));
    for (const Index winner : shard.log.winners(step)) retired_ahead[winner] = ahead;
  }
  if (!replay->is_meaningful()) return probe("audit.tile_too_sensitive_to_judge");

  probe(std::floating_point<E> ? "audit.tile" : "audit.complex_tile");
  if (tile.retired > 1) probe("audit.tile_with_rows_retired_ahead");
  const std::vector<Index> rows = rows_in(shard, tile);
  for (Index j = 0; j < shard.layout.width(tile.id.column); ++j) {
    const Index col = shard.layout.first_col(tile.id.column) + j;
    for (Index i = 0; i < std::ssize(rows); ++i) {
      const Replay<E>& judge = retired_ahead.contains(rows[i]) ? *retired_ahead[rows[i]] : *replay;
      if (!judge.is_meaningful()) continue;
      const E actual = element<E>(factors, tile, i, j), expected = judge.at(rows[i], col);
      expect(std::abs(actual - expected) <= judge.tolerance(col),
             "tile ({}, {}) of {} at step {} has {} in row {}, column {}, and its log gives {} ± {:.2g}",
             tile.id.group, tile.id.column, worker, tile.step, shown(actual), rows[i], col, shown(expected),
             judge.tolerance(col));
    }
  }
}

template <numeric::Entry E>
Replay<E>& Auditor::input_of(const job::Factors& factors) {
  const FactorsId id = factors.attempt.factors();
  auto& replays = std::get<Replays<E>>(replays_);
  if (const auto known = replays.find(id); known != replays.end()) return known->second;
  expect(systems_.contains(id), "a worker has tiles of an attempt that is in no job's record");
  const System& system = *systems_.at(id).system;
  const codec::Cut* const cut = systems_.at(id).cut;
  const numeric::RowBlock<E> rows{system.a.as<const E>().data(), system.n, system.n};
  const numeric::Matrix<E> input(system.n, system.n);
  const auto scales = special_scales(factors.attempt, rows);
  const auto scaled = scales ? numeric::scaled_matrix<E>(scales->of_stored, rows)
                             : numeric::Matrix<E>(system.scaled, system.n, system.n);
  const std::vector<Index> order = job::column_order(factors.attempt, system.n);
  for (Index j = 0; j < system.n; ++j) {
    for (Index i = 0; i < system.n; ++i) input(i, j) = scaled(cut ? member_at(cut->rows(), i) : i, order[j]);
  }
  const double roundoff = factors.attempt.precision() == pb::FP32 ? std::numeric_limits<float>::epsilon()
                                                                  : std::numeric_limits<double>::epsilon();
  return replays.try_emplace(id, input, roundoff / 2).first->second;
}

}  // namespace farsolve::simulation
