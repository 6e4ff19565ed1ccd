#pragma once

#include "core/disk/disk_gauge.hpp"
#include "net/paths/lookout.hpp"

namespace farsolve::net {

// A worker's part in knowing which links and disks are bad. It reports its traffic and its disk's speed to
// its site's lookout, and hears the verdicts from there. The first live worker of a site is its lookout.
class SpeedWatch {
 public:
  using OnChange = std::function<void(const Troubles&)>;

  // `listeners` are told too, while this worker is the lookout.
  SpeedWatch(Runtime& runtime, Rpc& rpc, Router& router, const Directory& directory, DiskGauge& disk,
             std::vector<Address> listeners, OnChange on_change);
  ~SpeedWatch() { router_.on_bulk = nullptr; }

  // As the lookout has them, or had when it last answered. Waits for a moment at most.
  pb::Speeds speeds();

 private:
  [[noreturn]] void keep_looking();
  void stir();
  void learn_workers();
  const Member& lookout() const;
  pb::TrafficReport report_of(const std::vector<Carriage>& carriages, Seconds elapsed);
  void hear(const pb::TroubleBulletin& bulletin);
  void announce();
  void adopt(Troubles troubles);

  Runtime& runtime_;
  Rpc& rpc_;
  Router& router_;
  const Directory& directory_;
  DiskGauge& disk_;
  const std::vector<Address> listeners_;
  const OnChange on_change_;
  Sites sites_;
  std::map<Address, std::string> site_of_;
  std::uint64_t workers_mark_ = 0;
  Troubles troubles_;
  std::string heard_from_;  // the lookout of the latest bulletin
  std::string reported_to_;
  Instant heard_at_, announced_at_, repeat_until_, disk_reported_at_;
  bool is_busy_ = false;  // so there is something to report
  Signal stirred_;
  SpeedTable table_;
  pb::Speeds speeds_;
  std::optional<Lookout> lookout_;
  std::vector<Rpc::Registration> registrations_;
  Scope scope_;
};

}  // namespace farsolve::net
