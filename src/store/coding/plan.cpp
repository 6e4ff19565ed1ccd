#include "store/coding/plan.hpp"

#include <algorithm>

#include "store/coding/block_name.hpp"
#include "store/coding/pairs.hpp"

namespace farsolve::store {
namespace {

using Workers = std::vector<const Member*>;

// A record takes a page anyway, so smaller fragments would save nothing.
constexpr Bytes kSmallFragment = 4 * kKiB;
// Fragments that come to no more than this are cheap, whatever multiple of their block they are.
constexpr Bytes kCheapParity = 4 * kMiB;
// See is_awaited(). Such a block's put can outvote one worker in so many: twice as many as pause.
constexpr Bytes kLargestAwaited = 2 * kMiB;
constexpr Index kWorkersPerAwaitedSlack = 8;

// Fractions of 2^64. Multiples of an irrational fall evenly whatever the indices' stride, and
// `index % workers` does not: a site sees only every fourth index.
constexpr std::uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
constexpr std::uint64_t kRootOfTwo = 0x6a09e667f3bcc909;
constexpr std::uint64_t kRootOfThree = 0xbb67ae8584caa73b;

Index pick(const BlockId& block, std::uint64_t irrational, Index count) {
  const std::uint64_t fraction = checksum(block.bucket) + std::uint64_t(block.index) * irrational;
  return Index((fraction >> 32) * std::uint64_t(count) >> 32);
}

Workers select(const Workers& workers, const std::function<bool(const Member&)>& wanted) {
  Workers selected;
  std::ranges::copy_if(workers, std::back_inserter(selected), [&](const Member* w) { return wanted(*w); });
  return selected;
}

// An unusable worker's blocks are dealt evenly to the others, whose own blocks stay where they are.
const Member* choose(const PlanRequest& request, const Workers& candidates, std::uint64_t irrational) {
  const Workers usable = select(candidates, request.usable);
  if (usable.empty()) return nullptr;
  const Member* first = candidates[pick(request.block, irrational, std::ssize(candidates))];
  return request.usable(*first) ? first : usable[pick(request.block, kRootOfThree, std::ssize(usable))];
}

// With any majority surviving, `needed` can be at most width − tolerance.
int ideal_needed(Bytes size, Index width, const ClusterMap& cluster_map, Purpose purpose, Index slack) {
  const Index most = std::max<Index>(1, width - cluster_map.tolerance_for(purpose));
  const Index with_slack = std::max(most - slack, std::min(most, ceil_div(width, kMostExpansion)));
  return int(std::clamp<Index>(ceil_div(size, kSmallFragment), 1, with_slack));
}

Bytes parity_bytes(Bytes size, Index width, Index needed) {
  return std::max<Index>(0, width - 2) * fragment_size(size, int(needed));
}

// The ring, in the order in which a block's pieces are dealt.
Workers dealing_order(const PlanRequest& request, const ClusterMap& cluster_map) {
  Workers order = cluster_map.ring();
  std::ranges::rotate(order, order.begin() + pick(request.block, kRootOfThree, std::ssize(order)));
  return order;
}

class Planner {
 public:
  Planner(const PlanRequest& request, const Placement& held, const ClusterMap& cluster_map)
      : request_(request),
        held_(held),
        cluster_map_(cluster_map),
        tolerance_(cluster_map.tolerance_for(request.purpose)),
        slack_(request.purpose == Purpose::put && cluster_map.slack() > 0 &&
                       is_awaited(request.block, request.size)
                   ? std::max(cluster_map.slack(), cluster_map.width() / kWorkersPerAwaitedSlack)
                   : cluster_map.slack()),
        two_sites_(cluster_map.needs_two_sites(request.purpose)),
        order_(dealing_order(request, cluster_map)),
        usable_(select(cluster_map.ring(), request.usable)) {
    holders_ = select(usable_, [&](const Member& worker) { return held.copies.contains(worker.name); });
  }

  std::optional<std::vector<Assignment>> run() {
    if (!add_copies() || !add_fragments()) return std::nullopt;
    return assignments_;
  }

 private:
  bool holds_copy(const Member& worker) const { return std::ranges::count(holders_, &worker) > 0; }

  bool has_copies() const {
    if (request_.purpose == Purpose::one_copy) return true;
    if (!two_sites_) return std::ssize(holders_) >= std::min<Index>(2, cluster_map_.width());
    return std::ranges::any_of(holders_, [&](const Member* w) { return w->site != holders_.front()->site; });
  }

  // A worker that is spared for a voter's sake is in no job, so its copies could not stand in for a late
  // reader's.
  Workers those_that_read(const Workers& workers) const {
    if (std::ranges::none_of(workers, &Member::shares_core_with_voter)) return workers;
    std::set<std::string> spared;
    for (const Member& worker : sparing_voters(cluster_map_.workers())) {
      if (worker.draining && worker.shares_core_with_voter) spared.insert(worker.name);
    }
    return select(workers, [&](const Member& worker) { return !spared.contains(worker.name); });
  }

