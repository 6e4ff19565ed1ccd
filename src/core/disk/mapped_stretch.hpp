#pragma once

#include <functional>
#include <string_view>

#include "core/buffer.hpp"

namespace farsolve {

// Some pages of a file, mapped for reading.
class MappedStretch {
 public:
  // `offset` is on a page. If the file cannot be mapped, none of it counts as cached.
  MappedStretch(int descriptor, Bytes offset, Bytes size);
  MappedStretch(const MappedStretch&) = delete;
  ~MappedStretch();

  // How much of it the page cache has, judged by one page in every `step` bytes.
  Bytes cached(Bytes step) const;
  // Shows the bytes to `use`, which must read them on this thread. Returns false if some could not be read,
  // because the disk failed or the file has shrunk. `use` has then seen zeros for them.
  bool show(const std::function<void(const Buffer&)>& use) const;

 private:
  std::byte* start_;  // null if it failed
  const Bytes size_;
};

}  // namespace farsolve
