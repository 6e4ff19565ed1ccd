#include "store/repair/scrub.hpp"

namespace farsolve::store {
namespace {

// A full 32 GiB disk takes under five hours.
constexpr double kBytesPerSecond = 2.0 * kMiB;
constexpr Seconds kLeastPerPiece{0.05};
constexpr Seconds kRestBetweenPasses{300}, kLeastRest{10};
// The file says that a pass is due, and which block it has come to. It is only a hint, and is never fsynced.
constexpr char kBookmark[] = "scrub";
constexpr Seconds kBetweenBookmarks{30};

BlockId read_bookmark(Disk& disk) {
  const auto block = capture([&] {
    pb::StoreBlock message;
    return unframe(disk.read(kBookmark, 0, kPageSize)->view(), 0, message) ? from_message(message)
                                                                           : BlockId();
  });
  return block ? block.value() : BlockId();
}

void write_bookmark(Disk& disk, const BlockId& block) {
  std::ignore = disk.write(kBookmark, 0, {Buffer::copy_of(frame(to_message(block), 0))}, Reuse::rarely);
}

}  // namespace

void scrub(LocalStore& local_store, Disk& disk, const MaintenanceThrottle& pace) {
  // A worker that keeps restarting would never get to the end of its first rest.
  const bool has_data = !local_store.buckets().empty();
  const bool is_due = has_data && disk.read(kBookmark, 0, kPageSize).ok();
  if (has_data && !is_due) write_bookmark(disk, {});
  for (Seconds rest = is_due ? kLeastRest : kRestBetweenPasses;; rest = kRestBetweenPasses) {
    sleep_for(rest);
    const BlockId start = read_bookmark(disk);
    Instant marked_at = now();
    for (const std::string& bucket : local_store.buckets()) {
      if (bucket < start.bucket) continue;
      std::optional<LocalStore::Key> key;
      if (bucket == start.bucket) key = {start.index};
      while ((key = local_store.key_after(bucket, key))) {
        const BlockId block{bucket, key->index, key->digest};
        if (now() - marked_at > kBetweenBookmarks) write_bookmark(disk, block), marked_at = now();
        const Bytes size = [&] {
          const auto loaded = local_store.read(block, key->shape);
          return loaded ? loaded->bytes.size() : 0;
        }();
        sleep_for(pace.slowdown() * (kLeastPerPiece + Seconds(double(size) / kBytesPerSecond)));
      }
    }
    std::ignore = disk.remove(kBookmark);
  }
}

}  // namespace farsolve::store
