#include "job/passes/input.hpp"

#include <algorithm>
#include <map>
#include <numeric>

#include "core/api/parts.hpp"
#include "core/api/patched_matrix.hpp"
#include "core/validation.hpp"
#include "job/passes/open_source.hpp"
#include "job/passes/proof.hpp"
#include "matrix/sources/part_blocks.hpp"
#include "matrix/sources/patched.hpp"
#include "matrix/sources/stored.hpp"
#include "matrix/sources/tally.hpp"

namespace farsolve::job {
namespace {

// Every pass over the input waits for the busiest reader. Past this much of a share, the other copy is read.
constexpr double kReadingSlack = 1.1;
// For each part of a computed matrix, if its reader is late or lost.
constexpr Index kSubstitutes = 2;
// With so many others, the coordinator reads only what none of them can: their answers keep it busy.
constexpr Index kReadersToSpareCoordinator = 48;

// For each row group, the site with most of its tiles.
std::vector<lu::SiteId> sites_of_groups(const lu::Layout& layout, const lu::Placement& placement) {
  std::vector<lu::SiteId> sites;
  for (Index group = 0; group < layout.groups(); ++group) {
    std::map<lu::SiteId, Index> tiles;
    for (Index column = 0; column < layout.steps(); ++column)
      ++tiles[placement.worker_slots[placement.holders[layout.number({group, column})]].site];
    sites.push_back(
        std::ranges::max_element(tiles, {}, [](const auto& entry) { return entry.second; })->first);
  }
  return sites;
}

}  // namespace

std::vector<wire::StoredBlock> locate_blocks(const Services& services, const pb::Job& job,
                                             const Exclusions& exclusions, bool in_haste) {
  std::vector<std::string> asked;
  for (const Member& worker : workers_to_ask(services.directory, exclusions)) asked.push_back(worker.name);
  std::vector<wire::StoredBlock> parts;
  if (job.matrix().has_computed()) {
    validate(job.matrix().rows_per_part() > 0 && job.n() <= kMaxOrder, "a matrix has parts");
    for (Index part = 0; part < ceil_div(job.n(), job.matrix().rows_per_part()); ++part)
      parts.emplace_back().set_index(part);
    return parts;
  }
  for (const matrix::Part& block :
       matrix::locate_stored(services.store, job.matrix(), root_order(job), asked, in_haste))
    parts.push_back(encode(block));
  return parts;
}

std::vector<wire::StoredBlock> parts_in(const Services& services, const pb::Job& job,
                                        const matrix::Shape& shape, std::vector<wire::StoredBlock> blocks,
                                        const pb::PatchHolders& patch_holders) {
  if (job.matrix().has_computed()) return blocks;
  std::vector<matrix::Part> located;
  for (const wire::StoredBlock& block : blocks) located.push_back(decode(block));
  if (const pb::Coding& coding = job.matrix().coding(); job.matrix().has_coding()) {
    const std::vector<matrix::Part> slabs = std::exchange(located, {});
    for (Index strip = 0; strip < coding.strips(); ++strip)
      located.push_back(
          matrix::part_of(strip, std::span(slabs).subspan(strip * coding.bands(), coding.bands())));
    check_against_sender(coding, located);
  }
  matrix::add_appended_parts(shape, located);
  const auto is_slow = [&](const std::string& name) {
    return services.directory.troubles().slow_disks.contains(name);
  };
  std::vector<wire::StoredBlock> parts;
  for (matrix::Part& part : located) {
    if (!std::ranges::all_of(part.holders, is_slow)) std::erase_if(part.holders, is_slow);
    parts.push_back(encode(part));
  }
  if (!job.matrix().has_patched()) return parts;
  for (const auto& [part, tally] :
       matrix::gather_tallies(services.patch_reader, job.matrix(), patch_holders)) {
    validate(is_below(part, std::ssize(parts)), "a tally is of a part");
    parts[part].set_tally(tally);
  }
  return parts;
}

Input::Input(const Services& services, const pb::Job& job, std::vector<wire::StoredBlock> blocks,
             const WorkerGroup& worker_group, pb::PatchHolders patch_holders)
    : worker_group_(worker_group),
      shape_(matrix_shape(services, job)),
      parts_(parts_in(services, job, shape_, std::move(blocks), patch_holders)),
      is_computed_(job.matrix().has_computed()),
      // A holder may have misled the readers. Without holders, each takes whole parts from the store.
      patch_holders_(worker_group.disproofs().has_voided() ? pb::PatchHolders() : std::move(patch_holders)) {
  for (wire::StoredBlock& part : parts_) worker_group.disproofs().avoid_suspects(part);
}

std::vector<WorkerId> Input::holders_of(const wire::StoredBlock& part) const {
  std::vector<WorkerId> holders;
  for (const std::string& holder : part.holders()) {
    if (const auto worker = worker_group_.find(holder)) holders.push_back(*worker);
  }
  return holders;
}

std::set<WorkerId> Input::keepers() const {
  const auto worker_slots = worker_group_.worker_slots();
  std::set<lu::SiteId> working_sites;
  for (const lu::WorkerSlot& worker_slot : worker_slots) {
    if (worker_slot.threads > 0) working_sites.insert(worker_slot.site);
  }
  std::set<WorkerId> keepers;
  for (const wire::StoredBlock& part : parts_) {
    const std::vector<WorkerId> holders = holders_of(part);
    if (holders.empty()) continue;
    keepers.insert(std::ranges::max(holders, {}, [&](WorkerId worker) {
      return std::pair(worker_slots[worker].threads > 0, working_sites.contains(worker_slots[worker].site));
    }));
  }
  return keepers;
}

std::set<WorkerId> Input::holders() const {
  std::set<WorkerId> all;
  for (const wire::StoredBlock& part : parts_)
    std::ranges::copy(holders_of(part), std::inserter(all, all.end()));
  return all;
}

Index Input::parts_with_one_holder() const {
  return std::ranges::count_if(parts_, [this](const auto& part) { return holders_of(part).size() < 2; });
}

// A strip has many of the layout's parts. If they took their turns in a row, its site would soon be ahead.
lu::Layout Input::deal_rows(lu::Grid& grid, Index panel_width, Index rows_per_part,
                            bool expects_pauses) const {
  const auto worker_slots = worker_group_.worker_slots();
  std::vector<std::vector<lu::SiteId>> sites;
  std::vector<double> depths;  // in their strips
  for (Index first = 0; first < shape_.n; first += rows_per_part) {
    const Index part = shape_.rows.group_at(first);
    auto& of_part = sites.emplace_back();
    for (const WorkerId worker : holders_of(parts_[part])) of_part.push_back(worker_slots[worker].site);
    depths.push_back(double(first - shape_.start(part)) / double(shape_.rows_in(part)));
  }
  std::vector<Index> order(sites.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](Index i) { return depths[i]; });
  return grid.deal(shape_.n, panel_width, rows_per_part, sites, expects_pauses, order);
}

