#include "store/repair/stripe_census.hpp"

#include <algorithm>
#include <set>

#include "farsolve/assembly.pb.h"
#include "store/remote/bucket_shards.hpp"
#include "store/remote/inventory.hpp"

namespace farsolve::store {
namespace {

constexpr Seconds kListTimeout{3};
constexpr Index kToleranceOfCopies = 1;

struct Census {
  StripeSurvey weak;
  Index workers_that_owe = 0;
  std::set<Index> parts_underway;
};

// A connection that was reset says nothing of its worker. Whoever has been waited for is not asked again.
template <class Ask, class IsAnswered>
auto ask_despite_resets(const Ask& ask, const IsAnswered& is_answered) {
  constexpr Index kMostTries = 3;
  const Instant deadline = now() + Seconds(1);
  for (Index tries = 1;; ++tries) {
    auto reply = ask();
    if (is_answered(reply) || tries == kMostTries || now() >= deadline) return reply;
  }
}

// Clears `complete` if a live worker does not answer.
Census take_census(Rpc& rpc, const ClusterMap& cluster_map, const std::string& upload, bool& complete) {
  const std::vector<Member> live = cluster_map.live();
  const Seconds timeout = kListTimeout + first_contact(std::ssize(cluster_map.workers()));
  pb::ListStripes all;
  all.set_upload(upload);
  all.set_shards(1);
  Census census;
  Index unheard = std::ssize(cluster_map.workers());
  for_each_index(std::ssize(live), std::max<Index>(1, std::ssize(live)), [&](Index i) {
    const auto reply =
        ask_despite_resets([&] { return rpc.call<pb::Stripes>(live[i].address, all, timeout); },
                           [](const auto& one) { return one.ok(); });
    if (reply) {
      add_to(census.weak, live[i], reply->message);
      census.workers_that_owe += reply->message.owes_stripes();
      for (const Index part : reply->message.parts_underway()) census.parts_underway.insert(part);
    }
    if (reply || is_not_served(reply.error())) {
      --unheard;
    } else {
      complete = false;
    }
  }).value();
  // Too few fragments for anybody to read are what a worker has kept that missed their stripe's end.
  std::erase_if(census.weak, [&](const auto& entry) {
    const StripeHealth& health = entry.second;
    return health.is_underway || health.holders.empty() || !health.is_weak(cluster_map) ||
           std::ssize(health.holders) + unheard < health.needed;
  });
  return census;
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
  Census census = take_census(rpc, cluster_map, upload, protection.complete);
  if (census.workers_that_owe > 0 && cluster_map.wanted_tolerance() > kToleranceOfCopies) {
    protection.blocks += census.workers_that_owe, protection.under_protected += census.workers_that_owe;
    protection.tolerance = std::min(protection.tolerance, kToleranceOfCopies);
  }
  StripeSurvey& weak = census.weak;
  // One that is made or dropped while the workers answer looks weak, but only once.
  if (!weak.empty() && protection.complete) {
    const StripeSurvey first =
        std::exchange(weak, take_census(rpc, cluster_map, upload, protection.complete).weak);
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

void count_lone_pieces(Protection& protection, Rpc& rpc, const ClusterMap& cluster_map) {
  if (cluster_map.wanted_tolerance() != kToleranceOfCopies) return;
  const std::vector<Member> live = cluster_map.live();
  pb::HandOverPieces request;
  request.set_membership(cluster_map.membership_hash());
  for_each_index(std::ssize(live), std::max<Index>(1, std::ssize(live)), [&](Index i) {
    if (!ask_despite_resets([&] { return rpc.call<pb::PiecesHeld>(live[i].address, request, kListTimeout); },
                            [](const auto& one) { return one.ok(); }))
      ++protection.blocks, ++protection.under_protected, protection.tolerance = 0;
  }).value();
}

void count_weak_parts(Protection& protection, Rpc& rpc, Peers& peers, const std::string& upload,
                      const std::string& bucket) {
  const auto weak_tolerances = [&] {
    const Inventory found = ask_despite_resets(
        [&] { return take_inventory(peers, bucket, {}); },
        [](const Inventory& one) { return one.answered.size() >= one.cluster_map->live().size(); });
    std::map<BlockId, Index> weak;
    for (const auto& [id, health] : found.block_health) {
      if (health.is_readable() && !health.is_protected(*found.cluster_map)) weak[id] = health.tolerance();
    }
    const bool is_in_doubt = !weak.empty() || !is_conclusive(std::ssize(found.answered), *found.cluster_map);
    if (is_in_doubt && found.answered.size() < found.cluster_map->live().size()) protection.complete = false;
    return weak;
  };
  const std::map<BlockId, Index> first = weak_tolerances();
  if (first.empty() || !protection.complete) return;
  // One that was being put still is, or has its parity by the second look.
  const auto cluster_map = peers.cluster_map();
  const std::set<Index> underway = take_census(rpc, *cluster_map, upload, protection.complete).parts_underway;
  bool needs_repair = false;
  for (const auto& [id, tolerance] : weak_tolerances()) {
    if (!first.contains(id) || underway.contains(id.index)) continue;
    ++protection.blocks, ++protection.under_protected, needs_repair = true;
    protection.tolerance = std::min(protection.tolerance, std::max<Index>(0, tolerance));
  }
  pb::StoreAlert alert;
  alert.add_buckets(bucket);
  if (needs_repair)
    peers.ask<pb::StoreDone>(repair_scanners(*cluster_map), alert, Peers::Wait::unless_silent);
}

}  // namespace farsolve::store
