#include "diagnostics/calibration.hpp"

#include <map>

#include "control/etcd/keys.hpp"
#include "core/api/buckets.hpp"
#include "core/probe.hpp"
#include "diagnostics/quantile.hpp"

namespace farsolve::diagnostics {
namespace {

constexpr Seconds kStillUpload{3};  // for so long, it stores nothing
constexpr double kGoodForS = 600, kLongestCalibrationS = 40;
// Of the workers, that may come or go before a calibration is out of date.
constexpr double kMostChange = 0.1;
constexpr Index kMostPerSite = 64, kPeersInSite = 3;
// Whoever stores a block calls every worker, so in a larger cluster fewer do.
constexpr Index kMostConnections = 256 * 256;
constexpr Seconds kTimeout{12};
constexpr double kKernelS = 0.2, kTransferS = 1;
constexpr Bytes kMostTransferred = 512 * kMiB, kBlockBytes = 8 * kMiB, kWarmingBytes = 256 * kKiB;
constexpr Index kBlocks = 4;
// Of the emptiest disk's free space. The store keeps each block about four times.
constexpr Bytes kShareOfDisk = 128;
// A job waits for its slow workers, though it can spare the very slowest some work.
constexpr double kSlow = 0.25;

// The live workers that are not draining, site by site, at most so many of each, evenly spaced.
std::vector<std::vector<Member>> sample_sites(const std::vector<Member>& workers, Index most_per_site) {
  std::map<std::string, std::vector<Member>> by_site;
  for (const Member& worker : workers) {
    if (worker.live && !worker.draining) by_site[worker.site].push_back(worker);
  }
  std::vector<std::vector<Member>> sites;
  for (const auto& [name, all] : by_site) {
    const Index count = std::min(most_per_site, std::ssize(all));
    sites.emplace_back();
    // From the end, since the first machines of a site also run its voters.
    for (Index i = 0; i < count; ++i) sites.back().push_back(all[all.size() - 1 - i * all.size() / count]);
  }
  return sites;
}

class Calibrator {
 public:
  explicit Calibrator(job::Services services)
      : services_(services), sites_(sample_sites(services.directory.workers(), kMostPerSite)) {
    for (Index site = 0; site < std::ssize(sites_); ++site) {
      for (Index i = 0; i < std::ssize(sites_[site]); ++i) {
        sample_.push_back(sites_[site][i]);
        places_.push_back({site, i});
      }
    }
  }

  wire::Calibration calibrate() {
    wire::Calibration result;
    result.set_round_trip_s(round_trip_s());
    *result.mutable_kernels() = kernel_rates();
    result.set_worker_bytes_per_s(quantile(transfer_rates(&Calibrator::near_peers), kSlow));
    if (const double sites = double(sites_.size()); sites > 1) {
      const double each = quantile(transfer_rates(&Calibrator::far_peers), 0.5);
      result.set_link_bytes_per_s(each * double(sample_.size()) / (sites * (sites - 1)));
    }
    result.set_stored_bytes_per_s(storing_rate());
    return result;
  }

 private:
  using Addresses = google::protobuf::RepeatedPtrField<std::string>;
  struct Place {
    Index site, number;
  };

  template <class Reply>
  std::vector<Reply> ask_all(const auto& request) {
    std::vector<Reply> replies;
    for_each_index(std::ssize(sample_), std::ssize(sample_), [&](Index i) {
      const auto reply = services_.rpc.call<Reply>(sample_[i].address, request(i), kTimeout);
      if (reply) replies.push_back(reply->message);
    }).value();
    if (2 * replies.size() > sample_.size()) return replies;
    throw Failure(error(Code::unavailable, "most workers could not be measured"));
  }

  Address at(Index site, Index number) const {
    const std::vector<Member>& workers = sites_[site % sites_.size()];
    return workers[number % workers.size()].address;
  }

  Addresses near_peers(Place place) const {
    Addresses peers;
    for (Index i = 1; i <= std::clamp<Index>(std::ssize(sites_[place.site]) - 1, 1, kPeersInSite); ++i)
      peers.Add(at(place.site, place.number + i));
    return peers;
  }

  Addresses far_peers(Place place) const {
    Addresses peers;
    for (Index i = 1; i < std::ssize(sites_); ++i) peers.Add(at(place.site + i, place.number));
    return peers;
  }

  double round_trip_s() {
    if (sites_.size() < 2) return 0;
    std::vector<double> all;
    for (const wire::RoundTrips& reply : ask_all<wire::RoundTrips>([&](Index i) {
           wire::TimeRoundTrips request;
           *request.mutable_addresses() = far_peers(places_[i]);
           return request;
         })) {
      std::ranges::copy_if(reply.seconds(), std::back_inserter(all), [](double each) { return each > 0; });
    }
    return quantile(all, 0.5);
  }

