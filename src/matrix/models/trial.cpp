#include "matrix/models/trial.hpp"

#include "core/api/model.hpp"
#include "core/api/parts.hpp"
#include "core/validation.hpp"
#include "matrix/models/evaluator.hpp"

namespace farsolve::matrix {
namespace {

constexpr Index kSampledParts = 4;

// Of some parts, the tile on the diagonal, where a kernel takes other branches, and one far from it.
std::vector<Tile> sample_of(Index n, Dtype dtype) {
  const Index parts = ceil_div(n, computed_rows_per_part(n));
  std::vector<Tile> sample;
  for (Index i = 0; i < kSampledParts; ++i) {
    const std::vector<Tile> tiles = tiles_of(n, dtype, i * (parts - 1) / (kSampledParts - 1));
    const std::size_t diagonal = tiles[0].first_row / tiles[0].cols;
    sample.push_back(tiles[diagonal]);
    if (tiles.size() > 1) sample.push_back(tiles[(diagonal + tiles.size() / 2) % tiles.size()]);
  }
  return sample;
}

Buffer rhs_of(Evaluator& evaluator) {
  const Buffer b = evaluator.process().rhs();
  const Status finite = check_finite("b", 1, 0, b.as<const double>(), evaluator.process().dtype());
  if (!finite) throw evaluator.fault_of_program(fmt::format("gave a bad b: {}.", finite.error().message));
  return b;
}

With<pb::ModelTrial> run_twice(Evaluator& evaluator, const pb::TryModel& request) {
  With<pb::ModelTrial> outcome;
  pb::ModelTrial& trial = outcome.message;
  trial.set_n(evaluator.process().n());
  trial.set_dtype(evaluator.process().dtype());
  trial.set_has_points(!evaluator.process().points().empty());
  if (!is_below(request.part(), ceil_div(trial.n(), computed_rows_per_part(trial.n()))))
    throw evaluator.fault_of_program(
        fmt::format("gave n = {} in one run, and a larger n in another.", trial.n()));
  const std::vector<Tile> tiles = request.has_part() ? tiles_of(trial.n(), trial.dtype(), request.part())
                                                     : sample_of(trial.n(), trial.dtype());
  std::vector<std::optional<std::uint64_t>> sums;
  trial.set_checksum(evaluator.evaluate(tiles, [&](const Tile& tile) {
    sums.push_back(evaluator.checksum_of({&tile, 1}));
  }));
  if (request.wants_rhs()) outcome.payload = rhs_of(evaluator);

  // Backwards, so that an entry which depends on the calls before it shows.
  evaluator.stop();
  std::vector<double> ns_per_entry;
  for (Index i = std::ssize(tiles) - 1; i >= 0; --i) {
    const Seconds before = evaluator.process().time_in_fill();
    if (evaluator.evaluate({&tiles[i], 1}) != sums[i]) throw evaluator.other_bits(tiles[i]);
    const Seconds took = evaluator.process().time_in_fill() - before;
    ns_per_entry.push_back(1e9 * took.count() / double(tiles[i].rows * tiles[i].cols));
  }
  // Nearly all of a large matrix is far from the diagonal, and a pause or a page fault only adds time.
  std::ranges::sort(ns_per_entry);
  trial.set_ns_per_entry(std::max(0.0, ns_per_entry[ns_per_entry.size() / 4]));
  trial.set_process_bytes(evaluator.process().memory());
  return outcome;
}

}  // namespace

With<pb::ModelTrial> try_model(const ModelLauncher& launcher, const pb::TryModel& request,
                               const Buffer& file) {
  try {
    Evaluator evaluator(launcher, request.model(), file);
    return run_twice(evaluator, request);
  } catch (const ModelFailure& failure) {
    With<pb::ModelTrial> outcome;
    *outcome.message.mutable_fault() = failure.fault;
    return outcome;
  }
}

}  // namespace farsolve::matrix
