#include "matrix/models/model.hpp"

#include "core/probe.hpp"

namespace farsolve::matrix {

Model::Model(const ModelLauncher& launcher, ModelFiles& files, Disk& disk, const Member& self,
             pb::ComputedMatrix computed, Index n, Dtype dtype)
    : launcher_(launcher),
      files_(files),
      computed_(std::move(computed)),
      n_(n),
      dtype_(dtype),
      threads_(std::clamp<Index>(memory_for_processes(self.memory, computed_.file().size()) /
                                     std::max<Bytes>(1, computed_.process_bytes()),
                                 1, self.threads)),
      cache_(disk, computed_.ns_per_entry() / double(entry_bytes(dtype)), self.memory) {}

void Model::run(const std::function<void(Evaluator&)>& work) {
  const auto thread = threads_.acquire();
  if (idle_.empty()) {
    const Buffer file = files_.get(computed_.file());
    idle_.push_back(std::make_unique<Evaluator>(launcher_, computed_, file, n_, dtype_));
  }
  std::unique_ptr<Evaluator> evaluator = std::move(idle_.back());
  idle_.pop_back();
  const std::shared_ptr<void> give_back(nullptr, [&](void*) {
    if (!evaluator->is_interrupted()) idle_.push_back(std::move(evaluator));
  });
  offload_interruptibly(Lane::compute, *evaluator, work);
}

void Model::scan(Index part, const TileVisitor& visit) {
  const std::vector<Tile> tiles = tiles_of(n_, dtype_, part);
  const Buffer place = cache_.place_of(part, tiles[0].rows * n_ * entry_bytes(dtype_));
  if (cached_.contains(part) && cached_[part] && scan_cached(part, tiles, place, visit)) return;

  const bool caches = !place.empty() && cached_.try_emplace(part, false).second;
  const std::shared_ptr<void> unless_written(nullptr, [&](void*) {
    if (caches && !cached_[part]) cached_.erase(part);
  });
  std::uint64_t sum = 0;
  run([&](Evaluator& evaluator) {
    double* end = place.as<double>().data();
    sum = evaluator.evaluate(tiles, [&](const Tile& tile) {
      if (caches) end = std::ranges::copy(tile.numbers, end).out;
      visit(tile);
    });
  });
  if (checksums_.try_emplace(part, sum).first->second != sum)
    run([&](Evaluator& evaluator) { throw evaluator.fault_of_program(not_deterministic(n_, part)); });
  if (caches) cached_[part] = true;
}

// Returns false, and shows nothing, if the copy is damaged.
bool Model::scan_cached(Index part, std::vector<Tile> tiles, const Buffer& place, const TileVisitor& visit) {
  for (Tile& tile : tiles) {
    const Index per_column = tile.rows * numbers_per_entry(dtype_);
    tile.numbers = place.as<const double>().subspan(tile.first_col * per_column, tile.cols * per_column);
  }
  bool is_sound = false;
  run([&, sum = checksums_.at(part)](Evaluator& evaluator) {
    is_sound = evaluator.checksum_of(tiles) == sum;
    if (is_sound) std::ranges::for_each(tiles, visit);
  });
  if (is_sound) probe("model.read_cached_rows");
  return is_sound;
}

}  // namespace farsolve::matrix
