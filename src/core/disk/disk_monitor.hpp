#pragma once

#include <map>

#include "core/disk/disk_gauge.hpp"
#include "core/runtime/fiber.hpp"

namespace farsolve {

// Writes a page past the cache and reads it back. A disk that is only full passes. Any number may run at
// once.
Status try_disk(Disk& disk);
// Returns once the disk passes that, and can sync too.
void wait_until_disk_works(Disk& disk);

// Passes calls on to a disk, and tells from their errors when it has died. It also puts back the small
// files of control/ if they are lost or changed, since their owners read them only when the worker starts.
class DiskMonitor final : public Disk {
 public:
  explicit DiskMonitor(Disk& disk) : disk_(disk) {}

  // Tests the disk after each error and regularly. Returns when it has failed for longer than a pause.
  Error wait_until_dead();
  DiskGauge& gauge() { return gauge_; }

  Status write(const std::string& path, Bytes offset, std::vector<Buffer> pieces, Reuse reuse) override;
  Status sync(const std::string& path) override;
  Result<Buffer> read(const std::string& path, Bytes offset, Bytes size) override;
  Status scan(const std::string& path, Bytes offset, Bytes size, Bytes stride,
              const Scanner& scanner) override;
  void add_to_set(const std::string& path, const std::string& set) override { disk_.add_to_set(path, set); }
  Status read_ahead(const std::string& path, Bytes offset, Bytes size) override {
    return disk_.read_ahead(path, offset, size);
  }
  Status rename(const std::string& from, const std::string& to) override;
  Status remove(const std::string& path) override;
  Result<std::vector<Entry>> list(const std::string& folder) override;
  Space space() override { return disk_.space(); }
  Result<Buffer> spill_area(Bytes size) override;

 private:
  // A read may fail for the sake of one file, so it only calls for a test. A change that fails counts.
  enum class Call { read, change };

  template <class T>
  Result<T> noted(Call call, Result<T> outcome);
  void learn_control_files();
  void restore_control_files();

  Disk& disk_;
  DiskGauge gauge_{disk_};
  bool suspect_ = false;
  std::optional<Error> failed_change_;  // since the last test
  Signal erred_;
  // By name. Each is written whole as a draft, whose name has a dot, and then renamed.
  std::map<std::string, Buffer> control_files_;
  Semaphore replacing_{1};
};

}  // namespace farsolve
