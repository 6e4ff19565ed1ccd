#include "store/remote/inventory.hpp"

#include <algorithm>
#include <cstring>
#include <deque>

#include "core/probe.hpp"
#include "core/validation.hpp"

namespace farsolve::store {
namespace {

using Series = pb::StoreReport::Series;
using Reports = std::map<std::string, pb::StoreReport>;

constexpr Index kMostPiecesAtAGlance = 32;

std::uint64_t fingerprint(Index index, const Digest& digest) {
  return checksum(digest, std::uint64_t(index));
}

struct SeriesBuilder {
  Series series;
  Index end = 0;

  void add(const LocalStore::Key& key, bool with_digest) {
    if (series.runs().empty() || key.index != end) {
      series.add_runs(key.index - end);
      series.add_runs(0);
    }
    ++*series.mutable_runs()->rbegin();
    end = key.index + 1;
    if (with_digest) {
      series.add_digests(key.digest);
    } else {
      series.set_fingerprint(series.fingerprint() + fingerprint(key.index, key.digest));
    }
  }
};

template <class Visit>
void for_each_run(const Series& series, Visit visit) {
  Index end = 0;
  for (int i = 0; i + 1 < series.runs_size(); i += 2) {
    const Index first = end + series.runs(i);
    end = first + series.runs(i + 1);
    visit(first, end);
  }
}

template <class Visit>
void for_each_digest(const Series& series, Visit visit) {
  int position = 0;
  for_each_run(series, [&](Index first, Index end) {
    for (Index index = first; index < end && position < series.digests_size(); ++index) {
      visit(index, series.digests(position++));
    }
  });
}

// Adds up reports, filling in the digests that they leave out.
class Tally {
 public:
  explicit Tally(std::string bucket) : bucket_(std::move(bucket)) {}

  // Later reports overrule earlier ones about which digest an index most likely has.
  void learn(const Reports& reports) {
    for (const auto& [worker, report] : reports) {
      for (const auto& copy : report.copies()) likely_[copy.index()] = copy.digest();
      for (const Series& series : report.series()) {
        for_each_digest(series, [&](Index index, const Digest& digest) { likely_[index] = digest; });
      }
    }
  }

  // Counts the reports whose fingerprints bear out the likely digests, and leaves the others.
  void count_confirmed(Reports& reports, const ClusterMap& cluster_map) {
    guesses_.clear();
    sums_before_ = {0};
    for (const auto& [index, digest] : likely_) {
      guesses_.push_back({index, &digest});
      sums_before_.push_back(sums_before_.back() + fingerprint(index, digest));
    }
    std::vector<Cover> covers;
    std::erase_if(reports, [&](const auto& entry) {
      const auto& [name, report] = entry;
      const Member& worker = *cluster_map.find(name);
      std::vector<Cover> own;
      for (const Series& series : report.series()) {
        if (series.digests().empty() && !confirms(series, own.emplace_back(cover_of(worker, series))))
          return false;
      }
      std::ranges::move(own, std::back_inserter(covers));
      return count_named(worker, report), true;
    });
    count_guessed(covers);
  }

  std::map<BlockId, BlockHealth> take_block_health() { return std::move(block_health_); }

 private:
  struct Guess {
    Index index = 0;
    const Digest* digest = nullptr;
    BlockHealth* health = nullptr;
  };
  // The guesses of which a worker has one fragment.
  struct Cover {
    const Member* worker;
    Shape shape;
    std::deque<std::pair<Index, Index>> runs = {};  // the first and the end of each
  };

  // Of the first guess with that index or a higher one. As a rule, they are 0, 1, 2, ...
  Index place_of(Index index) const {
    if (is_below(index, std::ssize(guesses_)) && guesses_[index].index == index) return index;
    return std::ranges::lower_bound(guesses_, index, {}, &Guess::index) - guesses_.begin();
  }

  Cover cover_of(const Member& worker, const Series& series) const {
    Cover cover{&worker, {series.needed(), series.number()}};
    for_each_run(series,
                 [&](Index first, Index end) { cover.runs.emplace_back(place_of(first), place_of(end)); });
    return cover;
  }

  bool confirms(const Series& series, const Cover& cover) const {
    std::uint64_t sum = 0;
    for (const auto& [first, end] : cover.runs) sum += sums_before_[end] - sums_before_[first];
    return sum == series.fingerprint();
  }

