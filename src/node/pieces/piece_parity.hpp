#pragma once

#include <set>

#include "core/directory.hpp"
#include "node/pieces/pieces_after_growth.hpp"
#include "node/pieces/stripe_fragments.hpp"
#include "store/coding/cluster_map.hpp"

// A piece that waits for the rest of its part is as safe as the part will be, since its sender may have left.
// Its home joins the records that arrive together into a stripe, and every worker keeps a fragment of that.
//
// Invariants:
//  1. A piece is confirmed only once it is in a stored part, or in a stripe whose fragments alone outlive a
//     site or any minority of the workers. Where a minority is one worker, its two copies do.
//  2. A stripe is dropped only once each of its pieces is in a stored part or a later stripe, or with its
//  upload.
namespace farsolve::node {

// Another home would fare no better.
inline constexpr char kNoRoomForParity[] = "too few workers have room for the parity of more pieces";

bool needs_stripes(const store::ClusterMap& cluster_map);

// Has every live worker drop its fragment. One that does not hear of it keeps that until the upload ends.
void drop_stripe(Rpc& rpc, const Directory& directory, const std::string& upload, std::uint64_t stripe);

// What the fragments of large stripes take, as a multiple of their pieces.
double parity_per_piece(const store::ClusterMap& cluster_map);

// Makes the stripes of the pieces whose home this worker is, and keeps its fragments of everybody's. Calls
// wait in a fiber, and throw Failure.
class PieceParity {
 public:
  PieceParity(Runtime& runtime, Rpc& rpc, Disk& disk, const Directory& directory, StagedPieces& staged);

  // Invariant 1, for records that are staged here. A stripe's room comes back only with the last of its
  // pieces, so if the disk is short, fewer calls share one.
  void protect(const UploadKey& upload, std::vector<PieceRecord> records, bool is_short);
  bool lacks_parity(const UploadKey& upload, const PieceRecord& header);
  // All its pieces are in stored parts. Never waits.
  void note_spent(const UploadKey& upload, std::uint64_t stripe);
  StripeFragments& fragments() { return fragments_; }
  PiecesAfterGrowth& after_growth() { return after_growth_; }
  // For as long as the result lives, the part is not confirmed, and so may lack its parity.
  std::shared_ptr<void> note_storing(const UploadKey& upload, Index part);

 private:
  struct Stripe {
    std::vector<PieceRecord> records;
    Bytes size = 0;
    std::optional<Status> outcome;
    Signal sent;
  };

  std::shared_ptr<Stripe> stripe_for(const UploadKey& upload, Bytes size, bool is_short);
  void spread(const UploadKey& upload, const std::vector<PieceRecord>& records);
  // Returns why each of those that did not take their fragments failed, by name.
  std::map<std::string, Error> send_fragments(const pb::StripeFragment& stripe, const Buffer& bytes,
                                              const std::vector<const Member*>& holders);
  pb::Stripes list(const pb::ListStripes& request);

  Rpc& rpc_;
  const Directory& directory_;
  StagedPieces& staged_;
  StripeFragments fragments_;
  std::map<std::string, std::shared_ptr<Stripe>> gathering_;  // by upload: one that waits for its turn
  std::set<std::uint64_t> underway_;
  std::multimap<std::string, Index> parts_underway_;  // by upload
  PiecesAfterGrowth after_growth_;
  Semaphore turns_, memory_;
  std::vector<Rpc::Registration> services_;
  Scope scope_;
};

}  // namespace farsolve::node
