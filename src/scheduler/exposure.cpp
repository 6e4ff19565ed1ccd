#include "scheduler/exposure.hpp"

#include <algorithm>
#include <cmath>

#include "scheduler/memory_model.hpp"

namespace farsolve::scheduler {
namespace {

// In FP64, with all transfers. One-core machines reach 27 billion.
constexpr double kLeastFlopsPerThread = 10e9;

// A minority, or the largest site.
Index worst_loss(const std::vector<Member>& of, Index all_workers) {
  Index worst = (all_workers - 1) / 2;
  for (const Member& worker : of) {
    const Index at_site = std::ranges::count(of, worker.site, &Member::site);
    if (at_site < all_workers) worst = std::max(worst, at_site);
  }
  return std::min(worst, std::ssize(of));
}

Seconds longest_factoring(const Problem& attempt, const std::vector<Member>& holders) {
  double flops_per_s = 0;
  for (const Member& holder : holders) flops_per_s += kLeastFlopsPerThread * double(holder.threads);
  if (attempt.precision == pb::FP32) flops_per_s *= 2;
  return Seconds(2.0 / 3 * std::pow(double(attempt.n), 3) * products_per_entry(attempt.dtype) / flops_per_s);
}

}  // namespace

bool can_hold_tiles(Bytes tiles, const std::vector<Member>& workers, Bytes Member::*disk) {
  if (workers.empty()) return false;
  const Bytes share = tiles / std::ssize(workers);
  return std::ranges::all_of(workers, [&](const Member& worker) {
    const Bytes spare = worker.memory - working_memory(share);
    return spare >= 0 && spare + worker.*disk / 2 >= share;
  });
}

std::optional<std::string> objection_to(const Problem& attempt, std::vector<Member> workers,
                                        const StoredShare& stored_share, const Settings& settings,
                                        const std::set<std::string>& rounding_otherwise) {
  const Index count = std::ssize(workers);
  Bytes disk = 0;
  for (const Member& worker : workers) disk += worker.disk_total;
  std::erase_if(workers, [&](const Member& worker) { return rounding_otherwise.contains(worker.name); });
  const Index alike = std::ssize(workers), lost = worst_loss(workers, count);
  if (alike == 0) return std::nullopt;
  const Seconds budget(settings.max_lost_work_s), work = longest_factoring(attempt, workers);
  const Bytes matrix = attempt.n * attempt.n * entry_bytes(attempt.dtype);
  const Bytes tiles = attempt.precision == pb::FP32 ? matrix / 2 : matrix;
  const auto because = [&](std::string_view how, const std::string& cause, std::string_view remedy) {
    return fmt::format(
        "this cluster is too {} to solve n = {} by the dense method: a fault could cost over {:g} s of work, "
        "since {}; {}, or raise max_lost_work_s to {:.0f}",
        how, attempt.n, budget.count(), cause, remedy, std::ceil(work.count()));
  };

  if (work * lost / alike > budget) {
    const Bytes needed = count * stored_share((attempt.model ? 0 : matrix) + tiles) + tiles / 2;
    if (needed > disk) {
      const std::string cause = fmt::format("with snapshots it needs {:.2f} GB of disk, and there are {:.2f}",
                                            double(needed) / 1e9, double(disk) / 1e9);
      return because("small", cause, "add workers or disks");
    }
  }
  std::ranges::sort(workers, {}, [](const Member& worker) { return worker.memory + worker.disk_total / 2; });
  workers.resize(alike - lost);
  if (alike == count || work <= budget || can_hold_tiles(tiles, workers, &Member::disk_total))
    return std::nullopt;
  const std::string cause =
      fmt::format("only {} of the {} workers round alike, and {} of those might be left to hold its tiles",
                  alike, count, workers.size());
  return because("mixed", cause, "make the workers' log lines \"Products use\" agree");
}

}  // namespace farsolve::scheduler
