#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "core/disk/disk.hpp"
#include "tests/world/timeline.hpp"

namespace farsolve::world {

// What is on a node's disk, across its processes. Nothing here waits, so tests can look and meddle.
class Drive {
 public:
  struct File {
    std::string bytes;
    Bytes synced_size = 0;
    bool name_synced = false;
    std::map<Bytes, std::string> synced_pages;  // by offset, of the pages overwritten since the last sync
  };
  struct Snapshot {
    std::map<std::string, File> files;
    std::set<std::string> folders;
  };

  // The calls of its processes that return I/O errors. What it holds stays.
  struct Errors {
    bool reads = false;
    bool writes = false;
    bool syncs = false;

    bool any() const { return reads || writes || syncs; }
  };

  explicit Drive(Timeline& timeline) : timeline_(timeline) {}

  Status write(const std::string& path, Bytes offset, const std::vector<Buffer>& pieces, Reuse reuse);
  Status sync(const std::string& path);
  Result<Buffer> read(const std::string& path, Bytes offset, Bytes size) const;
  Status rename(const std::string& from, const std::string& to);
  Status remove(const std::string& path);
  Result<std::vector<Disk::Entry>> list(const std::string& folder) const;
  Disk::Space space() const;

  // Drops all that is not synced or, if `torn`, a random choice of those pages and names.
  void lose_power(bool torn);
  void wipe() { contents_ = {}; }
  Snapshot snapshot() const { return contents_; }
  void roll_back(Snapshot snapshot) { contents_ = std::move(snapshot); }
  void set_capacity(Bytes capacity) { capacity_ = capacity; }
  void set_taken_by_others(Bytes size) { taken_by_others_ = size; }
  void set_errors(Errors errors) { errors_ = errors; }
  Errors errors() const { return errors_; }
  // All calls together move so much, or any amount if it is zero.
  void set_cap(double bytes_per_s) { cap_ = bytes_per_s; }
  Seconds delay_by_cap(Bytes size) {
    if (cap_ == 0) return {};
    free_at_ = std::max(free_at_, timeline_.now()) + Seconds(double(size) / cap_);
    return free_at_ - timeline_.now();
  }
  void flip_bit(const std::string& path, Index bit);
  // Returns the damaged file's path, or nothing if the folder holds no bytes.
  std::string flip_random_bit(const std::string& folder = "");

  // Memory that may be paged out here, while its process keeps it.
  void note_spill(const std::shared_ptr<Buffer>& area) { spills_.push_back(area); }
  std::vector<Buffer> spills() const;

  const std::map<std::string, File>& files() const { return contents_.files; }
  Bytes used() const;

 private:
  void make_folders_for(const std::string& path);

  Timeline& timeline_;
  Snapshot contents_;
  std::vector<std::weak_ptr<Buffer>> spills_;
  Bytes capacity_ = 32 * kGiB;
  Bytes taken_by_others_ = 0;
  Errors errors_;
  double cap_ = 0;
  Instant free_at_;
};

}  // namespace farsolve::world
