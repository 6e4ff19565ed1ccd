#pragma once

#include "store/collector.hpp"
#include "store/lookout.hpp"
#include "store/mender.hpp"

namespace farsolve::store {

// Finds the blocks that need repair, in the buckets that wardship.hpp gives this worker. Every worker runs
// one, since it may become a warden at any time.
class Warden {
 public:
  Warden(Runtime& runtime, Rpc& rpc, Peers& peers, Shelf& shelf, Mender& mender, AskRetention retention);

 private:
  struct Want {
    Instant since;
    std::optional<Instant> tried_at;
  };
  struct Ward {
    std::optional<Instant> due;
    pb::StoreProtection protection;
    std::map<BlockId, Want> wants;  // the blocks that need repair
  };

  void on_alert(const pb::StoreAlert& alert);
  bool has_settled(const Roster& roster) const;
  void patrol();
  void list_wards(const Roster& roster);
  void inspect(const std::string& bucket, Ward& ward);
  // Returns the blocks to repair now, and sets when the others will be due.
  static std::vector<BlockId> review(const Survey& found, Ward& ward);
  pb::StoreProtection summary(bool alone) const;

  Peers& peers_;
  Mender& mender_;
  AskRetention retention_;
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

// What the wardens last saw.
Protection ask_wardens(Peers& peers);

}  // namespace farsolve::store