  // A few blocks at a time, which stay in the processor's cache while every worker adds to them.
  void count_guessed(std::span<Cover> covers) {
    constexpr Index kBlocksAtOnce = 64;
    for (Index limit = kBlocksAtOnce; limit < std::ssize(guesses_) + kBlocksAtOnce; limit += kBlocksAtOnce) {
      for (auto& [worker, shape, runs] : covers) {
        for (; !runs.empty(); runs.pop_front()) {
          auto& [next, end] = runs.front();
          for (; next < std::min(end, limit); ++next) {
            Guess& guess = guesses_[next];
            if (!guess.health) guess.health = &block_health_[{bucket_, guess.index, *guess.digest}];
            guess.health->add_fragment(*worker, shape);
          }
          if (next < end) break;
        }
      }
    }
  }

  void count_named(const Member& worker, const pb::StoreReport& report) {
    for (const auto& copy : report.copies()) {
      block_health_[{bucket_, copy.index(), copy.digest()}].add_copy(
          worker, {copy.home(), copy.wan_bytes(), copy.size()});
    }
    for (const Series& series : report.series()) {
      const Shape shape{series.needed(), series.number()};
      for_each_digest(series, [&](Index index, const Digest& digest) {
        block_health_[{bucket_, index, digest}].add_fragment(worker, shape);
      });
    }
  }

