#pragma once

#include <deque>
#include <optional>

#include "client/rows/row_source.hpp"
#include "client/upload/fingerprint.hpp"
#include "codec/encoder.hpp"
#include "codec/slabs/slab.hpp"
#include "codec/strips/strip.hpp"

namespace farsolve::client {

// Makes the slabs of a matrix on all cores, from one reading of each line (journal/3710):
//
//   read a line → check that it is finite, add it to the sums, deal it to its cluster's tiles
//   a tile → its own sums, and its bytes → a slab, once it has all its tiles
//
// The sums of the lines are taken before any reordering, and those of the slabs after it. They must agree.
class SlabMaker {
 public:
  // See Lines.
  SlabMaker(codec::Cut cut, const std::string& job_id, bool by_columns);

  const codec::Cut& cut() const { return cut_; }

  // Its functions are called from several threads at once.
  struct Pass {
    std::vector<bool> to_code;  // for each slab. Of the others it finds only the sums that are not known
    std::function<codec::Effort(Index slab)> effort;
    // Its sum is known by then. The bytes are empty unless it was to be coded.
    std::function<void(Index slab, Buffer bytes)> on_slab;
    Bytes memory;  // for raw lines. One cluster is held even if it takes more
  };
  // Of the clusters that lie within these lines, which begin at `first_line` of the matrix.
  // The last slabs come only once all lines are known to have held still. So an upload that has a mixture of
  // two matrices also has a gap.
  void run(const RowSource& lines, const Pass& pass, Index first_line = 0);
  // It keeps that from one run to the next.
  void free_memory() { strips_.clear(); }

  // At most, beside the slabs that it has given out.
  static Bytes most_memory(const MatrixParts& matrix, bool by_columns, Bytes memory);
  static Bytes memory_of_threads();

  // Nobody may ask about a slab while it is being made.
  const std::optional<codec::Sum>& sum_of(Index slab) const { return sums_[slab]; }
  bool knows_all_sums() const;
  // These hold once it does.
  codec::Sum sum_of_lines() const;
  std::string fingerprint() const;

 private:
  class Pipeline;

  const codec::Cut cut_;
  const bool by_columns_;
  const std::string job_id_;
  const codec::Identity identity_;
  const Fingerprint fingerprint_;
  std::vector<codec::Terms> of_clusters_;  // of lines
  std::vector<std::optional<codec::Sum>> sums_;
  std::vector<Fingerprint::Sum> of_fingerprint_;  // each slab's share, known with its sum
  std::deque<codec::Strip> strips_;
};

}  // namespace farsolve::client
