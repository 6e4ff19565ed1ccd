#include "diagnostics/examination.hpp"

#include <map>

#include "diagnostics/diagnosis.hpp"

namespace farsolve::diagnostics {
namespace {

constexpr Index kAtOnce = 64;
constexpr Seconds kQuick{3}, kTimeout{15};
constexpr double kKernelS = 0.1, kNeighbourS = 0.3, kLinkS = 1.5;
constexpr Bytes kDiskBytes = 16 * kMiB, kNeighbourBytes = 64 * kMiB, kLinkBytes = 256 * kMiB;
constexpr Index kNeighbours = 2, kSendersPerLink = 4;
// One slow reading may be bad luck, or the others' tests on a shared disk.
constexpr Index kSecondOpinions = 2, kSuspectsAtOnce = 3;
constexpr Seconds kTimeForSuspects{15};

class Doctor {
 public:
  Doctor(job::Services services, Examination& found) : rpc_(services.rpc), found_(found) {}

  void examine() {
    each(found_.workers, kAtOnce, [&](WorkerReadings& worker) { ask_facts(worker); });
    std::map<std::string, Site> by_name;
    for (WorkerReadings& worker : found_.workers) {
      if (worker.facts) by_name[worker.member.site].push_back(&worker);
    }
    for (const auto& [name, site] : by_name) sites_.push_back(site);
    time_round_trips();
    measure(&Doctor::time_kernels, computes_slowly);
    measure(&Doctor::time_disk, has_slow_disk);
    if (!found_.thorough) return;
    measure(&Doctor::time_network, sends_slowly);
    for (Index step = 1; step < std::ssize(sites_); ++step) {
      for_each_index(std::ssize(sites_), kAtOnce, [&](Index from) { time_link(from, step); }).value();
    }
  }

 private:
  using Site = std::vector<WorkerReadings*>;

  static void each(auto& items, Index width, const auto& body) {
    for_each_index(std::ssize(items), width, [&](Index i) { body(items[i]); }).value();
  }

  template <class Reply>
  Result<With<Reply>> ask(const WorkerReadings& worker, const auto& request) {
    return rpc_.call<Reply>(worker.member.address, request, kTimeout);
  }

  // The second call, which need not connect, reads the clock.
  void ask_facts(WorkerReadings& worker) {
    const Seconds timeout = kQuick + first_contact(std::ssize(found_.workers));
    const Address& address = worker.member.address;
    if (!worker.member.live || !rpc_.call<wire::Pong>(address, wire::Ping(), timeout)) return;
    const double before_s = this_runtime().unix_time_s();
    const auto reply = rpc_.call<wire::Facts>(address, wire::GetFacts(), timeout);
    if (!reply) return;
    worker.facts = reply->message;
    worker.clock_doubt_s = (this_runtime().unix_time_s() - before_s) / 2;
    worker.clock_offset_s = worker.facts->unix_time_s() - before_s - worker.clock_doubt_s;
  }

  // Measures everyone, and those that seem slow again, nearly alone. The best reading counts.
  void measure(void (Doctor::*time)(WorkerReadings&), bool (*is_slow)(const WorkerReadings&, const Norms&)) {
    Site workers;
    for (const Site& site : sites_) workers.insert(workers.end(), site.begin(), site.end());
    each(workers, kAtOnce, [&](WorkerReadings* worker) { (this->*time)(*worker); });
    std::map<std::string, Index> opinions;
    const Instant deadline = now() + kTimeForSuspects;
    while (now() < deadline) {
      const Norms norms(found_);  // which better readings raise, so that others may come under suspicion
      Site suspects;
      for (WorkerReadings* worker : workers) {
        if (is_slow(*worker, norms) && opinions[worker->member.name]++ < kSecondOpinions)
          suspects.push_back(worker);
      }
      if (suspects.empty()) return;
      each(suspects, kSuspectsAtOnce, [&](WorkerReadings* worker) {
        if (now() < deadline) (this->*time)(*worker);
      });
    }
  }

  void time_kernels(WorkerReadings& worker) {
    wire::TimeKernels request;
    request.set_seconds(found_.thorough ? kKernelS : 0);
    request.set_self_test(worker.kernels.fp64() == 0);
    const auto reply = ask<wire::KernelRates>(worker, request);
    // A worker that computes for a job may not get round to it.
    if (!reply && found_.thorough) worker.kernels.set_self_test_failure("its kernels did not finish");
    if (reply && reply->message.fp64() >= worker.kernels.fp64()) worker.kernels.MergeFrom(reply->message);
  }

