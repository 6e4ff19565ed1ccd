#include "net/paths/lookout.hpp"

#include <spdlog/spdlog.h>

#include "core/disk/disk_gauge.hpp"

namespace farsolve::net {
namespace {

using pb::LinkSpeed;

constexpr Seconds kReportLasts = 1.5 * Lookout::kLookEvery;
constexpr Seconds kPublishEvery{2};
constexpr Index kProbesInDoubt = 4;  // for each usual one

// A trial would fill the link in question for so long, and shows a good one to be several times as fast.
constexpr Seconds kTrialLasts{0.6};
constexpr Bytes kLeastTrial = 256 * kKiB, kLargestTrial = 24 * kMiB, kLargestProof = 5 * kMiB;
constexpr Seconds kBetweenTrials{2}, kMostBetweenTrials{8}, kBetweenProofs{10};
constexpr double kSlowDiskFactor = 6, kStillSlowFactor = 2;
constexpr Seconds kDiskIsJudgedFor{1.5};  // after its trial: time for the lookouts to try theirs

Bytes trial_size(double bytes_per_s) {
  return Bytes(std::clamp<double>(bytes_per_s * kTrialLasts.count(), kLeastTrial, kLargestTrial));
}

bool differ_much(double one, double other) { return one > 2 * other || other > 2 * one; }

bool is_news(const pb::SiteSpeeds& row, const pb::SiteSpeeds& old) {
  const auto links_agree = [](const LinkSpeed& one, const LinkSpeed& other) {
    return one.state() == other.state() && one.is_limit() == other.is_limit() &&
           !differ_much(one.bytes_per_s(), other.bytes_per_s());
  };
  const auto disks_agree = [](const pb::DiskSpeed& one, const pb::DiskSpeed& other) {
    return one.slow() == other.slow() && one.age_s() + kPublishEvery.count() >= other.age_s();
  };
  return row.flapping() != old.flapping() || !std::ranges::equal(row.links(), old.links(), links_agree) ||
         !std::ranges::equal(row.disks(), old.disks(), disks_agree);
}

}  // namespace

Lookout::Lookout(Router& router, Rpc& rpc, const Member& self, const Sites& sites, SpeedTable& table)
    : router_(router), rpc_(rpc), self_(self), sites_(sites), table_(table) {
  if (table.row(self.site).flapping()) flaps_.assume_flapping(now());
  scope_.spawn([this] { keep_probing(); });
}

void Lookout::note(const Address& from, const pb::TrafficReport& report, Instant at) {
  reports_[from] = {report, at};
  if (!report.has_disk()) return;
  Dated<pb::DiskSpeed>& disk = disks_[report.disk().worker()];
  disk.value.set_worker(report.disk().worker());
  disk.value.set_bytes_per_s(report.disk().bytes_per_s());
  disk.value.set_doubtful(report.disk().doubtful());
  disk.at = at - Seconds(report.disk().age_s());
}

std::vector<const Member*> Lookout::contacts_at(const std::string& site) const {
  std::vector<const Member*> contacts;
  if (!sites_.contains(site)) return contacts;
  for (const Member& worker : sites_.at(site)) {
    if (contacts.size() == 2 || (!worker.live && !contacts.empty() && contacts[0]->live)) break;
    if (worker.address != self_.address) contacts.push_back(&worker);
  }
  return contacts;
}

void Lookout::keep_probing() {
  const auto is_in_doubt = [](const auto& way) { return way.second.gauge.is_in_doubt(now()); };
  Instant next_round;
  for (std::size_t round = 0;;
       sleep_for(kLookEvery / (std::ranges::any_of(ways_, is_in_doubt) ? kProbesInDoubt : 1))) {
    const bool is_round = now() >= next_round;
    if (is_round) ++round, next_round = now() + 0.9 * kLookEvery;
    for (const auto& way : ways_) {
      const std::vector<const Member*> contacts = contacts_at(way.first);
      for (std::size_t i = 0; i < contacts.size(); ++i) {
        if (is_in_doubt(way) || (is_round && round % contacts.size() == i))
          router_.send_filler(contacts[i]->address, 0);
      }
    }
  }
}

LinkGauge::Load Lookout::load_towards(const std::string& site) const {
  LinkGauge::Load load;
  for (const auto& [worker, report] : reports_) {
    for (const pb::TrafficReport::Flow& flow : report.value.flows()) {
      if (flow.to() != site) continue;
      load.bytes_per_s += flow.bytes_per_s();
      load.best_bytes_per_s = std::max(load.best_bytes_per_s, flow.best_bytes_per_s());
      load.in_flight += std::clamp<Bytes>(flow.in_flight(), 0, kGiB);
    }
  }
  return load;
}

void Lookout::look(const std::vector<Carriage>& own) {
  std::erase_if(reports_, [](const auto& report) { return now() - report.second.at > kReportLasts; });
  pb::SiteSpeeds row;
  row.set_site(self_.site);
  row.set_sequence(++sequence_);
  judge_links(own, row);
  judge_disks(row);
  table_.note(row, now());
  if (is_news(row, published_) || now() - published_at_ > kPublishEvery) publish(row);
}

void Lookout::judge_links(const std::vector<Carriage>& own, pb::SiteSpeeds& row) {
  std::erase_if(ways_, [this](const auto& way) { return !sites_.contains(way.first); });
  bool is_cut_off = sites_.size() > 1;
  for (const auto& [site, workers] : sites_) {
    Way& way = ways_.try_emplace(site, Way{LinkGauge(table_.link(self_.site, site), now())}).first->second;
    std::vector<Carriage> probed;
    for (const Member* contact : contacts_at(site)) {
      std::ranges::copy_if(own, std::back_inserter(probed), [&](const Carriage& carriage) {
        return carriage.priority == Priority::urgent && carriage.peer == contact->address;
      });
    }
    way.gauge.note(load_towards(site), probed, now());
    is_cut_off = is_cut_off && way.gauge.is_dead() == (site != self_.site);
    if (site == self_.site) continue;

    LinkSpeed& link = *row.add_links() = way.gauge.reading(now());
    link.set_to(site);
    if (link.state() == LinkSpeed::GOOD && table_.is_slow(self_.site, link)) link.set_state(LinkSpeed::SLOW);
    if (link.state() != table_.link(self_.site, site).state())
      spdlog::info("The link from {} to {} is {}", self_.site, site, name_of(link.state()));
    try_link(way, link);
  }
  // What it has seen is its own trouble.
  if (std::ranges::all_of(ways_, [](const auto& way) { return way.second.gauge.is_dead(); })) {
    row.clear_links();
    for (auto& [site, way] : ways_) way.gauge.forget_failures();
  }
  flaps_.note(is_cut_off, now());
  row.set_flapping(flaps_.is_flapping(now()));
}

// A link that is avoided cannot show that it has recovered, nor an idle one that it would be the better way.
void Lookout::try_link(Way& way, const LinkSpeed& link) {
  const std::vector<const Member*> contacts = contacts_at(link.to());
  if (contacts.empty()) return;
  if (link.state() == LinkSpeed::SLOW) {
    way.gauge.uphold_limit(now());
    if (now() < way.next_trial) return;
    way.next_trial = now() + std::min(kBetweenTrials * double(++way.trials), kMostBetweenTrials);
    if (way.trials == 1) return;
    const Address& contact = contacts[way.trials % contacts.size()]->address;
    router_.renew_connections(contact);
    return router_.send_filler(contact, trial_size(link.bytes_per_s()));
  }
  way.trials = 0;
  const double doubtful = table_.least_doubtful_limit();
  const bool lacks_proof = link.state() == LinkSpeed::GOOD && !link.is_limit() &&
                           link.bytes_per_s() < SpeedTable::kGainOfDetour * doubtful;
  if (!lacks_proof || now() < way.next_proof || trial_size(doubtful) > kLargestProof) return;
  way.next_proof = now() + kBetweenProofs;
  router_.send_filler(contacts[0]->address, trial_size(doubtful));
}

void Lookout::judge_disks(pb::SiteSpeeds& row) {
  for (const Member& worker : sites_.at(self_.site)) {
    if (!worker.live) disks_.erase(worker.name);
    const auto found = disks_.find(worker.name);
    if (found == disks_.end()) continue;
    pb::DiskSpeed& disk = found->second.value;
    disk.set_age_s((now() - found->second.at).count());
    const bool was_slow = disk.slow();
    if (disk.bytes_per_s() >= DiskGauge::kAmple) {
      disk.set_slow(false);
    } else if (const double usual = table_.usual_disk_speed(worker.name, now());
               usual > 0 && Seconds(disk.age_s()) < kDiskIsJudgedFor) {
      disk.set_slow((was_slow ? kStillSlowFactor : kSlowDiskFactor) * disk.bytes_per_s() < usual);
    }
    if (disk.slow() != was_slow)
      spdlog::info("The disk of {} is {}", worker.name, was_slow ? "good" : "slow");
    *row.add_disks() = disk;
  }
}

void Lookout::publish(const pb::SiteSpeeds& row) {
  published_ = row, published_at_ = now();
  for (const auto& [site, workers] : sites_) {
    for (const Member* contact : contacts_at(site)) rpc_.tell(contact->address, row, {}, Priority::urgent);
  }
}

}  // namespace farsolve::net
