#pragma once

#include "core/runtime/rpc.hpp"
#include "net/paths/link_gauge.hpp"
#include "net/paths/router.hpp"
#include "net/paths/speed_table.hpp"

namespace farsolve::net {

// The workers of each site: the live ones first, and then by name.
using Sites = std::map<std::string, std::vector<Member>>;

// The role of one worker at each site. It adds up what the others report, probes the site's links, judges
// those and the site's disks, and tells the other lookouts. Call it in a fiber.
class Lookout {
 public:
  static constexpr Seconds kLookEvery{0.2};

  Lookout(Router& router, Rpc& rpc, const Member& self, const Sites& sites, SpeedTable& table);

  void note(const Address& from, const pb::TrafficReport& report, Instant at);
  // Brings the site's row in the table up to date.
  void look(const std::vector<Carriage>& own);

 private:
  struct Way {
    LinkGauge gauge;
    Instant next_trial = {}, next_proof = {};
    Index trials = 0;  // since it became slow
  };
  template <class Value>
  struct Dated {
    Value value;
    Instant at;
  };

  // The two that are probed and told: the lookout, and its successor.
  std::vector<const Member*> contacts_at(const std::string& site) const;
  LinkGauge::Load load_towards(const std::string& site) const;
  void judge_links(const std::vector<Carriage>& own, pb::SiteSpeeds& row);
  void try_link(Way& way, const pb::LinkSpeed& link);
  void judge_disks(pb::SiteSpeeds& row);
  void publish(const pb::SiteSpeeds& row);
  [[noreturn]] void keep_probing();

  Router& router_;
  Rpc& rpc_;
  const Member& self_;
  const Sites& sites_;
  SpeedTable& table_;
  std::map<std::string, Way> ways_;  // by site. That within its own shows whether this machine is cut off
  std::map<Address, Dated<pb::TrafficReport>> reports_;
  std::map<std::string, Dated<pb::DiskSpeed>> disks_;
  FlapDetector flaps_;
  std::uint64_t sequence_ = this_runtime().random();
  Instant published_at_;
  pb::SiteSpeeds published_;
  Scope scope_;
};

}  // namespace farsolve::net
