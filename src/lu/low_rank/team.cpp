#include "lu/low_rank/team.hpp"

#include <algorithm>
#include <map>

namespace farsolve::lu::low_rank {
namespace {

class TeamBuilder {
 public:
  TeamBuilder(std::span<const WorkerSlot> worker_slots, std::span<const Holdings> holdings, TeamSize size,
              WorkerId coordinator)
      : worker_slots_(worker_slots),
        holdings_(holdings),
        size_(size),
        coordinator_(coordinator),
        duties_(worker_slots.size()) {
    for (WorkerId worker = 0; worker < std::ssize(worker_slots); ++worker) {
      if (worker_slots[worker].threads > 0) eligible_.push_back(worker);
    }
    require(!eligible_.empty(), "some worker takes work");
    size_.replicas = std::min(size.replicas, std::ssize(eligible_));
    size_.ring = std::min(size.ring, std::ssize(eligible_) / size_.replicas);
  }

  Team form(Index columns, Index finished) {
    team_ = {std::vector<std::vector<WorkerId>>(columns), finished, {}};
    keep_holdings();
    for (Index replica = 0; replica < size_.replicas; ++replica) {
      for (Index first = finished; first < std::min(columns, finished + size_.ring); ++first)
        deal(replica, first);
    }
    const Index slabs = std::min(size_.slabs, columns);
    for (Index i = 0; i < slabs; ++i) add_slab(columns * i / slabs, columns * (i + 1) / slabs);
    return std::move(team_);
  }

 private:
  // Of two holders in one replica, as after a worker's return, the one that is further on stays.
  void keep_holdings() {
    std::map<std::pair<Index, Index>, Index> steps;
    for (Index j = team_.finished; j < std::ssize(team_.holders); ++j)
      team_.holders[j].assign(size_.replicas, kNobody);
    for (WorkerId worker = 0; worker < std::ssize(holdings_); ++worker) {
      for (const Index panel : holdings_[worker].panels) team_.holders[panel].push_back(worker);
      for (const ColumnState& column : holdings_[worker].columns) {
        const Index replica = std::min(column.replica, size_.replicas - 1);
        const auto [best, is_first] = steps.try_emplace({column.number, replica}, column.step);
        if (!is_first && best->second >= column.step) continue;
        best->second = column.step;
        team_.holders[column.number][replica] = worker;
      }
    }
    for (Index j = team_.finished; j < std::ssize(team_.holders); ++j) {
      for (const WorkerId holder : team_.holders[j]) {
        if (holder != kNobody) ++duties_[holder];
      }
    }
  }

  // Columns first, first + ring, ... of one replica.
  void deal(Index replica, Index first) {
    WorkerId chosen = kNobody;
    bool was_idle = false;
    for (Index j = first; j < std::ssize(team_.holders); j += size_.ring) {
      std::vector<WorkerId>& twins = team_.holders[j];
      if (twins[replica] != kNobody) continue;
      const WorkerId twin = *std::ranges::max_element(twins);
      if (chosen == kNobody) {
        chosen = choose_holder(twin, j > team_.finished ? team_.holders[j - 1][replica] : kNobody,
                               twins_after(replica, first));
        was_idle = duties_[chosen] == 0;
      }
      if (twin != kNobody && (!was_idle || twin == chosen)) continue;
      twins[replica] = chosen;
      ++duties_[chosen];
    }
  }

  // By site, the holders further round the other ring that still need a twin.
  std::map<SiteId, Index> twins_after(Index replica, Index first) const {
    std::map<SiteId, Index> waiting;
    for (Index j = first + 1; j < std::min(std::ssize(team_.holders), team_.finished + size_.ring); ++j) {
      const WorkerId twin = *std::ranges::max_element(team_.holders[j]);
      if (twin != kNobody && team_.holders[j][replica] == kNobody) ++waiting[worker_slots_[twin].site];
    }
    return waiting;
  }

