#include "core/buffer.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <deque>
#include <mutex>
#include <new>
#include <vector>

#include "core/error.hpp"

namespace farsolve {
namespace {

constexpr std::align_val_t kVectorAlignment{64};
constexpr Bytes kLarge = 64 * kKiB;
constexpr Bytes kHugePage = 2 * kMiB;
constexpr Bytes kPoolCapacity = 64 * kMiB;
constexpr Bytes kLargestPooled = 36 * kMiB;

struct Region {
  std::byte* start;
  Bytes size;
};

// Sixteen sizes to each power of two: near sizes can reuse each other, and waste at most a sixteenth.
Bytes size_class(Bytes size) {
  const Bytes grain = size > kLargestPooled ? kPageSize : Bytes(std::bit_floor(std::uint64_t(size))) / 16;
  return round_up(size, grain);
}

void unmap(Region region) {
  if (region.size > 0) munmap(region.start, region.size);
}

Region map(Bytes size) {
  const Bytes slack = size >= kHugePage ? kHugePage : 0;
  void* mapped = mmap(nullptr, size + slack, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapped == MAP_FAILED) throw std::bad_alloc();
  auto* start = static_cast<std::byte*>(mapped);
  if (slack == 0) return {start, size};

  // The kernel gives huge pages only to aligned stretches.
  const auto address = reinterpret_cast<Bytes>(start);
  const Bytes lead = round_up(address, kHugePage) - address;
  unmap({start, lead});
  unmap({start + lead + size, slack - lead});
  madvise(start + lead, size, MADV_HUGEPAGE);
  return {start + lead, size};
}

// Regions whose pages are already faulted in. The oldest make way for the newest.
class Pool {
 public:
  Region take(Bytes size) {
    std::unique_lock lock(mutex_);
    const auto found = std::ranges::find(idle_, size, &Region::size);
    if (found == idle_.end()) {
      lock.unlock();
      return map(size);
    }
    const Region region = *found;
    idle_.erase(found);
    held_ -= size;
    return region;
  }

  void give_back(Region region) {
    if (region.size > kLargestPooled) return unmap(region);
    std::vector<Region> evicted;
    {
      const std::lock_guard lock(mutex_);
      idle_.push_front(region);
      for (held_ += region.size; held_ > kPoolCapacity; idle_.pop_back()) {
        evicted.push_back(idle_.back());
        held_ -= idle_.back().size;
      }
    }
    std::ranges::for_each(evicted, unmap);
  }

 private:
  std::mutex mutex_;
  std::deque<Region> idle_;
  Bytes held_ = 0;
};

Pool& pool() {
  static auto* const pool = new Pool;  // never destroyed: buffers may outlive main()
  return *pool;
}

}  // namespace

Buffer Buffer::allocate(Bytes size) {
  require(size >= 0, "a buffer's size is not negative");
  if (size == 0) return {};
  if (size < kLarge) {
    auto* start = static_cast<std::byte*>(::operator new(size, kVectorAlignment));
    return {{start, [](std::byte* bytes) { ::operator delete(bytes, kVectorAlignment); }}, size};
  }
  const Region region = pool().take(size_class(size));
  return {{region.start, [region](std::byte*) { pool().give_back(region); }}, size};
}

Buffer Buffer::copy_of(std::string_view bytes) {
  Buffer copy = allocate(std::ssize(bytes));
  if (!bytes.empty()) std::memcpy(copy.data(), bytes.data(), bytes.size());
  return copy;
}

Buffer Buffer::slice(Bytes offset, Bytes size) const {
  require(offset >= 0 && size >= 0 && offset <= size_ - size, "a slice lies inside its buffer");
  return {{data_, data() + offset}, size};
}

void discard(const Buffer& slice) {
  const auto address = reinterpret_cast<std::intptr_t>(slice.data());
  const Bytes first = round_up(address, kPageSize) - address, pages = (slice.size() - first) / kPageSize;
  if (pages > 0) ::madvise(slice.data() + first, pages * kPageSize, MADV_DONTNEED);
}

Buffer concatenate(std::span<const Buffer> pieces) {
  if (pieces.size() == 1) return pieces[0];
  Bytes size = 0;
  for (const Buffer& piece : pieces) size += piece.size();
  const Buffer joined = Buffer::allocate(size);
  std::byte* end = joined.data();
  for (const Buffer& piece : pieces) end = std::copy_n(piece.data(), piece.size(), end);
  return joined;
}

}  // namespace farsolve
