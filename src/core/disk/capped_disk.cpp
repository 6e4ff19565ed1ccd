#include "core/disk/capped_disk.hpp"

#include <fstream>

#include "core/runtime/fiber.hpp"

namespace farsolve {

Status CappedDisk::write(const std::string& path, Bytes offset, std::vector<Buffer> pieces, Reuse reuse) {
  Bytes size = 0;
  for (const Buffer& piece : pieces) size += piece.size();
  await_turn(size);
  return disk_.write(path, offset, std::move(pieces), reuse);
}

void CappedDisk::await_turn(Bytes size) {
  constexpr Seconds kReadCapEvery{0.1};
  if (now() >= read_again_at_) {
    read_again_at_ = now() + kReadCapEvery;
    bytes_per_s_ = 0;
    std::ifstream(cap_file_) >> bytes_per_s_;
  }
  if (bytes_per_s_ <= 0) return;
  free_at_ = std::max(free_at_, now()) + Seconds(double(size) / bytes_per_s_);
  sleep_for(free_at_ - now());
}

}  // namespace farsolve
