// Times calls and messages between two real nodes. `loopback` gives the cost of a byte and of a message.
// `bursts` and `cuts` run across emulated sites, and need root.
#include <google/protobuf/wrappers.pb.h>

#include <ctime>

#include "core/rpc.hpp"
#include "lab/network_namespace.hpp"
#include "lab/slot.hpp"
#include "lab/wan.hpp"
#include "net/tcp_network.hpp"

namespace farsolve {
namespace {

using Ping = google::protobuf::Int64Value;

// Answers each call with the number of one-way messages that it has heard.
class Peer {
 public:
  explicit Peer(const std::string& host) {
    block_on(loop_, [&] {
      network_ = net::listen_tcp(loop_, host + ":0").value();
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
  Result<With<Ping>> call(const Peer& to, Buffer payload = {}, Seconds patience = Seconds(60)) {
    return rpc_->call<Ping>(to.network_->address(), Ping(), patience, std::move(payload));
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

double seconds_of(const std::function<void()>& body) {
  const Instant start = now();
  body();
  return (now() - start).count();
}

void report_cost(std::string_view what, double units, std::string_view unit,
                 const std::function<void()>& body) {
  const std::clock_t before = std::clock();
  const double seconds = seconds_of(body);
  const double cpu_s = double(std::clock() - before) / CLOCKS_PER_SEC;
  fmt::print("{:<24} {:7.3f} {}/s, {:6.2f} CPU-s per {} (both ends)\n", what, units / seconds, unit,
             cpu_s / units, unit);
}

void on_loopback() {
  Peer a("127.0.0.1"), b("127.0.0.1");
  a.run([&] {
    for (const Bytes size : {128 * kKiB, kMiB, 8 * kMiB, 32 * kMiB}) {
      const Buffer payload = touched(size);
      report_cost(fmt::format("payloads of {} KiB", size / kKiB), 4e-9 * kGiB, "GB", [&] {
        for_each_index(4 * kGiB / size, 4, [&](Index) { a.call(b, payload).value(); }).value();
      });
    }
    report_cost("one-way messages", 2, "million", [&] {
      for (Index batch = 0; batch < 2000; ++batch) {
        for (Index i = 0; i < 1000; ++i) a.tell(b);
        a.call(b).value();
      }
    });
    require(a.call(b)->message.value() == 2'000'000, "every message arrived");
    for (const Index width : {1, 64}) {
      report_cost(fmt::format("calls, {} at a time", width), 0.05, "million",
                  [&] { for_each_index(50'000, width, [&](Index) { a.call(b).value(); }).value(); });
    }
  });
}

void time_bursts(Peer& a, Peer& b) {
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

void across_sites(double round_trip_ms, bool with_cuts) {
  const lab::Slot slot(std::filesystem::current_path() / "transport");
  lab::Wan wan(slot.number(), 2, {round_trip_ms, round_trip_ms});
  const auto peer_at = [&](int site) {
    const lab::Visit visit(wan.network_namespace(site));
    return std::make_unique<Peer>(lab::Wan::host_for_nodes(site));
  };
  const auto a = peer_at(0), b = peer_at(1);
  fmt::print("{} ms, {} Mbit/s\n", round_trip_ms, wan.shape().mbit);
  a->run([&] { with_cuts ? time_healing(*a, *b, wan) : time_bursts(*a, *b); });
}

}  // namespace
}  // namespace farsolve

int main(int count, char** arguments) {
  const std::string_view mode = count == 2 ? arguments[1] : "";
  if (mode == "loopback") {
    farsolve::on_loopback();
  } else if (mode == "bursts") {
    for (const double round_trip_ms : {25, 125}) farsolve::across_sites(round_trip_ms, false);
  } else if (mode == "cuts") {
    farsolve::across_sites(40, true);
  } else {
    fmt::print(stderr, "usage: {} loopback|bursts|cuts\n", arguments[0]);
    return 2;
  }
}
