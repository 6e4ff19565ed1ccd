#pragma once

#include <string>

#include "core/disk/disk.hpp"
#include "farsolve/voter.pb.h"

namespace farsolve::control {

// etcd takes zeros in its log for the end, so a log that has lost its tail looks whole. This remembers,
// beside etcd's folder, a record near the end that was on disk. Calls wait in a fiber and throw Failure.
class LogMark {
 public:
  // `folder` holds the files of the log.
  LogMark(Disk& disk, std::string folder);

  // Whether there is a log, and it still has that record.
  bool log_is_whole();
  // Moves on to the end of the log, which etcd may be writing.
  void advance();
  // Changes whenever advance() finds more.
  std::string position() const { return mark_.SerializeAsString(); }
  // For a new log.
  void forget();

 private:
  std::vector<Disk::Entry> files();

  Disk& disk_;
  const std::string folder_;
  pb::LogMark mark_;
};

}  // namespace farsolve::control
