#pragma once

#include "store/repair/change_notifier.hpp"
#include "store/repair/protection_checker.hpp"
#include "store/repair/repairer.hpp"

namespace farsolve::store {

// Finds the blocks that need repair, in the buckets that bucket_shards.hpp gives this worker. Every worker
// runs one, since it may become a warden at any time.
class Warden {
 public:
  Warden(Runtime& runtime, Rpc& rpc, Peers& peers, Shelf& shelf, Mender& mender, AskRetention retention,
         Assessor::ReadBlob read_blob);

 private:
  struct Want {
    Instant since;
    std::optional<Instant> tried_at;
  };
  struct Ward {
    std::optional<Instant> due;
    std::map<BlockId, Want> wants;  // the blocks that need repair
  };

  void on_alert(const pb::StoreAlert& alert);
  bool has_settled(const Roster& roster) const;
  void patrol();
  void list_wards(const Roster& roster);
  void inspect(const std::string& bucket, Ward& ward);
  // Returns the blocks to repair now, and sets when the others will be due.
  static std::vector<BlockId> review(const Survey& found, Ward& ward, Purpose purpose);
  pb::StoreProtection protection(const pb::StoreAskProtection& ask);

  Peers& peers_;
  Mender& mender_;
  AskRetention retention_;
  Assessor assessor_;
  std::map<std::string, Ward> wards_;
  std::set<std::string> alerted_;
  std::optional<Instant> listed_at_;
  bool list_is_stale_ = true;
  bool listing_ = false;
  std::uint64_t membership_ = 0;  // its hash
  Instant changed_at_;            // the membership's latest change
  Instant unsettled_since_;       // its first change since the last patrol
  Lookout lookout_;
  std::vector<Rpc::Registration> services_;
  Scope scope_;
};

Protection ask_wardens(Peers& peers, const std::vector<pb::StoreRequired>& required);

}  // namespace farsolve::store
