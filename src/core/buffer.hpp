#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <string_view>

#include "core/units.hpp"

namespace farsolve {

// Shared bytes. Whoever allocates a buffer fills it; once it has been passed on, nobody writes to it.
class Buffer {
 public:
  Buffer() = default;
  Buffer(std::shared_ptr<std::byte> data, Bytes size) : data_(std::move(data)), size_(size) {}

  // Uninitialised, and aligned for vector loads. Large buffers are page-aligned and recycled.
  static Buffer allocate(Bytes size);
  static Buffer copy_of(std::string_view bytes);

  std::byte* data() const { return data_.get(); }
  Bytes size() const { return size_; }
  bool empty() const { return size_ == 0; }
  Buffer slice(Bytes offset, Bytes size) const;

  std::string_view view() const { return {reinterpret_cast<const char*>(data()), std::size_t(size_)}; }
  template <class T>
  std::span<T> as() const {
    return {reinterpret_cast<T*>(data()), std::size_t(size_) / sizeof(T)};
  }

 private:
  std::shared_ptr<std::byte> data_;
  Bytes size_ = 0;
};

// Gives the whole pages of a slice that nobody will read again back to the system.
void discard(const Buffer& slice);

// Has the system provide the whole pages of a slice now, rather than at their first use. Changes no byte.
void populate(const Buffer& slice);

// The pieces end to end. A single piece is not copied.
Buffer concatenate(std::span<const Buffer> pieces);

}  // namespace farsolve
