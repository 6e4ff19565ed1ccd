#include "control/voter/voter_supervisor.hpp"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "core/probe.hpp"
#include "net/paths/speed_table.hpp"

namespace farsolve::control {
namespace {

using News = pb::VoterNews;

constexpr Seconds kComplainEvery{10};
constexpr Seconds kRestPerFailure{0.5}, kLongestRest{30};
constexpr Seconds kBetweenChanges{0.05}, kBetweenLooksAtSeats{0.5};
// The links of a site that is cut off, or is back, are not all judged at the same moment.
constexpr Seconds kTroublesSettle{0.5}, kBetweenHandovers{5};
constexpr Seconds kPatienceForSoundDatabase{20};
constexpr Seconds kShowsOwnPause{2};  // between two looks at the others

std::uint64_t draw_nonzero() { return this_runtime().random() | 1; }

}  // namespace

VoterSupervisor::VoterSupervisor(Rpc& rpc, const VoterList& voters, MemberHost& host)
    : voters_(voters),
      host_(host),
      gossip_(rpc, voters),
      seeds_(rpc, voters, gossip_, host),
      next_complaint_(now() + kComplainEvery / 4),
      bulletins_(rpc.listen<pb::TroubleBulletin>([this](const Address&, const auto& bulletin, Buffer) {
        troubles_ = net::from_bulletin(bulletin), has_bulletin_ = true;
        told_.notify();
      })) {}

void VoterSupervisor::run() {
  for (leave();; gossip_.await_change()) {
    const VoterView view = gossip_.view(own_);
    complain(view);
    take(next_step(view, times_of(view)), view);
    gossip_.publish(own_);
  }
}

VoterTimes VoterSupervisor::times_of(const VoterView& view) {
  const bool was_paused = now() - std::exchange(looked_at_, now()) > kShowsOwnPause;
  if (was_paused || !is_adrift(view)) not_adrift_at_ = now();
  if (was_paused || !is_left_behind(view)) not_behind_at_ = now();
  return {now() - entered_at_, now() - not_adrift_at_, now() - not_behind_at_};
}

void VoterSupervisor::take(const VoterStep& step, const VoterView& view) {
  const News* from = view.of(step.from);
  switch (step.kind) {
    case VoterStep::stay:
      return;
    case VoterStep::leave:
      return leave();
    case VoterStep::call: {
      pb::Charter charter;
      charter.set_token(draw_nonzero());
      charter.set_caller(voters_.me);
      leave();
      return enter(News::ENLISTED, charter);
    }
    case VoterStep::enlist:
      leave();
      return enter(News::ENLISTED, from->charter());
    case VoterStep::close:
      return close_charter(view);
    case VoterStep::found:
      return start_member(from->charter(), std::nullopt);
    case VoterStep::join:
      return start_member(from->charter(), from->offer());
  }
}

void VoterSupervisor::leave() {
  if (own_.seat() != 0) spdlog::warn("{} gives up its etcd member, which cannot go on", voters_.self().name);
  activity_.cancel();
  activity_.join();
  own_.Clear();
  own_.set_ticket(draw_nonzero());
  enter(News::IDLE, {});
}

void VoterSupervisor::enter(News::Phase phase, const pb::Charter& charter) {
  require(phase != News::ENLISTED || activity_.size() == 0, "a voter kills its member before it enlists");
  own_.set_phase(phase);
  *own_.mutable_charter() = charter;
  seeds_.set_enlisted(phase == News::ENLISTED);
  entered_at_ = not_adrift_at_ = not_behind_at_ = now();
  gossip_.stir();
}

// An absent voter may only be slow to start, and have the one sound copy of a checkpoint that was shown.
bool VoterSupervisor::another_enlists(const std::vector<std::uint64_t>& founders) {
  const auto is_another = [&](const News& news) {
    return founders[news.voter()] == 0 && news.charter().token() == own_.charter().token();
  };
  while (std::ranges::count(founders, 0u) > 0 && now() - entered_at_ < kPatienceForSoundDatabase) {
    if (gossip_.view(own_).find(is_another)) return true;
    sleep_for(kBetweenLooksAtSeats);
  }
  return false;
}

void VoterSupervisor::close_charter(const VoterView& view) {
  if (activity_.size() > 0) return;
  activity_.spawn([this, founders = founders_in(view)] {
    pb::Charter charter = own_.charter();
    require(charter.founders().empty(), "a charter is closed once");
    charter.mutable_founders()->Add(founders.begin(), founders.end());
    const SeedExchange::Completion completion = seeds_.complete(charter);
    if (completion == SeedExchange::Completion::must_wait) {
      probe("control.founding_put_off");
      spdlog::warn(
          "The voters keep their databases and found no etcd cluster yet, since too few of them answer and "
          "have room on their disks");
      return rest();
    }
    if (completion == SeedExchange::Completion::unsure && another_enlists(founders)) return gossip_.stir();
    probe("control.voters_founded");
    spdlog::info("{} of {} voters found a new etcd cluster, from {} database",
                 std::ssize(founders) - std::ranges::count(founders, 0u), founders.size(),
                 charter.has_seed() ? voters_.all[charter.seed().voter()].name + "'s" : "an empty");
    *own_.mutable_charter() = charter;
    gossip_.stir();
  });
}

void VoterSupervisor::start_member(const pb::Charter& charter, const std::optional<pb::SeatOffer>& offer) {
  require(std::exchange(used_ticket_, own_.ticket()) != own_.ticket(), "a ticket starts etcd once");
  enter(offer ? News::LEARNING : News::FOUNDING, charter);
  if (offer) own_.set_seat(offer->seat());
  activity_.spawn([this, charter, offer] {
    seeds_.await_end_of_examination();
    const MemberHost::Start start{
        charter, offer, [&](Bytes offset, Bytes size) { return seeds_.read_seed(charter, offset, size); },
        [&](const MemberHost::Report& report) { note(report); }};
    const Status ending =
        race({[&] { host_.run(start); }, [&] { tend_seats(); }, [&] { keep_leader_off_bad_links(); }});
    spdlog::warn("{} needs a new etcd member: {}", voters_.self().name,
                 ending ? "etcd has ended." : ending.error().message);
    rest();
  });
}

void VoterSupervisor::note(const MemberHost::Report& report) {
  if (own_.phase() == News::LEARNING && report.votes) {
    probe("control.voter_replaced");
    spdlog::info("{} has caught up and votes again", voters_.self().name);
  }
  if (own_.phase() == News::FOUNDING || report.votes) own_.set_phase(News::VOTING);
  if (report.votes) failures_ = 0;
  if (report.seat != 0) own_.set_seat(report.seat);
  own_.set_has_leader(report.has_leader);
  own_.set_leads(report.leads);
  gossip_.stir();
}

// A voter whose etcd keeps failing must leave the learner's place, and foundings, to the others.
void VoterSupervisor::rest() {
  own_.Clear();
  enter(News::IDLE, {});
  sleep_for(std::min(kRestPerFailure * double(failures_++), kLongestRest));
  own_.set_ticket(draw_nonzero());
  enter(News::IDLE, {});
}

void VoterSupervisor::tend_seats() {
  for (;;) {
    const auto is_busy = capture([&] { return own_.leads() && change_a_seat(); });
    sleep_for(!is_busy || is_busy.value() ? kBetweenChanges : kBetweenLooksAtSeats);
  }
}

void VoterSupervisor::keep_leader_off_bad_links() {
  for (has_bulletin_ = false;;) {
    told_.wait([this] { return has_bulletin_; });
    has_bulletin_ = false;
    if (!own_.leads() || !better_leader(gossip_.view(own_), troubles_)) continue;
    sleep_for(kTroublesSettle);
    const VoterView view = gossip_.view(own_);
    const News* successor = better_leader(view, troubles_);
    if (!own_.leads() || !successor) continue;
    probe("control.leader_moved");
    spdlog::info("{} is behind a bad link, and lets {} lead", voters_.self().name,
                 voters_.all[successor->voter()].name);
    if (capture([&] { host_.hand_over(successor->seat()); })) sleep_for(kBetweenHandovers);
  }
}

// Returns whether a replacement is under way.
bool VoterSupervisor::change_a_seat() {
  const std::vector<pb::Seat> seats = host_.seats();
  own_.clear_retired_seats();
  for (const pb::Seat& seat : seats) {
    if (is_retired(seat)) own_.add_retired_seats(seat.id());
  }
  const VoterView view = gossip_.view(own_);
  const auto change = next_change(seats, view);
  if (!change) return view.find([](const News& news) { return news.phase() == News::LEARNING; });
  // A new member looks every seat's name up, and spends 30 s on one that has no address. A retired one has no
  // name.
  for (const pb::Seat& seat : seats) {
    if (change->kind != SeatChange::add || is_retired(seat) || view.of(seat.voter())) continue;
    if (!host_.can_resolve(seat.voter())) return host_.change(retirement_of(seat)), true;
  }
  const pb::SeatOffer offer = host_.change(*change);
  if (change->kind == SeatChange::add) {
    *own_.mutable_offer() = offer;
    own_.mutable_offer()->set_ticket(view.of(change->seat.voter())->ticket());
    gossip_.stir();
  }
  return true;
}

void VoterSupervisor::complain(const VoterView& view) {
  if (own_.phase() == News::VOTING) next_complaint_ = now() + kComplainEvery;
  if (now() < next_complaint_) return;
  next_complaint_ = now() + kComplainEvery;
  std::vector<std::string> silent;
  for (int voter = 0; voter < std::ssize(voters_.all); ++voter) {
    if (!view.of(voter)) silent.push_back(voters_.all[voter].name);
  }
  const std::string reason =
      view.is_quorum([](const News&) { return true; })
          ? "It is catching up, or waits for its turn or for a founding."
          : fmt::format(
                "It needs a majority of the voters and of the sites, with this release and this "
                "list of voters, and has no word from {}.",
                fmt::join(silent, ", "));
  spdlog::warn("{} does not vote yet: {}", voters_.self().name, reason);
}

}  // namespace farsolve::control
