#include "control/voter/voter_witness.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "control/etcd/sealed_file.hpp"
#include "core/address.hpp"
#include "core/digest.hpp"
#include "core/probe.hpp"
#include "core/validation.hpp"

namespace farsolve::control {
namespace {

using State = pb::VoterState;

constexpr char kFile[] = "voter-state";
constexpr int kSupervisorPortOffset = 1000;
constexpr Seconds kTimeout{0.5};
constexpr Seconds kTimeToShowProgress{10};
// A lost answer does not begin that time again. The others' absence does, since they then need an election.
constexpr Seconds kLongestLapse{3};
constexpr Seconds kStatusLasts{2};  // less than an election takes
// A replaced voter leaps ahead, past any tick of its predecessor that only an absent voter knows.
constexpr Index kLeap = 1'000'000;
constexpr Seconds kTimeToReadLog{2};
constexpr Seconds kCompareAgainAfter{0.5};  // far less than a follower waits before it stands for election

// An old disk that a majority has taken in is old no more, but voters that were away may know later ticks of
// it, from the history that was lost. So it leaps to a tick that they cannot know. Whatever the clock says,
// ticks only rise: a wrong one just makes no leap.
Index tick_of_today() { return Index(std::clamp(this_runtime().unix_time_s() * 1e3, 0.0, 1e15)); }

bool same_cluster(const State& a, const State& b) {
  return !a.founders().empty() && std::ranges::equal(a.founders(), b.founders());
}

bool in_good_standing(const State& state) {
  return state.standing() == State::FOUNDING || state.standing() == State::MEMBER;
}

// A new etcd asks its peers, in the order of their addresses, whether it has run before, and loses a second
// on each that is still asking too. So the first has a head start.
bool is_first_and_unstarted(const State& state) {
  return state.standing() == State::FOUNDING && !state.founders().empty() &&
         state.disk() == state.founders(0);
}

}  // namespace

Address supervisor_address(const VoterConfig& voter) {
  const HostAndPort peer = split_address(voter.peer_address).value();
  return fmt::format("{}:{}", peer.host, peer.port + kSupervisorPortOffset);
}

VoterWitness::VoterWitness(Rpc& rpc, Disk& disk, const std::string& self, std::vector<Peer> voters,
                           bool has_etcd_log)
    : rpc_(rpc),
      disk_(disk),
      voters_(std::move(voters)),
      majority_(std::ssize(voters_) / 2 + 1),
      heard_(voters_.size()),
      log_(disk, kEtcdLogFolder) {
  std::ranges::sort(voters_, {}, &Peer::address);
  me_ = int(std::ranges::find(voters_, self, &Peer::name) - voters_.begin());
  require(me_ < std::ssize(voters_), "a voter is among the voters");
  std::uint64_t voter_list = 0;
  for (const Peer& voter : voters_)
    voter_list = checksum(voter.name + " " + voter.address + "\n", voter_list);

  const auto saved = load_sealed(disk_, kFile);
  if (!saved && saved.error().code != Code::not_found && saved.error().code != Code::corrupt)
    throw Failure(saved.error());
  if (!saved || !parse_bounded(saved.value(), state_) || state_.ticks().empty()) {
    state_.Clear();
    state_.set_standing(has_etcd_log ? State::STALE : State::BLANK);
    state_.set_voter_list(voter_list);
    state_.set_disk(this_runtime().random());
    state_.mutable_ticks()->Resize(int(voters_.size()), 0);
    save(state_).value();
  }
  if (state_.voter_list() != voter_list || state_.ticks_size() != std::ssize(voters_)) {
    throw Failure(error(Code::invalid,
                        "This data folder belongs to another list of voters. Restore that list, or "
                        "follow the recovery procedure in docs/control.md."));
  }
  service_ = rpc_.serve<State, State>([this](const State& other, Buffer) {
    learn_from(other);
    With<State> reply{state_};
    reply.message.set_may_lead(now() >= known_to_follow_until_);
    if (rolled_back()) reply.message.set_standing(State::STALE);  // it may just have heard that
    return reply;
  });
  log_service_ = rpc_.serve<pb::ShowCommittedEntry, pb::CommittedEntry>(
      [this](const pb::ShowCommittedEntry& request, Buffer) {
        const bool is_ours = std::ranges::equal(request.founders(), state_.founders());
        pb::CommittedEntry entry;
        if (is_ours && state_.standing() == State::MEMBER) {
          log_.read_on();
          entry = log_.nearest_to(request.index());
        }
        entry.set_is_stale(!is_ours || !in_good_standing(state_) || rolled_back());
        return With{entry};
      });
}

VoterWitness::Verdict VoterWitness::before_starting(bool has_etcd_log, const Trial& trial) {
  const Instant began = now();
  const Census census = exchange();
  find_cluster(census);
  if (state_.standing() == State::BLANK) return Verdict::wait;
  if (in_good_standing(state_) && (rolled_back() || (state_.standing() == State::MEMBER && !has_etcd_log))) {
    probe("control.voter_rolled_back");
    spdlog::warn("This voter's disk is older than the other voters remember, or etcd's log is cut short");
    std::ignore = condemn();  // if it is not saved, the others will object again
  }
  if (state_.standing() == State::STALE) return state_.founders().empty() ? Verdict::wait : Verdict::replace;

  // Any majority has a voter that is neither wiped nor rolled back, and that would have objected.
  if (witnesses_of(state_, census) + 1 < majority_) return Verdict::wait;
  const auto logs = compare_logs();
  if (logs && logs->against >= majority_) return Verdict::diverged;

  // A leader that was frozen may have been succeeded. Old disks must not give it back its majority, since the
  // workers look for lost history only after an election. So one that cannot commit has to step down first.
  Census followers = census;
  std::erase_if(followers, [](const State& other) { return other.may_lead(); });
  const bool needs_leader = witnesses_of(state_, followers) + 1 < majority_;
  const auto leads_earlier_term = [&](const State& other) {
    return other.may_lead() && other.term() < state_.term();
  };
  const auto is_behind = [&](const State& other) { return other.term() > 0 && other.term() < state_.term(); };
  const bool is_ahead = std::ranges::any_of(census, leads_earlier_term) ||
                        std::ranges::count_if(census, is_behind) + 1 >= majority_;
  if (needs_leader || is_ahead) {
    const auto term = trial();
    // This log would win an election, and the others could never follow it.
    if (term && *term < state_.term()) return Verdict::diverged;
    if (!term && needs_leader) return Verdict::wait;
    // The others may be slow, or in an election. But they may also need this vote, so not for ever.
    if (!term) {
      if (!ahead_since_ || began - ahead_until_ > kLongestLapse) ahead_since_ = now();
      ahead_until_ = now();
      if (now() - *ahead_since_ < kTimeToShowProgress) return Verdict::wait;
    }
  }
  // etcd matches entries by index and term alone, so it would splice two histories that met in an election.
  // This one takes part only if it can have a majority of its own.
  if (logs && logs->compatible + 1 < majority_) return Verdict::wait;
  if (state_.standing() == State::FOUNDING && std::ranges::any_of(census, is_first_and_unstarted))
    return Verdict::wait;
  if (!tick(state_.ticks(me_) + 1, state_.standing())) return Verdict::wait;
  exchange();
  return Verdict::vote;
}

void VoterWitness::note_status(std::uint64_t term, bool leads, Instant asked_at) {
  state_.set_term(term);
  ahead_since_.reset();
  if (!std::exchange(has_joined_, true)) owes_leap_ = true;  // etcd answers only from then on
  known_to_follow_until_ = leads ? Instant::min() : Instant(asked_at + kStatusLasts);
}

void VoterWitness::note_exit() {
  known_to_follow_until_ = Instant::max();
  has_joined_ = owes_leap_ = false;
}

bool VoterWitness::is_contradicted() {
  if (std::ranges::count(heard_, true) < majority_) return false;
  const auto logs = compare_logs();
  return logs && logs->against >= majority_;
}

// Its standing does not matter: a learner has to catch up, and so has an old disk that is found out late.
bool VoterWitness::may_meet(const Address& voter) {
  if (!capture([&] { log_.read_on(); })) return false;
  const pb::ShowCommittedEntry request = question_about_log();
  if (request.index() == 0) return true;
  const auto reply = rpc_.call<pb::CommittedEntry>(voter, request, kTimeToReadLog);
  return reply ? !log_.contradicts(reply->message) : is_not_served(reply.error());
}

void VoterWitness::wait_for_contradiction(const Address& voter) {
  for (;;) {
    sleep_for(kCompareAgainAfter);
    if (!capture([&] { log_.read_on(); })) continue;
    const pb::ShowCommittedEntry request = question_about_log();
    if (request.index() == 0) continue;
    const auto reply = rpc_.call<pb::CommittedEntry>(voter, request, kTimeToReadLog);
    if (reply && log_.contradicts(reply->message)) return;
  }
}

pb::ShowCommittedEntry VoterWitness::question_about_log() const {
  pb::ShowCommittedEntry request;
  *request.mutable_founders() = state_.founders();
  request.set_index(log_.last().index());
  return request;
}

std::optional<VoterWitness::Comparison> VoterWitness::compare_logs() {
  if (!capture([&] { log_.read_on(); })) return std::nullopt;
  const pb::ShowCommittedEntry request = question_about_log();
  if (request.index() == 0) return std::nullopt;
  Comparison logs;
  const auto ask = [&](Index voter) {
    if (!heard_[voter]) return;
    const auto reply = rpc_.call<pb::CommittedEntry>(voters_[voter].address, request, kTimeToReadLog);
    if (reply && !reply->message.is_stale())
      ++(log_.contradicts(reply->message) ? logs.against : logs.compatible);
    else if (!reply && is_not_served(reply.error()))  // an earlier release refuses, and will never tell
      ++logs.compatible;
  };
  for_each_index(std::ssize(voters_), std::ssize(voters_), ask).value();
  return logs;
}

bool VoterWitness::while_running(bool has_etcd_log) {
  if (rolled_back()) return false;
  // On a full disk the tick stands still, and so does etcd.
  const bool leaps = owes_leap_;
  const Index next = std::max(state_.ticks(me_) + 1, leaps ? tick_of_today() : 0);
  if (tick(next, has_etcd_log ? State::MEMBER : state_.standing()) && leaps) owes_leap_ = false;
  find_cluster(exchange());
  return in_good_standing(state_);
}

Status VoterWitness::readmit() {
  return tick(std::max(state_.ticks(me_), my_tick_elsewhere_) + kLeap, State::MEMBER);
}

VoterWitness::Census VoterWitness::exchange() {
  Census census;
  const auto ask = [&](Index voter) {
    if (voter == me_) return;
    const auto reply = rpc_.call<State>(voters_[voter].address, state_, kTimeout);
    heard_[voter] = reply && in_good_standing(reply->message) && same_cluster(state_, reply->message);
    if (!reply || reply->message.voter_list() != state_.voter_list()) return;
    learn_from(reply->message);
    census.push_back(reply->message);
  };
  for_each_index(std::ssize(voters_), std::ssize(voters_), ask).value();
  return census;
}

void VoterWitness::learn_from(const State& other) {
  if (!same_cluster(state_, other) || other.ticks_size() != state_.ticks_size()) return;
  my_tick_elsewhere_ = std::max(my_tick_elsewhere_, other.ticks(me_));
  for (int voter = 0; voter < state_.ticks_size(); ++voter) {
    if (voter != me_) state_.set_ticks(voter, std::max(state_.ticks(voter), other.ticks(voter)));
  }
}

void VoterWitness::find_cluster(const Census& census) {
  for (const State& other : census) {
    if (state_.standing() == State::BLANK && std::ranges::count(other.founders(), state_.disk()) > 0) {
      join_cluster_of(other, State::FOUNDING);
    } else if (!same_cluster(state_, other) && witnesses_of(other, census) >= majority_) {
      probe("control.voter_wiped");
      spdlog::warn("This voter's disk is empty, or from another cluster than the other voters'");
      join_cluster_of(other, State::STALE);
    }
  }
  // Founding takes every voter's word that it is blank: a silent one might hold the real cluster.
  const auto blank = std::ranges::count(census, State::BLANK, &State::standing);
  if (me_ == 0 && state_.standing() == State::BLANK && blank + 1 == std::ssize(voters_)) {
    State founding;
    founding.add_founders(state_.disk());
    for (const State& other : census) founding.add_founders(other.disk());
    spdlog::info("All {} voters are new, and found a cluster", voters_.size());
    join_cluster_of(founding, State::FOUNDING);
  }
  for (const State& other : census) learn_from(other);
}

void VoterWitness::join_cluster_of(const State& other, State::Standing standing) {
  State joined = state_;
  joined.set_standing(standing);
  joined.clear_term();
  *joined.mutable_founders() = other.founders();
  std::ranges::fill(*joined.mutable_ticks(), 0);
  if (!save(joined)) return;
  state_ = joined;
  my_tick_elsewhere_ = 0;
}

Index VoterWitness::witnesses_of(const State& state, const Census& census) const {
  return std::ranges::count_if(
      census, [&](const State& other) { return in_good_standing(other) && same_cluster(state, other); });
}

// Nobody hears of a tick before it is durable, or a power loss would look like a rollback.
Status VoterWitness::tick(Index to, State::Standing standing) {
  State next = state_;
  next.set_ticks(me_, to);
  next.set_standing(standing);
  const Status saved = save(next);
  if (!saved) return saved;
  state_.set_ticks(me_, to);
  state_.set_standing(standing);
  return {};
}

Status VoterWitness::condemn() {
  state_.set_standing(State::STALE);
  state_.clear_term();
  return save(state_);
}

Status VoterWitness::save(const State& state) { return save_sealed(disk_, kFile, state.SerializeAsString()); }

}  // namespace farsolve::control
