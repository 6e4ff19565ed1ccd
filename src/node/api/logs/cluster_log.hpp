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
// entries. A worker that is about to leave hands its rings over to their *heirs*, two other workers for each.
// So does every worker when another may have lost its disk. Make it in a fiber.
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

  enum class Handover { done, under_way, failed };
  // Has that worker hand over what it has not yet, to others than those that are leaving. It goes on after
  // the timeout.
  Handover ask_to_hand_over(const Member& worker, const std::set<std::string>& leaving, Seconds timeout);

  const std::string& worker() const { return directory_.self().name; }

 private:
  void flush();
  void write(const std::string& ring, std::string lines);
  void keep_copy(const std::string& ring, const std::string& lines);
  void hold_back(const std::string& ring, const std::string& lines);
  void append(const std::string& ring, const std::string& lines);
  void send_copy(const std::string& ring, const std::string& lines);
  void copy_later(const std::string& ring, const std::string& lines);
  void send_copies_again();
  std::string read_own(const pb::ReadAudit& query);
  bool hand_over(const std::set<std::string>& leaving);
  bool hand_over_ring(const std::string& ring, std::vector<Member> heirs);
  std::string read_ring(const std::string& ring);
  std::string read_file(const std::string& file);
  bool bequeath(const std::string& ring, std::string_view text, const Member& heir);
  void inherit(const std::string& file, const std::string& lines);

  Rpc& rpc_;
  Disk& disk_;
  const Directory& directory_;
  std::vector<std::weak_ptr<std::function<Batch()>>> sources_;
  std::map<std::string, Bytes> sizes_;  // of the files
  Batch unwritten_;                     // what the disk has refused so far, up to a file's worth of each ring
  Batch uncopied_;                      // likewise, what no other site has taken so far
  bool has_news_ = false;
  Index copies_under_way_ = 0;
  Signal woken_;
  Semaphore flushing_{1};
  Semaphore files_{1};
  Semaphore handing_over_{1};
  struct {
    Instant began = Instant::min();
    std::set<std::string> leaving;
    bool done = false;
  } last_handover_;
  // What a ring held when an heir last took it, and which disk the heir had then.
  struct Bequest {
    std::uint64_t disk_mark = 0, checksum = 0;
    std::size_t size = 0;
    Instant shunned_until = Instant::min();  // after a refusal
  };
  std::map<std::pair<std::string, std::string>, Bequest> bequests_;  // by ring and heir
  std::vector<Rpc::Registration> services_;
  Scope scope_;
};

}  // namespace farsolve::node
