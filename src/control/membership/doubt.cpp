#include "control/membership/doubt.hpp"

#include <algorithm>

#include "core/digest.hpp"

namespace farsolve::control {
namespace {

// For each worker, the foundings that have done without one of its disks, in order.
using UnreadDisks = std::map<std::string, std::vector<Ballot>>;

// A name may have had several disks, and an import reads only one. The survivors' roster may be from before
// the cluster grew, and that disk knows who else the same founding has done without.
void note_import(UnreadDisks& unread, const Survey& survey, const FoundingPlan& plan,
                 const std::string& name) {
  const pb::Standing& disk = survey.answers.at(name).standing();
  const Ballot last = disk.joined() != 0 ? disk.joined() : last_of(disk.root().line());
  std::vector<Ballot>& foundings = unread[name];
  const auto own =
      std::ranges::upper_bound(foundings, descends_from(survey.latest.root().line(), last) ? last : 0);
  if (!has_past(disk) || own == foundings.end()) return;
  const Ballot founding = *own;
  foundings.erase(own);
  for (const std::string& other : Electorate(roster_in(disk.roster())).all_but({})) {
    const bool is_out = !plan.roster.contains(other) || plan.roster.at(other).given_up();
    if (is_out && unread[other].empty()) unread[other].push_back(founding);
  }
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
  for (const std::string& name : orders.imports) note_import(unread, survey, plan, name);

  if (plan.is_in_doubt || earlier.has_doubt()) {
    pb::Doubt& doubt = *root.mutable_doubt();
    doubt.set_since(plan.is_in_doubt ? generation : earlier.doubt().since());
    doubt.set_ordered_by(plan.is_in_doubt ? orders.token : earlier.doubt().ordered_by());
    doubt.set_harmless(-1);
  }
  note_absences(root, earlier, plan);
  for (const std::string& name : plan.unread) unread[name].push_back(generation);
  for (const auto& [name, foundings] : unread) {
    for (const Ballot before : foundings) {
      pb::UnreadDisk& disk = *root.add_unread_disks();
      disk.set_worker(name), disk.set_before(before);
    }
  }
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
