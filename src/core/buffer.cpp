#include "core/buffer.hpp"

#include <sanitizer/asan_interface.h>
#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <map>
#include <mutex>
#include <new>
#include <set>
#include <vector>

#include "core/error.hpp"
#include "core/fork_guard.hpp"
#include "core/headroom.hpp"
#include "core/idle_buffers.hpp"

namespace farsolve {
namespace {

constexpr std::align_val_t kVectorAlignment{64};
constexpr Bytes kLarge = 64 * kKiB;
constexpr Bytes kHugePage = 2 * kMiB;
// The pool keeps this much, or one part in so many of what is in use: pieces grow with the job.
constexpr Bytes kLeastKept = 64 * kMiB, kUsedPerKept = 16;
// Buffers that left no room for the requests that send them would never be freed.
[[maybe_unused]] constexpr Bytes kLeftForSending = 16 * kMiB;

// The sanitizer must know where a buffer ends. Its header gives GCC a __has_feature too.
#if __has_feature(address_sanitizer) || defined(__SANITIZE_ADDRESS__)
constexpr bool kChecksAddresses = true;
#else
constexpr bool kChecksAddresses = false;
#endif

struct Region {
  std::byte* start;
  Bytes size;
};

void unmap(Region region) {
  if (region.size > 0) munmap(region.start, region.size);
}

Region map(Bytes size) {
  const Bytes slack = size >= kHugePage ? kHugePage : 0;
#ifdef FARSOLVE_C_LIBRARY
  check_headroom(size + slack + kLeftForSending);
#endif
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

// Pages that are already faulted in. Pieces shrink at every step, so few sizes recur: idle regions are cut
// to fit, and neighbours join again (journal/0182).
class Pool {
 public:
  Region take(Bytes size) {
    std::unique_lock lock(mutex_);
    if (const auto fit = by_size_.lower_bound({size, nullptr}); fit != by_size_.end()) {
      used_ += size;
      return cut(fit->second, size);
    }
    lock.unlock();
#ifdef FARSOLVE_C_LIBRARY
    if (headroom() < size + 64 * kMiB) release_idle();
#endif
    const Region fresh = map(size);
    lock.lock();
    used_ += size;
    return fresh;
  }

  void give_back(Region region) try {
    const ForkGuard guard;
    std::vector<Region> evicted;
    {
      const std::lock_guard lock(mutex_);
      used_ -= region.size;
      add(joined(region));
      for (const Bytes limit = round_up(std::max(*least_kept_.rbegin(), used_ / kUsedPerKept), kPageSize);
           idle_ > limit;) {
        const auto [size, start] = *by_size_.begin();
        evicted.push_back(cut(start, std::min(size, idle_ - limit)));
      }
    }
    std::ranges::for_each(evicted, unmap);
  } catch (const std::bad_alloc&) {  // in a destructor, it would end the process. The pages are lost.
  }

  std::shared_ptr<void> keep(Bytes size) {
    const std::lock_guard lock(mutex_);
    return {nullptr, [this, wish = least_kept_.insert(size)](void*) {
              const std::lock_guard again(mutex_);
              least_kept_.erase(wish);
            }};
  }

  void release_idle() {
    const ForkGuard guard;
    std::map<std::byte*, Bytes> evicted;
    {
      const std::lock_guard lock(mutex_);
      evicted.swap(by_start_);
      by_size_.clear();
      idle_ = 0;
    }
    for (const auto& [start, size] : evicted) unmap({start, size});
  }

 private:
  void add(Region region) {
    by_start_.emplace(region.start, region.size);
    by_size_.emplace(region.size, region.start);
    idle_ += region.size;
  }

  Bytes remove(std::byte* start) {
    const Bytes size = by_start_.extract(start).mapped();
    by_size_.erase({size, start});
    idle_ -= size;
    return size;
  }

  // Takes the front of an idle region.
  Region cut(std::byte* start, Bytes size) {
    if (const Bytes rest = remove(start) - size; rest > 0) add({start + size, rest});
    return {start, size};
  }

  // With the idle regions on either side of it.
  Region joined(Region region) {
    if (by_start_.contains(region.start + region.size)) region.size += remove(region.start + region.size);
    const auto next = by_start_.lower_bound(region.start);
    if (next == by_start_.begin()) return region;
    const auto [start, size] = *std::prev(next);
    return start + size == region.start ? Region{start, remove(start) + region.size} : region;
  }

  std::mutex mutex_;
  std::map<std::byte*, Bytes> by_start_;
  std::set<std::pair<Bytes, std::byte*>> by_size_;
  std::multiset<Bytes> least_kept_{kLeastKept};
  Bytes idle_ = 0, used_ = 0;
};

Pool& pool() {
  static auto* const pool = new Pool;  // never destroyed: buffers may outlive main()
  return *pool;
}

// The C library aligns a block by cutting slivers off a larger one, and searches ever longer as slivers and
// odd sizes pile up. So we align by ourselves, and ask for only sixteen sizes to an octave (journal/0473).
std::shared_ptr<std::byte> allocate_small(Bytes size) {
  if (kChecksAddresses) {
    return {static_cast<std::byte*>(::operator new(size, kVectorAlignment)),
            [](std::byte* bytes) { ::operator delete(bytes, kVectorAlignment); }};
  }
  const auto alignment = Bytes(kVectorAlignment),
             grain = std::max<Bytes>(std::bit_floor(std::size_t(size)) / 16, 1);
  auto block = std::make_shared_for_overwrite<std::byte[]>(round_up(size, grain) + alignment - 1);
  std::byte* const start = block.get() + (-reinterpret_cast<std::uintptr_t>(block.get()) & (alignment - 1));
  return {std::move(block), start};
}

void advise(const Buffer& slice, int advice) {
  const auto address = reinterpret_cast<std::intptr_t>(slice.data());
  const Bytes first = round_up(address, kPageSize) - address, pages = (slice.size() - first) / kPageSize;
  if (pages > 0) ::madvise(slice.data() + first, pages * kPageSize, advice);
}

}  // namespace

Buffer Buffer::allocate(Bytes size) {
  require(size >= 0, "a buffer's size is not negative");
  if (size == 0) return {};
  if (size < kLarge) return {allocate_small(size), size};
  const ForkGuard guard;
  const Region region = pool().take(round_up(size, kPageSize));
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

std::shared_ptr<void> keep_idle_buffers(Bytes size) { return pool().keep(size); }
void release_idle_buffers() { pool().release_idle(); }

void discard(const Buffer& slice) { advise(slice, MADV_DONTNEED); }
void populate(const Buffer& slice) { advise(slice, MADV_POPULATE_WRITE); }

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
