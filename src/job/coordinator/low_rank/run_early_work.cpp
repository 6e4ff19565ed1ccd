// What a low-rank run saves before it has panels, and how it accounts for the rest. Most attempts have their
// panels long before the budget for lost work is at stake, and save none of this.

#include "job/coordinator/low_rank/run.hpp"
#include "job/worker/low_rank/session.hpp"

namespace farsolve::job::low_rank {
namespace {

// Of the budget: how long an attempt works before it begins to save, and then between two looks for more.
constexpr double kLongestUnsaved = 1.0 / 3, kBetweenLooks = 1.0 / 20;
// Of the budget: how long the saves of one look may take before the work waits for them, and for how long it
// waits for a store that saves nothing.
constexpr double kLongestLag = 0.15, kLongestWait = 0.4;
constexpr Seconds kShortestLook{0.1};
constexpr Index kLeastSavesAtOnce = 4, kWorkersPerSave = 2;

// The seconds that went into `count` pieces, of which only `left` are.
double write_off(double& seconds, Index count, Index left) {
  const double lost =
      std::max(seconds, 0.0) * (count > 0 ? std::max(0.0, 1 - double(left) / double(count)) : 1);
  seconds = std::max(seconds - lost, 0.0);
  return lost;
}

Index count_left(const auto& held, const auto& saved) {
  std::set<Index> numbers;
  for (const auto& [number, workers] : held) numbers.insert(number);
  for (const wire::EarlyWork::Piece& piece : saved) numbers.insert(piece.number());
  return std::ssize(numbers);
}

}  // namespace

// A save that fails is tried again at the next look. The job goes on without it meanwhile.
void Run::save_early_work() {
  if (job_journal_.attempt().reused_factors()) return;
  const double budget_s = services_.settings.max_lost_work_s;
  for (; !finished(); sleep_for(std::max(kShortestLook, Seconds(kBetweenLooks * budget_s)))) {
    const pb::EarlyTimes& times = job_journal_.job().progress().early();
    if (encoded_analysis_.empty() ||
        times.ordering_s() + times.compressing_s() + times.rounds_s() < kLongestUnsaved * budget_s)
      continue;
    const auto saves = unsaved_early_work();
    const Index at_once = std::max(kLeastSavesAtOnce, worker_group_.size() / kWorkersPerSave);
    saving_since_ = last_saved_ = now();
    for_each_index(std::ssize(saves), at_once, [&](Index i) {
      if (finished()) return;
      if (const auto saved = capture(saves[i])) checkpoint_.add_early(saved.value()), last_saved_ = now();
    }).value();
    saving_since_.reset();
  }
}

bool Run::awaits_early_saves() const {
  const Seconds budget(services_.settings.max_lost_work_s);
  return !team_ && saving_since_ && now() - *saving_since_ > kLongestLag * budget &&
         now() - last_saved_ < kLongestWait * budget;
}

std::vector<std::function<wire::EarlyWork()>> Run::unsaved_early_work() {
  using Work = wire::EarlyWork;
  std::vector<std::function<Work()>> saves;
  const auto add = [&](Work::Piece* (Work::*place)(), PanelDigest basis, Index number,
                       std::function<pb::Blob()> save) {
    saves.push_back([=] {
      Work work;
      Work::Piece& piece = *(work.*place)();
      piece.set_basis(basis), piece.set_number(number), *piece.mutable_blob() = save();
      return work;
    });
  };
  const PanelDigest origin = origin_of(tiling());
  if (!checkpoint_.early().has_analysis()) {
    add(&Work::mutable_analysis, origin, 0, [this] {
      return save_blob(services_.store, job_journal_.job().id(), 0, encoded_analysis_, worker_group_.peers());
    });
  }
  for (const Index strip : compression_.made_strips()) {
    if (!find_saved(checkpoint_.early().strips(), origin, strip))
      add(&Work::add_strips, origin, strip, [=, this] { return compression_.save_strip(strip); });
  }
  for (const Index number : rounds_ ? rounds_->eliminated() : std::set<Index>()) {
    const PanelDigest basis = basis_of(*plan(), number, job_journal_.attempt());
    if (find_saved(checkpoint_.early().outcomes(), basis, number)) continue;
    add(&Work::add_outcomes, basis, number, [this, number, savers = rounds_->savers_of(number)] {
      return save_group(worker_group_.peers(), job_journal_.epoch(), savers, number, /*whole_outcome=*/true);
    });
  }
  for (const TaskId task : rounds_ ? merges_of(*plan()) : std::vector<TaskId>()) {
    const auto [basis, number] = name_of_merge(*plan(), task);
    if (find_saved(checkpoint_.early().merges(), basis, number)) continue;
    add(&Work::add_merges, basis, number, [this, task, hosts = rounds_->hosts_of({task.level, task.group})] {
      return save_merge(worker_group_.peers(), job_journal_.epoch(), hosts, task);
    });
  }
  return saves;
}

// All the time since the last call goes to the present stage, so each stage calls this as it ends.
// Waiting for a sender is no work. Nor is waiting for the store.
void Run::count_early_work() {
  const Seconds elapsed = now() - std::exchange(counted_until_, now());
  const double elapsed_s =
      awaits_early_saves() ? 0 : (elapsed - outage_in(elapsed, services_.settings)).count();
  if (team_ || job_journal_.attempt().reused_factors() || part_mender_.awaits_parts()) return;
  pb::EarlyTimes& times = *job_journal_.job().mutable_progress()->mutable_early();
  if (encoded_analysis_.empty()) {
    times.set_ordering_s(times.ordering_s() + elapsed_s);
  } else if (!compressed_) {
    times.set_compressing_s(times.compressing_s() + elapsed_s);
  } else {
    times.set_rounds_s(times.rounds_s() + elapsed_s);
  }
  times.set_strips(std::max(times.strips(), std::ssize(compression_.made_strips())));
  if (rounds_) times.set_tasks(std::max(times.tasks(), std::ssize(rounds_->eliminated())));
}

// Takes what a fault has destroyed out of the job's record, and returns the time that it took to make.
Seconds Run::write_off_early_work(const Fault& fault) {
  pb::EarlyTimes& times = *job_journal_.job().mutable_progress()->mutable_early();
  double ordering_s = times.ordering_s(), compressing_s = times.compressing_s(), rounds_s = times.rounds_s();
  // The recovery has that time already.
  if (fault.was_outlived)
    (rounds_s > 0 ? rounds_s : compressing_s > 0 ? compressing_s : ordering_s) -= fault.unnoticed.count();
  const wire::EarlyWork& saved = checkpoint_.early();
  const double kept_s =
      std::clamp(carried_.reply_cache.work_kept_of_ordering().count(), 0.0, std::max(ordering_s, 0.0));
  ordering_s -= kept_s;
  const double lost_s =
      write_off(ordering_s, 1, carried_.analysis || recovered_.origin != 0) +
      write_off(compressing_s, times.strips(), count_left(recovered_.strip_holders, saved.strips())) +
      write_off(rounds_s, times.tasks(), count_left(recovered_.outcomes, saved.outcomes()));
  times.set_ordering_s(kept_s + ordering_s), times.set_compressing_s(compressing_s),
      times.set_rounds_s(rounds_s);
  times.set_strips(count_left(recovered_.strip_holders, saved.strips()));
  times.set_tasks(count_left(recovered_.outcomes, saved.outcomes()));
  return Seconds(lost_s);
}

}  // namespace farsolve::job::low_rank
