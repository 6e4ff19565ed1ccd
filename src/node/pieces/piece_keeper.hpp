#pragma once

#include <set>

#include "core/directory.hpp"
#include "core/runtime/rpc.hpp"
#include "node/pieces/staged_pieces.hpp"

// Staged pieces lie outside the store, so its repair does not see them. This is theirs.
namespace farsolve::node {

// Succeeds only if all pieces that `leaver` holds are also on workers that stay. It copies those that are
// not, and goes on with that after this has failed. Waits in a fiber.
Status ask_to_hand_over_pieces(Rpc& rpc, const Member& leaver, const std::set<std::string>& leaving);

// Copies this worker's pieces to others: before it leaves, and after another worker has lost its own.
class PieceKeeper {
 public:
  // The uploads whose pieces are still needed. With the flag, only those that must outlive a fault. May wait.
  using Uploads = std::function<std::vector<UploadKey>(bool with_backups)>;

  PieceKeeper(Runtime& runtime, Rpc& rpc, const Directory& directory, StagedPieces& staged, Uploads uploads);

 private:
  struct Pass {
    std::set<std::string> leaving;
    bool drains = false;
    std::optional<Status> outcome;
    Instant ended_at;
  };

  Status hand_over(const std::set<std::string>& leaving);
  Status check_second_copies(std::uint64_t membership);
  // These throw Failure.
  void secure(const UploadKey& upload, const std::set<std::string>& leaving);
  void secure_part(const UploadKey& upload, Index part, const std::vector<Member>& holders,
                   std::vector<Member> line);

  Rpc& rpc_;
  const Directory& directory_;
  StagedPieces& staged_;
  const Uploads uploads_;
  std::shared_ptr<Pass> pass_;  // that is under way, or whose outcome nobody has heard
  Signal pass_ended_;
  std::optional<std::uint64_t> copies_seen_in_;  // the membership
  bool checks_copies_ = false;
  Semaphore copying_;
  Scope scope_;
  Rpc::Registration service_;
};

}  // namespace farsolve::node
