#include "core/disk/mapped_stretch.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <csignal>

#include "core/error.hpp"
#include "core/runtime/hang_detector.hpp"

namespace farsolve {
namespace {

struct Shown {
  std::byte* start;
  Bytes size;
  std::atomic<bool> has_failed = false;
};

thread_local std::atomic<Shown*> shown = nullptr;
struct sigaction earlier_action;

// A page that cannot be read raises SIGBUS. The reader goes on with zeros, so that no stack has to be
// unwound.
void on_bus_error(int, siginfo_t* fault, void*) {
  Shown* const own = shown;
  const auto* const address = static_cast<std::byte*>(fault->si_addr);
  if (own && fault->si_code > 0 && address >= own->start && address < own->start + own->size &&
      mmap(own->start, own->size, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) != MAP_FAILED) {
    own->has_failed = true;
    return;
  }
  sigaction(SIGBUS, &earlier_action, nullptr);
  raise(SIGBUS);
}

bool catch_bus_errors() {
  struct sigaction action {};
  action.sa_sigaction = on_bus_error;
  action.sa_flags = SA_SIGINFO;
  return sigaction(SIGBUS, &action, &earlier_action) == 0;
}

}  // namespace

MappedStretch::MappedStretch(int descriptor, Bytes offset, Bytes size) : size_(size) {
  void* const start = mmap(nullptr, size, PROT_READ, MAP_SHARED, descriptor, offset);
  start_ = start == MAP_FAILED ? nullptr : static_cast<std::byte*>(start);
}

MappedStretch::~MappedStretch() {
  if (start_) munmap(start_, size_);
}

Bytes MappedStretch::cached(Bytes step) const {
  Bytes found = 0;
  for (Bytes at = 0; start_ && at < size_; at += step) {
    const Bytes length = std::min(step, size_ - at), middle = (at + length / 2) / kPageSize * kPageSize;
    unsigned char flags = 0;
    if (mincore(start_ + middle, 1, &flags) == 0 && (flags & 1)) found += length;
  }
  return found;
}

bool MappedStretch::show(const std::function<void(const Buffer&)>& use) const {
  static const bool catches = catch_bus_errors();
  require(catches && !shown, "a thread reads one mapped stretch at a time");
  if (!start_) return false;
  madvise(start_, size_, MADV_POPULATE_READ);  // in one call; an older kernel faults the pages in
  HangDetector::note_progress();
  Shown own{start_, size_};
  const std::shared_ptr<void> on_exit(nullptr, [](void*) { shown = nullptr; });
  shown = &own;
  use(Buffer({std::shared_ptr<void>(), start_}, size_));
  return !own.has_failed;
}

}  // namespace farsolve
