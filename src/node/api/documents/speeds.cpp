#include "node/api/documents/speeds.hpp"

#include <cmath>

#include "net/paths/speed_table.hpp"

namespace farsolve::node {

nlohmann::ordered_json speeds_document(const pb::Speeds& speeds) {
  using Json = nlohmann::ordered_json;
  Json links = Json::array(), slow_disks = Json::array(), flapping_sites = Json::array();
  for (const pb::SiteSpeeds& site : speeds.sites()) {
    if (site.flapping()) flapping_sites.push_back(site.site());
    for (const pb::LinkSpeed& link : site.links()) {
      links.push_back({{"from", site.site()},
                       {"to", link.to()},
                       {"state", net::name_of(link.state())},
                       {"bytes_per_s", std::round(link.bytes_per_s())},
                       {"is_limit", link.is_limit()},
                       {"loss", std::round(100 * link.loss()) / 100},
                       {"round_trip_s", link.round_trip_s()}});
    }
    for (const pb::DiskSpeed& disk : site.disks()) {
      if (disk.slow())
        slow_disks.push_back({{"worker", disk.worker()}, {"bytes_per_s", std::round(disk.bytes_per_s())}});
    }
  }
  return {{"links", links}, {"slow_disks", slow_disks}, {"flapping_sites", flapping_sites}};
}

}  // namespace farsolve::node
