#include "control/voter/voter_supervisor.hpp"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>

#include "control/etcd/etcd_client.hpp"
#include "control/etcd/etcd_wire.hpp"
#include "control/voter/database_check.hpp"
#include "control/voter/database_space.hpp"
#include "core/probe.hpp"

namespace farsolve::control {
namespace {

constexpr char kEtcdFolder[] = "etcd";
constexpr char kDamagedFolders[] = "damaged-etcd";
constexpr Index kDamagedFoldersKept = 3;
constexpr Seconds kRetry{0.1};
constexpr Seconds kTick{0.5};
constexpr Seconds kComplainEvery{10};
constexpr Seconds kEarlyExit{30};
constexpr Index kEarlyExitsThatCondemn = 3;
constexpr Seconds kTimeToAnswer{2}, kTimeToCommit{10};
constexpr Seconds kStuckLookInterval{3};
constexpr Seconds kCompareLogsEvery{5};
constexpr Index kLooksThatShowStuck = 8;
constexpr Index kMostAdmissions = 256;  // they pile up while the disk hangs
// etcd has room for one learner. One whose supervisor has been silent for this time, or that has not caught
// up in the longer one, is taken for dead; if it is not, it simply asks again.
constexpr Seconds kLearnerFallsSilent{20};
constexpr Seconds kLearnerCatchesUp{120};

// Changes when another file is put in its place. 0 if there is none.
ino_t identity_of(const std::filesystem::path& file) {
  struct stat facts {};
  return stat(file.c_str(), &facts) == 0 ? facts.st_ino : 0;
}

std::vector<VoterWitness::Peer> peers_of(const NodeConfig& config) {
  std::vector<VoterWitness::Peer> peers;
  for (const VoterConfig& voter : config.voters) peers.push_back({voter.name, supervisor_address(voter)});
  return peers;
}

}  // namespace

Result<VoterConfig> own_voter(const NodeConfig& config) {
  const auto found = std::ranges::find(config.voters, config.name, &VoterConfig::name);
  if (found == config.voters.end())
    return error(Code::invalid, "{} is not among the [[voters]].", config.name);
  return *found;
}

VoterSupervisor::VoterSupervisor(EventLoop& loop, const NodeConfig& config, Rpc& rpc, Disk& disk,
                                 EtcdTransport& transport)
    : loop_(loop),
      config_(config),
      self_(own_voter(config).value()),
      rpc_(rpc),
      disk_(disk),
      transport_(transport),
      members_(transport, config),
      witness_(rpc, disk, config.name, peers_of(config), has_etcd_log()),
      log_mark_(disk, kEtcdLogFolder) {}

void VoterSupervisor::run() {
  Instant next_complaint = now() + kComplainEvery / 4;
  for (;; sleep_for(kRetry)) {
    const Status outcome = capture([&] { take_turn(); });
    etcd_.reset();
    witness_.note_exit();
    if (outcome || now() < next_complaint) continue;
    spdlog::warn("{} does not vote yet: {}", self_.name, outcome.error().message);
    next_complaint = now() + kComplainEvery;
  }
}

void VoterSupervisor::stop() {
  if (etcd_) etcd_->stop();
}

void VoterSupervisor::take_turn() {
  switch (witness_.before_starting(log_mark_.log_is_whole(), [&] { return commit_through_others(); })) {
    case VoterWitness::Verdict::wait:
      throw Failure(error(Code::unavailable,
                          "Too few voters can vouch for this disk. A new cluster needs all of them, and a "
                          "restart a majority with the same history. If half are lost for good, or all are "
                          "up and none votes, see docs/control.md."));
    case VoterWitness::Verdict::vote:
      launch(config_.voters, false);
      break;
    case VoterWitness::Verdict::replace:
      replace();
      break;
    case VoterWitness::Verdict::diverged:
      spdlog::warn("{} holds a history that the other voters have lost, and have gone on without",
                   self_.name);
      return set_database_aside();
  }
  watch_etcd();
}

void VoterSupervisor::watch_etcd() {
  const Instant started = now();
  bool damaged = false;
  Scope beside;
  beside.spawn([&] {
    wait_for_damage_and_turn();
    damaged = true;
  });
  beside.spawn([&] { report_status(); });
  beside.spawn([&] { keep_making_room({transport_, self_.client_address}, kEtcdQuota); });
  beside.spawn([&] {
    if (is_stuck_at_start()) damaged = true;
  });
  // It may have started before the others, or have been cut off and never stopped.
  beside.spawn([&] {
    do sleep_for(kCompareLogsEvery);
    while (!witness_.is_contradicted());
    spdlog::warn("{} holds another history than a majority of the voters", self_.name);
    damaged = true;
  });
  for (const VoterConfig& voter : config_.voters) {
    if (voter.name == self_.name) continue;
    beside.spawn([&] {
      for (;;) {
        witness_.wait_for_contradiction(supervisor_address(voter));
        if (etcd_) etcd_->hang_up_on(peer_url(voter, config_.tls));
      }
    });
  }
  while (etcd_->running()) {
    if (damaged) return set_database_aside();
    const Instant next = now() + kTick;
    if (!witness_.while_running(has_etcd_log()) && !outlives_objection()) return;
    std::ignore = capture([&] { log_mark_.advance(); });  // an older mark is still true
    sleep_for(std::max<Seconds>(next - now(), Seconds(0)));
  }
  probe("control.etcd_exited");
  spdlog::warn("{}: etcd has exited", self_.name);
  early_exits_ = now() - started < kEarlyExit ? early_exits_ + 1 : 0;
  if (early_exits_ >= kEarlyExitsThatCondemn) give_up_on_disk();
}

void VoterSupervisor::report_status() {
  for (;; sleep_for(kTick)) {
    const Instant asked_at = now();
    const auto reply = call_voter(
        transport_, {.to = self_.client_address, .method = kStatusMethod, .timeout = kTimeToCommit});
    pb::etcd::StatusReply status;
    if (!reply || !status.ParseFromString(reply.value())) continue;
    witness_.note_status(status.header().term(), status.leader() == status.header().member_id(), asked_at);
  }
}

std::optional<std::uint64_t> VoterSupervisor::commit_through_others() {
  std::optional<std::uint64_t> term;
  Index calling = 0;
  Signal answered;
  Scope calls;
  for (const VoterConfig& voter : config_.voters) {
    if (voter.name == self_.name) continue;
    ++calling;
    calls.spawn([&] {
      const auto outcome =
          outcome_of(call_voter(transport_, {.to = voter.client_address,
                                             .method = kTxnMethod,
                                             .request = commit_request({}).SerializeAsString(),
                                             .timeout = kTimeToAnswer,
                                             .needs_leader = true}));
      if (outcome) term = outcome->term;
      --calling;
      answered.notify();
    });
  }
  answered.wait([&] { return term || calling == 0; });
  return term;
}

// etcd keeps exiting when its data is damaged, or is older than the leader remembers. But it might also
// be something that all voters share, so a disk is given up only while the others carry on without it.
void VoterSupervisor::give_up_on_disk() {
  sleep_for(kTick * double(std::min<Index>(early_exits_, 10)));
  const auto other_vote = [&](const pb::etcd::Member& member) {
    return !member.learner() && !is(member, self_);
  };
  if (std::ranges::count_if(members_.list(), other_vote) <= std::ssize(config_.voters) / 2) return;
  leave_cluster();
  set_database_aside();
}

// A voter that comes late may show this disk to have been old, when etcd has long caught up on it. Leaving
// would then mend nothing, and could end the only quorum that there is. What was lost is for the workers to
// notice.
bool VoterSupervisor::outlives_objection() {
  if (witness_.is_condemned()) return false;
  const auto call = [&](const char* method, const std::string& request, Seconds timeout) {
    return call_voter(transport_,
                      {.to = self_.client_address, .method = method, .request = request, .timeout = timeout})
        .ok();
  };
  if (!call(kStatusMethod, "", kTimeToAnswer)) return false;  // it has not joined anybody since its start
  for (const Instant deadline = now() + kTimeToCommit; now() < deadline; sleep_for(kRetry)) {
    if (!call(kTxnMethod, commit_request({}).SerializeAsString(), kTimeToAnswer)) continue;
    spdlog::warn("{} has voted with an old disk, which has caught up since", self_.name);
    return witness_.readmit().ok();
  }
  return false;
}

// An etcd whose log has committed what the leader's lacks takes no more entries, and so never answers a
// client. One that is only far behind is receiving its log or a snapshot.
bool VoterSupervisor::is_stuck_at_start() {
  const auto others = connect_to_etcd(loop_, config_);
  const EtcdCall status{.to = self_.client_address, .method = kStatusMethod, .timeout = kStuckLookInterval};
  const auto what_it_holds = [&] {
    std::string summary = log_mark_.position();
    const auto files = disk_.list(fmt::format("{}/member/snap", kEtcdFolder)).value();
    for (const Disk::Entry& file : files) summary += fmt::format(" {}", file.size);
    return summary;
  };
  std::string held;
  Instant next = now() + kStuckLookInterval;
  for (Index looks = 0; looks < kLooksThatShowStuck;) {
    sleep_for(std::max<Seconds>(next - now(), Seconds(0)));
    next = now() + kStuckLookInterval;
    if (call_voter(transport_, status)) return false;
    const std::string holds = what_it_holds();
    looks = std::exchange(held, holds) == holds && others->commit({}) ? looks + 1 : 0;
  }
  spdlog::warn("{}: its etcd does not follow the others, whose history must differ from its own", self_.name);
  return true;
}

// Meanwhile it goes on voting: its log has checksums, and nobody takes its word for what is in its database.
void VoterSupervisor::wait_for_damage_and_turn() {
  const auto all_vote = [&] {
    return std::ranges::count(members_.list(), false, &pb::etcd::Member::learner) ==
           std::ssize(config_.voters);
  };
  DatabaseCheck database(transport_, config_);
  Scope beside;
  // A voter that has fallen far behind is sent the leader's database, while it runs.
  beside.spawn([&] {
    const std::filesystem::path file = config_.data_dir / kEtcdFolder / "member/snap/db";
    for (ino_t known = identity_of(file);; sleep_for(kTick)) {
      const ino_t found = identity_of(file);
      if (std::exchange(known, found) != found) database.start_over();
    }
  });
  for (ReplacementTurn turn(self_.name);;) {
    const Status outcome = capture([&] {
      database.wait_for_damage();
      spdlog::warn("{}: its database differs from that of a majority of the voters", self_.name);
      if (!turn.take(*connect_to_etcd(loop_, config_), all_vote))
        throw Failure(error(Code::unavailable, "Another voter is being replaced."));
    });
    if (outcome) return;
    spdlog::warn("{} is not replaced yet: {}", self_.name, outcome.error().message);
  }
}

// A member without its log is replaced, so a crash in between changes nothing.
void VoterSupervisor::set_database_aside() {
  namespace fs = std::filesystem;
  stop();
  etcd_.reset();
  probe("control.voter_damaged");
  const fs::path folders = config_.data_dir / kDamagedFolders;
  std::error_code problem;
  create_directories(folders, problem);
  std::vector<Index> numbers{0};
  for (const auto& kept : fs::directory_iterator(folders, problem))
    numbers.push_back(std::atoll(kept.path().filename().c_str()));
  const Index number = std::ranges::max(numbers) + 1;
  const fs::path folder = folders / std::to_string(number);
  fs::rename(config_.data_dir / kEtcdFolder, folder, problem);
  if (problem && has_etcd_log()) {
    throw Failure(error(Code::unavailable, "Its damaged files cannot be moved to {}: {}.", folder.string(),
                        problem.message()));
  }
  spdlog::warn("{} will be replaced. Its damaged files are kept in {}", self_.name, folder.string());
  witness_.condemn().value();
  early_exits_ = 0;
  std::ignore = disk_.remove(fmt::format("{}/{}", kDamagedFolders, number - kDamagedFoldersKept));
}

// Each step may fail or be cut short: the disk stays condemned until the last, so all is done again.
void VoterSupervisor::replace() {
  witness_.condemn().value();
  leave_cluster();
  disk_.remove(kEtcdFolder).value();  // not before, in case it is the last copy
  const auto added = become_learner();

  std::vector<VoterConfig> members;
  std::ranges::copy_if(config_.voters, std::back_inserter(members), [&](const VoterConfig& voter) {
    return std::ranges::any_of(added.members(), [&](const auto& member) { return is(member, voter); });
  });
  launch(members, true);
  win_vote(added.member().id());
  witness_.readmit().value();
  probe("control.voter_replaced");
  spdlog::info("{} has caught up and votes again", self_.name);
}

void VoterSupervisor::leave_cluster() {
  for (const auto& member : members_.list()) {
    if (is(member, self_)) members_.remove(member.id());
  }
}

pb::etcd::AddMemberReply VoterSupervisor::become_learner() {
  std::uint64_t in_the_way = 0;
  Instant since, heard_at;
  for (;; sleep_for(kTick)) {
    const auto members = members_.list();
    const auto learner = std::ranges::find(members, true, &pb::etcd::Member::learner);
    if (learner == members.end()) return members_.add_learner(peer_url(self_, config_.tls));
    if (std::exchange(in_the_way, learner->id()) != learner->id()) since = heard_at = now();
    if (supervisor_answers(*learner)) heard_at = now();
    if (is(*learner, self_) || now() - heard_at > kLearnerFallsSilent || now() - since > kLearnerCatchesUp) {
      probe("control.learner_evicted");
      members_.remove(learner->id());
    }
  }
}

// That etcd has not started says nothing: it first waits for each voter that is frozen.
bool VoterSupervisor::supervisor_answers(const pb::etcd::Member& member) {
  const auto voter = std::ranges::find_if(config_.voters, [&](const auto& each) { return is(member, each); });
  return voter != config_.voters.end() &&
         rpc_.call<pb::VoterState>(supervisor_address(*voter), pb::VoterState(), 4 * kTick).ok();
}

void VoterSupervisor::win_vote(std::uint64_t id) {
  for (;; sleep_for(kTick)) {
    if (!etcd_->running()) throw Failure(error(Code::unavailable, "etcd exited while it was catching up."));
    const auto members = capture([&] { return members_.list(); });
    if (!members) continue;
    const auto me = std::ranges::find(members.value(), id, &pb::etcd::Member::id);
    if (me == members->end())
      throw Failure(error(Code::unavailable, "It was removed while it was catching up."));
    // A member gets its name once it has applied the log up to its own start.
    if (!me->learner() || (!me->name().empty() && capture([&] { members_.promote(id); }))) return;
  }
}

void VoterSupervisor::launch(std::vector<VoterConfig> members, bool joining) {
  if (!has_etcd_log()) log_mark_.forget(), witness_.forget_log();
  const std::filesystem::path folder = absolute(config_.data_dir / kEtcdFolder).lexically_normal();
  const auto gate = [this](const std::string& url, std::function<void(bool)> decide) {
    if (admissions_.size() >= kMostAdmissions) return decide(false);
    admissions_.spawn([this, url, decide = std::move(decide)] { decide(admits(url)); });
  };
  etcd_.emplace(loop_, EtcdLaunch{.self = self_,
                                  .folder = folder,
                                  .run_folder = folder.parent_path() += ".run",
                                  .members = std::move(members),
                                  .joining = joining,
                                  .credentials = config_.tls,
                                  .gate = gate});
}

bool VoterSupervisor::admits(const std::string& url) {
  const auto voter =
      std::ranges::find(config_.voters, url, [&](const auto& each) { return peer_url(each, config_.tls); });
  return voter == config_.voters.end() || witness_.may_meet(supervisor_address(*voter));
}

bool VoterSupervisor::is(const pb::etcd::Member& member, const VoterConfig& voter) const {
  return std::ranges::count(member.peer_urls(), peer_url(voter, config_.tls)) > 0;
}

// etcd renames this folder into place once it is whole.
bool VoterSupervisor::has_etcd_log() { return !disk_.list(kEtcdLogFolder).value().empty(); }

}  // namespace farsolve::control
