#include "client/uplink.hpp"

#include <algorithm>

#include "client/rows/parallel.hpp"
#include "core/digest.hpp"

namespace farsolve::client {
namespace {

constexpr Index kStreams = 16;
constexpr Bytes kFirstPiece = 32 * kKiB, kLargestPiece = 8 * kMiB;
constexpr Seconds kLongEnough{0.5};

std::vector<Endpoint> some_live_workers(Failover& cluster) {
  std::vector<Endpoint> workers;
  const Json document = cluster.call({"GET", "/v1/cluster"}).value();
  for (const Json& node : document.at("nodes")) {
    if (node.at("role") == "worker" && node.at("live"))
      workers.push_back({node.at("name"), node.at("site"), node.at("address")});
  }
  std::ranges::shuffle(workers, std::mt19937(std::random_device()()));
  if (workers.empty()) workers.emplace_back();
  return workers;
}

}  // namespace

double measure_uplink(Failover& cluster, Bytes enough) {
  const std::vector<Endpoint> workers = some_live_workers(cluster);
  std::string noise(kLargestPiece, 0);
  std::ranges::generate(noise, std::minstd_rand());
  // Each round opens the connections' windows for the next.
  for (Bytes size = kFirstPiece;; size *= 4) {
    const std::string_view piece(noise.data(), size);
    const Instant began = std::chrono::steady_clock::now();
    in_parallel(kStreams, kStreams, [&](Index i) {
      std::ignore = sha256(piece);
      cluster.call({"PUT", "/v1/discard", piece, "application/octet-stream"}, workers[i % workers.size()])
          .value();
    });
    const Seconds took = std::chrono::steady_clock::now() - began;
    if ((took > kLongEnough && size > kFirstPiece) || size == kLargestPiece || kStreams * size >= enough)
      return double(kStreams * size) / took.count();
  }
}

}  // namespace farsolve::client
