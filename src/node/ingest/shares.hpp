#pragma once

#include <map>

#include "core/api/share.hpp"
#include "core/directory.hpp"
#include "core/runtime/rpc.hpp"
#include "farsolve/assembly.pb.h"
#include "node/pieces/staged_pieces.hpp"
#include "store/store.hpp"

namespace farsolve::node {

// Holds a matrix to what its senders say that they have sent. Calls wait in a fiber, and throw Failure.
class Shares {
 public:
  // In the store.
  struct Matrix {
    std::string bucket;
    MatrixParts parts;
    const std::vector<Digest>& digests;
  };

  Shares(Rpc& rpc, const Directory& directory, store::Store& store);

  // Whether the matrix has the share's numbers. Fails with not_found if it takes a part that is gone to tell.
  bool has(const Matrix& matrix, const pb::Share& share);

  // A sender has sent this share, and stays. It says so every two seconds, to any worker. It returns after
  // `wait`, or when a roll call begins, for the sender to say it again.
  void hear(const UploadKey& upload, const pb::Share& share, Seconds wait = {});

  struct Heard {
    std::vector<pb::Share> shares;
    std::vector<Index> rows_without_sender;
  };
  // It takes a few seconds at most. Only a sender that is heard after the question counts, so one that was
  // killed a moment ago does not. Without `rows`, it asks for all.
  Heard call_roll(const UploadKey& upload, const std::vector<Index>& rows = {});
  // Fails with conflict if a sender has sent other numbers than these parts.
  void hold_to(const std::vector<pb::Share>& shares, const UploadKey& upload,
               const std::vector<Digest>& digests);

 private:
  struct RollCall {
    std::string upload;
    Instant asked_at;
    std::vector<pb::Share> heard = {};
    Bytes size = 0;  // of those
  };

  pb::Senders heard_since_asked(const pb::AskSenders& question);
  void forget_old_roll_calls();
  bool part_has_pieces(const pb::ComparePieces& question, const Buffer& headers);

  Rpc& rpc_;
  const Directory& directory_;
  store::Store& store_;
  std::map<std::uint64_t, RollCall> roll_calls_;
  Signal roll_called_;
  Semaphore reading_;
  std::vector<Rpc::Registration> services_;
};

}  // namespace farsolve::node
