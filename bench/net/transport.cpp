// Times calls and messages between two real nodes. `loopback` gives the cost of a byte and of a message.
// `bursts`, `uneven` and `cuts` run across emulated sites, and need root.
#include <google/protobuf/wrappers.pb.h>
#include <malloc.h>

#include <ctime>
#include <random>

#include "bench/stopwatch.hpp"
#include "core/address.hpp"
#include "core/runtime/rpc.hpp"
#include "lab/network_namespace.hpp"
#include "lab/slot.hpp"
#include "lab/wan.hpp"
#include "net/tcp_network.hpp"
#include "net/tls/authority.hpp"

namespace farsolve::bench {
namespace {

using Ping = google::protobuf::Int64Value;

const net::tls::Authority kAuthority;

std::unique_ptr<Network> listen(std::string_view transport, EventLoop& loop, const Address& address) {
  const Credentials own = transport == "tls"
                              ? kAuthority.issue("peer", {split_address(address)->host}, std::chrono::days(1))
                              : Credentials();
  return net::listen_tcp(loop, address, net::tls::Context::between_nodes(own)).value();
}

// Answers each call with the number of one-way messages that it has heard.
class Peer {
 public:
  Peer(std::string_view transport, const Address& address) {
    block_on(loop_, [&] {
      network_ = listen(transport, loop_, address);
      rpc_.emplace(loop_, *network_);
      registrations_ = {rpc_->serve<Ping, Ping>([this](const Ping&, Buffer) { return With<Ping>{heard_}; }),
                        rpc_->listen<Ping>([this](const Address&, const Ping&, Buffer) {
                          heard_.set_value(heard_.value() + 1);
                        })};
    });
  }
  ~Peer() {
    run([this] {
      registrations_.clear();
      rpc_.reset();
      network_.reset();
    });
  }

  void run(const std::function<void()>& body) { block_on(loop_, body); }
  Result<With<Ping>> call(const Peer& to, Buffer payload = {}, Seconds timeout = Seconds(60)) {
    return rpc_->call<Ping>(to.network_->address(), Ping(), timeout, std::move(payload));
  }
  void tell(const Peer& to) { rpc_->tell(to.network_->address(), Ping(), {}, Priority::urgent); }

