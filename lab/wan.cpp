#include "lab/wan.hpp"

#include <net/if.h>
#include <spdlog/spdlog.h>

#include <cmath>

#include "core/error.hpp"
#include "lab/network_namespace.hpp"
#include "lab/process.hpp"

namespace farsolve::lab {
namespace {

// What docs/deploy.md asks of an operator.
constexpr std::pair<const char*, const char*> kTcpTuning[] = {
    {"tcp_rmem", "4096 131072 67108864"},
    {"tcp_wmem", "4096 131072 67108864"},
    {"tcp_slow_start_after_idle", "0"},
    {"tcp_congestion_control", "bbr"},
};

void set_ipv4_option(const std::string& name, const char* value) {
  const Status set = capture([&] { write_file("/proc/sys/net/ipv4/" + name, value); });
  if (!set) spdlog::warn("{}", set.error().message);
}

// A site's links are wan0, wan1, ... in the order of the other sites.
std::string device_towards(int from, int to) { return fmt::format("wan{}", to < from ? to : to - 1); }

// Both ends of a cable have one hardware address and skip ARP, which would hold packets back during a cut.
void plug(const std::string& device, const std::string& host) {
  ip(fmt::format("address add {1}/30 dev {0}\nlink set {0} address 02:00:00:00:00:01 arp off mtu {2} up",
                 device, host, kMtu));
}

// The clients' cable is numbered as if it led to one more site.
constexpr int kClients = kMaxSites;

}  // namespace

Wan::Cable::Cable(std::string device, const Descriptor& hub) : device_(std::move(device)) {
  remove();  // of a cluster that crashed in this slot
  ip(fmt::format("link add name {} type veth peer name clients netns {}", device_, hub.path().string()));
}

void Wan::Cable::remove() const {
  if (if_nametoindex(device_.c_str()) == 0) return;
  const Status removed = capture([&] { ip("link delete dev " + device_); });
  if (!removed) spdlog::warn("{}", removed.error().message);
}

Wan::Wan(int slot, int sites, const WanShape& shape)
    : slot_(slot),
      netem_(kernel_has_netem()),
      hub_(new_network_namespace()),
      cable_(fmt::format("farsolve{}", slot), hub_) {
  // Without this, a client of a cluster that is down would send its packets to the default gateway.
  ip("route replace unreachable 198.18.0.0/16 metric 9999");
  plug(cable_.device(), cable_host(kClients, 2));
  ip(fmt::format("route add 198.18.{}.0/24 dev {}", slot_, cable_.device()));
  {
    const Visit visit(hub_);
    plug("clients", cable_host(kClients, 1));
    set_ipv4_option("ip_forward", "1");
  }
  for (int site = 0; site < sites; ++site) add_site(site);
  for (int far = 0; far < sites; ++far) {
    for (int near = 0; near < far; ++near) join(near, far);
  }
  reshape([&](const WanShape&) { return shape; });
}

// 198.18.0.0/15 is set aside for test networks (RFC 2544). Only the cables are seen outside the cluster.
std::string Wan::host_for_nodes(int site) { return fmt::format("198.19.0.{}", site + 1); }
std::string Wan::cable_host(int site, int end) const {
  return fmt::format("198.18.{}.{}", slot_, 4 * site + end);
}

void Wan::add_site(int site) {
  const Descriptor& inside = namespaces_.emplace_back(new_network_namespace());
  {
    const Visit visit(hub_);
    const std::string device = fmt::format("site{}", site + 1);
    ip(fmt::format("link add name {} type veth peer name clients netns {}", device, inside.path().string()));
    plug(device, cable_host(site, 1));
  }
  const Visit visit(inside);
  plug("clients", cable_host(site, 2));
  ip(fmt::format("route add {}/30 dev clients", cable_host(kClients, 0)));
  ip(fmt::format("address add {}/32 dev lo\nlink set lo up", host_for_nodes(site)));
  for (const auto& [name, value] : kTcpTuning) set_ipv4_option(name, value);
  // With this, a site that has no route back to the clients does not hear them either.
  set_ipv4_option("conf/clients/rp_filter", "1");
}

void Wan::join(int near, int far) {
  LinkPair pair = (netem_ ? join_by_netem : join_in_user_space)(
      {namespaces_[near], device_towards(near, far)}, {namespaces_[far], device_towards(far, near)});
  links_[{near, far}] = std::move(pair.forth);
  links_[{far, near}] = std::move(pair.back);
  for (const auto& [from, to] : {Route{near, far}, Route{far, near}}) {
    const Visit visit(namespaces_[from]);
    ip(fmt::format("link set {0} mtu {1} txqueuelen 10000 up\naddress add {2} peer {3} dev {0}",
                   device_towards(from, to), kMtu, host_for_nodes(from), host_for_nodes(to)));
  }
}

LinkShape Wan::shape_of(Route route) const {
  const WanShape& shape = shapes_.at(route);
  const auto [near, far] = std::minmax(route.first, route.second);
  const int pairs = sites() * (sites() - 1) / 2;
  const int rank = near * (2 * sites() - near - 1) / 2 + (far - near - 1);  // of (0,1), (0,2), ... (1,2), ...
  const double rtt_ms = std::lerp(shape.least_rtt_ms, shape.most_rtt_ms, rank / std::max(1.0, pairs - 1.0));
  return {Seconds(rtt_ms / 2000), shape.mbit * 1e6 / 8, Seconds(shape.queue_ms / 1000),
          shape.loss_percent / 100, cut_routes_.contains(route)};
}

std::vector<LinkReport> Wan::links() const {
  std::vector<LinkReport> reports;
  for (const auto& [route, link] : links_) {
    reports.push_back({route.first, route.second, shape_of(route), link->carried(), link->most_queued()});
  }
  return reports;
}

void Wan::reshape(const std::function<WanShape(const WanShape&)>& change, std::optional<Route> between) {
  for (const auto& [route, link] : links_) {
    if (!between || route == *between || route == Route{between->second, between->first})
      shapes_[route] = change(shapes_[route]);
  }
  shape_links();
  cap_clients(change({.client_mbit = client_mbit_}).client_mbit);
}

void Wan::shape_links() const {
  for (const auto& [route, link] : links_) link->reshape(shape_of(route));
}

void Wan::cap_clients(double mbit) {
  if (mbit == client_mbit_) return;
  const auto cap = [&](const std::string& device) {
    if (mbit == 0) return void(run({"tc", "qdisc", "delete", "dev", device, "root"}));
    const double burst = std::max(2. * kMtu, mbit * 1e6 / 8 * 0.002);
    run({"tc", "qdisc", "replace", "dev", device, "root", "tbf", "rate", fmt::format("{:.0f}bit", mbit * 1e6),
         "burst", fmt::format("{:.0f}", burst), "latency", "250ms"});
  };
  cap(cable_.device());
  const Visit visit(hub_);
  cap("clients");
  client_mbit_ = mbit;
}

void Wan::route_to_clients(std::string_view verb, int site) const {
  const Visit visit(namespaces_.at(site));
  ip(fmt::format("route {} blackhole {}", verb, cable_host(kClients, 2)));
}

void Wan::apply_cuts() {
  std::vector<Cut> cuts = cuts_;
  for (const Flap& flap : flaps_) {
    if (flap.is_cut) cuts.push_back(flap.cut);
  }
  cut_routes_.clear();
  const std::set<int> were_cut = std::exchange(cut_from_clients_, {});
  for (const Cut& cut : cuts) {
    for (const auto& [route, link] : links_) {
      const bool leaves = cut.sites.contains(route.first), enters = cut.sites.contains(route.second);
      if (leaves != enters && (leaves || !cut.one_way)) cut_routes_.insert(route);
    }
    if (!cut.keep_clients) cut_from_clients_.insert(cut.sites.begin(), cut.sites.end());
  }
  shape_links();
  for (int site = 0; site < sites(); ++site) {
    const bool is_cut = cut_from_clients_.contains(site);
    if (is_cut != were_cut.contains(site)) route_to_clients(is_cut ? "add" : "delete", site);
  }
}

void Wan::cut(const Cut& cut) {
  cuts_.push_back(cut);
  apply_cuts();
}

void Wan::flap(const Cut& cut, Seconds period) {
  std::erase_if(flaps_, [&](const Flap& flap) { return flap.cut.sites == cut.sites; });
  if (period > Seconds(0)) flaps_.push_back({cut, period, std::chrono::steady_clock::now() + period});
  apply_cuts();
}

void Wan::keep_flapping() {
  for (Flap& flap : flaps_) {
    if (std::chrono::steady_clock::now() < flap.turns_at) continue;
    flap.turns_at += flap.period;
    flap.is_cut = !flap.is_cut;
    apply_cuts();
  }
}

void Wan::heal() {
  cuts_.clear();
  flaps_.clear();
  apply_cuts();
}

}  // namespace farsolve::lab