  // Raw rows that get their parity as they arrive lie on no team. Their copies are spread, which fills small
  // disks more evenly, and lets many workers share a late one's reading.
  bool goes_to_twin() const {
    return has_pairs(request_.block.bucket) &&
           !(is_raw() && request_.purpose == Purpose::put && held_.copies.empty());
  }

  bool is_raw() const { return request_.block.digest.size() <= kDigestSize; }

  // A strip is read whole, so one worker stands in for a twin with all of its slabs. Many share its raw rows.
  const Member* twin_of(const Member& holder, const Workers& candidates) const {
    const std::vector<Member>& workers = cluster_map_.workers();
    const Index twin = Pairs(request_.block.bucket, workers).twin_of(&holder - workers.data());
    if (twin >= 0 && std::ranges::count(candidates, &workers[twin]) > 0 && request_.usable(workers[twin]))
      return &workers[twin];
    if (is_raw()) return nullptr;
    PlanRequest for_all = request_;
    for_all.block.index = cluster_map_.usual_number(holder);
    return choose(for_all, those_that_read(candidates), kRootOfTwo);
  }

  bool add_copies() {
    bool has_home =
        std::ranges::any_of(holders_, [&](const Member* w) { return held_.copies.at(w->name).home; });
    while (holders_.empty() || !has_copies()) {
      const Workers candidates = select(cluster_map_.ring(), [&](const Member& worker) {
        return !holds_copy(worker) &&
               (holders_.empty() || !two_sites_ || worker.site != holders_.front()->site);
      });
      const Workers at_home =
          select(candidates, [&](const Member& w) { return w.site == request_.home_site; });
      const Workers preferred = select(
          at_home, [&](const Member& w) { return w.name == request_.home_worker && request_.usable(w); });
      const Member* worker =
          has_home ? nullptr : choose(request_, preferred.empty() ? at_home : preferred, kGoldenRatio);
      const std::uint64_t irrational = has_home ? kRootOfTwo : kGoldenRatio;
      if (!worker && !holders_.empty() && goes_to_twin()) worker = twin_of(*holders_.front(), candidates);
      if (!worker) worker = choose(request_, those_that_read(candidates), irrational);
      if (!worker) worker = choose(request_, candidates, irrational);
      if (!worker) return false;
      assignments_.push_back({worker, Shape{}, !std::exchange(has_home, true)});
      holders_.push_back(worker);
    }
    return true;
  }

  // A put waits for live workers that are silent or full, rather than store a very fat code on the others.
  bool is_affordable(int needed, Index width) const {
    const Bytes parity = parity_bytes(request_.size, width, needed);
    if (needed * kMostExpansion >= width) return true;
    if (parity <= std::max(kCheapParity, width * kSmallFragment) && 2 * width > cluster_map_.width())
      return true;
    return cluster_map_.tolerance_for(Purpose::repair) < tolerance_;  // few are live
  }

  // Completes whichever code costs least: one that workers already hold, or a new one.
  bool add_fragments() {
    if (!needs_parity(request_.purpose) || std::ssize(holders_) > tolerance_ + cluster_map_.slack())
      return true;
    const Index width = std::min<Index>(std::ssize(usable_), kCodeWidth);
    const Index most_needed = width - tolerance_;
    if (most_needed < 1) return false;
    const int ideal = ideal_needed(request_.size, width, cluster_map_, request_.purpose, slack_);
    std::set<int> codes;
    if (is_affordable(ideal, width)) codes.insert(ideal);
    for (const auto& [name, shapes] : held_.fragments) {
      for (const Shape shape : shapes) {
        if (shape.needed <= most_needed) codes.insert(shape.needed);
      }
    }

    std::optional<std::vector<Assignment>> best;
    Bytes least = 0;
    for (const int needed : codes) {
      auto missing = missing_fragments(needed, width);
      const Bytes cost = std::ssize(missing) * fragment_size(request_.size, needed);
      if (best && cost >= least) continue;
      best = std::move(missing);
      least = cost;
    }
    if (best) assignments_.insert(assignments_.end(), best->begin(), best->end());
    return best.has_value();
  }

  std::vector<Assignment> missing_fragments(int needed, Index width) const {
    BlockHealth health;
    NumberSet taken;
    std::set<std::string_view> counted;
    for (const auto& [name, shapes] : held_.fragments) {
      const Member* worker = cluster_map_.find(name);
      if (!worker || !worker->live || !request_.usable(*worker) || holds_copy(*worker)) continue;
      for (const Shape shape : shapes) {
        if (shape.needed != needed || !health.add_fragment(*worker, shape)) continue;
        taken.insert(shape.number);
        counted.insert(name);
      }
    }
    // Small fragments go to everyone: it costs little, and outvotes many more.
    const bool small = fragment_size(request_.size, needed) <= kSmallFragment;
    const Index wanted = small ? width : std::min(width, needed + tolerance_ + slack_);
    const Index lacking = wanted - std::ssize(holders_) - std::ssize(counted);

    std::vector<Assignment> missing;
    for (const Member* worker : order_) {
      if (std::ssize(missing) >= lacking) break;
      if (!request_.usable(*worker) || holds_copy(*worker) || counted.contains(worker->name)) continue;
      int number = cluster_map_.usual_number(*worker);
      while (!taken.insert(number)) number = (number + 1) % cluster_map_.fragment_numbers();
      missing.push_back({worker, {needed, number}});
    }
    return missing;
  }

