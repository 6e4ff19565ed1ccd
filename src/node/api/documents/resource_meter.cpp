#include "node/api/documents/resource_meter.hpp"

#include <unistd.h>

#include <fstream>

#include "diagnostics/examiner.hpp"

namespace farsolve::node {
namespace {

constexpr Seconds kShortestInterval{3};
constexpr double kCallsPerSecond = 50;
constexpr Seconds kTimeoutOfViewer{1}, kTimeoutWithWorker{2};
constexpr Index kIntervalsKept = 4;

Seconds interval_for(Index workers) {
  return std::max(kShortestInterval, Seconds(workers / kCallsPerSecond));
}

// One live worker of each site.
using Probers = std::map<std::string, const Member*>;

// From each site to the others. A link that gave no answer has zero.
std::map<std::pair<std::string, std::string>, double> time_round_trips(Rpc& rpc, const Probers& probers) {
  std::vector<std::pair<const Member*, const Member*>> pairs;
  for (const auto& [site, from] : probers) {
    for (const auto& [other, to] : probers) {
      if (site != other) pairs.emplace_back(from, to);
    }
  }
  std::map<std::pair<std::string, std::string>, double> seconds;
  for_each_index(std::ssize(pairs), std::ssize(pairs), [&](Index i) {
    const auto [from, to] = pairs[i];
    diagnostics::wire::TimeRoundTrips request;
    request.add_addresses(to->address);
    double& took_s = seconds[{from->site, to->site}];
    // One late answer may be a busy worker's, and does not make the link silent.
    for (Index tries = 0; tries < 2 && took_s == 0; ++tries) {
      const auto reply = rpc.call<diagnostics::wire::RoundTrips>(from->address, request, kTimeoutWithWorker);
      if (reply && reply->message.seconds_size() == 1) took_s = reply->message.seconds(0);
    }
  }).value();
  return seconds;
}

}  // namespace

Bytes resident_memory() {
  Index size = 0, resident_pages = 0;
  std::ifstream("/proc/self/statm") >> size >> resident_pages;
  return resident_pages * ::sysconf(_SC_PAGESIZE);
}

ResourceMeter::ResourceMeter(Runtime& runtime, Rpc& rpc, control::Membership& members)
    : rpc_(rpc), members_(members), scope_(runtime) {
  services_ = {
      rpc.serve<pb::AskResources, pb::Resources>([this](const auto&, Buffer) { return With{resources()}; }),
      rpc.serve<pb::AskWorkerResources, pb::WorkerResources>(
          [this](const auto&, Buffer) { return With{own_resources()}; })};
}

pb::Resources ResourceMeter::resources() {
  const Seconds interval = interval_for(std::ssize(members_.workers()));
  const auto is_recent = [&] { return known_at_ && now() - *known_at_ < kIntervalsKept * interval; };
  if (!renewing_ && now() >= due_) {
    renewing_ = true, due_ = now() + interval;
    scope_.spawn([this] {
      std::ignore = capture([this] { renew(); });  // then what is shown grows old, and goes
      renewing_ = false;
      renewed_.notify();
    });
  }
  renewed_.wait_for(kTimeoutOfViewer, [&] { return is_recent() || !renewing_; });
  return is_recent() ? latest_ : pb::Resources();
}

// Without a coordinator, the links matter most, so the worker finds out by itself.
void ResourceMeter::renew() {
  const std::vector<Member> workers = members_.workers();
  const control::Quorum quorum = members_.quorum();
  const auto coordinator = std::ranges::find(workers, quorum.coordinator, &Member::name);
  if (!quorum.held() || coordinator == workers.end() || coordinator->name == members_.self().name) {
    latest_ = poll_workers();
  } else {
    due_ = now() + kTimeoutOfViewer;  // one call costs little
    latest_ = rpc_.call<pb::Resources>(coordinator->address, pb::AskResources(), kTimeoutWithWorker)->message;
  }
  known_at_ = now();
}

pb::Resources ResourceMeter::poll_workers() {
  const std::vector<Member> workers = members_.workers();
  pb::Resources all;
  Probers probers;
  std::map<std::pair<std::string, std::string>, double> rates;
  std::map<std::string, Counters> counters;
  for_each_index(std::ssize(workers), std::ssize(workers), [&](Index i) {
    const Member& worker = workers[i];
    if (!worker.live) return;
    const auto ask = [&] {
      return rpc_.call<pb::WorkerResources>(worker.address, pb::AskWorkerResources(),
                                            kTimeoutWithWorker + first_contact(std::ssize(workers)));
    };
    auto reply = ask();
    if (!reply) reply = ask();  // or one late answer of a site's only worker would make all its links silent
    if (!reply) return;
    (*all.mutable_resident_bytes())[worker.name] = reply->message.resident_bytes();
    if (const Member*& prober = probers[worker.site]; !prober || worker.name < prober->name) prober = &worker;
    counters[worker.name] = {now(), reply->message.sent_to_site()};
    const auto before = counters_.find(worker.name);
    if (before == counters_.end()) return;
    const Seconds elapsed = now() - before->second.read_at;
    if (elapsed > kIntervalsKept * interval_for(std::ssize(workers))) return;
    for (const auto& [site, sent] :
         reply->message.sent_to_site())  // a restart takes the counters back to zero
      rates[{worker.site, site}] +=
          double(std::max<Bytes>(0, sent - before->second.sent_to_site[site])) / elapsed.count();
  }).value();
  counters_ = std::move(counters);

  auto round_trips = time_round_trips(rpc_, probers);
  for (const std::string& from : members_.sites()) {
    for (const std::string& to : members_.sites()) {
      if (from == to) continue;
      pb::Resources::Link& link = *all.add_links();
      link.set_from(from);
      link.set_to(to);
      link.set_round_trip_s(round_trips[{from, to}]);
      if (rates.contains({from, to})) link.set_bytes_per_s(rates[{from, to}]);
    }
  }
  return all;
}

pb::WorkerResources ResourceMeter::own_resources() const {
  pb::WorkerResources own;
  own.set_resident_bytes(resident_memory());
  for (const Member& worker : members_.workers())
    (*own.mutable_sent_to_site())[worker.site] += rpc_.bytes_sent_to(worker.address);
  return own;
}

}  // namespace farsolve::node
