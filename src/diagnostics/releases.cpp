#include "diagnostics/releases.hpp"

#include "control/voter/voter_releases.hpp"

namespace farsolve::diagnostics {

std::vector<NodeRelease> releases_in(control::Membership& members) {
  const control::Quorum quorum = members.quorum();
  std::map<std::string, pb::VoterRelease> said;
  if (quorum.check()) said = control::voter_releases(members.history().believed());
  std::vector<NodeRelease> nodes;
  for (const Member& worker : members.workers())
    nodes.push_back({worker.name, false, worker.live, worker.release, worker.newest_format});
  for (const control::VoterStatus& voter : quorum.voters) {
    const pb::VoterRelease& note = said[voter.name];
    nodes.push_back(
        {voter.name, true, voter.live, note.release(), note.newest_format(), note.folder_format()});
  }
  return nodes;
}

Index newest_format_among(const std::vector<NodeRelease>& nodes) {
  Index newest = kDataFormat;
  for (const NodeRelease& node : nodes) {
    if (node.live) newest = std::max(newest, node.newest_format);
  }
  return newest;
}

}  // namespace farsolve::diagnostics
