#include "diagnostics/diagnosis.hpp"

#include <fmt/ranges.h>

#include <array>
#include <map>
#include <set>

#include "core/site_sizes.hpp"
#include "diagnostics/quantile.hpp"

namespace farsolve::diagnostics {
namespace {

using enum Severity;
using Worker = WorkerReadings;

// A worker is slow beside the median, or by any standard.
constexpr double kSlowKernels = 0.4, kLeastFlopsPerS = 2e9;
constexpr double kSlowTransfers = 0.25, kLeastBytesPerS = 10e6, kAmpleBytesPerS = 100e6;
constexpr double kLongestSyncS = 0.25, kLeastRoom = 0.1, kAmpleRoom = 32e9;
constexpr double kLongRoundTripS = 0.06, kLongestRoundTripS = 0.15;
constexpr double kBytesPerMbit = 125e3, kNarrowLinkMbit = 500, kNarrowestLinkMbit = 100;
constexpr double kMostSkewS = 2;
constexpr double kDayS = 86400, kRenewSoonDays = 30, kRenewNowDays = 7;
constexpr std::size_t kMostNamed = 6;
// They describe a machine, and so may differ.
constexpr std::array<std::string_view, 7> kOwnSettings{
    "threads", "memory_mb", "disk_mb", "run_models", "model_memory_mb", "own_kernels", "most_vector_bits"};

double median(const Examination& found, const auto& figure) {
  std::vector<double> values;
  for (const Worker& worker : found.workers) {
    if (worker.facts) values.push_back(figure(worker));
  }
  return quantile(values, 0.5);
}

bool is_slow_transfer(double rate, double usual) {
  return rate > 0 && rate < std::clamp(kSlowTransfers * usual, kLeastBytesPerS, kAmpleBytesPerS);
}

// The value that most of those who answered have.
template <class Value>
Value commonest(const Examination& found, Value (wire::Facts::*fact)() const) {
  std::map<std::decay_t<Value>, std::pair<Index, const wire::Facts*>> counts;
  for (const Worker& worker : found.workers) {
    if (!worker.facts) continue;
    auto& [count, example] = counts[(*worker.facts.*fact)()];
    ++count, example = &*worker.facts;
  }
  const auto most = std::ranges::max_element(counts, {}, [](auto& each) { return each.second.first; });
  return ((most == counts.end() ? wire::Facts::default_instance() : *most->second.second).*fact)();
}

std::string value_of(const std::string& key, const wire::Facts& facts) {
  for (const std::string& assignment : facts.settings()) {
    if (assignment.starts_with(key + "=")) return assignment.substr(key.size() + 1);
  }
  return "the default";
}

// A subject's figure if it has the trouble, which may be an empty one.
using Symptom = std::optional<std::string>;

template <class... Args>
Symptom when(bool troubled, fmt::format_string<Args...> figure, Args&&... args) {
  return troubled ? Symptom(fmt::format(figure, std::forward<Args>(args)...)) : std::nullopt;
}

std::string name_of(const Worker& worker) { return worker.member.name; }
std::string name_of(const LinkReadings& link) { return link.from + " to " + link.to; }
template <class Figure>
std::string name_of(const std::pair<const std::string, Figure>& named) {
  return named.first;
}
std::string name_of(const control::VoterStatus& voter) { return voter.name; }
std::string name_of(const NodeRelease& node) { return node.name; }
std::string name_of(const std::string& id) { return id; }

class Diagnosis {
 public:
  explicit Diagnosis(const Examination& found) : found_(found), norms_(found) {
    check_control();
    check_layout();
    check_protection();
    check_imports();
    check_links();
    check_kernels();
    check_disks();
    check_networks();
    check_clocks();
    check_releases();
    check_settings();
    check_certificates();
    std::ranges::stable_sort(findings, {}, &Finding::severity);
  }

  std::vector<Finding> findings;

 private:
  // `finding.what` is continued with the first few subjects and their figures.
  void look_at(const auto& subjects, Finding finding, const auto& symptom) {
    std::vector<std::string> named;
    for (const auto& subject : subjects) {
      const Symptom seen = symptom(subject);
      if (!seen) continue;
      finding.subjects.push_back(name_of(subject));
      if (named.size() < kMostNamed)
        named.push_back(name_of(subject) + (seen->empty() ? "" : " (" + *seen + ")"));
    }
    if (named.empty()) return;
    finding.what += fmt::format(": {}", fmt::join(named, ", "));
    if (const auto more = finding.subjects.size() - named.size())
      finding.what += fmt::format(" and {} more", more);
    findings.push_back(std::move(finding));
  }

