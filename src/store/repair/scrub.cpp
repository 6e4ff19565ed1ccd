#include "store/repair/scrub.hpp"

namespace farsolve::store {
namespace {

// A full 32 GiB disk takes under five hours.
constexpr double kBytesPerSecond = 2.0 * kMiB;
constexpr Seconds kLeastPerPiece{0.05};
constexpr Seconds kRestBetweenPasses{300};

}  // namespace

void scrub(LocalStore& local_store, const MaintenanceThrottle& pace) {
  while (true) {
    sleep_for(kRestBetweenPasses);
    for (const std::string& bucket : local_store.buckets()) {
      for (auto key = local_store.key_after(bucket, std::nullopt); key;
           key = local_store.key_after(bucket, key)) {
        const Bytes size = [&] {
          const auto loaded = local_store.read({bucket, key->index, key->digest}, key->shape);
          return loaded ? loaded->bytes.size() : 0;
        }();
        sleep_for(pace.slowdown() * (kLeastPerPiece + Seconds(double(size) / kBytesPerSecond)));
      }
    }
  }
}

}  // namespace farsolve::store
