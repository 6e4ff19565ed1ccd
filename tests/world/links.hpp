#pragma once

#include <map>
#include <set>
#include <vector>

#include "core/runtime/network.hpp"
#include "tests/world/simulated_runtime.hpp"

namespace farsolve::world {

class Links;

// One process's end of the simulated network.
class Port final : public Network {
 public:
  Port(Links& links, SimulatedRuntime& runtime, Address address, std::string site);

  const Address& address() const override { return address_; }
  void attach(Receiver receiver) override { receiver_ = std::move(receiver); }
  void send(const Address& to, Packet packet, Priority priority) override;
  std::vector<Carriage> take_carriages() override;
  void abandon(const Address& peer) override;

  // Peers hear of it at once, as when a process dies, or only from the silence, as when a machine does.
  void close(bool silently);

 private:
  friend class Links;
  friend class Tap;

  // What a kernel would know. Only a routed world keeps it.
  struct Connection {
    Carriage carriage;
    Instant waiting_since = Instant::max();
    bool was_used = false, is_abandoned = false;
  };
  using Flight = std::shared_ptr<Connection>;

  Flight set_out(const Address& to, Priority priority, Bytes size);

  Links& links_;
  SimulatedRuntime& runtime_;
  const Address address_;
  const std::string site_;
  Receiver receiver_;
  bool open_ = true;
  bool silent_ = false;
  Instant closed_at_;
  Instant bulk_sent_by_, background_sent_by_;
  std::set<Address> peers_;
  std::set<Address> silent_peers_;  // whose loss is about to be reported
  std::map<std::pair<Address, Priority>, Flight> connections_;
};

// In a routed world, the filter sees each packet here, once and with its true destination.
class Tap final : public Network {
 public:
  Tap(Links& links, Port& port, Network& router) : links_(links), port_(port), router_(router) {}

  const Address& address() const override { return router_.address(); }
  void attach(Receiver receiver) override { router_.attach(std::move(receiver)); }
  void send(const Address& to, Packet packet, Priority priority) override;

 private:
  Links& links_;
  Port& port_;
  Network& router_;
};

// The network between all ports: its delays, partitions and losses.
class Links {
 public:
  using Names = std::vector<std::string>;  // of sites, or addresses of nodes
  // Sees each packet as it is sent, and may change it. Returning false loses it in silence.
  using Filter = std::function<bool(const Address& from, const Address& to, Packet&)>;

  Links(Timeline& timeline, const Conditions& conditions) : timeline_(timeline), conditions_(conditions) {}

  // Loses what the first side sends to the second. An empty side stands for everyone else.
  void block(const Names& from, const Names& to);
  void heal() { blocks_.clear(); }
  // Between two sites, each way. Lost packets are sent again, as by TCP. The default mends the link.
  struct Shape {
    double bytes_per_s = 0;
    double loss = 0;
  };
  void shape(const std::string& site, const std::string& other, Shape shape);
  void set_filter(Filter filter) { filter_ = std::move(filter); }

  // These two also take a site's name for a node, for simulated services that have no port.
  bool reachable(const Address& from, const Address& to) const;
  Seconds latency(const Address& from, const Address& to);  // one way, drawn afresh

  Bytes wan_bytes() const { return wan_bytes_; }

 private:
  friend class Port;
  friend class Tap;

  struct Path {
    Instant open_at;
    Instant used_at;
  };

  struct Wire {
    Shape shape;
    Instant free_at = {};
  };
  struct Passage {
    Seconds queued{};
    Index losses = 0;
  };

  Passage pass(const Port& sender, const Port& receiver, Bytes size);
  Seconds wait_for_path(const Address& from, const Address& to);
  const std::string& site_of(const Address& address) const;
  void send(Port& sender, const Address& to, Packet packet, Priority priority);
  void arrive(Port& sender, Port& receiver, Packet packet);
  void report_loss(Port& port, const Address& peer, Seconds delay);
  void report_silence(Port& port, const Address& peer);
  void report_closing(Port& closed, Port& to);

  Timeline& timeline_;
  const Conditions& conditions_;
  std::map<Address, Port*> ports_;  // the latest at each address
  std::vector<std::pair<Names, Names>> blocks_;
  std::map<std::pair<std::string, std::string>, double> distances_;  // between sites, from 0 to 1
  std::map<std::pair<Address, Address>, Path> paths_;
  std::map<std::pair<std::string, std::string>, Wire> wires_;  // that are shaped, from and to
  Filter filter_;
  Bytes wan_bytes_ = 0;
};

}  // namespace farsolve::world