  void time_disk(WorkerReadings& worker) {
    wire::TimeDisk request;
    request.set_bytes(found_.thorough ? kDiskBytes : 0);
    const auto reply = ask<wire::DiskRates>(worker, request);
    wire::DiskRates& disk = worker.disk;
    disk.set_failure(reply ? reply->message.failure() : "its test did not finish");
    if (!disk.failure().empty()) return;
    disk.set_bytes_per_s(std::max(disk.bytes_per_s(), reply->message.bytes_per_s()));
    if (disk.sync_s() == 0 || reply->message.sync_s() < disk.sync_s())
      disk.set_sync_s(reply->message.sync_s());
  }

  // Zero if it failed.
  double send(const WorkerReadings& from, const Site& to, double seconds, Bytes most) {
    wire::TimeTransfers request;
    for (const WorkerReadings* worker : to) request.add_addresses(worker->member.address);
    request.set_seconds(seconds);
    request.set_most_bytes(most);
    const auto reply = ask<wire::Moved>(from, request);
    return reply ? double(reply->message.bytes()) / reply->message.seconds() : 0;
  }

  // To two neighbours, so that a slow one does not make its senders look slow.
  void time_network(WorkerReadings& worker) {
    const Site& site =
        *std::ranges::find(sites_, worker.member.site, [](auto& s) { return s[0]->member.site; });
    if (std::ssize(site) <= kNeighbours) return;
    const Index place = std::ranges::find(site, &worker) - site.begin();
    Site neighbours;
    for (Index i = 1; i <= kNeighbours; ++i) neighbours.push_back(site[(place + i) % site.size()]);
    worker.network_bytes_per_s =
        std::max(worker.network_bytes_per_s, send(worker, neighbours, kNeighbourS, kNeighbourBytes));
  }

  const Site& site_after(Index from, Index step) const { return sites_[(from + step) % sites_.size()]; }
  LinkReadings& link(Index from, Index step) { return found_.links[from * (sites_.size() - 1) + step - 1]; }

  // Every worker calls one of each other site.
  void time_round_trips() {
    const Index count = std::ssize(sites_);
    if (count < 2) return;
    std::vector<std::pair<Index, Index>> callers;
    for (Index from = 0; from < count; ++from) {
      for (Index step = 1; step < count; ++step)
        found_.links.push_back({sites_[from][0]->member.site, site_after(from, step)[0]->member.site});
      for (Index place = 0; place < std::ssize(sites_[from]); ++place) callers.emplace_back(from, place);
    }
    each(callers, 4 * kAtOnce, [&](std::pair<Index, Index> caller) {
      const auto [from, place] = caller;
      wire::TimeRoundTrips request;
      for (Index step = 1; step < count; ++step) {
        const Site& to = site_after(from, step);
        request.add_addresses(to[place % to.size()]->member.address);
      }
      const auto reply = ask<wire::RoundTrips>(*sites_[from][place], request);
      if (!reply || reply->message.seconds_size() != count - 1) return;
      for (Index step = 1; step < count; ++step) {
        const double took_s = reply->message.seconds(int(step - 1));
        double& shortest_s = link(from, step).round_trip_s;
        if (took_s == 0) sites_[from][place]->sites_out_of_reach.push_back(link(from, step).to);
        if (took_s > 0 && (shortest_s == 0 || took_s < shortest_s)) shortest_s = took_s;
      }
    });
  }

  // Between the sites' fastest workers, so that a slow machine is not taken for a slow link.
  void time_link(Index from, Index step) {
    LinkReadings& readings = link(from, step);
    if (readings.round_trip_s == 0) return;
    const auto fastest = [](Site site) {
      std::ranges::stable_sort(site, std::greater(), &WorkerReadings::network_bytes_per_s);
      site.resize(std::min(std::ssize(site), kSendersPerLink));
      return site;
    };
    const Site senders = fastest(sites_[from]), receivers = fastest(site_after(from, step));
    // A long link takes a while to open its windows, so a narrow one gets a second opinion.
    for (Index tries = 0; tries < 2 && is_narrow(readings); ++tries) {
      double sum = 0;
      for_each_index(std::ssize(senders), kSendersPerLink, [&](Index i) {
        const double rate = send(*senders[i], {receivers[i % receivers.size()]}, kLinkS, kLinkBytes);
        sum += rate;
      }).value();
      readings.bytes_per_s = std::max(readings.bytes_per_s, sum);
    }
    readings.stalled = readings.bytes_per_s == 0;
  }

  Rpc& rpc_;
  Examination& found_;
  std::vector<Site> sites_;  // those who answer
};

}  // namespace

Examination examine(job::Services services, const std::vector<Member>& workers, control::Quorum quorum,
                    store::Protection protection, bool thorough) {
  Examination found{thorough, std::move(quorum), protection};
  for (const Member& member : workers) found.workers.push_back({member});
  found.unix_time_s = services.runtime.cluster_time_s();
  Doctor(services, found).examine();
  std::ranges::sort(found.links, {}, [](const LinkReadings& link) { return std::tie(link.from, link.to); });
  return found;
}

}  // namespace farsolve::diagnostics