  void workers(Severity severity, std::string check, std::string what, std::string advice,
               const auto& symptom) {
    look_at(found_.workers, {severity, check, {}, what, advice},
            [&](const Worker& worker) { return worker.facts ? symptom(worker) : std::nullopt; });
  }

  void check_control() {
    if (const Status working = found_.quorum.check(); !working) {
      findings.push_back(
          {problem,
           "quorum",
           {},
           "Jobs are paused or refused. " + working.error().message,
           "Bring back the nodes that are down, or the links to them. If workers are lost for good, "
           "see `farsolve recover`."});
    }
    std::map<std::string, bool> site_answers;
    for (const Worker& worker : found_.workers) site_answers[worker.member.site] |= bool(worker.facts);
    look_at(site_answers,
            {problem,
             "sites",
             {},
             "Whole sites are down or cut off",
             "Check their power and their links. `farsolve doctor --via` one of their workers shows the "
             "other side."},
            [](const auto& site) { return when(!site.second, ""); });
    look_at(found_.quorum.voters,
            {problem,
             "voters",
             {},
             "Voters are down or out of reach",
             "Start them again: the loss of a site may now end the quorum."},
            [](const control::VoterStatus& voter) { return when(!voter.live, ""); });
    look_at(
        found_.workers,
        {problem,
         "workers",
         {},
         "Workers do not answer",
         "Read their logs and start them again, or check the network to them. `farsolve remove` forgets one "
         "that is gone for good."},
        [](const Worker& w) {
          return when(!w.facts, "{}{}", w.member.site, w.member.live ? ", listed as live" : "");
        });
  }

  void check_layout() {
    SiteSizes sizes;
    for (const Worker& worker : found_.workers) ++sizes[worker.member.site];
    if (sizes.size() == 1 && found_.quorum.held()) {
      findings.push_back({problem,
                          "sites",
                          {},
                          fmt::format("Only site {} has workers, so no job is taken", sizes.begin()->first),
                          "Data must be at two sites. Start workers at another."});
    }
    if (const Status takes_jobs = check_may_take_jobs(sizes); !takes_jobs) {
      findings.push_back({problem,
                          "sites",
                          {},
                          "The sites are too uneven: " + takes_jobs.error().message,
                          "Add workers at the other sites, or drain and remove some of that one."});
    }
  }

  void check_protection() {
    const store::Protection& store = found_.protection;
    if (store.unreadable > 0) {
      findings.push_back(
          {problem,
           "protection",
           {},
           fmt::format("{} blocks cannot be read", store.unreadable),
           "Bring back the workers that are down, with their disks. If those are gone for good, "
           "so is the data: delete the jobs that it belongs to, and submit them again."});
    }
    if (store.under_protected > 0) {
      findings.push_back(
          {warning,
           "protection",
           {},
           fmt::format("{} blocks are being repaired; any {} workers may be lost, and the aim is {}",
                       store.under_protected, store.tolerance, store.wanted_tolerance),
           "Stop no worker until `farsolve cluster` shows none in repair."});
    }
  }

  // An import that the workers order by themselves has nobody to report to.
  void check_imports() {
    look_at(found_.renamed_jobs,
            {warning,
             "imports",
             {},
             "Imported jobs could not have their ids, and are now the admin's",
             "Tell their owners that those ids do not lead to these jobs. Hand over the results, and then "
             "delete the jobs."},
            [](const std::string&) { return when(true, ""); });
  }

  void check_links() {
    const auto links = [&](Severity severity, const char* check, const char* what, const char* advice,
                           auto symptom) {
      look_at(found_.links, {severity, check, {}, what, advice}, symptom);
    };
    links(problem, "links", "Sites cannot reach each other", "Check the routes and firewalls between them.",
          [](const LinkReadings& link) { return when(link.round_trip_s == 0, ""); });
    links(problem, "links", "Small messages pass, but large ones stall",
          "Check the link's MTU, and whether something else fills it.",
          [](const LinkReadings& link) { return when(link.stalled, ""); });
    for (const Severity severity : {problem, warning}) {
      links(severity, "latency", "Round trips are long",
            "Each step takes about two. Check the route; wider panels (--panel-width) take fewer steps.",
            [&](const LinkReadings& link) {
              const bool very = link.round_trip_s > kLongestRoundTripS;
              return when(link.round_trip_s > kLongRoundTripS && very == (severity == problem), "{:.0f} ms",
                          1e3 * link.round_trip_s);
            });
      links(
          severity, "bandwidth", "Links are narrow",
          "A job sends about four times its matrix between the sites. Check the links' capacity, their other "
          "traffic and their packet loss.",
          [&](const LinkReadings& link) {
            const double mbit = link.bytes_per_s / kBytesPerMbit;
            return when(mbit > 0 && is_narrow(link) && (mbit < kNarrowestLinkMbit) == (severity == problem),
                        "{:.0f} Mbit/s", mbit);
          });
    }
  }

