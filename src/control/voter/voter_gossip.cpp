#include "control/voter/voter_gossip.hpp"

#include "core/address.hpp"
#include "core/validation.hpp"

namespace farsolve::control {
namespace {

constexpr int kSupervisorPortOffset = 1000;
constexpr Seconds kRepeatEvery{0.5};
constexpr Seconds kNewsLasts{3};  // rides out a pause of 2 s

std::uint64_t checksum_of(const std::vector<VoterConfig>& voters) {
  std::uint64_t sum = 0;
  for (const VoterConfig& voter : voters)
    sum = checksum(fmt::format("{} {} {}\n", voter.name, voter.site, voter.peer_address), sum);
  return sum;
}

bool differ(const pb::VoterNews& a, const pb::VoterNews& b) {
  return a.SerializeAsString() != b.SerializeAsString();
}

}  // namespace

Address supervisor_address(const VoterConfig& voter) {
  const HostAndPort peer = split_address(voter.peer_address).value();
  return fmt::format("{}:{}", peer.host, peer.port + kSupervisorPortOffset);
}

VoterList::VoterList(const NodeConfig& config) : all(config.voters) {
  std::ranges::sort(all, {}, &VoterConfig::name);
  me = int(std::ranges::find(all, config.name, &VoterConfig::name) - all.begin());
  if (me == std::ssize(all))
    throw Failure(error(Code::invalid, "{} is not among the [[voters]].", config.name));
}

VoterGossip::VoterGossip(Rpc& rpc, const VoterList& voters)
    : rpc_(rpc),
      voters_(voters),
      voter_list_(checksum_of(voters.all)),
      process_(this_runtime().random()),
      listener_(rpc.listen<pb::VoterNews>(
          [this](const Address&, const pb::VoterNews& news, Buffer) { receive(news); })) {}

void VoterGossip::receive(pb::VoterNews news) {
  if (news.voter_list() != voter_list_ || !is_below(news.voter(), std::ssize(voters_.all))) return;
  Dated& latest = received_[news.voter()];
  const Index sequence = news.sequence();
  if (news.process() == latest.news.process() && sequence <= latest.sequence) return;
  news.clear_sequence();
  if (differ(news, latest.news) || !hears(news.voter())) stir();
  latest = {std::move(news), sequence, runtime_.now()};
}

bool VoterGossip::hears(int voter) const {
  return received_.contains(voter) && runtime_.now() - received_.at(voter).at < kNewsLasts;
}

bool VoterGossip::is_in_touch_with(int voter) const {
  return voter == voters_.me ||
         (hears(voter) && std::ranges::count(received_.at(voter).news.hears(), voters_.me) > 0);
}

VoterView VoterGossip::view(const pb::VoterNews& own) const {
  VoterView view{.sites = {}, .me = voters_.me};
  for (const VoterConfig& voter : voters_.all) view.sites.push_back(voter.site);
  for (const auto& [voter, latest] : received_) {
    if (is_in_touch_with(voter)) view.heard[voter] = latest.news;
  }
  (view.heard[view.me] = own).set_voter(view.me);
  return view;
}

void VoterGossip::publish(pb::VoterNews own) {
  own.set_voter_list(voter_list_);
  own.set_voter(voters_.me);
  own.set_process(process_);
  for (const auto& [voter, latest] : received_) {
    if (hears(voter)) own.add_hears(voter);
  }
  if (!differ(own, published_.news) && now() - published_.at < 0.9 * kRepeatEvery) return;
  published_ = {own, published_.sequence + 1, now()};
  own.set_sequence(published_.sequence);
  for (const VoterConfig& voter : voters_.all) {
    if (&voter != &voters_.self()) rpc_.tell(supervisor_address(voter), own, {}, Priority::urgent);
  }
}

void VoterGossip::await_change() {
  const Seconds left = published_.at + kRepeatEvery - now();
  changed_.wait_for(std::max(left, Seconds(0)), [&] { return has_changed_; });
  has_changed_ = false;
}

void VoterGossip::stir() {
  has_changed_ = true;
  changed_.notify();
}

}  // namespace farsolve::control
