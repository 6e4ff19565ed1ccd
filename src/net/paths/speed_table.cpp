#include "net/paths/speed_table.hpp"

#include "net/paths/link_gauge.hpp"

namespace farsolve::net {
namespace {

constexpr Seconds kRowLasts{12};  // until a dead lookout has a successor
constexpr Seconds kDiskSpeedIsFresh{5};

}  // namespace

void SpeedTable::note(const pb::SiteSpeeds& row, Instant now) {
  constexpr std::uint64_t kMostOvertaken = 1000;
  Dated& known = rows_[row.site()];
  if (known.row.sequence() - row.sequence() > kMostOvertaken) known = {row, now};
}

void SpeedTable::forget_stale(Instant now) {
  std::erase_if(rows_, [&](const auto& entry) { return now - entry.second.at > kRowLasts; });
}

const pb::SiteSpeeds& SpeedTable::row(const std::string& site) const {
  const auto found = rows_.find(site);
  return found == rows_.end() ? pb::SiteSpeeds::default_instance() : found->second.row;
}

const pb::LinkSpeed& SpeedTable::link(const std::string& from, const std::string& to) const {
  const auto& links = row(from).links();
  const auto found = std::ranges::find(links, to, &pb::LinkSpeed::to);
  return found == links.end() ? pb::LinkSpeed::default_instance() : *found;
}

bool SpeedTable::is_slow(const std::string& from, const pb::LinkSpeed& direct) const {
  if (!direct.is_limit() || direct.bytes_per_s() >= LinkGauge::kAmple) return false;
  const auto is_far_better = [&](const pb::LinkSpeed& hop) {
    return hop.state() == pb::LinkSpeed::GOOD && hop.bytes_per_s() >= kGainOfDetour * direct.bytes_per_s();
  };
  return std::ranges::any_of(row(from).links(), [&](const pb::LinkSpeed& first) {
    return is_far_better(first) && is_far_better(link(first.to(), direct.to()));
  });
}

double SpeedTable::least_doubtful_limit() const {
  double least = 0;
  for (const auto& [site, dated] : rows_) {
    for (const pb::LinkSpeed& each : dated.row.links()) {
      if (each.is_limit() && each.state() == pb::LinkSpeed::GOOD &&
          (least == 0 || each.bytes_per_s() < least))
        least = each.bytes_per_s();
    }
  }
  return least;
}

std::vector<double> SpeedTable::fresh_disk_speeds(const std::string& except, Instant now) const {
  std::vector<double> speeds;
  for (const auto& [site, dated] : rows_) {
    for (const pb::DiskSpeed& disk : dated.row.disks()) {
      if (disk.worker() != except && disk.bytes_per_s() > 0 &&
          now - dated.at + Seconds(disk.age_s()) < kDiskSpeedIsFresh)
        speeds.push_back(disk.bytes_per_s());
    }
  }
  std::ranges::sort(speeds);
  return speeds;
}

double SpeedTable::usual_disk_speed(const std::string& except, Instant now) const {
  const std::vector<double> speeds = fresh_disk_speeds(except, now);
  return speeds.size() < 2 ? 0 : speeds[(speeds.size() - 1) / 2];
}

bool SpeedTable::has_doubtful_disk(Instant now) const {
  return std::ranges::any_of(rows_, [&](const auto& entry) {
    return std::ranges::any_of(entry.second.row.disks(), [&](const pb::DiskSpeed& disk) {
      return disk.doubtful() && !disk.slow() &&
             now - entry.second.at + Seconds(disk.age_s()) < kDiskSpeedIsFresh / 2;
    });
  });
}

Troubles SpeedTable::troubles() const {
  Troubles troubles;
  for (const auto& [site, dated] : rows_) {
    if (dated.row.flapping()) troubles.flapping_sites.insert(site);
    for (const pb::LinkSpeed& each : dated.row.links()) {
      if (each.state() != pb::LinkSpeed::GOOD) troubles.bad_links.insert(std::minmax(site, each.to()));
    }
    for (const pb::DiskSpeed& disk : dated.row.disks()) {
      if (disk.slow()) troubles.slow_disks.insert(disk.worker());
    }
  }
  return troubles;
}

pb::Speeds SpeedTable::all() const {
  pb::Speeds speeds;
  for (const auto& [site, dated] : rows_) *speeds.add_sites() = dated.row;
  return speeds;
}

std::string name_of(pb::LinkSpeed::State state) {
  std::string name = pb::LinkSpeed::State_Name(state);
  for (char& letter : name) letter = char(std::tolower(letter));
  return name;
}

pb::TroubleBulletin to_bulletin(const Troubles& troubles) {
  pb::TroubleBulletin bulletin;
  for (const auto& [one, other] : troubles.bad_links) {
    pb::TroubleBulletin::Link& link = *bulletin.add_bad_links();
    link.set_one(one), link.set_other(other);
  }
  bulletin.mutable_flapping_sites()->Assign(troubles.flapping_sites.begin(), troubles.flapping_sites.end());
  bulletin.mutable_slow_disks()->Assign(troubles.slow_disks.begin(), troubles.slow_disks.end());
  return bulletin;
}

Troubles from_bulletin(const pb::TroubleBulletin& bulletin) {
  Troubles troubles;
  for (const auto& link : bulletin.bad_links())
    troubles.bad_links.insert(std::minmax(link.one(), link.other()));
  troubles.flapping_sites.insert(bulletin.flapping_sites().begin(), bulletin.flapping_sites().end());
  troubles.slow_disks.insert(bulletin.slow_disks().begin(), bulletin.slow_disks().end());
  return troubles;
}

}  // namespace farsolve::net
