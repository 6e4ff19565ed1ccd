#include "control/membership/doubt.hpp"

#include <algorithm>

#include "core/digest.hpp"

namespace farsolve::control {
namespace {

// For each worker, the foundings that have done without one of its disks, in order.
using UnreadDisks = std::map<std::string, std::vector<Ballot>>;

// A name may have had several disks, and an import reads only one. Takes those off the list, and returns the
// workers of the ones that the doubt is about.
Names strike_imported_disks(UnreadDisks& unread, const Survey& survey, const Names& imports) {
  const pb::Root& root = survey.latest.root();
  Names heard;
  for (const std::string& name : imports) {
    const pb::Standing& disk = survey.answers.at(name).standing();
    const Ballot last = disk.joined() != 0 ? disk.joined() : last_of(disk.root().line());
    std::vector<Ballot>& foundings = unread[name];
    const auto own = std::ranges::upper_bound(foundings, descends_from(root.line(), last) ? last : 0);
    if (!has_past(disk) || own == foundings.end()) continue;
    if (foundings.end() - own <= std::ranges::count(root.doubt().unheard(), name)) heard.insert(name);
    foundings.erase(own);
  }
  return heard;
}

// Half may be absent from a founding if they are one site. But a doubt only counts, and another half can
// confirm.
Index minority_of(const Electorate& members) { return (std::ssize(members.all_but({})) - 1) / 2; }

// Of a roster in which workers have left, or may have: a worker that is removed knows only of its drain.
std::optional<Index> most_absent_after_shrinking(Roster roster, const Names& heard, const Names& unheard) {
  bool has_shrunk = false;
  for (auto& [name, record] : roster) {
    if (record.draining() && heard.contains(name)) record.set_removed(true);
    has_shrunk |= record.removed();
  }
  if (!has_shrunk) return std::nullopt;
  const Electorate shrunk(roster);
  const Index missing = std::ssize(shrunk.all_but({})) - std::ssize(shrunk.all_but(unheard));
  if (missing > minority_of(shrunk)) return minority_of(shrunk);
  // Enough of its members are in. Those that have left still count as unheard, so they count as members too.
  for (auto& [name, record] : roster) {
    if (unheard.contains(name)) record.set_removed(false);
  }
  return minority_of(Electorate(roster));
}

// The survivors' roster may be from before the cluster grew or shrank. The imported disks know who came
// since, and how few could then confirm a revocation.
pb::Doubt with_later_members(UnreadDisks& unread, const Survey& survey, const FoundingPlan& plan,
                             const Names& imported) {
  pb::Doubt doubt = survey.latest.root().doubt();
  for (const std::string& witness : imported) {
    const Roster roster = roster_in(survey.answers.at(witness).standing().roster());
    for (const std::string& name : Electorate(roster).all_but({})) {
      const bool is_out = !plan.roster.contains(name) || plan.roster.at(name).given_up();
      if (is_out && unread[name].empty()) doubt.add_unheard(name), unread[name].push_back(doubt.since());
    }
  }
  std::multiset<std::string> disks(doubt.unheard().begin(), doubt.unheard().end());
  for (const std::string& name : imported) disks.extract(name);
  for (const std::string& witness : imported) {
    const Roster roster = roster_in(survey.answers.at(witness).standing().roster());
    if (const auto harmless =
            most_absent_after_shrinking(roster, plan.witnesses, {disks.begin(), disks.end()}))
      doubt.set_harmless(std::min(doubt.harmless(), *harmless));
  }
  return doubt;
}

std::optional<pb::Doubt> next_doubt(pb::Doubt doubt, Ballot generation, const FoundingPlan& plan,
                                    const Orders& orders, const Names& imported) {
  std::multiset<std::string> unheard(doubt.unheard().begin(), doubt.unheard().end());  // once for each disk
  for (const std::string& name : imported) unheard.extract(name);
  if (!imported.empty() && std::ssize(Names(unheard.begin(), unheard.end())) <= doubt.harmless())
    doubt.Clear(), unheard.clear();
  if (plan.unheard) {
    doubt.set_harmless(doubt.since() == 0 ? plan.most_lost : std::min(doubt.harmless(), plan.most_lost));
    doubt.set_since(generation);
    doubt.set_ordered_by(orders.token);
    unheard.insert(plan.unheard->begin(), plan.unheard->end());
  }
  doubt.mutable_unheard()->Assign(unheard.begin(), unheard.end());
  return doubt.since() == 0 ? std::nullopt : std::optional(doubt);
}

std::uint64_t item_of_absence(const std::string& worker, Ballot founded_on) {
  return checksum(fmt::format("absent/{:x}/{}", founded_on, worker));
}

bool has_item(const pb::Root& root, std::uint64_t item) {
  return std::ranges::binary_search(root.items(), item);
}

// Who was absent from each founding, for as long as one of those has not been a witness since.
void note_absences(pb::Root& root, const pb::Root& earlier, const FoundingPlan& plan) {
  const auto is_absent = [&](const std::string& name) { return !plan.witnesses.contains(name); };
  for (const Ballot base : earlier.line()) {
    Names absent = Electorate(plan.roster).all_but({});
    std::erase_if(absent, [&](const std::string& name) {
      return base == last_of(earlier.line()) ? !is_absent(name)
                                             : !has_item(earlier, item_of_absence(name, base));
    });
    if (std::ranges::none_of(absent, is_absent)) continue;
    for (const std::string& name : absent) root.add_items(item_of_absence(name, base));
  }
}

bool has_gone_on_without(const pb::Root& root, const std::string& worker, Ballot from) {
  return !has_item(root, item_of_worker(worker)) || has_item(root, item_of_absence(worker, from));
}

// Workers that were removed while they were down cannot know it.
bool was_founded_by_the_removed(const pb::Root& root, const std::string& worker, const pb::Standing& disk) {
  const Roster roster = roster_in(disk.roster());
  Names absent;
  bool has_removed_founder = false;
  for (const auto& [name, record] : roster) {
    if (has_gone_on_without(root, name, last_of(disk.root().line())))
      absent.insert(name);
    else
      has_removed_founder |= record.removed();
  }
  return has_removed_founder && absent.contains(worker) && Electorate(roster).check_can_confirm(absent);
}

}  // namespace

void note_the_unheard(pb::Root& root, Ballot generation, const Survey& survey, const FoundingPlan& plan,
                      const Orders& orders) {
  const pb::Root& earlier = survey.latest.root();
  UnreadDisks unread;
  for (const pb::UnreadDisk& disk : earlier.unread_disks()) unread[disk.worker()].push_back(disk.before());
  const Names imported = strike_imported_disks(unread, survey, orders.imports);
  if (const auto doubt =
          next_doubt(with_later_members(unread, survey, plan, imported), generation, plan, orders, imported))
    *root.mutable_doubt() = *doubt;

  note_absences(root, earlier, plan);
  for (const std::string& name : plan.unread) unread[name].push_back(generation);
  for (const auto& [name, foundings] : unread) {
    for (const Ballot before : foundings) {
      pb::UnreadDisk& disk = *root.add_unread_disks();
      disk.set_worker(name), disk.set_before(before);
    }
  }
}

bool was_left_out_by_mistake(const pb::Root& root, const std::string& worker, const pb::Standing& disk) {
  const bool was_ordered =
      !root.doubt().ordered_by().empty() && std::ranges::count(root.doubt().unheard(), worker) > 0;
  return !was_ordered && disk.has_root() && descends_from(root.line(), disk.joined()) &&
         was_founded_by_the_removed(root, worker, disk);
}

bool has_missed_a_founding(const pb::Root& root, const std::string& worker, const pb::Standing& disk) {
  const Ballot own = last_of(disk.root().line());
  return disk.has_root() && own < last_of(root.line()) && has_gone_on_without(root, worker, own);
}

bool is_unread_by(const pb::Root& root, const std::string& worker, const pb::Standing& disk) {
  if (!has_past(disk)) return false;
  if (disk.has_root() && was_founded_by_the_removed(root, worker, disk)) return true;
  // It has gone on in the earlier format, from a copy.
  if (!disk.has_root() && disk.lineage() == root.lineage() &&
      disk.bookmark_revision() > root.bookmark_revision())
    return true;
  return std::ranges::any_of(root.unread_disks(), [&](const pb::UnreadDisk& unread) {
    return unread.worker() == worker && last_of(disk.root().line()) < unread.before();
  });
}

}  // namespace farsolve::control
