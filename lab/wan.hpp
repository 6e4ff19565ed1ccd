#pragma once

#include <map>
#include <set>
#include <vector>

#include "lab/link.hpp"

namespace farsolve::lab {

inline constexpr int kMaxSites = 16;

struct WanShape {
  double least_rtt_ms = 25;  // the pairs of sites are spread evenly between these two
  double most_rtt_ms = 40;
  double mbit = 2000;  // for each pair, each way
  double queue_ms = 250;
  double loss_percent = 0;
};

struct Cut {
  std::set<int> sites;
  bool one_way = false;       // they still hear the others
  bool keep_clients = false;  // clients still reach them
};

struct LinkReport {
  int from, to;
  LinkShape shape;
  Bytes carried;
  std::optional<Bytes> most_queued;
};

// Each site is a network namespace with a link to every other site, and a direct cable to this machine's
// own namespace, where clients run. Sites are numbered from 0.
class Wan {
 public:
  Wan(int slot, int sites, const WanShape& shape);

  static std::string host_for_nodes(int site);
  std::string host_for_clients(int site) const { return cable_host(site, 2); }
  const Descriptor& network_namespace(int site) const { return namespaces_.at(site); }
  std::string_view mechanism() const { return netem_ ? "netem" : "user space"; }
  const WanShape& shape() const { return shape_; }
  std::vector<LinkReport> links() const;

  void reshape(const WanShape& shape);
  // Cuts add up, until heal().
  void cut(const Cut& cut);
  void heal();

 private:
  using Route = std::pair<int, int>;  // from, to

  // The clients' end of a site's cable. The kernel would remove it too, but only some time after the site.
  class Cable {
   public:
    Cable(std::string device, const Descriptor& site);
    ~Cable() { remove(); }

   private:
    void remove() const;
    std::string device_;
  };

  int sites() const { return static_cast<int>(namespaces_.size()); }
  std::string cable_host(int site, int end) const;
  void add_site(int site);
  void join(int near, int far);
  LinkShape shape_of(Route route) const;
  void route_to_clients(std::string_view verb, int site) const;

  int slot_;
  bool netem_;
  WanShape shape_;
  std::vector<Descriptor> namespaces_;
  std::vector<std::unique_ptr<Cable>> cables_;
  std::map<Route, std::unique_ptr<Link>> links_;
  std::set<Route> cut_routes_;
  std::set<int> cut_from_clients_;
};

}  // namespace farsolve::lab
