#pragma once

#include <map>

#include "node/jobs/merge.hpp"
#include "node/jobs/restoration.hpp"

namespace farsolve::node {

// For a founding, within its own generation. Waits in a fiber, and throws Failure.
StoredRecord write_record(store::Store& store, const control::Inheritance& inheritance, const pb::Job& job,
                          Index index);

std::vector<store::BlockId> blocks_of(const pb::Blob& blob);

// What `recover --import` makes of the records that no root lists. The rules of merge.hpp hold, and a rival
// for an id is reported. It gives nobody access, and ends the shares that those records have ended.
//
// What it writes counts only if the founding succeeds. Calls wait in a fiber, and throw Failure.
class Import {
 public:
  Import(store::Store& store, const control::Inheritance& inheritance, const control::Names& reused_names,
         const std::map<std::string, pb::Job>& table, Restoration& outcome)
      : store_(store),
        inheritance_(inheritance),
        reused_names_(reused_names),
        table_(table),
        outcome_(outcome) {}

  // Of one id. Adds to the records that count.
  void admit(std::vector<StoredRecord> unheard, const pb::Job* listed, std::vector<StoredRecord>& counted);
  // Once every id has been read. Returns the records of the new ids.
  std::vector<StoredRecord> set_rivals_aside();
  void doubt_lost_matrices();

 private:
  std::optional<pb::Job> admit_jobs(std::span<StoredRecord> unheard, const pb::Job* listed,
                                    std::vector<StoredRecord>& counted);
  void admit_shares(std::span<const StoredRecord> unheard, const pb::Job& job,
                    std::vector<StoredRecord>& counted);
  void admit_kept_matrix(std::span<StoredRecord> unheard, const pb::Job& job,
                         std::vector<StoredRecord>& counted);
  bool is_void(const pb::Job& job, std::span<const StoredRecord> unheard, const std::optional<pb::Job>& own);
  bool is_readable(const pb::Blob& blob);
  std::optional<pb::Job> copy_of(const pb::Job& rival);
  bool copy_to(const std::string& bucket, const pb::Blob& blob);
  bool is_taken(const std::string& id);

  store::Store& store_;
  const control::Inheritance& inheritance_;
  const control::Names& reused_names_;
  const std::map<std::string, pb::Job>& table_;
  Restoration& outcome_;
  std::vector<Conflict> conflicts_;
};

}  // namespace farsolve::node
