#include "matrix/models/trial.hpp"

#include "core/api/model.hpp"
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

class CpuWatch {
 public:
  explicit CpuWatch(Evaluator& evaluator) : evaluator_(evaluator) { lap_s(); }

  // Zero if the process had to be started again.
  double lap_s() {
    const Seconds before = time_;
    evaluator_.with_process([this](ModelProcess& process) { time_ = process.cpu_time(); });
    return std::max(0.0, (time_ - before).count());
  }

 private:
  Evaluator& evaluator_;
  Seconds time_{};
};

pb::ModelTrial run_twice(Evaluator& evaluator, const pb::TryModel& request) {
  Description said;
  evaluator.with_process([&](ModelProcess& process) { said = process.description(); });
  pb::ModelTrial trial;
  trial.set_n(said.n);
  trial.set_dtype(said.dtype);
  trial.set_has_points(said.has_points);
  trial.set_rhs_count(said.rhs_count);
  const Index height = computed_rows_per_part(said.n);
  validate(is_below(request.part(), ceil_div(said.n, height)), "a part is in the matrix");
  const std::vector<Tile> tiles =
      request.n() > 0 ? tiles_of(said.n, said.dtype, request.part()) : sample_of(said.n, said.dtype);
  std::vector<std::uint64_t> sums;
  for (const Tile& tile : tiles) sums.push_back(evaluator.evaluate({&tile, 1}));

  // Backwards, so that an entry which depends on the calls before it shows.
  evaluator.end_process();
  for (Index i = std::ssize(tiles) - 1; i >= 0; --i) {
    if (evaluator.evaluate({&tiles[i], 1}) != sums[i])
      throw evaluator.fault_of_program(not_deterministic(said.n, tiles[i].first_row / height));
  }
  // Only now has it touched all its pages.
  std::vector<double> ns_per_entry;
  CpuWatch watch(evaluator);
  trial.set_checksum(evaluator.evaluate(tiles, [&](const Tile& tile) {
    ns_per_entry.push_back(1e9 * watch.lap_s() / double(tile.rows * tile.cols));
  }));
  // Nearly all of a large matrix is far from the diagonal, where entries are cheapest.
  std::ranges::sort(ns_per_entry);
  trial.set_ns_per_entry(ns_per_entry[ns_per_entry.size() / 4]);
  if (request.times_rhs() && said.rhs_count > 0) {
    evaluator.rhs(0, height, said.rhs_count);
    trial.set_s_per_rhs_row(watch.lap_s() / double(height));
  }
  evaluator.with_process([&](ModelProcess& process) { trial.set_process_bytes(process.memory()); });
  return trial;
}

}  // namespace

pb::ModelTrial try_model(const ModelLauncher& launcher, const pb::TryModel& request, const Buffer& file,
                         Lane lane, std::optional<Bytes> memory) {
  try {
    Evaluator evaluator(launcher, request.model(), file, request.n(), request.dtype());
    if (memory) evaluator.hold_to(*memory);
    pb::ModelTrial trial;
    offload_interruptibly(lane, evaluator, [&](Evaluator&) { trial = run_twice(evaluator, request); });
    return trial;
  } catch (const ModelFailure& failure) {
    pb::ModelTrial trial;
    *trial.mutable_fault() = failure.fault;
    return trial;
  }
}

}  // namespace farsolve::matrix
