#pragma once

#include "store/collector.hpp"
#include "store/mender.hpp"

namespace farsolve::store {

// Finds the blocks that need repair. The first few live workers share the buckets between them, so
// the cost does not grow with the square of the cluster. They need not agree: repair only adds.
// Every worker runs one, since it must raise alerts and may become a warden at any time.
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

  void raise_alerts();
  // The buckets of which this worker has gained or lost pieces since the last call.
  std::set<std::string> take_changes();
  void on_alert(const pb::StoreAlert& alert);
  bool has_settled(const Roster& roster) const;
  void patrol();
  void list_wards(const Roster& roster);
  void inspect(const std::string& bucket, Ward& ward);
  // Returns the blocks to repair now, and sets when the others will be due.
  static std::vector<BlockId> review(const Survey& found, Ward& ward);
  pb::StoreProtection summary() const;

  Peers& peers_;
  Shelf& shelf_;
  Mender& mender_;
  AskRetention retention_;
  std::map<std::string, Ward> wards_;
  std::set<std::string> alerted_;
  std::map<std::string, Index> pieces_told_;
  std::optional<Instant> listed_at_;
  bool list_is_stale_ = true;
  bool listing_ = false;
  bool has_reported_start_ = false;
  std::uint64_t membership_ = 0;  // its hash
  Instant changed_at_;            // the membership
  Instant unsettled_since_;       // its first change since the last patrol
  std::vector<Rpc::Registration> services_;
  Scope scope_;
};

// What the wardens last saw.
Protection ask_wardens(Peers& peers);

// The buckets on any of `workers` that match the request.
struct Listing {
  std::set<std::string> buckets;
  std::set<std::string> answered;
};
Listing list_buckets(Peers& peers, const std::vector<Member>& workers, const pb::StoreList& request);

}  // namespace farsolve::store
