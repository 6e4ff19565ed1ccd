#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <mutex>
#include <set>

#include "core/disk/disk.hpp"
#include "core/memory_limit.hpp"

namespace farsolve {

class DiskAccounting;
class PosixFile;

// The real Disk: a folder of the local file system, worked on by the calling fiber's io lane.
// Once a file's sync has failed it keeps failing, until the file is removed or replaced.
class FolderDisk final : public Disk {
 public:
  // Makes the folder if need be, and throws Failure if it cannot. A quota of 0 is the whole file system.
  explicit FolderDisk(
      const std::filesystem::path& root, Bytes quota = 0,
      std::function<Bytes()> cache_size = [] { return page_cache_size(); });
  ~FolderDisk() override;

  // Mappings of one process wait for each other, so with more than a few cores, scans copy instead.
  void set_cores(Index cores) { maps_ = cores <= kMostCoresThatMap; }

  Status write(const std::string& path, Bytes offset, std::vector<Buffer> pieces, Reuse reuse) override;
  Status sync(const std::string& path) override;
  Result<Buffer> read(const std::string& path, Bytes offset, Bytes size) override;
  Status scan(const std::string& path, Bytes offset, Bytes size, Bytes stride,
              const Scanner& scanner) override;
  void add_to_set(const std::string& path, const std::string& set) override;
  Status read_ahead(const std::string& path, Bytes offset, Bytes size) override;
  Status rename(const std::string& from, const std::string& to) override;
  Status remove(const std::string& path) override;
  Result<std::vector<Entry>> list(const std::string& folder) override;
  Space space() override;  // never waits
  Result<Buffer> spill_area(Bytes size) override;

 private:
  static constexpr Index kMostCoresThatMap = 2;
  enum class Way { copied, mapped, past_the_cache };

  Way way_to_read(const PosixFile& open, const std::filesystem::path& file, Bytes offset, Bytes size) const;
  void scan_copies(PosixFile& file, Bytes offset, Bytes size, Bytes stride, const Scanner& scanner);
  std::filesystem::path locate(const std::string& path) const;
  void make_folders_above(const std::filesystem::path& file);
  void sync_data(const std::filesystem::path& file);
  void sync_name(const std::filesystem::path& file);

  const std::filesystem::path root_;
  const std::shared_ptr<DiskAccounting> accounting_;
  const std::function<Bytes()> cache_size_;
  bool maps_ = true;
  std::atomic<bool> last_read_was_slow_ = false;  // of a scan
  std::mutex folders_mutex_;
  std::set<std::filesystem::path> durable_folders_;  // whose own names have been synced
};

}  // namespace farsolve