  void check_kernels() {
    workers(problem, "kernels", "Workers fail their self-test",
            "Stop them, and test their processors and memory.", [](const Worker& w) {
              return when(!w.kernels.self_test_failure().empty(), "{}", w.kernels.self_test_failure());
            });
    workers(
        problem, "kernels",
        fmt::format("Workers compute slowly, where {:.0f} Gflop/s is usual", norms_.fp64_flops_per_s / 1e9),
        "Every step waits for them. Look for other programs on their cores, or a throttled processor, or use "
        "`farsolve drain`.",
        [&](const Worker& w) {
          return when(computes_slowly(w, norms_), "{:.1f} Gflop/s", w.kernels.fp64() / 1e9);
        });
    const std::uint64_t usual = commonest(found_, &wire::Facts::rounding);
    workers(warning, "kernels", "Workers round unlike the others, and so get no tiles",
            "Give all workers the same own_kernels setting, and processors with AVX2 or AVX-512.",
            [&](const Worker& w) { return when(w.facts->rounding() != usual, ""); });
  }

  void check_disks() {
    workers(problem, "disks", "Disks cannot be written", "Check their file systems, and the kernel's log.",
            [](const Worker& w) { return when(!w.disk.failure().empty(), "{}", w.disk.failure()); });
    workers(problem, "disks", "Disks are slow",
            "Uploads and checkpoints wait for them. Look for other users of the disks, or replace them.",
            [&](const Worker& w) {
              const double rate = w.disk.bytes_per_s();
              return when(has_slow_disk(w, norms_), "{}{:.0f} ms to sync",
                          rate > 0 ? fmt::format("{:.0f} MB/s, ", rate / 1e6) : "", 1e3 * w.disk.sync_s());
            });
    workers(
        problem, "room", "Disks are nearly full, even without their caches",
        "Uploads will wait. Cancel abandoned uploads, delete old jobs, remove other files, or add workers.",
        [](const Worker& w) {
          const double room = double(w.facts->disk_available()), total = double(w.facts->disk_total());
          return when(room < kLeastRoom * total && room < kAmpleRoom, "{:.2f} of {:.2f} GB left", room / 1e9,
                      total / 1e9);
        });
  }

  void check_networks() {
    const bool links_work = std::ranges::count(found_.links, 0, &LinkReadings::round_trip_s) == 0;
    workers(problem, "network", "Workers cannot reach their peer in another site",
            "Check the routes and firewalls of both machines.", [&](const Worker& w) {
              return when(links_work && !w.sites_out_of_reach.empty(), "{}",
                          fmt::join(w.sites_out_of_reach, ", "));
            });
    workers(problem, "network",
            fmt::format("Workers send slowly inside their site, where {:.0f} MB/s is usual",
                        norms_.network_bytes_per_s / 1e6),
            "Check their network cards and cables, or use `farsolve drain`.", [&](const Worker& w) {
              return when(sends_slowly(w, norms_), "{:.0f} MB/s", w.network_bytes_per_s / 1e6);
            });
    workers(warning, "tcp", "TCP is not set up for long links", "Apply the settings in docs/deploy.md.",
            [](const Worker& w) {
              const auto& poor = w.facts->poor_tcp_settings();
              return when(!poor.empty(), "{}", fmt::join(poor, ", "));
            });
  }

  void check_clocks() {
    workers(problem, "clocks", "Clocks are off the others'",
            "Run NTP on every machine. Jobs are safe, but logs and certificates go by these clocks.",
            [&](const Worker& w) {
              const double skew_s = w.clock_offset_s - norms_.clock_offset_s;
              return when(std::abs(skew_s) > kMostSkewS + w.clock_doubt_s, "{:+.1f} s", skew_s);
            });
  }

