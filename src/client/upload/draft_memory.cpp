#include "client/upload/draft_memory.hpp"

#include <unistd.h>

#include <utility>

#include "core/fork_guard.hpp"

namespace farsolve::client {
namespace {

// What the heap takes for an allocation, beyond its size.
constexpr Bytes kOverhead = 32;

}  // namespace

std::shared_ptr<DraftMemory> DraftMemory::shared() {
  const ForkGuard guard;
  static std::mutex mutex;
  static auto* const latest = new std::weak_ptr<DraftMemory>;  // never destroyed: threads may outlive main()
  static pid_t process = 0;
  const std::lock_guard lock(mutex);
  // After a fork, it is full of the parent's drafts and may be locked.
  if (std::exchange(process, getpid()) != getpid()) latest->reset();
  std::shared_ptr<DraftMemory> memory = latest->lock();
  if (!memory) *latest = memory = std::make_shared<DraftMemory>();
  return memory;
}

void* DraftMemory::do_allocate(std::size_t size, std::size_t) {
  void* start = (std::lock_guard(mutex_), heap_.allocate(size, std::nothrow));
  if (!start) start = ::operator new(size);
  used_ += Bytes(size) + kOverhead;
  return start;
}

void DraftMemory::do_deallocate(void* start, std::size_t size, std::size_t) {
  used_ -= Bytes(size) + kOverhead;
  const std::lock_guard lock(mutex_);
  heap_.belongs_to_segment(start) ? heap_.deallocate(start) : ::operator delete(start);
}

}  // namespace farsolve::client
