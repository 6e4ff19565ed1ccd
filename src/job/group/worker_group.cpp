#include "job/group/worker_group.hpp"

#include <algorithm>

#include "core/probe.hpp"
#include "core/validation.hpp"
#include "job/group/fencing.hpp"
#include "job/group/link_check.hpp"

namespace farsolve::job {
namespace {

constexpr Seconds kTick{0.1};
constexpr Seconds kBetweenLooks{1};  // for a worker that was given up
// Of the failure timeout. Workers that are this close to it are given up along with the first.
constexpr double kSilentTogether = 0.25;
// Long enough for the directory to learn of a death by itself.
constexpr Seconds kShunSilent{8};
constexpr Seconds kShunUnreachable{120};
constexpr Seconds kShunCrowded{120};
constexpr Seconds kShunRestarting{120};
constexpr Index kRestartsThatShun = 2;

Index site_number(const Services& services, const Member& member) {
  const auto& sites = services.directory.sites();
  return std::ranges::find(sites, member.site) - sites.begin();
}

Peers peers_of(const Services& services, const std::vector<Member>& members) {
  std::vector<wire::Crewmate> crew;
  for (const Member& member : members) {
    auto& crewmate = crew.emplace_back();
    crewmate.set_name(member.name);
    crewmate.set_address(member.address);
    crewmate.set_site(site_number(services, member));
  }
  const auto self = std::ranges::find(members, services.directory.self().name, &Member::name);
  if (self == members.end())
    throw Failure(error(Code::unavailable, "the coordinator is not among the workers"));
  return {services.rpc, std::move(crew), self - members.begin()};
}

// One that is back before the next epoch would be given tiles, and lose them, again and again.
void leave_out_restarting(const std::vector<Member>& asked, Answers& answers, Shunned& shunned) {
  for (Index i = 0; i < std::ssize(asked); ++i) {
    if (!answers[i]) continue;
    std::set<std::uint64_t>& seen = shunned.incarnations[asked[i].name];
    if (!seen.insert(answers[i]->incarnation()).second || std::ssize(seen) <= kRestartsThatShun) continue;
    probe("solve.left_out_restarting_worker");
    shunned.absent[asked[i].name] = now() + kShunRestarting;
    answers[i].reset();
  }
}

}  // namespace

std::vector<Member> workers_to_ask(const Directory& directory, const Shunned& shunned) {
  std::vector<Member> asked = directory.workers();
  std::erase_if(asked, [&](const Member& worker) {
    const auto absent = shunned.absent.find(worker.name);
    const bool is_shunned = absent != shunned.absent.end() && absent->second > now();
    return worker.name != directory.self().name && (!worker.live || is_shunned);
  });
  return asked;
}

Crew Crew::muster(const Services& services, const wire::Fence& fence, Shunned& shunned, Patience& patience) {
  for (auto* workers : {&shunned.absent, &shunned.crowded})
    std::erase_if(*workers, [](const auto& entry) { return entry.second <= now(); });
  std::vector<Member> asked = workers_to_ask(services.directory, shunned);
  Answers answers = call_roll(services, fence, asked, patience.for_contact(std::ssize(asked)));
  leave_out_restarting(asked, answers, shunned);
  excuse_draining(services.directory, asked, answers);

  std::vector<Member> members;
  std::vector<wire::Remains> remains;
  for (Index i = 0; i < std::ssize(asked); ++i) {
    if (!answers[i]) continue;
    asked[i].draining |= shunned.crowded.contains(asked[i].name);
    members.push_back(std::move(asked[i]));
    remains.push_back(std::move(*answers[i]));
  }
  return {services, fence.epoch(), shunned, patience, std::move(members), std::move(remains)};
}

Crew Crew::without_broken_links() {
  wire::TestLinks request;
  assign(request.mutable_crew(), peers_.all());
  request.set_longest_silence_s(patience_.longest_silence().count());
  std::vector<wire::Links> links(size());
  each([&](WorkerId worker) {
    request.set_self(worker);
    const Seconds patience = 2 * patience_.for_contact(size());
    if (const auto reply = services_.rpc.call<wire::Links>(members_[worker].address, request, patience))
      links[worker] = reply->message;
    demand(all_below(links[worker].working(), size()) && all_below(links[worker].broken(), size()),
           "links lead to crewmates");
  });

  const std::set<WorkerId> left_out = workers_to_leave_out(peers_, links);
  std::vector<Member> members;
  std::vector<wire::Remains> remains;
  for (WorkerId worker = 0; worker < size(); ++worker) {
    if (left_out.contains(worker)) {
      probe("solve.left_out_for_broken_link");
      shunned_.absent[members_[worker].name] = now() + kShunUnreachable;
    } else {
      members.push_back(members_[worker]);
      remains.push_back(remains_[worker]);
    }
  }
  return {services_, epoch_, shunned_, patience_, std::move(members), std::move(remains)};
}

void Crew::confine_to(const std::vector<std::string>& berth) {
  if (berth.empty()) return;
  const auto inside = [&](const Member& member) {
    return !member.draining && std::ranges::count(berth, member.name) > 0;
  };
  if (2 * std::ranges::count_if(members_, inside) <= std::ssize(berth)) return probe("solve.left_berth");
  for (Member& member : members_) member.draining = !inside(member);
}

void Crew::bar(WorkerId worker) {
  members_[worker].draining = true;
  barred_.insert(members_[worker].name);
}

void Crew::release_bystanders(const std::set<WorkerId>& readers) {
  const std::vector<lu::Seat> seats = this->seats();
  for (WorkerId worker = size() - 1; worker >= 0; --worker) {
    const bool has_part = seats[worker].threads > 0 || !remains_[worker].tiles().empty() ||
                          !remains_[worker].low_rank().panels().empty() ||
                          !remains_[worker].low_rank().columns().empty() || readers.contains(worker);
    if (has_part || worker == peers_.self()) continue;
    probe("solve.released_bystander");
    members_.erase(members_.begin() + worker);
    remains_.erase(remains_.begin() + worker);
  }
  prepared_.resize(members_.size());
  peers_ = peers_of(services_, members_);
}

Crew::Crew(const Services& services, Epoch epoch, Shunned& shunned, Patience& patience,
           std::vector<Member> members, std::vector<wire::Remains> remains)
    : services_(services),
      epoch_(epoch),
      shunned_(shunned),
      patience_(patience),
      members_(std::move(members)),
      remains_(std::move(remains)),
      prepared_(members_.size()),
      peers_(peers_of(services, members_)) {}

std::vector<std::string> Crew::names() const {
  std::vector<std::string> names;
  for (const Member& member : members_) names.push_back(member.name);
  return names;
}

std::vector<lu::Seat> Crew::seats() const {
  const bool all_draining = std::ranges::all_of(members_, &Member::draining);
  std::vector<lu::Seat> seats;
  for (const Member& member : members_) {
    const bool excused = member.draining && (!all_draining || barred_.contains(member.name));
    seats.push_back({site_number(services_, member), excused ? 0 : member.threads});
  }
  return seats;
}

std::optional<WorkerId> Crew::find(const std::string& name) const {
  const auto member = std::ranges::lower_bound(members_, name, {}, &Member::name);
  if (member == members_.end() || member->name != name) return std::nullopt;
  return member - members_.begin();
}

Index Crew::worst_loss() const {
  Index worst = (std::ssize(mustered_) - 1) / 2;
  for (const std::string& site : services_.directory.sites()) {
    worst = std::max<Index>(worst, std::ranges::count(members_, site, &Member::site));
  }
  return worst;
}

void Crew::each(const std::function<void(WorkerId)>& body) const {
  for_each_index(size(), size(), body).value();
}

Fault Crew::watch(const Watcher& watcher) {
  std::vector<Seconds> silence(size());
  std::optional<Fault> fatal;
  const auto judge = [&](const Fault& fault) {
    if (!fatal && (is_lost(self()) || !watcher.carry_on(fault))) fatal = fault;
    fatal ? may_return_.clear() : peers_.set_lost(lost_);
  };
  Scope pollers;
  for (WorkerId worker = 0; worker < size(); ++worker) {
    pollers.spawn([&, worker] {
      while (!fatal && (!is_lost(worker) || may_return_.contains(worker))) {
        if (const auto fault = poll(worker, watcher, silence[worker])) judge(*fault);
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

std::optional<Fault> Crew::poll(WorkerId worker, const Watcher& watcher, Seconds& silence) {
  for (Index failures = 0; failures < kFailedCallsForDeath; ++failures, sleep_for(kTick / 2)) {
    const bool prepared = prepared_[worker];
    const auto pulse = peers_.call<wire::Pulse>(worker, watcher.next_poll(worker));
    if (is_lost(worker) && !take_back(worker, pulse)) return sleep_for(kBetweenLooks), std::nullopt;
    if (!pulse && pulse.error().code != Code::fenced) continue;
    patience_.survived(std::exchange(silence, {}) - poll_interval(size()));
    if (!pulse && prepared) return crash_of(worker, "restarted", {}, {});
    if (!pulse) return sleep_for(kTick / 2), std::nullopt;
    demand(all_below(pulse->message.unreachable(), size()), "only crewmates are accused");
    watcher.on_pulse(worker, pulse->message);
    return give_up_unreachable(worker, pulse->message);
  }
  if (is_lost(worker)) return std::nullopt;
  may_return_.insert(worker);
  return crash_of(worker, "went down", silence, until_listed_as_down());
}

// One that was only out of reach, and is still in the epoch, can read its parts and serve its panels again.
bool Crew::take_back(WorkerId worker, const Result<With<wire::Pulse>>& pulse) {
  if (!pulse && pulse.error().code == Code::fenced) may_return_.erase(worker);
  // Without its tiles, it may have missed the start of the team, and would keep every request waiting.
  if (!pulse || !pulse->message.has_tiles() || may_return_.erase(worker) == 0) return false;
  probe("solve.took_worker_back");
  lost_.erase(worker);
  peers_.set_lost(lost_);
  shunned_.absent.erase(members_[worker].name);
  return true;
}

// A broken link is silent. Only a machine that can be reached refuses a call so soon.
Fault Crew::crash_of(WorkerId worker, std::string_view what, Seconds unnoticed, Seconds shun) {
  Fault fault = give_up({worker}, what, unnoticed, shun);
  fault.links_may_be_broken = unnoticed > Seconds(services_.settings.failure_timeout_s);
  return fault;
}

// One that cannot reach the coordinator, or most others, has only itself to blame.
std::optional<Fault> Crew::give_up_unreachable(WorkerId accuser, const wire::Pulse& pulse) {
  std::vector<WorkerId> accused(pulse.unreachable().begin(), pulse.unreachable().end());
  std::erase_if(accused, [this](WorkerId worker) { return is_lost(worker); });
  if (accused.empty()) return std::nullopt;
  if (std::ranges::count(accused, peers_.self()) > 0 || 2 * std::ssize(accused) > size()) accused = {accuser};
  return give_up(accused, "could not be reached by other workers", {}, kShunUnreachable);
}

std::optional<Fault> Crew::give_up_silent(const std::vector<Seconds>& silence) {
  const Seconds patience = patience_.for_pulse(size());
  if (std::ranges::max(silence) < patience) return std::nullopt;
  std::vector<WorkerId> silent;
  for (WorkerId worker = 0; worker < size(); ++worker) {
    if (silence[worker] > patience - Seconds(kSilentTogether * services_.settings.failure_timeout_s))
      silent.push_back(worker);
  }
  may_return_.insert(silent.begin(), silent.end());
  return give_up(silent, "stopped answering", patience, until_listed_as_down());
}

Seconds Crew::until_listed_as_down() const { return kShunSilent + first_contact(size()); }

Fault Crew::give_up(const std::vector<WorkerId>& workers, std::string_view what, Seconds unnoticed,
                    Seconds shun) {
  probe(fmt::format("solve.worker {}", what));
  constexpr Index kMostNames = 8;
  std::vector<std::string> names;
  for (const WorkerId worker : workers) {
    lost_.insert(worker);
    shunned_.absent[members_[worker].name] = now() + shun;
    if (std::ssize(names) < kMostNames) names.push_back(members_[worker].name);
  }
  if (workers.size() > names.size())
    names.push_back(fmt::format("and {} more", workers.size() - names.size()));
  return {fmt::format("{} {}", fmt::join(names, ", "), what), now() - unnoticed, unnoticed};
}

void Crew::relieve(WorkerId worker) {
  probe("solve.relieved_crowded_worker");
  // If that leaves nobody, room may have come up anywhere, so all get another chance.
  shunned_.crowded[members_[worker].name] = now() + kShunCrowded;
  const auto takes_tiles = [this](const Member& member) {
    return !member.draining && !shunned_.crowded.contains(member.name);
  };
  if (std::ranges::none_of(members_, takes_tiles)) shunned_.crowded.clear();
}

void Crew::dismiss(bool keep_tiles, bool solved) {
  wire::Dismiss request;
  request.set_epoch(epoch_);
  request.set_keep_tiles(keep_tiles);
  request.set_solved(solved);
  for (WorkerId worker = 0; worker < size(); ++worker) peers_.tell(worker, request, {}, Priority::urgent);
}

}  // namespace farsolve::job
