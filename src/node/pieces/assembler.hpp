#pragma once

#include <map>
#include <set>

#include "control/jobs/job_table.hpp"
#include "core/directory.hpp"
#include "core/runtime/rpc.hpp"
#include "farsolve/assembly.pb.h"
#include "node/pieces/digest_queue.hpp"
#include "node/pieces/piece_keeper.hpp"
#include "node/pieces/staged_pieces.hpp"
#include "store/store.hpp"

namespace farsolve::node {

class PieceParity;
class StripeMender;

// A call that may take long, but ends soon after the worker is found to be down.
template <class Reply, class Request>
Result<With<Reply>> call_while_live(Rpc& rpc, const Directory& directory, const std::string& worker,
                                    const Request& request, Seconds timeout, Buffer payload = {}) {
  const auto address = [&] {
    for (const Member& member : directory.workers()) {
      if (member.name == worker && member.live) return member.address;
    }
    throw Failure(error(Code::unavailable, "worker {} is down", worker));
  };
  With<Reply> reply;
  const Status outcome = race({[&] { reply = rpc.call<Reply>(address(), request, timeout, payload).value(); },
                               [&] {
                                 for (;;) sleep_for(Seconds(0.5)), address();
                               }});
  if (!outcome) return outcome.error();
  return reply;
}

// One worker's share in making parts of pieces. A piece waits on the disk of its part's home, and on that of
// a backup and in a stripe unless its sender stays. The home stores the part as soon as it has all of it.
// Calls wait in a fiber, and throw Failure.
class Assembler {
 public:
  // Puts a part into the store, as if a client had sent it.
  using StorePart = std::function<void(const UploadKey&, Index part, const Digest&, const Buffer&,
                                       std::optional<std::uint64_t> checksum)>;

  Assembler(Runtime& runtime, Rpc& rpc, Disk& disk, const Directory& directory, control::JobTable& table,
            store::Store& store, DigestQueue& digests, StorePart store_part);
  ~Assembler();

  // Returns once each record outlives a site and any minority of the workers, or is on one disk if the parts
  // will have one copy. The records are intact.
  void distribute(const UploadKey& upload, const std::vector<PieceRecord>& records,
                  store::Redundancy of_parts);
  // Whether this worker knows that distribute() would add nothing for that piece.
  bool knows(const UploadKey& upload, const PieceRecord& header, store::Redundancy of_parts);
  // See PieceParity.
  [[nodiscard]] std::shared_ptr<void> note_storing(const UploadKey& upload, Index part);
  // Whether this home has taken a piece of the part from a sender that may leave.
  bool has_backed_up(const UploadKey& upload, Index part) const;

 private:
  // What the home remembers of a part beside its pieces.
  struct Progress {
    enum { waiting, assembling, assembling_and_more_came, conflicting } state = waiting;
    std::set<std::string> backups;
  };
  using Parts = std::map<Index, Progress>;

  void place(const UploadKey& upload, const std::vector<PieceRecord>& records, std::vector<Member> line);
  void place_once(const UploadKey& upload, const std::vector<PieceRecord>& records,
                  const std::vector<Member>& line);
  Status hold_at(const std::string& worker, const pb::HoldPieces& request,
                 const std::vector<PieceRecord>& records);
  using Handle = std::function<void(const std::vector<PieceRecord>&, bool is_short)>;
  void in_groups(const UploadKey& upload, const std::vector<PieceRecord>& records, const Handle& handle);
  void stage(const UploadKey& upload, const std::vector<PieceRecord>& records, Reuse reuse);
  void store_if_other_version(const UploadKey& upload, Index part, const std::vector<PieceRecord>& records);
  void hold(const pb::HoldPieces& request, const std::vector<PieceRecord>& records);
  void assemble_in_background(const UploadKey& upload, Index part);
  pb::PartAssembled assemble(const pb::AssemblePart& request);
  void release(const UploadKey& upload, const std::vector<PieceRecord>& headers,
               const std::set<std::string>& holders);
  Index busy_parts(const std::string& upload) const;
  pb::Leftovers leftovers(const UploadKey& upload);
  pb::Arrivals arrivals(const UploadKey& upload);
  void serve();
  void collect();
  void collect(const UploadKey& upload);
  std::vector<UploadKey> needed_uploads(bool with_backups);

  Rpc& rpc_;
  Disk& disk_;
  const Directory& directory_;
  control::JobTable& table_;
  store::Store& store_;
  DigestQueue& digests_;
  const StorePart store_part_;
  StagedPieces staged_;
  const std::unique_ptr<PieceParity> parity_;
  std::map<std::string, Parts> progress_;  // by upload
  Semaphore memory_;                       // for the parts that are being assembled
  Semaphore fetch_memory_;
  Signal changed_;
  PieceKeeper keeper_;
  std::vector<Rpc::Registration> services_;
  Scope scope_;
  const std::unique_ptr<StripeMender> mender_;
};

}  // namespace farsolve::node
