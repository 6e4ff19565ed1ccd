#pragma once

#include "node/pieces/piece_parity.hpp"
#include "store/repair/stripe_census.hpp"

namespace farsolve::node {

// For a commit: has the pieces that only stripes may have handed to their homes. Returns how many such
// stripes there were, and must be repeated until that is none. Waits in a fiber, and throws Failure.
Index restore_stripes(Rpc& rpc, const Directory& directory, const UploadKey& upload);

// The repair of stripes. Each live worker looks after a shard of them. One that has lost its maker, or too
// many fragments, is read, and its pieces are handed over anew, as if by their sender.
class StripeMender {
 public:
  using HandOver = std::function<void(const UploadKey&, const std::vector<PieceRecord>&)>;

  StripeMender(Runtime& runtime, Rpc& rpc, const Directory& directory, StripeFragments& fragments,
               HandOver hand_over);

 private:
  using Found = store::StripeHealth;
  enum class Goal { restore, protect };

  void watch_workers();
  void mend_doubtful();
  // Returns how many stripes needed it. After the deadline it begins no more.
  Index mend(const pb::ListStripes& which, Goal goal, Instant deadline);
  std::map<std::uint64_t, Found> survey(const pb::ListStripes& which, const store::ClusterMap& cluster_map);
  void renew(const UploadKey& upload, std::uint64_t stripe, const Found& found);

  Rpc& rpc_;
  const Directory& directory_;
  StripeFragments& fragments_;
  const HandOver hand_over_;
  std::set<std::string> doubtful_;  // uploads
  Signal doubt_arose_;
  Semaphore renewals_;
  std::vector<Rpc::Registration> services_;
  Scope scope_;
};

}  // namespace farsolve::node
