#include "control/membership/doubt.hpp"

#include <algorithm>

namespace farsolve::control {
namespace {

std::optional<pb::Doubt> next_doubt(pb::Doubt doubt, Ballot generation, const FoundingPlan& plan,
                                    const Orders& orders, const Names& imported) {
  Names unheard(doubt.unheard().begin(), doubt.unheard().end());
  std::erase_if(unheard, [&](const std::string& name) { return imported.contains(name); });
  if (!imported.empty() && std::ssize(unheard) <= doubt.harmless()) doubt.Clear(), unheard.clear();
  if (plan.unheard) {
    doubt.set_harmless(doubt.since() == 0 ? plan.most_lost : std::min(doubt.harmless(), plan.most_lost));
    doubt.set_since(generation);
    doubt.set_ordered_by(orders.token);
    unheard.insert(plan.unheard->begin(), plan.unheard->end());
  }
  doubt.mutable_unheard()->Assign(unheard.begin(), unheard.end());
  return doubt.since() == 0 ? std::nullopt : std::optional(doubt);
}

}  // namespace

void note_the_unheard(pb::Root& root, Ballot generation, const Survey& survey, const FoundingPlan& plan,
                      const Orders& orders) {
  const pb::Root& earlier = survey.latest.root();
  Names imported = orders.imports;
  std::erase_if(imported, [&](const auto& name) { return is_blank(survey.answers.at(name).standing()); });
  if (const auto doubt = next_doubt(earlier.doubt(), generation, plan, orders, imported))
    *root.mutable_doubt() = *doubt;

  std::map<std::string, Ballot> unread;
  for (const pb::UnreadDisk& disk : earlier.unread_disks()) {
    if (!imported.contains(disk.worker())) unread[disk.worker()] = disk.before();
  }
  for (const std::string& name : plan.unread) unread[name] = generation;
  for (const auto& [name, before] : unread) {
    pb::UnreadDisk& disk = *root.add_unread_disks();
    disk.set_worker(name), disk.set_before(before);
  }
}

bool is_unread_by(const pb::Root& root, const std::string& worker, const pb::Standing& disk) {
  if (!has_past(disk)) return false;
  // It has gone on in the earlier format, from a copy.
  if (!disk.has_root() && disk.lineage() == root.lineage() &&
      disk.bookmark_revision() > root.bookmark_revision())
    return true;
  return std::ranges::any_of(root.unread_disks(), [&](const pb::UnreadDisk& unread) {
    return unread.worker() == worker && last_of(disk.root().line()) < unread.before();
  });
}

}  // namespace farsolve::control
