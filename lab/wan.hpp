#pragma once

#include <functional>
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
  double client_mbit = 0;  // for all clients outside the sites together, each way. Zero is no cap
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

// Each site is a network namespace with a link to every other site, and a cable to a hub. One more cable
// joins the hub to this machine's own namespace, where clients run. Sites are numbered from 0.
class Wan {
 public:
  Wan(int slot, int sites, const WanShape& shape);

  static std::string host_for_nodes(int site);
  std::string host_for_clients(int site) const { return cable_host(site, 2); }
  const Descriptor& network_namespace(int site) const { return namespaces_.at(site); }
  std::string_view mechanism() const { return netem_ ? "netem" : "user space"; }
  double client_mbit() const { return client_mbit_; }
  std::vector<LinkReport> links() const;

  // Changes the links between two sites, or else all.
  void reshape(const std::function<WanShape(const WanShape&)>& change,
               std::optional<std::pair<int, int>> between = {});
  // Cuts add up, until heal().
  void cut(const Cut& cut);
  // Makes the cut and mends it by turns, each for `period`, until heal() or a period of zero.
  void flap(const Cut& cut, Seconds period);
  void keep_flapping();  // call it often
  void heal();

 private:
  using Route = std::pair<int, int>;  // from, to

  // The clients' end of their cable. The kernel would remove it too, but only some time after the hub.
  class Cable {
   public:
    Cable(std::string device, const Descriptor& hub);
    ~Cable() { remove(); }
    const std::string& device() const { return device_; }

   private:
    void remove() const;
    std::string device_;
  };

  struct Flap {
    Cut cut;
    Seconds period;
    Instant turns_at;
    bool is_cut = true;
  };

  int sites() const { return static_cast<int>(namespaces_.size()); }
  std::string cable_host(int site, int end) const;
  void add_site(int site);
  void join(int near, int far);
  LinkShape shape_of(Route route) const;
  void shape_links() const;
  void apply_cuts();
  void cap_clients(double mbit);
  void route_to_clients(std::string_view verb, int site) const;

  int slot_;
  bool netem_;
  std::map<Route, WanShape> shapes_;
  double client_mbit_ = 0;
  const Descriptor hub_;
  const Cable cable_;
  std::vector<Descriptor> namespaces_;
  std::map<Route, std::unique_ptr<Link>> links_;
  std::vector<Cut> cuts_;
  std::vector<Flap> flaps_;
  std::set<Route> cut_routes_;
  std::set<int> cut_from_clients_;
};

}  // namespace farsolve::lab
