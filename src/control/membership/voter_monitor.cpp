#include "control/membership/voter_monitor.hpp"

#include "control/etcd/keys.hpp"
#include "core/probe.hpp"
#include "core/runtime/fiber.hpp"
#include "farsolve/control.pb.h"

namespace farsolve::control {
namespace {

// A new coordinator needs the rest of one probe, another, and a write that is seen.
constexpr Index kContradictionsThatDepose = 5;
// Each takes a second. The coordinator's word on voters that have really gone comes sooner.
constexpr Index kShortfallsThatCut = 5, kShortfallsIfSeconded = 2;

}  // namespace

VoterMonitor::VoterMonitor(KeyValue& etcd, std::vector<VoterConfig> voters, HeartbeatTiming timing)
    : etcd_(etcd), voters_(std::move(voters)), timing_(timing) {
  for (const VoterConfig& voter : voters_) unreached_.insert(voter.name);
}

std::vector<VoterStatus> VoterMonitor::statuses(bool etcd_answers) const {
  const auto& dead = etcd_answers && contradictions_ == 0 && !half_cut_ ? silent_ : unreached_;
  std::vector<VoterStatus> statuses;
  for (const VoterConfig& voter : voters_)
    statuses.push_back({voter.name, voter.site, !dead.contains(voter.name)});
  return statuses;
}

bool VoterMonitor::leaves_too_few(const std::set<std::string>& dead) const {
  std::set<std::string_view> sites, live_sites;
  for (const VoterConfig& voter : voters_) {
    sites.insert(voter.site);
    if (!dead.contains(voter.name)) live_sites.insert(voter.site);
  }
  return 2 * live_sites.size() <= sites.size();
}

// A site whose voters the coordinator misses too says nothing of this worker's links.
bool VoterMonitor::misses_too_many_live_sites() const {
  std::set<std::string_view> sites, missed;
  for (const VoterConfig& voter : voters_) {
    sites.insert(voter.site);
    if (!silent_.contains(voter.name)) missed.insert(voter.site);
  }
  for (const VoterConfig& voter : voters_) {
    if (!unreached_.contains(voter.name)) missed.erase(voter.site);
  }
  return 2 * missed.size() >= sites.size();
}

void VoterMonitor::judge_own_links(bool seconded) {
  shortfalls_ += fell_short_;
  if (shortfalls_ < (seconded ? kShortfallsIfSeconded : kShortfallsThatCut) || is_told_of_too_few()) return;
  half_cut_ = misses_too_many_live_sites();
}

bool VoterMonitor::knows_better() const { return contradictions_ >= kContradictionsThatDepose; }

void VoterMonitor::observe(const Entry& published) {
  const auto silent = decode<pb::SilentVoters>(published);
  published_ = published;
  silent_ = {silent.names().begin(), silent.names().end()};
  if (!is_told_of_too_few()) contradictions_ = 0;
}

void VoterMonitor::probe_and_publish() {
  const auto missing = unreached_ = unreachable();
  if (leaves_too_few(missing)) contradictions_ = 0;
  std::erase_if(missed_, [&](const auto& voter) { return !missing.contains(voter.first); });
  pb::SilentVoters silent;
  for (const std::string& name : missing) {
    missed_[name].observe(0, now(), timing_);
    if (silent_.contains(name) || missed_[name].length() >= timing_.depose_after) silent.add_names(name);
  }
  if (silent.SerializeAsString() == published_.value) return;

  probe("control.voters_changed");
  const Transaction transaction{.conditions = {{kSilentVotersKey, published_.modified}},
                                .puts = {{kSilentVotersKey, silent.SerializeAsString()}},
                                .reads = {{KeyRange::only(kSilentVotersKey)}}};
  observe(etcd_.commit(transaction).value().single(0));
}

void VoterMonitor::probe_alone() {
  missed_.clear();
  unreached_ = unreachable();
  contradictions_ = is_told_of_too_few() && !leaves_too_few(unreached_) ? contradictions_ + 1 : 0;
}

std::set<std::string> VoterMonitor::unreachable() {
  std::set<std::string> names;
  for (const VoterConfig& voter : voters_) names.insert(voter.name);
  for (const std::string& name : etcd_.reachable_voters()) names.erase(name);
  fell_short_ = leaves_too_few(names);
  if (!fell_short_) shortfalls_ = 0, half_cut_ = false;
  return names;
}

}  // namespace farsolve::control