  const PlanRequest& request_;
  const Placement& held_;
  const ClusterMap& cluster_map_;
  const Index tolerance_;
  const Index slack_;
  const bool two_sites_;
  const Workers order_;
  const Workers usable_;
  Workers holders_;  // of whole copies
  std::vector<Assignment> assignments_;
};

}  // namespace

bool is_awaited(const BlockId& block, Bytes size) {
  const auto is_its_kind = [&](const char* kind) { return block.bucket.starts_with(kind); };
  return size <= kLargestAwaited &&
         std::ranges::any_of(std::array{"rhs.", "result.", "manifest.", "record."}, is_its_kind);
}

std::optional<std::vector<Assignment>> plan(const PlanRequest& request, const Placement& held,
                                            const ClusterMap& cluster_map) {
  return Planner(request, held, cluster_map).run();
}

std::vector<Member> usual_homes(const BlockId& block, const ClusterMap& cluster_map) {
  std::map<std::string_view, Workers> sites;
  for (const Member* worker : cluster_map.ring()) sites[worker->site].push_back(worker);
  std::vector<Member> homes;
  for (const auto& [site, workers] : sites)
    homes.push_back(*workers[pick(block, kGoldenRatio, std::ssize(workers))]);
  return homes;
}

Index least_live(const ClusterMap& cluster_map) { return cluster_map.wanted_tolerance() + 1; }

Status check_enough_live(const ClusterMap& cluster_map) {
  const Index tolerance = cluster_map.wanted_tolerance(), live = std::ssize(cluster_map.ring());
  const Index least = least_live(cluster_map);
  if (live < least) {
    return error(
        Code::unavailable,
        "only {} of the {} workers are live and take data, and it takes {} to store it so that any {} "
        "may be lost; start the others, or remove those that are gone for good",
        live, cluster_map.workers().size(), least, tolerance);
  }
  const auto is_elsewhere = [&](const Member* worker) {
    return worker->site != cluster_map.ring().front()->site;
  };
  if (std::ranges::any_of(cluster_map.ring(), is_elsewhere)) return {};
  return error(Code::unavailable,
               "only site {} has live workers that take data, and it must be at two sites; start a worker at "
               "another site",
               cluster_map.ring().front()->site);
}

double parity_ratio(Bytes size, const ClusterMap& cluster_map, Purpose purpose) {
  if (cluster_map.tolerance_for(purpose) < 2 || cluster_map.width() <= 2) return 0;
  return double(cluster_map.width() - 2) /
         ideal_needed(size, cluster_map.width(), cluster_map, purpose, cluster_map.slack());
}

Bytes planned_bytes_per_worker(Bytes size, const ClusterMap& cluster_map, bool with_parity) {
  const Index workers = std::ssize(cluster_map.ring());
  if (workers <= 2) return size;
  std::map<std::string, Index> workers_in;
  for (const Member* worker : cluster_map.ring()) ++workers_in[worker->site];

  const double parity = with_parity ? parity_ratio(kGiB, cluster_map) / double(workers) : 0;
  double copies = 0;
  for (const auto& [site, count] : workers_in) {
    double share = (workers_in.size() == 1 ? 2.0 : 1.0) / double(count);
    for (const auto& [home, home_count] : workers_in) {
      if (home != site) share += 1.0 / double(workers - home_count);
    }
    copies = std::max(copies, share / double(workers_in.size()));
  }
  constexpr double kHeadersAndUnevenness = 1.05;
  return Bytes(double(size) * (copies + parity) * kHeadersAndUnevenness);
}

bool fits_on_roomiest(Bytes size, Bytes block_size, const std::map<std::string, Bytes>& free,
                      const ClusterMap& cluster_map) {
  // Each round passes over those that the last one's share was too much for, so the share only grows.
  for (Bytes share = 0;;) {
    const auto has_room = [&](const Member& worker) {
      return free.contains(worker.name) && free.at(worker.name) >= share;
    };
    if (!plan({.size = std::min(size, block_size), .usable = has_room}, {}, cluster_map)) return false;
    std::vector<Member> workers = cluster_map.workers();
    for (Member& worker : workers) worker.live = worker.live && has_room(worker);
    const Bytes needed = planned_bytes_per_worker(size, ClusterMap(std::move(workers)));
    if (needed <= share) return true;
    share = needed;
  }
}

}  // namespace farsolve::store
