#include "net/paths/speed_watch.hpp"

namespace farsolve::net {
namespace {

constexpr Seconds kIdleLookEvery{1};
constexpr Seconds kAnnounceEvery{1}, kAllClearRepeated{2};
// Its sender counts as the lookout for so long, even if it is listed as down, as all of a flapping site are.
constexpr Seconds kBulletinIsFresh{3};
constexpr Seconds kBulletinLasts{12};  // until a dead lookout has a successor
constexpr Seconds kTimeToAnswer{0.3};
constexpr Bytes kWorthReporting = 8 * kKiB;
constexpr Bytes kShowsASpeed = 128 * kKiB;
constexpr Seconds kSilenceOfADeadPeer{0.6};

}  // namespace

SpeedWatch::SpeedWatch(Runtime& runtime, Rpc& rpc, Router& router, const Directory& directory,
                       DiskGauge& disk, std::vector<Address> listeners, OnChange on_change)
    : runtime_(runtime),
      rpc_(rpc),
      router_(router),
      directory_(directory),
      disk_(disk),
      listeners_(std::move(listeners)),
      on_change_(std::move(on_change)),
      scope_(runtime) {
  router.on_bulk = [this] { stir(); };
  registrations_ = {
      rpc.listen<pb::TrafficReport>([this](const Address& from, const auto& report, Buffer) {
        if (lookout_) lookout_->note(from, report, runtime_.now());
      }),
      rpc.listen<pb::SiteSpeeds>([this](const Address&, const pb::SiteSpeeds& row, Buffer) {
        if (!lookout_ || row.site() != directory_.self().site) table_.note(row, runtime_.now());
      }),
      rpc.listen<pb::TroubleBulletin>(
          [this](const Address&, const auto& bulletin, Buffer) { hear(bulletin); }),
      rpc.serve<pb::AskSpeeds, pb::Speeds>([this](const auto&, Buffer) { return With{table_.all()}; })};
  learn_workers();
  scope_.spawn([this] { keep_looking(); });
  scope_.spawn([this] { disk_.keep_measuring([this] { stir(); }); });
}

void SpeedWatch::stir() {
  if (!std::exchange(is_busy_, true)) stirred_.notify();
}

void SpeedWatch::keep_looking() {
  for (Instant looked_at = now(), learnt_at = now();;) {
    if (!lookout_ && troubles_.bad_links.empty() && !is_busy_) {
      stirred_.wait_for(kIdleLookEvery, [this] { return is_busy_; });
      if (is_busy_) std::ignore = router_.take_carriages(), looked_at = now();
    }
    if (lookout_ || !troubles_.bad_links.empty() || is_busy_) sleep_for(Lookout::kLookEvery);
    if (now() - learnt_at >= 0.9 * kIdleLookEvery) learn_workers(), learnt_at = now();
    table_.forget_stale(now());
    router_.review();

    const Member& self = directory_.self();
    if (lookout().name != self.name) lookout_.reset();
    if (lookout().name == self.name && !lookout_) lookout_.emplace(router_, rpc_, self, sites_, table_);
    const std::vector<Carriage> carriages = router_.take_carriages();
    const pb::TrafficReport report = report_of(carriages, now() - std::exchange(looked_at, now()));
    is_busy_ = !report.flows().empty() || disk_.is_on_trial();
    if (lookout_) {
      lookout_->note(self.address, report, now());
      lookout_->look(carriages);
      announce();
    } else {
      if (!report.flows().empty() || report.has_disk())
        rpc_.tell(lookout().address, report, {}, Priority::urgent);
      if (now() - heard_at_ > kBulletinLasts) adopt({});
    }
    // A lookout's disk is what a doubtful one is compared with.
    if (troubles_.slow_disks.contains(self.name) || (lookout_ && table_.has_doubtful_disk(now())))
      disk_.want_trial();
  }
}

void SpeedWatch::learn_workers() {
  std::vector<Member> workers = directory_.workers();
  std::uint64_t mark = 0;
  for (const Member& worker : workers) {
    mark = checksum(worker.name, 5 * mark + 2 * worker.live + worker.draining);
    mark = checksum(worker.site, checksum(worker.address, mark));
  }
  if (std::exchange(workers_mark_, mark) == mark) return;
  router_.set_workers(directory_.self(), workers);
  sites_.clear(), site_of_.clear();
  std::ranges::stable_partition(workers, &Member::live);
  for (const Member& worker : workers) {
    site_of_.emplace(worker.address, worker.site);
    sites_[worker.site].push_back(worker);
  }
}

const Member& SpeedWatch::lookout() const {
  const std::vector<Member>& near = sites_.at(directory_.self().site);
  if (runtime_.now() - heard_at_ > kBulletinIsFresh || heard_from_ >= near.front().name) return near.front();
  const auto sender = std::ranges::find(near, heard_from_, &Member::name);
  return sender == near.end() ? near.front() : *sender;
}

pb::TrafficReport SpeedWatch::report_of(const std::vector<Carriage>& carriages, Seconds elapsed) {
  std::map<std::string, Carriage> sums;
  for (const Carriage& carriage : carriages) {
    const auto site = site_of_.find(carriage.peer);
    if (site == site_of_.end() || site->second == directory_.self().site ||
        carriage.silence > kSilenceOfADeadPeer)
      continue;
    Carriage& sum = sums[site->second];
    sum.delivered += carriage.delivered, sum.in_flight += carriage.in_flight;
    if (carriage.delivered >= kShowsASpeed)
      sum.best_bytes_per_s = std::max(sum.best_bytes_per_s, carriage.best_bytes_per_s);
  }
  pb::TrafficReport report;
  for (const auto& [site, sum] : sums) {
    if (sum.delivered + sum.in_flight < kWorthReporting) continue;
    pb::TrafficReport::Flow& flow = *report.add_flows();
    flow.set_to(site);
    flow.set_bytes_per_s(double(sum.delivered) / std::max(elapsed, Lookout::kLookEvery).count());
    flow.set_best_bytes_per_s(sum.best_bytes_per_s);
    flow.set_in_flight(sum.in_flight);
  }
  const DiskGauge::Reading disk = disk_.reading();
  const bool has_new_lookout = std::exchange(reported_to_, lookout().name) != lookout().name;
  if (disk.bytes_per_s > 0 && (std::exchange(disk_reported_at_, disk.at) != disk.at || has_new_lookout)) {
    report.mutable_disk()->set_worker(directory_.self().name);
    report.mutable_disk()->set_bytes_per_s(disk.bytes_per_s);
    report.mutable_disk()->set_doubtful(disk.has_held_up_work && disk.bytes_per_s < DiskGauge::kAmple);
    report.mutable_disk()->set_age_s((now() - disk.at).count());
  }
  return report;
}

void SpeedWatch::hear(const pb::TroubleBulletin& bulletin) {
  const bool has_better = runtime_.now() - heard_at_ < kBulletinIsFresh && !heard_from_.empty() &&
                          heard_from_ < bulletin.lookout();
  if (has_better) return;
  heard_from_ = bulletin.lookout(), heard_at_ = runtime_.now();
  adopt(from_bulletin(bulletin));
}

// Nothing is sent while all is well.
void SpeedWatch::announce() {
  const Troubles found = table_.troubles();
  const bool is_news = found != troubles_;
  if (is_news || found != Troubles()) repeat_until_ = now() + kAllClearRepeated;
  if (now() > repeat_until_ || (!is_news && now() - announced_at_ < kAnnounceEvery)) return;
  announced_at_ = now();
  pb::TroubleBulletin bulletin = to_bulletin(found);
  bulletin.set_lookout(directory_.self().name);
  hear(bulletin);
  for (const Member& worker : sites_.at(directory_.self().site)) {
    if (worker.address != directory_.self().address)
      rpc_.tell(worker.address, bulletin, {}, Priority::urgent);
  }
  for (const Address& listener : listeners_) rpc_.tell(listener, bulletin, {}, Priority::urgent);
}

void SpeedWatch::adopt(Troubles troubles) {
  if (troubles == troubles_) return;
  troubles_ = std::move(troubles);
  router_.set_troubles(troubles_);
  on_change_(troubles_);
}

pb::Speeds SpeedWatch::speeds() {
  const Address address = lookout().address;
  if (const auto reply = rpc_.call<pb::Speeds>(address, pb::AskSpeeds(), kTimeToAnswer))
    speeds_ = reply->message;
  return speeds_;
}

}  // namespace farsolve::net
