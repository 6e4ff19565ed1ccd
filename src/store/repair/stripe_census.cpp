#include "store/repair/stripe_census.hpp"

#include <algorithm>
#include <set>

namespace farsolve::store {
namespace {

constexpr Seconds kListTimeout{3};

// Clears `complete` if a live worker does not answer.
StripeSurvey weak_stripes(Rpc& rpc, const ClusterMap& cluster_map, const std::string& upload,
                          bool& complete) {
  const std::vector<Member> live = cluster_map.live();
  const Seconds timeout = kListTimeout + first_contact(std::ssize(cluster_map.workers()));
  pb::ListStripes all;
  all.set_upload(upload);
  all.set_shards(1);
  StripeSurvey stripes;
  Index unheard = std::ssize(cluster_map.workers());
  for_each_index(std::ssize(live), std::max<Index>(1, std::ssize(live)), [&](Index i) {
    const auto reply = rpc.call<pb::Stripes>(live[i].address, all, timeout);
    if (reply) add_to(stripes, live[i], reply->message);
    if (reply || is_not_served(reply.error())) {
      --unheard;
    } else {
      complete = false;
    }
  }).value();
  // Too few fragments for anybody to read are what a worker has kept that missed their stripe's end.
  std::erase_if(stripes, [&](const auto& entry) {
    const StripeHealth& health = entry.second;
    return health.is_underway || health.holders.empty() || !health.is_weak(cluster_map) ||
           std::ssize(health.holders) + unheard < health.needed;
  });
  return stripes;
}

}  // namespace

std::string upload_name(const std::string& job_id, const MatrixParts& parts, std::uint64_t number) {
  const std::string suffix = number == 0 ? "" : fmt::format("-{:x}", number);
  return fmt::format("{}{}.{}.{}", to_hex(job_id), suffix, parts.n, name_of(parts.dtype));
}

void add_to(StripeSurvey& survey, const Member& worker, const pb::Stripes& reply) {
  for (const auto& [stripe, needed] : reply.fragments()) {
    StripeHealth& health = survey[stripe];
    health.holders.push_back(worker.name);
    health.staying += !worker.draining;
    health.needed = needed;
  }
  for (const std::uint64_t stripe : reply.whole()) survey[stripe].is_whole = true;
  for (const std::uint64_t stripe : reply.underway()) survey[stripe].is_underway = true;
}

void count_weak_stripes(Protection& protection, Rpc& rpc, const ClusterMap& cluster_map,
                        const std::string& upload) {
  StripeSurvey weak = weak_stripes(rpc, cluster_map, upload, protection.complete);
  // One that is made or dropped while the workers answer looks weak, but only once.
  if (!weak.empty() && protection.complete) {
    const StripeSurvey first =
        std::exchange(weak, weak_stripes(rpc, cluster_map, upload, protection.complete));
    std::erase_if(weak, [&](const auto& entry) { return !first.contains(entry.first); });
  }
  const std::vector<Member> live = cluster_map.live();
  std::set<std::size_t> shards;
  for (const auto& [stripe, health] : weak) {
    ++protection.blocks, ++protection.under_protected;
    const Index spare = std::max<Index>(0, std::ssize(health.holders) - health.needed);
    protection.tolerance = std::min(protection.tolerance, spare);
    shards.insert(stripe % live.size());
  }
  pb::StripesInDoubt hint;
  hint.set_upload(upload);
  for (const std::size_t shard : shards) rpc.tell(live[shard].address, hint, {}, Priority::urgent);
}

}  // namespace farsolve::store
