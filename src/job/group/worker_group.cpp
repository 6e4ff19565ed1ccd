#include "job/group/worker_group.hpp"

#include <algorithm>

#include "core/probe.hpp"
#include "core/validation.hpp"
#include "farsolve/store.pb.h"
#include "job/group/link_check.hpp"

namespace farsolve::job {
namespace {

constexpr Seconds kTick{0.1};
constexpr Seconds kBetweenLooks{1};  // for a worker that was given up
// Of the failure timeout. Workers that are this close to it are given up along with the first.
constexpr double kSilentTogether = 0.25;
// Long enough for the directory to learn of a death by itself.
constexpr Seconds kExcludeSilent{8};
constexpr Seconds kExcludeUnreachable{120};
constexpr Seconds kExcludeCrowded{120};
constexpr Seconds kExcludeRestarting{120};
constexpr Index kRestartsThatExclude = 2;
// Well within the time after which an idle connection is closed.
constexpr Seconds kBetweenGreetings{15};
// Fewer handshakes take no time to speak of.
constexpr Index kFewestOutsidersGreeted = 64;

// The answer's parity goes to all workers, and the job's start has just called them all. A thousand new
// handshakes would take the coordinator's core for seconds (journal/4824).
[[noreturn]] void stay_in_touch(const Services& services, const WorkerGroup& worker_group) {
  for (Scope calls;;) {
    sleep_for(kBetweenGreetings);
    std::vector<Member> outsiders = services.directory.workers();
    std::erase_if(outsiders,
                  [&](const Member& worker) { return !worker.live || worker_group.find(worker.name); });
    if (std::ssize(outsiders) < kFewestOutsidersGreeted) continue;
    for (const Member& worker : outsiders) {
      calls.spawn([&services, address = worker.address] {
        std::ignore = services.rpc.call<pb::StoreDone>(address, pb::StorePing(), kBetweenGreetings);
      });
    }
  }
}

Index site_number(const Services& services, const Member& member) {
  const auto& sites = services.directory.sites();
  return std::ranges::find(sites, member.site) - sites.begin();
}

Peers peers_of(const Services& services, const std::vector<Member>& members) {
  std::vector<wire::GroupMember> worker_group;
  for (const Member& member : members) {
    auto& peer = worker_group.emplace_back();
    peer.set_name(member.name);
    peer.set_address(member.address);
    peer.set_site(site_number(services, member));
  }
  const auto self = std::ranges::find(members, services.directory.self().name, &Member::name);
  if (self == members.end())
    throw Failure(error(Code::unavailable, "the coordinator is not among the workers"));
  return {services.rpc, std::move(worker_group), self - members.begin()};
}

// One that is back before the next epoch would be given tiles, and lose them, again and again.
void leave_out_restarting(const std::vector<Member>& asked, Answers& answers, Exclusions& exclusions) {
  for (Index i = 0; i < std::ssize(asked); ++i) {
    if (!answers[i]) continue;
    std::set<std::uint64_t>& seen = exclusions.incarnations[asked[i].name];
    if (!seen.insert(answers[i]->incarnation()).second || std::ssize(seen) <= kRestartsThatExclude) continue;
    probe("solve.left_out_restarting_worker");
    exclusions.absent[asked[i].name] = now() + kExcludeRestarting;
    answers[i].reset();
  }
}

// Of a worker that has not answered.
std::optional<wire::SurvivingState> presumed_from(const Answers& answers) {
  const auto first = std::ranges::find_if(answers, [](const auto& answer) { return answer.has_value(); });
  if (first == answers.end()) return std::nullopt;
  wire::SurvivingState presumed;
  presumed.set_rounding((*first)->rounding());
  presumed.set_paused_share((*first)->paused_share());
  return presumed;
}

bool round_alike(const Answers& answers) {
  const auto usual = presumed_from(answers);
  return usual && std::ranges::all_of(answers, [&](const auto& answer) {
           return !answer || answer->rounding() == usual->rounding();
         });
}

}  // namespace

std::vector<Member> workers_to_ask(const Directory& directory, const Exclusions& exclusions) {
  std::vector<Member> asked = directory.workers();
  std::erase_if(asked, [&](const Member& worker) {
    const auto absent = exclusions.absent.find(worker.name);
    const bool is_excluded = absent != exclusions.absent.end() && absent->second > now();
    const bool is_needless =
        exclusions.all_others || (!exclusions.only.empty() && !exclusions.only.contains(worker.name));
    return worker.name != directory.self().name && (!worker.live || is_excluded || is_needless);
  });
  return asked;
}

WorkerGroup WorkerGroup::form(const Services& services, const wire::Fence& fence, Exclusions& exclusions,
                              AdaptiveTimeout& adaptive_timeout, const AnswersSuffice& suffice) {
  for (auto* workers : {&exclusions.absent, &exclusions.crowded})
    std::erase_if(*workers, [](const auto& entry) { return entry.second <= now(); });
  std::vector<Member> asked = sparing_voters(workers_to_ask(services.directory, exclusions));
  const auto roll_call =
      std::make_shared<RollCall>(services, fence, asked, adaptive_timeout.for_contact(std::ssize(asked)));
  const auto are_enough = [&](const Answers& answers) { return round_alike(answers) && suffice(answers); };
  Answers answers = roll_call->take(suffice ? are_enough : AnswersSuffice());
  const std::optional<wire::SurvivingState> usual = presumed_from(answers);
  for (Index i = 0; i < std::ssize(asked); ++i) {
    if (answers[i]) exclusions.crashes.note(fence, asked[i].name, *answers[i]);
  }
  leave_out_restarting(asked, answers, exclusions);
  bool has_late_members = false;
  for (Index i = 0; i < std::ssize(asked); ++i) {
    if (roll_call->was_late(asked[i].name)) answers[i] = usual, has_late_members = true;
  }
  excuse_draining(services.directory, asked, answers);

  std::vector<Member> members;
  std::vector<wire::SurvivingState> surviving;
  for (Index i = 0; i < std::ssize(asked); ++i) {
    if (!answers[i]) continue;
    asked[i].draining |= exclusions.crowded.contains(asked[i].name);
    members.push_back(std::move(asked[i]));
    surviving.push_back(std::move(*answers[i]));
  }
  WorkerGroup worker_group(services, fence.epoch(), exclusions, adaptive_timeout, std::move(members),
                           std::move(surviving));
  if (has_late_members) worker_group.roll_call_ = roll_call;
  return worker_group;
}

void WorkerGroup::await_answer_of(WorkerId worker) {
  if (!was_late(worker)) return;
  if (roll_call_->awaits(members_[worker].name)) peers_.probe_silent(worker);
  const auto hear = [&] {
    const wire::SurvivingState& answer = roll_call_->await_answer_of(members_[worker].name);
    if (answer.rounding() != surviving_[worker].rounding())
      throw Failure(error(Code::unavailable, "{} was late, and rounds otherwise", members_[worker].name));
    surviving_[worker] = answer;
  };
  race({hear, [&] { peers_.await_loss_among(std::array{worker}); }}).value();
}

WorkerGroup WorkerGroup::without_broken_links() {
  wire::TestLinks request;
  assign(request.mutable_worker_group(), peers_.all());
  request.set_longest_silence_s(adaptive_timeout_.longest_silence().count());
  std::vector<wire::Links> links(size());
  each([&](WorkerId worker) {
    request.set_self(worker);
    const Seconds adaptive_timeout = 2 * adaptive_timeout_.for_contact(size());
    if (const auto reply =
            services_.rpc.call<wire::Links>(members_[worker].address, request, adaptive_timeout))
      links[worker] = reply->message;
    validate(all_below(links[worker].working(), size()) && all_below(links[worker].broken(), size()),
             "links lead to peers");
  });

  const std::set<WorkerId> left_out = workers_to_leave_out(peers_, links);
  std::vector<Member> members;
  std::vector<wire::SurvivingState> surviving;
  for (WorkerId worker = 0; worker < size(); ++worker) {
    if (left_out.contains(worker)) {
      probe("solve.left_out_for_broken_link");
      exclusions_.absent[members_[worker].name] = now() + kExcludeUnreachable;
    } else {
      members.push_back(members_[worker]);
      surviving.push_back(surviving_[worker]);
    }
  }
  return {services_, epoch_, exclusions_, adaptive_timeout_, std::move(members), std::move(surviving)};
}

void WorkerGroup::confine_to(const std::vector<std::string>& allocation) {
  if (allocation.empty()) return;
  const auto inside = [&](const Member& member) {
    return !member.draining && std::ranges::count(allocation, member.name) > 0;
  };
  if (2 * std::ranges::count_if(members_, inside) <= std::ssize(allocation))
    return probe("solve.left_allocation");
  for (Member& member : members_) member.draining = !inside(member);
}

void WorkerGroup::bar(WorkerId worker) {
  members_[worker].draining = true;
  barred_.insert(members_[worker].name);
}

void WorkerGroup::release_bystanders(const std::set<WorkerId>& readers, bool is_new) {
  const std::vector<lu::WorkerSlot> worker_slots = this->worker_slots();
  for (WorkerId worker = size() - 1; worker >= 0; --worker) {
    const wire::LowRankSurvivingState& held = surviving_[worker].low_rank();
    const bool has_part = worker_slots[worker].threads > 0 || !surviving_[worker].tiles().empty() ||
                          !held.panels().empty() || !held.columns().empty() ||
                          !held.group_factors().empty() || !held.patches().empty() ||
                          readers.contains(worker) || (was_late(worker) && !is_new);
    if (has_part || worker == peers_.self()) continue;
    probe("solve.released_bystander");
    members_.erase(members_.begin() + worker);
    surviving_.erase(surviving_.begin() + worker);
  }
  prepared_.resize(members_.size());
  peers_ = peers_of(services_, members_);
}

WorkerGroup::WorkerGroup(const Services& services, Epoch epoch, Exclusions& exclusions,
                         AdaptiveTimeout& adaptive_timeout, std::vector<Member> members,
                         std::vector<wire::SurvivingState> surviving)
    : services_(services),
      epoch_(epoch),
      exclusions_(exclusions),
      adaptive_timeout_(adaptive_timeout),
      members_(std::move(members)),
      surviving_(std::move(surviving)),
      prepared_(members_.size()),
      peers_(peers_of(services, members_)) {}

std::vector<std::string> WorkerGroup::names() const {
  std::vector<std::string> names;
  for (const Member& member : members_) names.push_back(member.name);
  return names;
}

std::vector<lu::WorkerSlot> WorkerGroup::worker_slots() const {
  const bool all_draining = std::ranges::all_of(members_, &Member::draining);
  std::vector<lu::WorkerSlot> worker_slots;
  for (const Member& member : members_) {
    const bool excused = member.draining && (!all_draining || barred_.contains(member.name));
    worker_slots.push_back(
        {site_number(services_, member), excused || is_lost(std::ssize(worker_slots)) ? 0 : member.threads});
  }
  return worker_slots;
}

std::optional<WorkerId> WorkerGroup::find(const std::string& name) const {
  const auto member = std::ranges::lower_bound(members_, name, {}, &Member::name);
  if (member == members_.end() || member->name != name) return std::nullopt;
  return member - members_.begin();
}

Index WorkerGroup::worst_loss() const {
  Index worst = (std::ssize(responders_) - 1) / 2;
  for (const std::string& site : services_.directory.sites()) {
    worst = std::max<Index>(worst, std::ranges::count(members_, site, &Member::site));
  }
  return worst;
}

void WorkerGroup::each(const std::function<void(WorkerId)>& body) const {
  for_each_index(size(), size(), body).value();
}

Fault WorkerGroup::watch(const PollCallbacks& callbacks) {
  std::vector<Seconds> silence(size());
  std::optional<Fault> fatal;
  const auto judge = [&](const Fault& fault) {
    if (!fatal && (is_lost(self()) || !callbacks.carry_on(fault))) fatal = fault;
    fatal ? may_return_.clear() : peers_.set_lost(lost_);
  };
  Scope pollers;
  pollers.spawn([this] { stay_in_touch(services_, *this); });
  for (WorkerId worker = 0; worker < size(); ++worker) {
    pollers.spawn([&, worker] {
      while (!fatal && (!is_lost(worker) || may_return_.contains(worker))) {
        if (const auto fault = poll(worker, callbacks, silence[worker])) judge(*fault);
        if (fatal) pollers.cancel();
      }
    });
  }
  while (!fatal) {
    // Silence is counted in ticks, so that a pause of the coordinator itself is not blamed on the others.
    sleep_for(kTick);
    for (WorkerId worker = 0; worker < size(); ++worker)
      silence[worker] = is_lost(worker) ? Seconds(0) : silence[worker] + kTick;
    if (const auto fault = fatal ? std::nullopt : give_up_silent(silence)) judge(*fault);
  }
  return *fatal;
}

std::optional<Fault> WorkerGroup::poll(WorkerId worker, const PollCallbacks& callbacks, Seconds& silence) {
  for (Index failures = 0; failures < kFailedCallsForDeath; ++failures, sleep_for(kTick / 2)) {
    const bool prepared = prepared_[worker];
    const auto poll_reply = peers_.call<wire::PollReply>(worker, callbacks.next_poll(worker));
    if (is_lost(worker) && !take_back(worker, poll_reply)) return sleep_for(kBetweenLooks), std::nullopt;
    if (!poll_reply && poll_reply.error().code != Code::fenced) continue;
    adaptive_timeout_.survived(std::exchange(silence, {}) - poll_interval(size()));
    if (!poll_reply && prepared) return crash_of(worker, "restarted", {}, {});
    if (!poll_reply) return sleep_for(kTick / 2), std::nullopt;
    validate(all_below(poll_reply->message.unreachable(), size()), "only peers are accused");
    callbacks.on_poll_reply(worker, poll_reply->message);
    return give_up_unreachable(worker, poll_reply->message);
  }
  if (is_lost(worker)) return std::nullopt;
  may_return_.insert(worker);
  return crash_of(worker, "went down", silence, until_listed_as_down());
}

// One that was only out of reach, and is still in the epoch, can read its parts and serve its panels again.
bool WorkerGroup::take_back(WorkerId worker, const Result<With<wire::PollReply>>& poll_reply) {
  if (!poll_reply && poll_reply.error().code == Code::fenced) may_return_.erase(worker);
  // Without its tiles, it may have missed the start of the team, and would keep every request waiting.
  if (!poll_reply || !poll_reply->message.has_tiles() || may_return_.erase(worker) == 0) return false;
  probe("solve.took_worker_back");
  lost_.erase(worker);
  peers_.set_lost(lost_);
  exclusions_.absent.erase(members_[worker].name);
  return true;
}

// A broken link is silent. Only a machine that can be reached refuses a call so soon.
Fault WorkerGroup::crash_of(WorkerId worker, std::string_view what, Seconds unnoticed, Seconds exclude_for) {
  Fault fault = give_up({worker}, what, unnoticed, exclude_for);
  fault.links_may_be_broken = unnoticed > Seconds(services_.settings.failure_timeout_s);
  return fault;
}

// One that cannot reach the coordinator, or most others, has only itself to blame.
std::optional<Fault> WorkerGroup::give_up_unreachable(WorkerId accuser, const wire::PollReply& poll_reply) {
  std::vector<WorkerId> accused(poll_reply.unreachable().begin(), poll_reply.unreachable().end());
  std::erase_if(accused, [this](WorkerId worker) { return is_lost(worker); });
  if (accused.empty()) return std::nullopt;
  if (std::ranges::count(accused, peers_.self()) > 0 || 2 * std::ssize(accused) > size()) accused = {accuser};
  return give_up(accused, "could not be reached by other workers", {}, kExcludeUnreachable);
}

std::optional<Fault> WorkerGroup::give_up_silent(const std::vector<Seconds>& silence) {
  const Seconds adaptive_timeout = adaptive_timeout_.for_poll_reply(size());
  if (std::ranges::max(silence) < adaptive_timeout) return std::nullopt;
  std::vector<WorkerId> silent;
  for (WorkerId worker = 0; worker < size(); ++worker) {
    if (silence[worker] > adaptive_timeout - Seconds(kSilentTogether * services_.settings.failure_timeout_s))
      silent.push_back(worker);
  }
  may_return_.insert(silent.begin(), silent.end());
  return give_up(silent, "stopped answering", adaptive_timeout, until_listed_as_down());
}

Seconds WorkerGroup::until_listed_as_down() const { return kExcludeSilent + first_contact(size()); }

Fault WorkerGroup::give_up(const std::vector<WorkerId>& workers, std::string_view what, Seconds unnoticed,
                           Seconds exclude_for) {
  probe(fmt::format("solve.worker {}", what));
  constexpr Index kMostNames = 8;
  std::vector<std::string> names;
  for (const WorkerId worker : workers) {
    lost_.insert(worker);
    exclusions_.absent[members_[worker].name] = now() + exclude_for;
    if (std::ssize(names) < kMostNames) names.push_back(members_[worker].name);
  }
  if (workers.size() > names.size())
    names.push_back(fmt::format("and {} more", workers.size() - names.size()));
  return {fmt::format("{} {}", fmt::join(names, ", "), what), now() - unnoticed, unnoticed};
}

void WorkerGroup::relieve(WorkerId worker) {
  probe("solve.relieved_crowded_worker");
  // If that leaves nobody, room may have come up anywhere, so all get another chance.
  exclusions_.crowded[members_[worker].name] = now() + kExcludeCrowded;
  const auto takes_tiles = [this](const Member& member) {
    return !member.draining && !exclusions_.crowded.contains(member.name);
  };
  if (std::ranges::none_of(members_, takes_tiles)) exclusions_.crowded.clear();
}

void WorkerGroup::end_epoch(bool keep_tiles, bool solved, bool gives_way) {
  wire::EndEpoch request;
  request.set_epoch(epoch_);
  request.set_keep_tiles(keep_tiles);
  request.set_solved(solved);
  request.set_gives_way(gives_way);
  for (WorkerId worker = 0; worker < size(); ++worker) peers_.tell(worker, request, {}, Priority::urgent);
}

double WorkerGroup::paused_share() const {
  double share = 0;
  for (const wire::SurvivingState& state : surviving()) share += state.paused_share() / double(size());
  return share;
}

}  // namespace farsolve::job
