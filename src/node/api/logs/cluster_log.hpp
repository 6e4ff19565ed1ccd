#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "core/directory.hpp"
#include "core/disk/disk.hpp"
#include "core/runtime/rpc.hpp"
#include "farsolve/users.pb.h"

namespace farsolve::node {

// Keeps the entries of the audit log and of the jobs' logs, and reads them from all workers. An entry is a
// line of JSON with a time_s. Each worker writes its own to its disk, and to that of one worker at another
// site. They lie in rings of a fixed size, named for a user and a kind, so nobody can push out another's
// entries. Make it in a fiber.
class ClusterLog {
 public:
  // The kinds of ring for jobs. Every worker of a job has details to tell, so they get no second copy.
  static constexpr char kJobs[] = "+jobs", kDetails[] = "+jobs-details";
  static constexpr char kStrangers[] = "strangers";

  // By ring. Each entry has a newline in front, so that a torn one does not spoil the next.
  using Batch = std::map<std::string, std::string>;
  struct Extract {
    std::vector<std::string> entries;  // the oldest first
    std::set<std::string> silent_workers;
  };

  ClusterLog(Runtime& runtime, Rpc& rpc, Disk& disk, const Directory& directory);

  // While the result lives, `drain` is asked for new entries before each read, and soon after each wake().
  [[nodiscard]] std::shared_ptr<void> add_source(std::function<Batch()> drain);
  // Never waits. The sources' entries are on disk about half a second later.
  void wake();
  // Before a clean stop. Writes what is pending, and waits briefly for its copies.
  void settle();
  // Of the whole cluster. Waits in a fiber, but not for workers that are listed as down.
  Extract read(const pb::ReadAudit& query);

  const std::string& worker() const { return directory_.self().name; }

 private:
  void flush();
  void append(const std::string& ring, const std::string& lines);
  void send_copy(const std::string& ring, const std::string& lines);
  std::string read_own(const pb::ReadAudit& query);

  Rpc& rpc_;
  Disk& disk_;
  const Directory& directory_;
  std::vector<std::weak_ptr<std::function<Batch()>>> sources_;
  std::map<std::string, Bytes> sizes_;  // of the files
  bool has_news_ = false;
  Index copies_under_way_ = 0;
  Signal woken_;
  Semaphore flushing_{1};
  Semaphore files_{1};
  std::vector<Rpc::Registration> services_;
  Scope scope_;
};

}  // namespace farsolve::node
