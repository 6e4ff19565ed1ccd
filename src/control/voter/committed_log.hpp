#pragma once

#include <deque>
#include <string>

#include "core/disk/disk.hpp"
#include "core/runtime/fiber.hpp"
#include "farsolve/voter.pb.h"

namespace farsolve::control {

// The latest entries that etcd's log says are committed. They are read from its files, since etcd answers
// nothing until it has joined a quorum. Calls wait in a fiber.
class CommittedLog {
 public:
  // `folder` holds the files of the log.
  CommittedLog(Disk& disk, std::string folder) : disk_(disk), folder_(std::move(folder)) {}

  // Takes in what etcd has written since, up to the first record that is not whole. Throws Failure.
  void read_on();
  // Of those that it has read. Has index 0 if there are none.
  pb::CommittedEntry nearest_to(std::uint64_t index) const;
  pb::CommittedEntry last() const { return nearest_to(read_.commit); }
  // Whether no one history can have both that entry and this log's.
  bool contradicts(const pb::CommittedEntry& other) const;
  // For a log that may be a new one.
  void forget();

 private:
  struct Entry {
    std::uint64_t term, checksum;
  };

  void read_file(const Disk::Entry& file);
  bool take(std::string_view bytes);
  void take_entry(const pb::LogRecord::Entry& entry);
  const Entry* find(std::uint64_t index) const;

  Disk& disk_;
  const std::string folder_;
  Semaphore turn_{1};
  struct Progress {
    std::string file;
    Bytes offset = 0;
    std::uint32_t crc = 0;
    std::uint64_t first = 0, commit = 0;
    std::deque<Entry> entries;  // from the index `first` on, also those beyond `commit`
  } read_;
};

}  // namespace farsolve::control