  // A ring stays in a site while it can, since each change of site adds a wide-area hop to a step.
  WorkerId choose_holder(WorkerId twin, WorkerId predecessor, const std::map<SiteId, Index>& waiting) const {
    std::map<SiteId, Index> idle, reserved;
    Index all_idle = 0;
    for (const WorkerId worker : eligible_) {
      if (duties_[worker] > 0) continue;
      ++all_idle, ++idle[worker_slots_[worker].site];
      reserved[worker_slots_[worker].site] += worker_slots_[worker].reserved;
    }
    // Those who wait at one site may need every idle worker of the others.
    const auto is_needed_later = [&](WorkerId worker) {
      return std::ranges::any_of(waiting, [&](const auto& at) {
        return at.first != worker_slots_[worker].site && at.second >= all_idle - idle[at.first];
      });
    };
    return std::ranges::min(eligible_, {}, [&](WorkerId worker) {
      return std::tuple(duties_[worker], same_site(worker, twin), !worker_slots_[worker].reserved,
                        is_needed_later(worker), !same_site(worker, predecessor),
                        -reserved[worker_slots_[worker].site], worker == coordinator_);
    });
  }

  void add_slab(Index first, Index end) {
    Slab slab{first, end};
    std::vector<Index> held(worker_slots_.size());
    for (Index j = first; j < std::min(end, team_.finished); ++j) {
      for (const WorkerId holder : team_.holders[j]) ++held[holder];
    }
    const auto has_most = [&](WorkerId worker) {
      return 2 * held[worker] > std::min(end, team_.finished) - first && held[worker] > 1;
    };
    std::vector<WorkerId> candidates;
    for (WorkerId worker = 0; worker < std::ssize(worker_slots_); ++worker) {
      if (worker_slots_[worker].threads > 0 || has_most(worker)) candidates.push_back(worker);
    }
    std::ranges::rotate(candidates, candidates.begin() + size_.lot % candidates.size());
    // The first holder is the one that the coordinator asks first.
    while (std::ssize(slab.holders) < size_.replicas) {
      const WorkerId twin = slab.holders.empty() ? kNobody : slab.holders[0];
      const WorkerId holder = std::ranges::min(candidates, {}, [&](WorkerId worker) {
        return std::tuple(worker == twin, same_site(worker, twin), !has_most(worker), slabs_[worker],
                          duties_[worker] > 0, worker == coordinator_, !same_site(worker, coordinator_),
                          duties_[worker]);
      });
      slab.holders.push_back(holder);
      ++slabs_[holder];
    }
    team_.slabs.push_back(std::move(slab));
  }

  bool same_site(WorkerId worker, WorkerId other) const {
    return other != kNobody && worker_slots_[worker].site == worker_slots_[other].site;
  }

  const std::span<const WorkerSlot> worker_slots_;
  const std::span<const Holdings> holdings_;
  TeamSize size_;
  const WorkerId coordinator_;
  std::vector<WorkerId> eligible_;
  std::vector<Index> duties_;  // unfinished columns, by worker
  std::vector<Index> slabs_ = std::vector<Index>(worker_slots_.size());
  Team team_;
};

}  // namespace

bool Slab::is_with(WorkerId worker) const {
  return std::ranges::count(holders, worker) + std::ranges::count(deputies, worker) > 0;
}

const Slab& Team::slab_of(Index step) const { return *std::ranges::upper_bound(slabs, step, {}, &Slab::end); }

Team form_team(std::span<const WorkerSlot> worker_slots, std::span<const Holdings> holdings, Index columns,
               Index finished, TeamSize size, WorkerId coordinator) {
  return TeamBuilder(worker_slots, holdings, size, coordinator).form(columns, finished);
}

bool has_columns(const Team& team, WorkerId worker) {
  return std::ranges::any_of(std::span(team.holders).subspan(team.finished),
                             [&](const auto& twins) { return std::ranges::count(twins, worker) > 0; });
}

// A panel that nobody held when the team was formed comes from the checkpoint.
bool survives(const Team& team, const std::set<WorkerId>& lost) {
  const auto has_holder = [&](const std::vector<WorkerId>& holders) {
    const auto is_left = [&](WorkerId holder) { return holder != kNobody && !lost.contains(holder); };
    return holders.empty() || std::ranges::any_of(holders, is_left);
  };
  return std::ranges::all_of(team.holders, has_holder) &&
         std::ranges::all_of(team.slabs, has_holder, &Slab::holders) && each_has_one_left(team.shelves, lost);
}

}  // namespace farsolve::lu::low_rank
