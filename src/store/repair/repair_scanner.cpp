#include "store/repair/repair_scanner.hpp"

#include <algorithm>

#include "core/probe.hpp"
#include "store/remote/bucket_shards.hpp"
#include "store/remote/local_store_service.hpp"

namespace farsolve::store {
namespace {

constexpr Seconds kTick{1};
constexpr Seconds kLeastBetweenPatrols{5};
constexpr Seconds kMostBetweenPatrols{600};
// A patrol calls every worker, so in a large cluster it is rarer, and waits until workers have stopped
// joining.
constexpr double kWorkersPerRoutinePatrol = 32;
constexpr Seconds kSettlingPerWorker{0.01};
// A block that lacks pieces may be in the middle of its put.
constexpr Seconds kPutGrace{5};
// An absent worker may be restarting, and come back with all that it had.
constexpr Seconds kAbsenceGrace{30};
constexpr Seconds kRetryAfter{15};
constexpr Index kBucketsAtOnce = 4;
constexpr std::size_t kRepairsPerWorker = 8;

}  // namespace

Warden::Warden(Runtime& runtime, Rpc& rpc, Peers& peers, Shelf& shelf, Mender& mender, AskRetention retention,
               Assessor::ReadBlob read_blob)
    : peers_(peers),
      mender_(mender),
      retention_(std::move(retention)),
      assessor_(runtime, peers, retention_, std::move(read_blob)),
      changed_at_(runtime.now()),
      unsettled_since_(changed_at_),
      lookout_(runtime, peers, shelf, [this](const Roster& roster) { return has_settled(roster); }),
      scope_(runtime) {
  services_.push_back(serve<pb::StoreAlert>(rpc, [this](const pb::StoreAlert& alert) {
    on_alert(alert);
    return pb::StoreDone();
  }));
  services_.push_back(
      serve<pb::StoreAskProtection>(rpc, [this](const auto& ask) { return protection(ask); }));
  services_.push_back(rpc.listen<pb::StoreReconsider>([this](const Address&, const auto& hint, Buffer) {
    if (wards_.contains(hint.bucket())) alerted_.insert(hint.bucket());
  }));
  scope_.spawn([this] { patrol(); });
}

void Warden::on_alert(const pb::StoreAlert& alert) {
  if (alert.buckets().empty()) list_is_stale_ = true, assessor_.doubt_all();
  const std::vector<Member> all = wardens(*peers_.roster());
  for (const std::string& bucket : alert.buckets()) {
    if (guards(peers_.self().name, bucket, all)) alerted_.insert(bucket);
  }
}

bool Warden::has_settled(const Roster& roster) const {
  const Seconds settling = kSettlingPerWorker * roster.workers().size();
  return settling < kTick || now() - changed_at_ > settling || now() - unsettled_since_ > kLongestSettling;
}

void Warden::patrol() {
  for (Seconds tick{};; sleep_for(tick)) {
    const auto roster = peers_.roster();
    tick = std::max(kTick, kSettlingPerWorker * roster->workers().size() / 2);
    const std::uint64_t latest = roster->membership_hash();
    if (std::exchange(membership_, latest) != latest) {
      if (!list_is_stale_) unsettled_since_ = now();
      changed_at_ = now();
      list_is_stale_ = true;
    }
    const Seconds routine =
        kMostBetweenPatrols * std::max(1.0, double(roster->workers().size()) / kWorkersPerRoutinePatrol);
    const bool is_due =
        !listed_at_ || now() - *listed_at_ > (list_is_stale_ ? kLeastBetweenPatrols : routine);
    if (is_due && has_settled(*roster)) list_wards(*roster);
    for (const std::string& bucket : std::exchange(alerted_, {})) wards_[bucket].due = now();

    std::vector<std::string> due;
    for (const auto& [bucket, ward] : wards_) {
      if (ward.due && *ward.due <= now()) due.push_back(bucket);
    }
    if (due.empty()) continue;
    std::ignore =
        for_each_index(std::ssize(due), kBucketsAtOnce, [&](Index i) { inspect(due[i], wards_.at(due[i])); });
  }
}

void Warden::list_wards(const Roster& roster) {
  listed_at_ = now();
  list_is_stale_ = false;
  listing_ = true;
  const std::shared_ptr<void> listed(nullptr, [this](void*) { listing_ = false; });
  const std::vector<Member> all = wardens(roster);
  const auto self = std::ranges::find(all, peers_.self().name, &Member::name);
  if (self == all.end()) {
    assessor_.forget_all_but({});
    return wards_.clear();
  }

  pb::StoreList request;
  request.set_shard(self - all.begin());
  request.set_shards(std::ssize(all));
  const std::vector<Member> live = roster.live();
  const Listing listing = list_buckets(peers_, live, request);
  if (2 * std::ssize(listing.answered) <= std::ssize(live)) list_is_stale_ = true;
  std::erase_if(wards_, [&](const auto& ward) { return !listing.buckets.contains(ward.first); });
  assessor_.forget_all_but(listing.buckets);
  for (const std::string& bucket : listing.buckets) wards_[bucket].due = now();
}

void Warden::inspect(const std::string& bucket, Ward& ward) {
  ward.due.reset();
  const auto retention = retention_(bucket, Retention::keep_copies);
  const bool only_copies = retention && retention.value() == Retention::keep_copies;
  if (retention && retention.value() != Retention::keep && !only_copies) {
    ward = {};
    return assessor_.forget(bucket);
  }
  const Instant began = now();
  const Survey found = survey(peers_, bucket, {.wait = Peers::Wait::for_failure_timeout});
  only_copies ? assessor_.forget(bucket) : assessor_.note(bucket, found, began);
  if (std::ssize(found.answered) < std::ssize(found.roster->live())) ward.due = now() + kAbsenceGrace;
  std::vector<BlockId> overdue = review(found, ward, only_copies ? Purpose::copies : Purpose::repair);
  if (overdue.empty()) return;

  // The weakest first, and only so many that the next failure is soon taken into account.
  std::ranges::stable_sort(overdue, {}, [&](const BlockId& id) { return found.covers.at(id).tolerance(); });
  overdue.resize(std::min(overdue.size(), kRepairsPerWorker * found.roster->workers().size()));
  const Redundancy redundancy = only_copies ? Redundancy::two_copies : Redundancy::full;
  if (Bytes sent = 0; !mender_.mend_all(overdue, found, Mender::Pace::throttled, redundancy, sent))
    probe("store.repair_failed");
  for (const BlockId& id : overdue) ward.wants.at(id).tried_at = now();
  ward.due = now() + kTick;
}

std::vector<BlockId> Warden::review(const Survey& found, Ward& ward, Purpose purpose) {
  const Seconds grace =
      std::ssize(found.answered) == std::ssize(found.roster->workers()) ? kPutGrace : kAbsenceGrace;
  std::map<BlockId, Want> earlier = std::exchange(ward.wants, {});
  std::vector<BlockId> overdue;
  for (const auto& [id, cover] : found.covers) {
    if (!cover.is_readable() || !cover.needs_repair(*found.roster, purpose)) continue;
    const Want want = ward.wants[id] = earlier.try_emplace(id, Want{now()}).first->second;
    Instant due = want.since + grace;
    // Slack may be out of reach for long, as when a disk is full.
    const Seconds pause = cover.is_protected(*found.roster, purpose) ? kMostBetweenPatrols : kRetryAfter;
    if (want.tried_at) due = std::max(due, *want.tried_at + pause);
    if (due <= now()) overdue.push_back(id);
    ward.due = std::min(ward.due.value_or(due), due);
  }
  return overdue;
}

// A worker that has just started also knows of no other, and finds nothing but on its own disk. So only the
// asker can say that there is nobody to tell.
pb::StoreProtection Warden::protection(const pb::StoreAskProtection& ask) {
  if (!lookout_.has_reported_start() && !ask.alone()) return {};
  if (ask.names_required()) return assessor_.assess(ask);
  return list_is_stale_ || listing_ ? pb::StoreProtection() : assessor_.assess_all_found();
}

Protection ask_wardens(Peers& peers, const std::vector<pb::StoreRequired>& required) {
  const auto roster = peers.roster();
  const std::vector<Member> all = wardens(*roster);
  if (all.empty()) return {.wanted_tolerance = roster->wanted_tolerance()};
  std::vector<pb::StoreAskProtection> asks(all.size());
  for (const pb::StoreRequired& blocks : required)
    *asks[shard_of(blocks.bucket(), std::ssize(all))].add_required() = blocks;
  pb::StoreProtection sum;
  sum.set_complete(true);
  for_each_index(std::ssize(all), std::ssize(all), [&](Index i) {
    asks[i].set_alone(roster->workers().size() == 1);
    asks[i].set_names_required(true);
    const auto reply = peers.ask<pb::StoreProtection>({all[i]}, asks[i], Peers::Wait::unless_silent);
    add_to(sum, reply.empty() ? pb::StoreProtection() : reply.begin()->second);
  }).value();
  if (!sum.has_tolerance()) sum.set_wanted_tolerance(roster->wanted_tolerance());
  // Of blocks that nobody has looked at, nothing can be promised.
  if (!sum.has_tolerance() && sum.complete()) sum.set_tolerance(sum.wanted_tolerance());
  return {.blocks = sum.blocks(),
          .under_protected = sum.under_protected(),
          .unreadable = sum.unreadable(),
          .tolerance = sum.tolerance(),
          .wanted_tolerance = sum.wanted_tolerance(),
          .complete = sum.complete()};
}

}  // namespace farsolve::store
