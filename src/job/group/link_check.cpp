#include "job/group/link_check.hpp"

#include <algorithm>

#include "core/validation.hpp"
#include "job/group/adaptive_timeout.hpp"

namespace farsolve::job {
namespace {

using lu::SiteId;

constexpr Seconds kLossRemembered{60};
constexpr Seconds kPingAgainAfter{0.1};

std::map<SiteId, std::vector<WorkerId>> by_site(const auto& worker_group) {
  std::map<SiteId, std::vector<WorkerId>> sites;
  for (WorkerId worker = 0; worker < std::ssize(worker_group); ++worker)
    sites[worker_group[worker].site()].push_back(worker);
  return sites;
}

// Of two sites between which nothing passed, the one that has lost more links, or else the smaller: the links
// that were not tested are down as well.
std::set<WorkerId> in_severed_sites(const Peers& worker_group, const std::vector<wire::Links>& links) {
  std::map<std::pair<SiteId, SiteId>, bool> connected;
  for (WorkerId worker = 0; worker < worker_group.size(); ++worker) {
    const auto sites_with = [&](WorkerId other) -> std::pair<SiteId, SiteId> {
      return std::minmax({worker_group[worker].site(), worker_group[other].site()});
    };
    for (const WorkerId other : links[worker].working()) connected[sites_with(other)] = true;
    for (const WorkerId other : links[worker].broken()) connected.try_emplace(sites_with(other), false);
  }
  const auto sites = by_site(worker_group.all());
  std::map<SiteId, Index> lost;
  for (const auto& [ends, works] : connected) {
    if (!works && ends.first != ends.second) ++lost[ends.first], ++lost[ends.second];
  }
  const auto worth = [&](SiteId site) {
    return std::tuple(site == worker_group[worker_group.self()].site(), -lost[site], sites.at(site).size());
  };
  std::set<WorkerId> out;
  for (const auto& [ends, works] : connected) {
    const auto &one = sites.at(ends.first), &other = sites.at(ends.second);
    if (works || ends.first == ends.second || out.contains(one[0]) || out.contains(other[0])) continue;
    const auto& lesser = worth(ends.first) < worth(ends.second) ? one : other;
    out.insert(lesser.begin(), lesser.end());
  }
  return out;
}

}  // namespace

LinkTester::LinkTester(const Services& services) : services_(services) {
  Rpc& rpc = services.rpc;
  registrations_ = {rpc.on_loss([this](const Address& peer) { lost_at_[peer] = services_.runtime.now(); }),
                    rpc.serve<wire::Ping, wire::Done>([](const auto&, Buffer) { return With<wire::Done>{}; }),
                    rpc.serve<wire::TestLinks, wire::Links>(
                        [this](const auto& request, Buffer) { return With{test(request)}; })};
}

wire::Links LinkTester::test(const wire::TestLinks& request) {
  validate(is_below(request.self(), request.worker_group_size()), "a worker is in its own worker group");
  std::erase_if(lost_at_, [](const auto& loss) { return now() - loss.second > kLossRemembered; });
  const auto sites = by_site(request.worker_group());
  const auto& own_site = sites.at(request.worker_group(request.self()).site());
  const Index rank = std::ranges::find(own_site, request.self()) - own_site.begin();
  std::vector<WorkerId> peers;
  for (const auto& [site, workers] : sites) {
    for (const WorkerId worker : workers) {
      const bool counterpart = worker == workers[rank % workers.size()];
      if (worker != request.self() &&
          (counterpart || lost_at_.contains(request.worker_group(worker).address())))
        peers.push_back(worker);
    }
  }
  const Seconds timeout = AdaptiveTimeout(services_.settings, Seconds(request.longest_silence_s()))
                              .for_contact(request.worker_group_size());
  wire::Links links;
  for_each_index(std::ssize(peers), std::ssize(peers), [&](Index i) {
    answers(request.worker_group(peers[i]).address(), timeout) ? links.add_working(peers[i])
                                                               : links.add_broken(peers[i]);
  }).value();
  return links;
}

// One reset connection is not a broken link.
bool LinkTester::answers(const Address& peer, Seconds timeout) {
  const Instant deadline = now() + timeout;
  for (; now() < deadline; sleep_for(kPingAgainAfter)) {
    if (services_.rpc.call<wire::Done>(peer, wire::Ping(), deadline - now())) return true;
  }
  return false;
}

std::set<WorkerId> workers_to_leave_out(const Peers& worker_group, const std::vector<wire::Links>& links) {
  for (std::set<WorkerId> out = in_severed_sites(worker_group, links);;) {
    std::vector<Index> broken(worker_group.size());
    for (WorkerId worker = 0; worker < worker_group.size(); ++worker) {
      for (const WorkerId other : links[worker].broken()) {
        if (out.contains(worker) || out.contains(other)) continue;
        ++broken[worker];
        ++broken[other];
      }
    }
    broken[worker_group.self()] = 0;
    const auto worst = std::ranges::max_element(broken);
    if (*worst == 0) return out;
    out.insert(worst - broken.begin());
  }
}

}  // namespace farsolve::job
