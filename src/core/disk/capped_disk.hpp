#pragma once

#include <filesystem>

#include "core/disk/disk.hpp"

namespace farsolve {

// The slow disk of a local cluster. While `cap_file` holds a number, all reads and writes together move so
// many bytes a second. It has no page cache.
class CappedDisk final : public Disk {
 public:
  // Names a folder with such a file for each capped worker.
  static constexpr char kFolderVariable[] = "FARSOLVE_DISK_CAPS";

  CappedDisk(Disk& disk, std::filesystem::path cap_file) : disk_(disk), cap_file_(std::move(cap_file)) {}

  Status write(const std::string& path, Bytes offset, std::vector<Buffer> pieces, Reuse reuse) override;
  Status sync(const std::string& path) override { return await_turn(0), disk_.sync(path); }
  Result<Buffer> read(const std::string& path, Bytes offset, Bytes size) override {
    return await_turn(size), disk_.read(path, offset, size);
  }
  Status scan(const std::string& path, Bytes offset, Bytes size, Bytes stride,
              const Scanner& scanner) override {
    return await_turn(size), disk_.scan(path, offset, size, stride, scanner);
  }
  void add_to_set(const std::string& path, const std::string& set) override { disk_.add_to_set(path, set); }
  Status read_ahead(const std::string& path, Bytes offset, Bytes size) override {
    return disk_.read_ahead(path, offset, size);
  }
  Status rename(const std::string& from, const std::string& to) override { return disk_.rename(from, to); }
  Status remove(const std::string& path) override { return disk_.remove(path); }
  Result<std::vector<Entry>> list(const std::string& folder) override { return disk_.list(folder); }
  Space space() override { return disk_.space(); }
  Result<Buffer> spill_area(Bytes size) override { return disk_.spill_area(size); }

 private:
  void await_turn(Bytes size);

  Disk& disk_;
  const std::filesystem::path cap_file_;
  double bytes_per_s_ = 0;
  Instant read_again_at_, free_at_;
};

}  // namespace farsolve
