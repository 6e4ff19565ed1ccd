#include "node/worker/upgrade.hpp"

#include <fmt/ranges.h>

#include "control/etcd/keys.hpp"
#include "diagnostics/releases.hpp"
#include "job/protocol/hold_points.hpp"

namespace farsolve::node {
namespace {

using diagnostics::NodeRelease;

constexpr Seconds kPatienceWithVoters{5}, kBetweenLooks{0.2};
constexpr std::size_t kMostNamed = 8;

// Empty if there is none.
std::string names_of(const std::vector<NodeRelease>& nodes, const auto& is_meant) {
  std::vector<std::string> names;
  for (const NodeRelease& node : nodes) {
    if (is_meant(node)) names.push_back(node.name);
  }
  const std::size_t named = std::min(names.size(), kMostNamed), more = names.size() - named;
  names.resize(named);
  return fmt::format("{}{}", fmt::join(names, ", "), more > 0 ? fmt::format(" and {} more", more) : "");
}

// What a node ran when it was last live says nothing of what is installed there now.
std::string objection_to_finishing(const std::vector<NodeRelease>& nodes,
                                   const std::set<std::string>& excepted) {
  const Index newest = diagnostics::newest_format_among(nodes);
  const std::string earlier =
      names_of(nodes, [&](const NodeRelease& node) { return node.live && node.newest_format < newest; });
  if (!earlier.empty())
    return fmt::format("these nodes do not know data format {}, so upgrade them: {}", newest, earlier);
  const std::string down =
      names_of(nodes, [&](const NodeRelease& node) { return !node.live && !excepted.contains(node.name); });
  if (down.empty()) return {};
  return "these nodes are down, or run a release that cannot join. Start them on the new one, or name them "
         "with --except: " +
         down;
}

std::string wait_for_voters(control::Membership& members) {
  for (const Instant end = now() + kPatienceWithVoters;; sleep_for(kBetweenLooks)) {
    const std::string behind = names_of(diagnostics::releases_in(members), [](const NodeRelease& node) {
      return node.is_voter && node.live && node.folder_format < kDataFormat;
    });
    if (behind.empty()) return {};
    if (now() >= end) return "these voters have yet to mark their data folders: " + behind;
  }
}

}  // namespace

std::string finish_upgrade(control::Membership& members, const std::set<std::string>& excepted) {
  using control::KeyRange;
  members.quorum().check().value();
  control::Generations& history = members.history();
  const std::vector<control::Read> reads{{KeyRange::only(control::kGenerationKey)},
                                         {KeyRange::only(control::kRegistryKey)}};
  const control::Outcome seen = history.believed().commit({.reads = reads}).value();
  members.member_snapshot().value();
  const std::vector<NodeRelease> nodes = diagnostics::releases_in(members);
  for (const std::string& name : excepted) {
    if (std::ranges::count(nodes, name, &NodeRelease::name) == 0)
      throw Failure(error(Code::not_found, "There is no node {}.", name));
  }

  // Once earlier releases are shut out there is no way back, and so nothing to ask.
  if (control::generation_in(seen.single(0)).least_format() < diagnostics::newest_format_among(nodes)) {
    if (std::string objection = objection_to_finishing(nodes, excepted); !objection.empty()) return objection;
    history.require_newest_format(seen.single(1).modified).value();
  }
  job::wait_while_held("upgrade", "activating", members.self().name);
  history.activate_format().value();
  return wait_for_voters(members);
}

}  // namespace farsolve::node