std::vector<std::vector<wire::StoredBlock>> Input::readers(const lu::Layout& layout,
                                                           const lu::Placement& placement) const {
  const std::set<WorkerId> holders(placement.holders.begin(), placement.holders.end());
  const std::vector<lu::SiteId> of_groups = sites_of_groups(layout, placement);
  std::vector<lu::SiteId> sites;  // with most rows of each part
  for (Index part = 0; part < shape_.parts(); ++part) {
    std::map<lu::SiteId, Index> rows;
    // Borrowed factors may lack the last rows.
    for (Index position = shape_.start(part); position < shape_.start(part + 1); ++position)
      ++rows[of_groups[layout.group_of(position % layout.n())]];
    sites.push_back(
        std::ranges::max_element(rows, {}, [](const auto& entry) { return entry.second; })->first);
  }
  if (is_computed_) return deal_computed([&](Index part) { return sites[part]; });
  return deal(std::ssize(holders), [&](const wire::StoredBlock& part, WorkerId worker) {
    return placement.worker_slots[worker].site == sites[part.index()];
  });
}

std::vector<std::vector<wire::StoredBlock>> Input::readers() const {
  if (is_computed_) return deal_computed([](Index) { return std::nullopt; });
  return deal(worker_group_.size(), [&](const wire::StoredBlock& part, WorkerId worker) {
    return !part.holders().empty() && part.holders(0) == worker_group_.members()[worker].name;
  });
}

std::vector<matrix::Part> Input::sample(Index count, double place, Index turn) const {
  count = std::min(count, std::ssize(parts_));
  const Index last_first = std::ssize(parts_) - count;
  const auto wanted = Index(place * double(last_first));
  Index first = wanted;
  while (first < last_first && std::ranges::count(holders_of(parts_[first]), worker_group_.self()) == 0)
    ++first;
  if (first == last_first) first = wanted;
  first = (first + turn * count) % (last_first + 1);
  std::vector<matrix::Part> parts;
  for (const wire::StoredBlock& part : std::span(parts_).subspan(first, count)) {
    std::vector<std::string>& holders = parts.emplace_back(decode(part)).holders;
    const auto is_late = [this](const std::string& name) {
      const auto worker = worker_group_.find(name);
      return worker && worker_group_.was_late(*worker);
    };
    if (!std::ranges::all_of(holders, is_late)) std::erase_if(holders, is_late);
  }
  return parts;
}

