#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "control/jobs/job_table.hpp"
#include "control/membership/membership.hpp"
#include "store/store.hpp"

namespace farsolve::node {

// What the job table says must be in the store: the input of every acknowledged job that has not ended,
// every pinned matrix, the result of every job that has not been deleted, and the record of every job.
class RequiredData {
 public:
  // A voter looks at every record to find those that changed. Whoever asks again and again makes do with a
  // recent reading of a large table, and without a roll call of the disks.
  enum class Reading { fresh, recent };
  // Cached matrices need not exist, and repair comes to them last. But an all-clear must hold for them too.
  enum class Caches { counted, left_out };

  RequiredData(control::JobTable& table, const control::Membership& members, store::Store& store,
               const Settings& settings);

  // How safe it is. Not complete if the job table cannot be read. Waits in a fiber.
  store::Protection protection(Reading reading = Reading::fresh, Caches caches = Caches::counted);
  // The rest go by the table as protection() has last read it.
  // Up to so many of the jobs that need blocks which cannot be read. Waits in a fiber.
  std::set<std::string> jobs_with_gaps(std::size_t most);
  // Of the jobs that need more than a tombstone, those whose ids pass the test.
  std::vector<std::string> jobs(bool (*is_wanted)(const std::string& id)) const;

 private:
  struct Pin {
    double until_s = 0;
    std::vector<pb::StoreRequired> blocks;
  };

  void forget_lapsed_pins();
  void read_changes(Reading reading);
  std::vector<pb::StoreRequired> all_blocks(Caches caches);

  control::JobTable& table_;
  const control::Membership& members_;
  store::Store& store_;
  const Settings& settings_;
  std::uint64_t generation_ = 0;
  std::map<std::string, std::vector<pb::StoreRequired>> by_job_;
  std::map<std::string, Pin> pins_;    // by the job, which has ended
  std::map<std::string, Pin> caches_;  // likewise
  std::set<std::string> provisional_;  // and unfinished
  std::map<std::string, double>
      answered_;  // ended and unacknowledged, and until when their matrices may stay
  control::Revision complete_to_ = 0;
  Index table_size_ = 0;
  Instant recent_until_;
  Instant page_read_at_;
  Semaphore one_reader_{1};
};

}  // namespace farsolve::node
