#include "client/upload/uplink.hpp"

#include <algorithm>
#include <map>

#include "client/rows/parallel.hpp"
#include "core/digest.hpp"

namespace farsolve::client {
namespace {

constexpr Index kStreams = 16;
constexpr Bytes kFirstPiece = 32 * kKiB, kLargestPiece = 4 * kMiB;
// A piece grows while so many fit into the probe's time. So little is left on a slow line when that ends.
constexpr double kPiecesOfAStream = 6;
constexpr Seconds kLongerThanABurst{0.1};

Instant clock_now() { return std::chrono::steady_clock::now(); }

}  // namespace

std::vector<Json> live_workers(Failover& cluster) {
  std::vector<Json> workers;
  const Json document = cluster.call({"GET", "/v1/cluster"}).value();
  for (const Json& node : document.at("nodes")) {
    if (node.at("role") == "worker" && node.at("live")) workers.push_back(node);
  }
  return workers;
}

UplinkProbe::UplinkProbe(Failover& cluster, const std::vector<Json>& workers, Seconds duration, Bytes enough)
    : cluster_(cluster), duration_(duration), noise_(kLargestPiece, 0), left_(enough) {
  std::mt19937_64 random(std::random_device{}());
  std::ranges::generate(std::span(noise_).first(kFirstPiece), std::ref(random));
  for (Bytes at = kFirstPiece; at < kLargestPiece; at += kFirstPiece)
    std::copy_n(noise_.begin(), kFirstPiece, noise_.begin() + at);
  std::map<std::string, std::vector<Endpoint>> at_sites;
  for (const Json& one : workers)
    at_sites[one.at("site")].push_back({one.at("name"), one.at("site"), one.at("address")});
  if (at_sites.empty()) at_sites[""].emplace_back();
  const std::lock_guard lock(mutex_);
  for (auto& [site, endpoints] : at_sites) {
    sites_.push_back(site);
    std::ranges::shuffle(endpoints, random);
    for (Index k = 0; k < ceil_div(kStreams, std::ssize(at_sites)); ++k) {
      running_ += try_to_start(streams_, [this, to = endpoints[k % endpoints.size()]](std::stop_token) {
        // Whatever has gone wrong, the next request of the caller's will meet it too.
        try {
          stream_to(to);
        } catch (const std::exception&) {
        }
        const std::lock_guard held(mutex_);
        --running_, ended_.notify_all();
      });
    }
  }
}

void UplinkProbe::stream_to(const Endpoint& worker) {
  Bytes size = kFirstPiece;
  do {
    const std::string_view piece(noise_.data(), size);
    const Instant since = clock_now();
    left_ -= size;
    std::ignore = sha256(piece);
    cluster_.call({"PUT", "/v1/discard", piece, "application/octet-stream"}, worker).value();
    const std::lock_guard lock(mutex_);
    pieces_.push_back({since, clock_now(), size, worker.site});
    // The first has also opened the connection.
    if (size == kFirstPiece || kPiecesOfAStream * (clock_now() - since) < duration_)
      size = std::min(4 * size, kLargestPiece);
  } while (clock_now() < began_ + duration_ && left_ > 0);
}

bool UplinkProbe::is_over() const {
  return std::lock_guard(mutex_), running_ == 0 || clock_now() >= began_ + duration_;
}

// The first half opens the connections' windows, and only the second counts.
double UplinkProbe::bytes_per_s() {
  std::unique_lock lock(mutex_);
  ended_.wait_until(lock, began_ + duration_, [&] { return running_ == 0; });
  if (pieces_.empty()) return 0;
  const Instant end = std::min(began_ + duration_, pieces_.back().until);
  return rate_between(end - (end - began_) / 2, end);
}

double UplinkProbe::least_bytes_per_s() const {
  const std::lock_guard lock(mutex_);
  const Instant now = clock_now();
  return now - began_ < kLongerThanABurst ? 0 : rate_between(began_, now);
}

double UplinkProbe::rate_between(Instant since, Instant until) const {
  double least = std::numeric_limits<double>::infinity();
  for (const std::string& site : sites_) {
    double carried = 0;
    for (const Piece& piece : pieces_) {
      const Seconds within = std::min(piece.until, until) - std::max(piece.since, since);
      if (piece.site == site && within > Seconds(0))
        carried += double(piece.size) * (within / (piece.until - piece.since));
    }
    least = std::min(least, carried);
  }
  return least * double(sites_.size()) / (until - since).count();
}

// A site may have finished a short probe before its second half.
double UplinkProbe::final_bytes_per_s() {
  streams_.clear();
  if (pieces_.empty())
    throw Failure({Code::unavailable, "no worker has taken the bytes that measure the line"});
  double sent = 0;
  for (const Piece& piece : pieces_) sent += double(piece.size);
  return std::max(bytes_per_s(), sent / (pieces_.back().until - began_).count());
}

}  // namespace farsolve::client
