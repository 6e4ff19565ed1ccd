#pragma once

#include "job/protocol/peers.hpp"
#include "job/protocol/services.hpp"
#include "job/worker/low_rank/factors.hpp"
#include "job/worker/low_rank/model_compressor.hpp"
#include "job/worker/low_rank/run_reader.hpp"

namespace farsolve::job::low_rank {

// A worker's part in compressing A. It reads runs of its own parts for the others, compresses its own strips,
// copies its twins', and serves their tiles. Requests may come before those that they depend on, and then
// wait.
class Compressor {
 public:
  Compressor(const Services& services, Peers& peers, Epoch epoch, const matrix::Rows& rows, Factors& factors);

  // Unless the worker has an analysis.
  void adopt(const Buffer& encoded_analysis);
  void await_analysis();
  // What it has begun, and has not been asked for in this epoch.
  void drop_unwanted();
  ModelCompressor& model() { return model_; }
  Buffer read(const wire::ReadRuns& request);
  wire::MadeStrip make(const wire::MakeStrip& request);
  With<wire::MadeStrip> copy(const wire::CopyStrip& request);
  Buffer tiles(const wire::GetStripTiles& request);
  // For the checkpoint.
  Buffer pack(Index strip);
  Buffer fine_tiles(const wire::GetFineTiles& request);

 private:
  // What a strip is compressed for. The job can do without its fine tiles.
  enum class Purpose { rough, rough_if_it_compresses, fine };
  struct Task {
    wire::PlacedParts parts;
    pb::Blob saved;
    bool failed = false;
    std::optional<WorkerId> maker;
    std::vector<wire::MadeStrip::Round> rounds;
    Semaphore compressing{1};
  };

  void copy_from(WorkerId twin, Index strip);
  void restore(Index strip);
  // Returns the foreseen entries if it gives up.
  template <numeric::Entry E>
  std::optional<Index> compress(Index strip, Purpose purpose);
  std::optional<Index> compress(Index strip, Purpose purpose);
  std::optional<Index> compress_from_model(Index strip, Purpose purpose);
  void claim_room(Bytes more, Index strip, Purpose purpose);
  template <numeric::Entry E>
  void run_round(Index strip, Gathering& gathering, StripCompressor<E>& compressor);
  void keep(Index strip, Strip made);
  const std::vector<PackedTiles>& await_strip(Index strip);

  const Services& services_;
  Peers& peers_;
  const Epoch epoch_;
  const matrix::Rows& rows_;
  Factors& factors_;
  RunReader reader_;
  ModelCompressor model_;
  std::map<Index, Task> tasks_;  // by strip
  Semaphore memory_, strips_;
  Semaphore working_{1};  // so that one strip's next round begins while another is worked on
  Signal changed_;
};

}  // namespace farsolve::job::low_rank
