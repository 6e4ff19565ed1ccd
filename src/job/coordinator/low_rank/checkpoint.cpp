#include "job/coordinator/low_rank/checkpoint.hpp"

#include "job/worker/low_rank/session.hpp"

namespace farsolve::job::low_rank {
namespace {

constexpr Index kSavesAtOnce = 16;
// A save mostly waits, for the slowest of many disks, and all must end before the job does.
constexpr Index kWorkersPerGroupSave = 4;
constexpr Seconds kRetryInterval{1};

// Those that hold no column, slab or shelf, if there are enough of them.
std::vector<WorkerId> savers_in(const WorkerGroup& worker_group, const Team& team) {
  std::vector<bool> busy(worker_group.size());
  for (Index column = team.finished; column < std::ssize(team.holders); ++column) {
    for (const WorkerId holder : team.holders[column]) {
      if (holder != kNobody) busy[holder] = true;
    }
  }
  for (const Slab& slab : team.slabs) {
    for (const WorkerId holder : slab.holders) busy[holder] = true;
  }
  for (const std::vector<WorkerId>& holders : team.shelves) {
    for (const WorkerId holder : holders) busy[holder] = true;
  }
  std::vector<WorkerId> idle;
  for (WorkerId worker = 0; worker < worker_group.size(); ++worker) {
    if (!busy[worker]) idle.push_back(worker);
  }
  return std::ssize(idle) >= kSavesAtOnce / 2 ? idle : std::vector<WorkerId>();
}

// Without idle workers, one of the panel's own holders saves it.
WorkerId saver_of(Index step, std::vector<WorkerId> savers, const Team& team,
                  const WorkerGroup& worker_group) {
  const auto is_absent = [&](WorkerId worker) { return worker == kNobody || worker_group.is_lost(worker); };
  std::erase_if(savers, is_absent);
  if (savers.empty()) savers = team.holders[step];
  std::erase_if(savers, is_absent);
  return savers.empty() ? worker_group.self() : savers[step % savers.size()];
}

}  // namespace

Checkpoint::Checkpoint(const Services& services, JobJournal& job_journal, WorkerGroup& worker_group)
    : services_(services), job_journal_(job_journal), worker_group_(worker_group) {
  if (job_journal.attempt().reused_factors() && job_journal.attempt().has_saved_factors()) {
    // They are only a cache, and the workers may still have them in memory.
    const auto bytes = services.store.get_blob(job_journal.attempt().saved_factors());
    wire::LowRankEntry all;
    if (bytes && all.ParseFromArray(bytes->data(), int(bytes->size()))) add(all);
    if (head_.has_analysis()) return;
  }
  for (Index i = 1; i < job_journal.entries(); ++i) {
    const auto entry = job_journal.entry<wire::LowRankEntry>(i);
    add(entry), early_.MergeFrom(entry.early());
  }
}

void Checkpoint::add(const wire::LowRankEntry& entry) {
  if (entry.has_analysis()) head_ = entry, head_.clear_panels(), head_.clear_early();
  for (const wire::SavedPanel& panel : entry.panels()) {
    validate(head_.has_analysis() && panel.report().step() == steps(), "the log has no gaps");
    panels_.push_back(panel);
  }
}

// The job goes on without a checkpoint while the store cannot take one.
template <class Put>
auto Checkpoint::until_saved(const Put& put) {
  for (;; sleep_for(kRetryInterval)) {
    const auto saved = capture(put);
    failing_ = !saved;
    if (saved) return saved.value();
  }
}

pb::Blob Checkpoint::save(const Buffer& bytes) {
  return until_saved(
      [&] { return save_blob(services_.store, job_journal_.job().id(), 0, bytes, worker_group_.peers()); });
}

void Checkpoint::save_head(const Head& head) {
  if (head_.has_analysis()) return;
  wire::LowRankEntry entry;
  entry.set_origin(head.origin);
  const auto save_rounds = [&] {
    if (!head.rounds) return;
    std::vector<pb::Blob> groups(head.rounds->groups());
    const Index at_once = std::max(kSavesAtOnce, worker_group_.size() / kWorkersPerGroupSave);
    for_each_index(std::ssize(groups), at_once, [&](Index number) {
      groups[number] = until_saved([&] { return head.save_group(number); });
    }).value();
    assign(entry.mutable_group_factors(), groups);
    assign(entry.mutable_link_digests(), head.rounds->digests());
    *entry.mutable_links() = save(join_buffers(head.rounds->links()));
  };
  side_by_side([&] { *entry.mutable_analysis() = save(head.analysis); }, save_rounds);
  unlogged_head_ = std::move(entry);
}

void Checkpoint::save_all(const Head& head, const Team& team, const History& history, Signal& grown) {
  const std::vector<WorkerId> idle = savers_in(worker_group_, team);
  const auto save_panel = [&](Index step) {
    grown.wait([&] { return history.steps() > step; });
    known_since_[step] = now();
    wire::SavePanel request;
    request.set_epoch(job_journal_.epoch());
    request.set_step(step);
    const auto saved = until_saved([&] {
      return worker_group_.call<wire::SavedPanel>(saver_of(step, idle, team, worker_group_), request)
          ->message;
    });
    if (!history.contains(id_of(saved.report())) || saved.report().step() != step)
      throw Failure(error(Code::conflict, "other pivots were saved for step {}", step));
    unlogged_[step] = saved;
  };
  const Index first = steps();
  side_by_side([&] { save_head(head); },
               [&] {
                 for_each_index(std::ssize(team.holders) - first, kSavesAtOnce, [&](Index i) {
                   save_panel(first + i);
                 }).value();
               });
  if (!job_journal_.attempt().has_saved_factors()) save_index();
}

void Checkpoint::save_index() {
  wire::LowRankEntry all = head_.has_analysis() ? head_ : unlogged_head_;
  assign(all.mutable_panels(), panels_);
  for (const auto& [step, panel] : unlogged_) *all.add_panels() = panel;
  const pb::Blob blob = save(Buffer::copy_of(all.SerializeAsString()));
  *job_journal_.attempt().mutable_saved_factors() = blob;
}

Status Checkpoint::commit() {
  wire::LowRankEntry entry = head_.has_analysis() ? wire::LowRankEntry() : unlogged_head_;
  for (Index step = steps(); (head_.has_analysis() || entry.has_analysis()) && unlogged_.contains(step);
       ++step)
    *entry.add_panels() = unlogged_.at(step);
  const Index early = std::ssize(unlogged_early_);
  for (const wire::EarlyWork& more : unlogged_early_) entry.mutable_early()->MergeFrom(more);
  if (!entry.has_analysis() && entry.panels().empty() && early == 0)
    return capture([this] { job_journal_.save(); });

  if (const Status logged = job_journal_.append(entry, steps() + entry.panels_size()); !logged) return logged;
  add(entry);
  unlogged_.erase(unlogged_.begin(), unlogged_.lower_bound(steps()));
  unlogged_early_.erase(unlogged_early_.begin(), unlogged_early_.begin() + early);
  known_since_.erase(known_since_.begin(), known_since_.lower_bound(steps()));
  return {};
}

Seconds Checkpoint::lag() const {
  return failing_ || known_since_.empty() ? Seconds(0) : now() - known_since_.begin()->second;
}

}  // namespace farsolve::job::low_rank
