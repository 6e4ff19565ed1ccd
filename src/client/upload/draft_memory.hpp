#pragma once

#include <atomic>
#include <boost/interprocess/managed_external_buffer.hpp>
#include <memory_resource>
#include <mutex>

#include "core/buffer.hpp"

namespace farsolve::client {

// Where blocks wait until they fill a request. malloc keeps a heap for each of the caller's threads, and each
// of those would grow to hold all the drafts once (journal/0442).
class DraftMemory : public std::pmr::memory_resource {
 public:
  // The same for all uploads that are open at one time.
  static std::shared_ptr<DraftMemory> shared();

  Bytes used() const { return used_; }

 private:
  // Only those pages are touched that are needed. What does not fit comes from the ordinary heap.
  static constexpr Bytes kAddressSpace = 128 * kMiB;

  void* do_allocate(std::size_t size, std::size_t alignment) override;
  void do_deallocate(void* start, std::size_t size, std::size_t alignment) override;
  bool do_is_equal(const memory_resource& other) const noexcept override { return this == &other; }

  const Buffer region_ = Buffer::allocate(kAddressSpace);
  std::mutex mutex_;
  boost::interprocess::managed_external_buffer heap_{boost::interprocess::create_only, region_.data(),
                                                     kAddressSpace};
  std::atomic<Bytes> used_ = 0;
};

}  // namespace farsolve::client
