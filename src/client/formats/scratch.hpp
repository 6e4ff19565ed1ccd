#pragma once

#include "client/rows/files.hpp"
#include "core/buffer.hpp"

namespace farsolve::client {

// Room for bytes on their way: in memory if they are few, else in a file without a name in $TMPDIR or
// /var/tmp. Threads may use different ranges at once. Every problem is a thrown Failure.
class Scratch final : public ByteSource {
 public:
  static constexpr Bytes kMostInMemory = 32 * kMiB;

  // `name` is that of the file which it stands for.
  Scratch(std::string name, Bytes size);
  ~Scratch() override;

  std::string name() const override { return name_; }
  Bytes size() const override { return size_; }
  void read(Bytes offset, Bytes size, void* out) const override;
  void write(Bytes offset, std::string_view bytes) const;

 private:
  [[noreturn]] void fail(int cause) const;

  const std::string name_;
  const Bytes size_;
  Buffer memory_;  // not from malloc, which would keep a freed one for each thread
  int descriptor_ = -1;
};

}  // namespace farsolve::client