  wire::KernelRates kernel_rates() {
    wire::TimeKernels request;
    request.set_seconds(kKernelS);
    const auto replies = ask_all<wire::KernelRates>([&](Index) { return request; });
    const auto typical = [&](double (wire::KernelRates::*rate)() const) {
      std::vector<double> rates;
      for (const wire::KernelRates& reply : replies) rates.push_back((reply.*rate)());
      return quantile(rates, 0.5);
    };
    wire::KernelRates rates;
    rates.set_fp64(typical(&wire::KernelRates::fp64));
    rates.set_fp32(typical(&wire::KernelRates::fp32));
    rates.set_split(typical(&wire::KernelRates::split));
    return rates;
  }

  std::vector<double> rates(const auto& request) {
    std::vector<double> rates;
    for (const wire::Moved& reply : ask_all<wire::Moved>(request))
      rates.push_back(double(reply.bytes()) / reply.seconds());
    return rates;
  }

  std::vector<double> transfer_rates(Addresses (Calibrator::*peers)(Place) const) {
    return rates([&](Index i) {
      wire::TimeTransfers request;
      *request.mutable_addresses() = (this->*peers)(places_[i]);
      request.set_seconds(kTransferS);
      request.set_most_bytes(kMostTransferred);
      return request;
    });
  }

  void thin_sample_to(Index count) {
    if (count >= std::ssize(sample_)) return;
    for (Index i = 0; i < count; ++i) {
      const Index from = i * std::ssize(sample_) / count;
      sample_[i] = sample_[from], places_[i] = places_[from];
    }
    sample_.resize(count), places_.resize(count);
  }

  double storing_rate() {
    thin_sample_to(ceil_div(kMostConnections, std::ssize(services_.directory.workers())));
    wire::TimePuts request;
    request.set_bucket(std::to_string(services_.runtime.random()));
    const auto store = [&](Index first, Index blocks, Bytes size) {
      request.set_blocks(blocks);
      request.set_block_bytes(size);
      return rates([&](Index i) {
        request.set_first_index(i * (kBlocks + 1) + first);
        return request;
      });
    };
    const Bytes free = std::ranges::min(sample_, {}, &Member::disk_free).disk_free;
    const Bytes size = std::clamp(free / kShareOfDisk / kBlocks, kPageSize, kBlockBytes);
    store(0, 1, std::min(size, kWarmingBytes));  // opens the connections
    return quantile(store(1, kBlocks, size), kSlow);
  }

  const job::Services services_;
  const std::vector<std::vector<Member>> sites_;
  std::vector<Member> sample_;
  std::vector<Place> places_;
};

Bytes stored_by(const std::vector<control::Upload>& uploads, store::Store& store) {
  std::vector<std::string> buckets;
  for (const control::Upload& upload : uploads)
    std::ranges::copy(upload.claim.buckets(), back_inserter(buckets));
  return store.room(buckets).stored;
}

}  // namespace

bool is_idle(const job::Services& services) {
  const control::DiskDemand before = services.jobs.disk_demand().value();
  if (!before.acknowledged.empty()) return false;
  if (std::ranges::none_of(before.uploads, control::holds_room, &control::Upload::claim)) return true;
  // An abandoned upload holds its room until it expires.
  const Bytes stored = stored_by(before.uploads, services.store);
  sleep_for(kStillUpload);
  const control::DiskDemand after = services.jobs.disk_demand().value();
  return after.acknowledged.empty() && stored_by(after.uploads, services.store) <= stored;
}

wire::Calibration latest_calibration(job::Services services, control::KeyValue& etcd) {
  using control::kCalibrationKey;
  for (;; sleep_for(Seconds(0.5))) {
    const control::Entry entry =
        etcd.commit({.reads = {{control::KeyRange::only(kCalibrationKey)}}})->single(0);
    auto last = control::decode<wire::Calibration>(entry);
    const double time_s = services.runtime.cluster_time_s();
    const Index workers = std::ranges::count(services.directory.workers(), true, &Member::live);
    const bool fresh = std::abs(time_s - last.measured_at_s()) < kGoodForS &&
                       std::abs(workers - last.workers()) <= kMostChange * double(workers);
    if (fresh || !is_idle(services)) return last;
    // Two at once would each see half of the cluster's speed.
    if (std::abs(time_s - last.claimed_at_s()) < kLongestCalibrationS) continue;
    last.set_claimed_at_s(time_s);
    const control::Transaction claim{.conditions = {{kCalibrationKey, entry.modified}},
                                     .puts = {{kCalibrationKey, control::encode(last)}}};
    if (!etcd.commit(claim)->held) continue;

    if (const auto held = capture([&] { return Calibrator(services).calibrate(); })) {
      last = held.value();
      last.set_measured_at_s(services.runtime.cluster_time_s());
      last.set_workers(workers);
    } else {
      probe("diagnostics.calibration_failed");
    }
    last.clear_claimed_at_s();
    etcd.commit({.puts = {{kCalibrationKey, control::encode(last)}}}).value();
    return last;
  }
}

}  // namespace farsolve::diagnostics