  std::string bucket_;
  std::map<Index, Digest> likely_;
  std::vector<Guess> guesses_;
  std::vector<std::uint64_t> sums_before_;  // each guess, of their fingerprints
  std::map<BlockId, BlockHealth> block_health_;
};

// A worker whose digests cannot be guessed counts as silent.
void add_up(const std::string& bucket, Reports reports, Inventory& found) {
  for (const auto& [worker, report] : reports)
    found.answered.insert(worker), found.marks[worker] = report.mark();
  Tally tally(bucket);
  tally.learn(reports);
  tally.count_confirmed(reports, *found.cluster_map);
  found.block_health = tally.take_block_health();
  for (const auto& [worker, report] : reports) found.answered.erase(worker);
}

std::vector<Member> workers_to_ask(const ClusterMap& cluster_map, const InventoryOptions& options) {
  if (!options.workers) return cluster_map.live();
  std::vector<Member> workers;
  for (const std::string& name : *options.workers) {
    if (const Member* worker = cluster_map.find(name)) workers.push_back(*worker);
  }
  return workers;
}

template <class Request>
std::vector<Inventory> ask_about_many(Peers& peers, std::span<const std::string> buckets, Peers::Wait wait) {
  const auto cluster_map = peers.confirmed_cluster_map();
  Request request;
  request.mutable_buckets()->Assign(buckets.begin(), buckets.end());
  auto replies = peers.ask<pb::StoreReports>(cluster_map->live(), request, wait);
  std::erase_if(replies,
                [&](const auto& reply) { return reply.second.reports_size() != request.buckets_size(); });
  std::vector<Inventory> results(buckets.size(), Inventory{cluster_map});
  offload(Lane::io, [&] {
    for (int i = 0; i < request.buckets_size(); ++i) {
      Reports open;
      for (auto& [worker, reply] : replies) {
        if (reply.reports(i).mark() != 0) open[worker] = std::move(*reply.mutable_reports(i));
      }
      add_up(buckets[i], std::move(open), results[i]);
    }
  });
  return results;
}

}  // namespace

pb::StoreReport report(const LocalStore& local_store, const std::string& bucket, Index digest_limit) {
  // The asker cannot guess which of an index's several digests is meant.
  std::set<Index> contested;
  const LocalStore::Key* previous = nullptr;
  Index pieces = 0;
  local_store.for_each(bucket, [&](const LocalStore::Key& key, const Label&) {
    if (previous && previous->index == key.index && previous->digest != key.digest)
      contested.insert(key.index);
    previous = &key;
    ++pieces;
  });

  pb::StoreReport result;
  result.set_mark(local_store.mark());
  std::map<std::pair<Shape, bool>, SeriesBuilder> builders;
  const LocalStore::Key* last_copy = nullptr;
  local_store.for_each(bucket, [&](const LocalStore::Key& key, const Label& label) {
    if (key.shape.whole()) {
      auto& copy = *result.add_copies();
      copy.set_index(key.index);
      copy.set_digest(key.digest);
      copy.set_home(label.home);
      copy.set_size(label.size);
      copy.set_wan_bytes(label.wan_bytes);
      last_copy = &key;
    } else if (!last_copy || last_copy->index != key.index || last_copy->digest != key.digest) {
      const bool with_digest = pieces <= digest_limit || contested.contains(key.index);
      builders[{key.shape, with_digest}].add(key, with_digest);
    }
  });
  for (auto& [kind, builder] : builders) {
    builder.series.set_needed(kind.first.needed);
    builder.series.set_number(kind.first.number);
    *result.add_series() = std::move(builder.series);
  }
  return result;
}

Inventory take_inventory(Peers& peers, const std::string& bucket, const InventoryOptions& options) {
  Inventory result{options.workers ? peers.cluster_map() : peers.confirmed_cluster_map()};
  const ClusterMap& cluster_map = *result.cluster_map;
  const std::vector<Member> workers = workers_to_ask(cluster_map, options);
  pb::StoreInventory request;
  request.set_bucket(bucket);
  request.set_pin(options.pin);
  request.set_digest_limit(options.digest_budget / std::max<Index>(1, std::ssize(workers)));
  std::optional<Inventory> early;
  const auto suffice = [&](Reports reports) {
    Inventory found{result.cluster_map};
    offload(Lane::io, [&] {
      for (auto& [worker, report] : reports) {
        if (options.copies_may_suffice) report.clear_series();
      }
      add_up(bucket, std::move(reports), found);
    });
    if (options.suffices(found)) early = std::move(found);
    return early.has_value();
  };
  Reports open = options.suffices ? peers.ask_until<pb::StoreReport>(workers, request, options.wait, suffice)
                                  : peers.ask<pb::StoreReport>(workers, request, options.wait);
  if (early) return probe("store.inventory_passed_the_silent"), std::move(*early);
  if (options.copies_may_suffice && suffice(open)) return std::move(*early);
  for (const auto& [worker, report] : open) {
    result.answered.insert(worker);
    result.marks[worker] = report.mark();
  }

  Tally tally(bucket);
  offload(Lane::io, [&] {
    tally.learn(open);
    tally.count_confirmed(open, cluster_map);
  });
  request.set_digest_limit(kLargestNumber);
  constexpr std::size_t kMostAtOnce = 32;
  for (std::size_t count = 2; !open.empty(); count = std::min(2 * count, kMostAtOnce)) {
    probe("store.inventory_asked_for_digests");
    std::vector<Member> some;
    while (!open.empty() && some.size() < count)
      some.push_back(*cluster_map.find(open.extract(open.begin()).key()));
    Reports detailed = peers.ask<pb::StoreReport>(some, request, options.wait);
    for (const Member& worker : some) {
      if (!detailed.contains(worker.name)) result.answered.erase(worker.name);
    }
    offload(Lane::io, [&] {
      tally.learn(detailed);
      open.merge(detailed);
      tally.count_confirmed(open, cluster_map);
    });
  }
  result.block_health = tally.take_block_health();
  return result;
}

std::vector<Inventory> take_inventories(Peers& peers, std::span<const std::string> buckets,
                                        Peers::Wait wait) {
  return ask_about_many<pb::StoreInventories>(peers, buckets, wait);
}

std::vector<Inventory> glance_at(Peers& peers, std::span<const std::string> buckets) {
  return ask_about_many<pb::StoreGlance>(peers, buckets, Peers::Wait::for_failure_timeout);
}

pb::StoreReports glance(const LocalStore& local_store, const pb::StoreGlance& request) {
  pb::StoreReports reply;
  for (const std::string& bucket : request.buckets()) {
    const auto state = local_store.state(bucket);
    const bool is_small = !state || state->pieces <= kMostPiecesAtAGlance;
    *reply.add_reports() = is_small ? report(local_store, bucket, kLargestNumber) : pb::StoreReport();
  }
  return reply;
}

bool is_conclusive(Index answers, const ClusterMap& cluster_map) {
  const auto& workers = cluster_map.workers();
  return answers >= std::ranges::count(workers, true, &Member::live) && 2 * answers > std::ssize(workers);
}

bool shows_all_protected(const Inventory& found, Purpose purpose) {
  return is_conclusive(std::ssize(found.answered), *found.cluster_map) &&
         std::ranges::all_of(found.block_health, [&](const auto& block) {
           return !block.second.is_readable() || block.second.is_protected(*found.cluster_map, purpose);
         });
}

Listing list_buckets(Peers& peers, const std::vector<Member>& workers, const pb::StoreList& request) {
  Listing listing;
  for (const auto& [worker, reply] :
       peers.ask<pb::StoreBuckets>(workers, request, Peers::Wait::for_failure_timeout)) {
    listing.buckets.insert(reply.buckets().begin(), reply.buckets().end());
    listing.answered.insert(worker);
  }
  return listing;
}

}  // namespace farsolve::store
