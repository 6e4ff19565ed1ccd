#pragma once

#include <map>

#include "core/troubles.hpp"
#include "farsolve/paths.pb.h"

namespace farsolve::net {

// The latest findings of each site's lookout, and the verdicts that take more than one site's. No I/O.
class SpeedTable {
 public:
  // A link is slow if a way round it is so many times as fast.
  static constexpr double kGainOfDetour = 4;

  void note(const pb::SiteSpeeds& row, Instant now);
  void forget_stale(Instant now);
  // Both are empty if nothing is known.
  const pb::SiteSpeeds& row(const std::string& site) const;
  const pb::LinkSpeed& link(const std::string& from, const std::string& to) const;

  bool is_slow(const std::string& from, const pb::LinkSpeed& link) const;
  // The least speed at which a link is full that is not known to be slow, or zero.
  double least_doubtful_limit() const;
  // What is usual among the other disks that have just been measured, or zero. Old figures will not do: disks
  // that share anything stall together.
  double usual_disk_speed(const std::string& except, Instant now) const;
  // Whether a disk has just been found wanting at its work, and is not yet known to be slow.
  bool has_doubtful_disk(Instant now) const;

  Troubles troubles() const;
  pb::Speeds all() const;

 private:
  struct Dated {
    pb::SiteSpeeds row;
    Instant at;
  };

  std::vector<double> fresh_disk_speeds(const std::string& except, Instant now) const;

  std::map<std::string, Dated> rows_;
};

std::string name_of(pb::LinkSpeed::State state);
pb::TroubleBulletin to_bulletin(const Troubles& troubles);
Troubles from_bulletin(const pb::TroubleBulletin& bulletin);

}  // namespace farsolve::net
