#pragma once

#include <optional>

#include "client/upload/fingerprint.hpp"
#include "client/upload/lines.hpp"
#include "codec/encoder.hpp"
#include "codec/slabs/slab.hpp"

namespace farsolve::client {

// Makes the slabs of a matrix on all cores, from one reading of each line (journal/3710):
//
//   read a line → check that it is finite, add it to the sums, deal it to its cluster's tiles
//   a tile → its own sum, and its bytes → a slab, once it has all its tiles
//
// The sums of the lines are taken before any reordering, and those of the slabs after it. They must agree.
class SlabMaker {
 public:
  // The lines must outlive it.
  SlabMaker(const Lines& lines, codec::Cut cut, const std::string& job_id);

  const codec::Cut& cut() const { return cut_; }

  // Its functions are called from several threads at once.
  struct Pass {
    std::vector<bool> to_code;  // for each slab. Of the others it finds only the sums that are not known
    std::function<codec::Effort(Index slab)> effort;
    // Its sum is known by then. The bytes are empty unless it was to be coded.
    std::function<void(Index slab, Buffer bytes)> on_slab;
    Bytes memory;  // for raw lines. One cluster is held even if it takes more
  };
  // The last slabs come only once all lines are known to have held still. So an upload that has a mixture of
  // two matrices also has a gap.
  void run(const Pass& pass);

  // At most, beside the slabs that it has given out.
  static Bytes most_memory(const Lines& lines, Bytes memory);

  // Nobody may ask about a slab while it is being made.
  const std::optional<codec::Sum>& sum_of(Index slab) const { return sums_[slab]; }
  bool knows_all_sums() const;
  // These hold once it does.
  codec::Sum sum_of_lines() const;
  std::string fingerprint() const;

 private:
  class Pipeline;
  struct Share {
    codec::Terms terms;
    Fingerprint::Sum of_fingerprint = {};

    void add(const Share& more) { terms += more.terms, add_sum(of_fingerprint, more.of_fingerprint); }
  };

  const Lines& lines_;
  const codec::Cut cut_;
  const std::string job_id_;
  const codec::Identity identity_;
  const Fingerprint fingerprint_;
  std::vector<Share> of_clusters_;  // of lines
  std::vector<std::optional<codec::Sum>> sums_;
};

}  // namespace farsolve::client