  void check_releases() {
    std::map<std::string, Index> counts;
    for (const NodeRelease& node : found_.releases) counts[node.release] += !node.release.empty();
    if (counts.empty()) return;
    const std::string usual =
        std::ranges::max_element(counts, {}, [](auto& each) { return each.second; })->first;
    look_at(found_.releases,
            {warning,
             "versions",
             {},
             "Nodes run another release than " + usual,
             "Upgrade the others, or go back on these. See docs/upgrading.md."},
            [&](const NodeRelease& node) {
              return when(!node.release.empty() && node.release != usual, "{}", node.release);
            });
    const Index newest = newest_format_among(found_.releases);
    if (found_.active_format == 0 || found_.active_format >= newest) return;
    findings.push_back(
        {warning,
         "upgrade",
         {},
         fmt::format("An upgrade to data format {} is not finished, so the cluster writes format {}", newest,
                     found_.active_format),
         "Once every node runs the new release, and you will not go back, run `farsolve upgrade "
         "finish`. Until then, a node that seems down may run a release that cannot join."});
  }

  void check_settings() {
    std::set<std::string> keys;
    for (const Worker& w : found_.workers) {
      if (!w.facts) continue;
      for (const std::string& one : w.facts->settings()) keys.insert(one.substr(0, one.find('=')));
    }
    for (const std::string& key : keys) {
      if (std::ranges::count(kOwnSettings, key) > 0) continue;
      std::map<std::string, Index> counts;
      for (const Worker& w : found_.workers) {
        if (w.facts) ++counts[value_of(key, *w.facts)];
      }
      const std::string usual =
          std::ranges::max_element(counts, {}, [](auto& each) { return each.second; })->first;
      look_at(found_.workers,
              {warning,
               "settings",
               {},
               fmt::format("The setting {} is {} on most workers, but not on these", key, usual),
               "Give every node's file the same [settings], and restart those that you change."},
              [&](const Worker& w) {
                const std::string value = w.facts ? value_of(key, *w.facts) : usual;
                return when(value != usual, "{}", value);
              });
    }
  }

  void check_certificates() {
    std::map<std::string, double> days_left;
    for (const Worker& w : found_.workers) {
      if (w.facts && w.facts->certificate_expires_at_s() > 0)
        days_left[name_of(w)] = (w.facts->certificate_expires_at_s() - w.facts->unix_time_s()) / kDayS;
    }
    for (const auto& [voter, expiry_s] : found_.voter_expiries)
      days_left[voter] = (expiry_s - found_.unix_time_s) / kDayS;
    for (const Severity severity : {problem, warning}) {
      look_at(days_left,
              {severity,
               "certificates",
               {},
               "Certificates expire soon",
               "Run `farsolve init` again with --renew, copy the files, and restart the nodes in turn."},
              [&](const auto& node) {
                const double days = node.second;
                return when(days < kRenewSoonDays && (days < kRenewNowDays) == (severity == problem),
                            "in {:.0f} days", days);
              });
    }
    workers(warning, "certificates", "Workers do not encrypt",
            "Unless the network is private, set encrypt=1.",
            [](const Worker& w) { return when(w.facts->certificate_expires_at_s() == 0, ""); });
  }

  const Examination& found_;
  const Norms norms_;
};

}  // namespace

Norms::Norms(const Examination& found)
    : fp64_flops_per_s(median(found, [](const Worker& w) { return w.kernels.fp64(); })),
      disk_bytes_per_s(median(found, [](const Worker& w) { return w.disk.bytes_per_s(); })),
      sync_s(median(found, [](const Worker& w) { return w.disk.sync_s(); })),
      network_bytes_per_s(median(found, [](const Worker& w) { return w.network_bytes_per_s; })),
      clock_offset_s(median(found, [](const Worker& w) { return w.clock_offset_s; })) {}

bool computes_slowly(const Worker& worker, const Norms& norms) {
  const double rate = worker.kernels.fp64();
  return rate > 0 && rate < std::max(kSlowKernels * norms.fp64_flops_per_s, kLeastFlopsPerS);
}

bool has_slow_disk(const Worker& worker, const Norms& norms) {
  return is_slow_transfer(worker.disk.bytes_per_s(), norms.disk_bytes_per_s) ||
         worker.disk.sync_s() > kLongestSyncS;
}

bool sends_slowly(const Worker& worker, const Norms& norms) {
  return is_slow_transfer(worker.network_bytes_per_s, norms.network_bytes_per_s);
}

bool is_narrow(const LinkReadings& link) { return link.bytes_per_s < kNarrowLinkMbit * kBytesPerMbit; }

std::vector<Finding> diagnose(const Examination& found) { return Diagnosis(found).findings; }

}  // namespace farsolve::diagnostics
