#pragma once

#include <atomic>
#include <deque>
#include <filesystem>
#include <map>
#include <memory>
#include <mutex>

#include "core/disk/posix_file.hpp"

namespace farsolve {

// What a FolderDisk remembers of its files: the room they take, how their syncs went, and their sets.
// Thread-safe.
class DiskAccounting {
 public:
  using Path = std::filesystem::path;

  struct Syncs {
    // The kernel reports a failed write-back once and then calls the pages clean. So a file's syncs take
    // turns, and its first failure is kept.
    std::mutex turn;
    std::optional<Error> failure;
    std::atomic<bool> name_is_durable = false;
  };

  // Counts what is already under `root`. A quota of 0 is none.
  DiskAccounting(const Path& root, Bytes quota);

  Bytes quota() const { return quota_; }
  Bytes used() const;
  // These two throw Failure with no_space.
  void grow(const Path& file, Bytes size);
  void reserve(Bytes size);
  void release(Bytes size);

  void move(const Path& from, const Path& to);
  void forget(const Path& file_or_folder);
  std::shared_ptr<Syncs> syncs(const Path& file);

  void add_to_set(const Path& file, const std::string& set);
  bool is_in_a_set(const Path& file) const;
  std::vector<Path> set_of(const Path& file) const;

  // Keeps a file open until its sync: the kernel may forget a write-back error of a file that nobody holds.
  void hold(const Path& file, std::shared_ptr<PosixFile> open);
  void let_go(const Path& file_or_folder);

 private:
  struct Record {
    Bytes size = 0;
    std::shared_ptr<Syncs> syncs = std::make_shared<Syncs>();
    std::string set = {};
  };

  void charge(Bytes size);

  const Bytes quota_;
  mutable std::mutex mutex_;
  Bytes used_ = 0;
  std::map<std::string, Record> records_;
  std::deque<std::pair<std::string, std::shared_ptr<PosixFile>>> held_;  // oldest first
};

}  // namespace farsolve