std::vector<std::vector<wire::StoredBlock>> Input::deal(
    Index workers, const std::function<bool(const wire::StoredBlock&, WorkerId)>& is_near) const {
  std::vector<std::vector<wire::StoredBlock>> readers(worker_group_.size());
  const std::vector<Member>& members = worker_group_.members();
  double mean_threads = 0;
  for (const Member& member : members) mean_threads += double(member.threads) / double(members.size());
  const bool spares_coordinator = workers > kReadersToSpareCoordinator;
  // Strips are few and of many sizes, so the small ones come last, and even out the whole shares.
  const auto size_of = [this](const wire::StoredBlock& part) {
    return shape_.is_coded() ? double(shape_.rows_in(part.index()) * shape_.parts()) / double(shape_.n) : 1;
  };
  std::vector<wire::StoredBlock> by_size = parts_;
  std::ranges::stable_sort(by_size, std::greater{}, size_of);
  std::vector<double> dealt(members.size());
  // Only its team can read it.
  if (shape_.is_coded()) workers = std::clamp<Index>(std::ssize(holders()), 1, workers);
  for (const wire::StoredBlock& part : by_size) {
    std::vector<WorkerId> candidates = holders_of(part);
    const bool only_parity = candidates.empty();
    for (WorkerId worker = 0; only_parity && worker < worker_group_.size(); ++worker)
      candidates.push_back(worker);

    const double due = shape_.is_coded()
                           ? kReadingSlack * double(shape_.parts()) / double(workers) - size_of(part)
                           : 1 + kReadingSlack * (part.index() + 1) / workers;
    const WorkerId reader = std::ranges::min(candidates, {}, [&](WorkerId worker) {
      const double load = dealt[worker] * mean_threads / double(members[worker].threads);
      // The coordinator's twin would have to decode for two.
      const bool is_spared = spares_coordinator && worker == worker_group_.self() && !shape_.is_coded();
      return std::tuple(is_spared, (load > due && load > 0) || !is_near(part, worker), load);
    });
    readers[reader].push_back(part), dealt[reader] += size_of(part);
  }
  for (std::vector<wire::StoredBlock>& own : readers) std::ranges::sort(own, {}, &wire::StoredBlock::index);
  return readers;
}

// One worker's parts have different substitutes, so that all the others share them.
std::vector<std::vector<wire::StoredBlock>> Input::deal_computed(
    const std::function<std::optional<lu::SiteId>(Index)>& site_of) const {
  struct Turns {
    std::vector<WorkerId> workers;  // each once for every thread
    std::size_t taken = 0;
  };
  std::vector<lu::WorkerSlot> slots = worker_group_.worker_slots();
  if (std::ssize(slots) - std::ranges::count(slots, 0, &lu::WorkerSlot::threads) > kReadersToSpareCoordinator)
    slots[worker_group_.self()].threads = 0;
  std::map<std::optional<lu::SiteId>, Turns> by_site;
  std::vector<WorkerId> able;
  for (Index thread = 0, most = std::ranges::max(slots, {}, &lu::WorkerSlot::threads).threads; thread < most;
       ++thread) {
    for (WorkerId worker = 0; worker < worker_group_.size(); ++worker) {
      if (thread >= slots[worker].threads) continue;
      by_site[slots[worker].site].workers.push_back(worker), by_site[std::nullopt].workers.push_back(worker);
      if (thread == 0) able.push_back(worker);
    }
  }
  if (able.empty()) throw Failure(error(Code::unavailable, "no worker is left to run the model"));
  std::vector<std::vector<wire::StoredBlock>> readers(worker_group_.size());
  const Index others = std::ssize(able) - 1, substitutes = std::min(kSubstitutes, others);
  for (wire::StoredBlock part : parts_) {
    const auto site = site_of(part.index());
    Turns& turns = by_site.at(by_site.contains(site) ? site : std::nullopt);
    const WorkerId reader = turns.workers[turns.taken++ % turns.workers.size()];
    part.add_holders(worker_group_.members()[reader].name);
    for (Index i = 0, place = std::ranges::lower_bound(able, reader) - able.begin(); i < substitutes; ++i) {
      const Index ahead = 1 + (std::ssize(readers[reader]) + i * others / substitutes) % others;
      part.add_holders(worker_group_.members()[able[(place + ahead) % able.size()]].name);
    }
    readers[reader].push_back(std::move(part));
  }
  return readers;
}

std::string key_of_factored(const pb::Job& job) {
  const pb::Attempt& attempt = *job.attempts().rbegin();
  return attempt.has_borrowed() ? matrix_key(job, attempt.borrowed().identity()) : matrix_key(job);
}

std::string matrix_key(const pb::Job& job) { return matrix_key(job, job.matrix().patched().identity()); }

std::string matrix_key(const pb::Job& job, const Digest& patches) {
  return sha256(fmt::format("{} {}{}", control::name_of_entries(job.matrix()),
                            fmt::join(job.matrix().manifest().digests(), ""), patches));
}

}  // namespace farsolve::job