 private:
  EventLoop loop_;
  std::unique_ptr<Network> network_;
  std::optional<Rpc> rpc_;
  Ping heard_;
  std::vector<Rpc::Registration> registrations_;
};

Buffer touched(Bytes size) { return Buffer::copy_of(std::string(size, 'x')); }

void report_cost(std::string_view what, double units, std::string_view unit,
                 const std::function<void()>& body) {
  const std::clock_t before = std::clock();
  const double seconds = seconds_of(body);
  const double cpu_s = double(std::clock() - before) / CLOCKS_PER_SEC;
  fmt::print("{:<24} {:7.3f} {}/s, {:6.2f} CPU-s per {} (both ends)\n", what, units / seconds, unit,
             cpu_s / units, unit);
}

void on_loopback(std::string_view transport) {
  Peer a(transport, "127.0.0.1:0"), b(transport, "127.0.0.1:0");
  a.run([&] {
    a.call(b, touched(kMiB)).value();
    for (const Bytes size : {128 * kKiB, kMiB, 16 * kMiB}) {
      const Buffer payload = touched(size);
      report_cost(fmt::format("payloads of {} KiB", size / kKiB), 2e-9 * kGiB, "GB", [&] {
        for_each_index(2 * kGiB / size, 4, [&](Index) { a.call(b, payload).value(); }).value();
      });
    }
    report_cost("one-way messages", 0.5, "million", [&] {
      for (Index batch = 0; batch < 500; ++batch) {
        for (Index i = 0; i < 1000; ++i) a.tell(b);
        a.call(b).value();
      }
    });
    require(a.call(b)->message.value() == 500'000, "every message arrived");
    for (const Index width : {1, 64}) {
      report_cost(fmt::format("calls, {} at a time", width), 0.01, "million",
                  [&] { for_each_index(10'000, width, [&](Index) { a.call(b).value(); }).value(); });
    }
  });
}

// As when an upload meets all its peers at once.
void time_first_packets(std::string_view transport) {
  constexpr Index kPeers = 255;
  EventLoop loop;
  block_on(loop, [&] {
    Index heard = 0;
    Signal changed;
    std::vector<std::unique_ptr<Network>> peers(kPeers + 1);
    for (auto& peer : peers) {
      peer = listen(transport, loop, "127.0.0.1:0");
      peer->attach({[&](const Address&, Packet) { ++heard, changed.notify(); }});
    }
    const double heap_before = mallinfo2().uordblks;
    report_cost("new connections", kPeers / 1e3, "thousand", [&] {
      for (const auto& peer : std::span(peers).subspan(1))
        peers[0]->send(peer->address(), {"x"}, Priority::urgent);
      changed.wait([&] { return heard == kPeers; });
    });
    fmt::print("{:<24} {:7.1f} KiB (both ends)\n", "an idle connection",
               (mallinfo2().uordblks - heap_before) / kPeers / kKiB);
  });
}

void time_bursts(Peer& a, Peer& b, lab::Wan&) {
  for (const Bytes size : {kMiB, 8 * kMiB, 32 * kMiB}) {
    const Buffer payload = touched(size);
    fmt::print("  {:2} MiB after 1 s of quiet, ms:", size / kMiB);
    for (int burst = 0; burst < 5; ++burst) {
      sleep_for(Seconds(1));
      fmt::print(" {:5.0f}", 1e3 * seconds_of([&] { a.call(b, payload).value(); }));
    }
    fmt::print("\n");
  }
  const Buffer payload = touched(16 * kMiB);
  const auto stream = [&] { for_each_index(32, 4, [&](Index) { a.call(b, payload).value(); }).value(); };
  fmt::print("  a steady stream: {:.0f} MB/s\n", 32e-6 * payload.size() / seconds_of(stream));
}

// Under load, with callers that try again every half second.
void time_healing(Peer& a, Peer& b, lab::Wan& wan) {
  const Buffer payload = touched(kMiB);
  const auto get_through = [&] {
    while (!a.call(b, payload, Seconds(0.5))) sleep_for(Seconds(0.01));
  };
  for (const double cut_s : {2, 4, 9, 12, 16}) {
    get_through();
    offload(Lane::io, [&] { wan.cut({.sites = {1}}); });
    race({get_through, [&] { sleep_for(Seconds(cut_s)); }}).value();
    offload(Lane::io, [&] { wan.heal(); });
    fmt::print("  cut for {:2} s: through again {:.1f} s after healing\n", cut_s, seconds_of(get_through));
  }
}

// Like a factorisation's steps: 40 messages at once, of 1 KiB to 8 MiB, with an urgent call among them.
void time_uneven_bursts(Peer& a, Peer& b, lab::Wan&) {
  constexpr Index kBursts = 15, kMessages = 40;
  const Buffer bytes = touched(8 * kMiB);
  for_each_index(32, 4, [&](Index) { a.call(b, bytes).value(); }).value();

  std::mt19937 random(1);
  std::vector<double> whole, urgent;
  Bytes total = 0;
  for (Index burst = 0; burst < kBursts; ++burst) {
    sleep_for(Seconds(0.3));
    const auto send = [&](Index i) {
      if (i == kMessages) return urgent.push_back(seconds_of([&] { a.call(b).value(); }));
      const Bytes size = kKiB << random() % 14;
      total += size;
      a.call(b, bytes.slice(0, size)).value();
    };
    whole.push_back(seconds_of([&] { for_each_index(kMessages + 1, kMessages + 1, send).value(); }));
  }
  std::ranges::sort(whole), std::ranges::sort(urgent);
  fmt::print("  bursts of {:.0f} MB: median {:.0f} ms, worst {:.0f}; urgent call {:.0f} ms\n",
             1e-6 * total / kBursts, 1e3 * whole[kBursts / 2], 1e3 * whole.back(), 1e3 * urgent[kBursts / 2]);
}

void across_sites(std::string_view transport, double round_trip_ms, void (*time)(Peer&, Peer&, lab::Wan&)) {
  const lab::Slot slot(std::filesystem::current_path() / "transport");
  lab::Wan wan(slot.number(), 2, {round_trip_ms, round_trip_ms});
  const auto peer_at = [&](int site) {
    const lab::Visit visit(wan.network_namespace(site));
    return std::make_unique<Peer>(transport, lab::Wan::host_for_nodes(site) + ":0");
  };
  const auto a = peer_at(0), b = peer_at(1);
  fmt::print("{} ms, {} Mbit/s\n", round_trip_ms, wan.links().front().shape.bytes_per_s * 8 / 1e6);
  a->run([&] { time(*a, *b, wan); });
}

}  // namespace
}  // namespace farsolve::bench

int main(int count, char** arguments) {
  using namespace farsolve::bench;
  const std::string_view mode = count >= 2 ? arguments[1] : "";
  const std::string_view transport = count >= 3 ? arguments[2] : "tls";
  if (mode == "loopback") {
    on_loopback(transport);
    time_first_packets(transport);
  } else if (mode == "uneven") {
    across_sites(transport, count >= 4 ? std::stod(arguments[3]) : 25, time_uneven_bursts);
  } else if (mode == "bursts") {
    for (const double round_trip_ms : {25, 125}) across_sites(transport, round_trip_ms, time_bursts);
  } else if (mode == "cuts") {
    across_sites(transport, 40, time_healing);
  } else {
    fmt::print(stderr, "usage: {} loopback|bursts|cuts|uneven [tcp|tls [RTT_MS, for uneven]]\n",
               arguments[0]);
    return 2;
  }
}
