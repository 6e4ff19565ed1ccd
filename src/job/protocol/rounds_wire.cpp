#include "job/protocol/rounds_wire.hpp"

namespace farsolve::job::low_rank {
namespace {

// A spare host must fetch a task's inputs and run it, behind its own. The more each host has of those, the
// longer it may leave a ping unanswered, and spares that began then would make yet more hosts seem silent.
constexpr Seconds kLeastSilence{0.5}, kLongestSilence{5};
constexpr double kBytesPerSecondOfSilence = 15e6;
constexpr Index kMostLevels = 64;
// Narrower tiles were asked for, so those of the later levels and the root are no wider.
constexpr Index kNarrowestUsualTile = 256;
// Their tasks are short beside the hops of a root's steps, so a further level pays sooner.
constexpr Index kFewestNarrowGroups = 14;

Seconds silence_before_running_again(const wire::StartRounds& start) {
  const double share = double(start.compressed_bytes()) / std::max(start.threads_size(), 1);
  return std::clamp(kLeastSilence + Seconds(share / kBytesPerSecondOfSilence), kLeastSilence,
                    kLongestSilence);
}

pb::Blob save_at_any(Peers& peers, std::span<const WorkerId> savers, const wire::SaveGroup& request) {
  pb::Blob blob;
  const auto ask = [&](WorkerId saver) {
    return blob = peers.call<pb::Blob>(saver, request)->message, Buffer();
  };
  peers.ask_any(savers, {kUntilDone}, ask).value();
  return blob;
}

}  // namespace

numeric::low_rank::skeleton::Options skeleton_options(const pb::Attempt& attempt) {
  auto options = numeric::low_rank::skeleton::options_for(accuracy_of(attempt), attempt.skeleton_levels());
  if (attempt.panel_width() < kNarrowestUsualTile)
    options.width = attempt.panel_width(), options.fewest_groups = kFewestNarrowGroups;
  return options;
}

wire::GetResults request_for(Epoch epoch, const Need& need) {
  wire::GetResults request;
  request.set_epoch(epoch);
  request.set_kind(int(need.task.kind));
  request.set_level(need.task.level);
  request.set_group(need.task.group);
  assign(request.mutable_items(), need.items);
  return request;
}

Need need_in(const wire::GetResults& request) {
  validate(is_below(request.kind(), int(Kind::remainder) + 1) && is_below(request.level(), kMostLevels) &&
               !request.items().empty(),
           "results are of a task");
  return {{Kind(request.kind()), request.level(), request.group()},
          {request.items().begin(), request.items().end()}};
}

const pb::Blob* find_saved(const google::protobuf::RepeatedPtrField<wire::EarlyWork::Piece>& pieces,
                           std::uint64_t basis, Index number) {
  for (const wire::EarlyWork::Piece& piece : pieces) {
    if (piece.basis() == basis && piece.number() == number) return &piece.blob();
  }
  return nullptr;
}

pb::Blob save_group(Peers& peers, Epoch epoch, std::span<const WorkerId> savers, Index number,
                    bool whole_outcome) {
  wire::SaveGroup request;
  request.set_epoch(epoch);
  request.set_group(number);
  request.set_whole_outcome(whole_outcome);
  return save_at_any(peers, savers, request);
}

std::vector<TaskId> merges_of(const Plan& plan) {
  std::vector<TaskId> tasks;
  for (Index level = 0; plan.is_closed(level); ++level) {
    for (Index group = 0; group < plan.blocks(level); ++group)
      tasks.push_back({Kind::remainder, level, group});
    for (Index group = 0; group < plan.blocks(level + 1); ++group)
      tasks.push_back({Kind::strip, level + 1, group});
  }
  return tasks;
}

// The link that closed the level seals all that went before.
std::pair<PanelDigest, Index> name_of_merge(const Plan& plan, TaskId task) {
  return {plan.digests().at(links_for(task) - 1), 2 * task.group + (task.kind == Kind::strip)};
}

pb::Blob save_merge(Peers& peers, Epoch epoch, std::span<const WorkerId> hosts, TaskId task) {
  wire::SaveGroup request;
  request.set_epoch(epoch);
  *request.mutable_merge() = request_for(epoch, {task, {0}});
  return save_at_any(peers, hosts, request);
}

HostTable::HostTable(const wire::StartRounds& start, const Peers& peers, const Plan& plan)
    : peers_(peers),
      plan_(plan),
      strips_(decode_holders(start.strips(), peers.size())),
      outcomes_(decode_holders(start.outcomes(), peers.size())),
      factors_(decode_holders(start.group_factors(), peers.size())),
      twins_(start.twins()),
      lot_(start.lot()),
      before_spare_{silence_before_running_again(start)} {
  validate(start.threads_size() == peers.size() && all_below(start.threads(), kGiB) &&
               is_below(start.coordinator(), peers.size()) &&
               (strips_.empty() || std::ssize(strips_) == plan.blocks(0)),
           "rounds have the workers and the strips of their attempt");
  for (WorkerId worker = 0; worker < peers.size(); ++worker) {
    validate(is_below(peers[worker].site(), kGiB), "a worker is at a site");
    worker_slots_.push_back({peers[worker].site(), start.threads(int(worker))});
  }
}

const Hosts& HostTable::of(GroupId id) {
  if (!levels_.contains(id.level)) {
    Holders keepers(plan_.blocks(id.level));
    for (Index group = 0; group < std::ssize(keepers); ++group) {
      if (const Index number = plan_.number_of({id.level, group}); number < std::ssize(outcomes_))
        keepers[group] = outcomes_[number];
    }
    levels_[id.level] = lu::skeleton::place_groups(
        worker_slots_, keepers, id.level == 0 ? strips_ : Holders(), twins_, lot_ >> id.level);
  }
  return levels_.at(id.level).at(id.group);
}

std::vector<Candidate> HostTable::candidates(GroupId id, Patience between) {
  const Hosts& hosts = of(id);
  std::vector<Candidate> candidates;
  for (const WorkerId host : peers_.nearest_first(hosts.ready)) candidates.push_back({host, between});
  for (const WorkerId host : hosts.spare) candidates.push_back({host, before_spare_});
  return candidates;
}

bool HostTable::survive() {
  const auto is_left = [this](WorkerId host) { return !peers_.is_lost(host); };
  for (Index level = 0; level == 0 || plan_.is_closed(level - 1); ++level) {
    for (Index group = 0; group < plan_.blocks(level); ++group) {
      const Hosts& hosts = of({level, group});
      if (std::ranges::none_of(hosts.ready, is_left) && std::ranges::none_of(hosts.spare, is_left))
        return false;
    }
  }
  return true;
}

std::vector<WorkerId> HostTable::keepers(Index number) const {
  return number < std::ssize(factors_) ? factors_[number] : std::vector<WorkerId>();
}

}  // namespace farsolve::job::low_rank
