#include "matrix/models/row_cache.hpp"

namespace farsolve::matrix {
namespace {

// To write a byte once and read it twice costs about twice this: in the page cache, and on a disk of 450
// MB/s.
constexpr double kNsPerByteOfMemory = 0.8, kNsPerByteOfDisk = 3.5;
constexpr Index kMemoryPerCache = 3;
constexpr Bytes kLargestArea = 256 * kMiB;

}  // namespace

RowCache::RowCache(Disk& disk, double ns_per_byte, Bytes memory)
    : disk_(disk),
      room_(ns_per_byte > kNsPerByteOfDisk     ? disk.space().total
            : ns_per_byte > kNsPerByteOfMemory ? memory / kMemoryPerCache
                                               : 0) {}

// Half of the disk stays free, so no stored matrix is evicted for it.
Buffer RowCache::place_of(Index part, Bytes size) {
  const auto turn = turn_.acquire();
  if (const auto place = places_.find(part); place != places_.end()) return place->second;
  if (unused_.size() < size) {
    if (room_ < size) return {};
    const Disk::Space space = disk_.space();
    const Bytes wanted = std::max(size, std::min(kLargestArea, std::ssize(places_) * size));
    const Index parts = std::min({wanted, room_, space.free - space.total / 2}) / size;
    const auto area = parts > 0 ? disk_.spill_area(parts * size) : Error{Code::no_space};
    if (!area) return room_ = 0, Buffer();
    room_ -= (unused_ = area.value()).size();
  }
  places_[part] = unused_.slice(0, size);
  unused_ = unused_.slice(size, unused_.size() - size);
  return places_[part];
}

}  // namespace farsolve::matrix
