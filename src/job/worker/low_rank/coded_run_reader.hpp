#pragma once

#include <list>
#include <set>

#include "job/protocol/low_rank_wire.hpp"
#include "matrix/rows.hpp"
#include "numeric/low_rank/fine/tile_packer.hpp"

namespace farsolve::job::low_rank {

// A row of which a compressor wants runs.
struct WantedRow {
  Index position;
  std::vector<Index> own_tiles = {};
  std::optional<Buffer> runs = {};
};

// Makes runs of a coded matrix's rows. A part has rows of many strips, and any one row costs the decoding of
// all. So one decoding serves every compressor that is waiting: the first also sketches the rows of those
// that have not asked yet, and a later one waits a while for them.
class CodedRunReader {
 public:
  // The rows and the analysis must outlive it. It is made in a fiber.
  CodedRunReader(const matrix::Rows& rows, const Analysis& analysis, Index threads, Bytes memory);

  // Fills in the runs of some rows of the part, at least one, which lie in one strip. Throws Failure.
  void read(const matrix::Part& part, Order order, std::vector<WantedRow>& rows);
  void drop_kept() { kept_.clear(), kept_bytes_ = 0; }

 private:
  struct Request {
    bool is_done() const;

    Order order;
    std::vector<WantedRow> rows;
    std::optional<Error> failure = {};
  };
  using Requests = std::list<std::shared_ptr<Request>>;
  struct Queue {
    Requests waiting;
    std::set<Index>
        expected;  // strips that have asked for their first sketches, and not had their last round
    Instant last_asked;
    bool is_served = false, has_sketched_ahead = false;
  };
  struct Kept {
    Order order;
    Buffer runs;
  };

  Index strip_of(const Request& request) const { return tiling_.block_of(request.rows[0].position); }
  void take_kept(Request& request);
  void serve(const matrix::Part& part);
  void await_company(Index part);
  std::shared_ptr<Request> rows_to_sketch_ahead(Index part);
  template <numeric::Entry E>
  void decode(const matrix::Part& part, const Requests& requests);

  const matrix::Rows& rows_;
  const Tiling& tiling_;
  const ColumnPlaces places_;
  const std::vector<Index> position_of_;
  const Bytes most_kept_, most_packing_;
  std::map<Index, Queue> queues_;  // by part
  std::map<Index, Kept> kept_;     // by position
  Bytes kept_bytes_ = 0;
  Seconds last_decoding_{};
  Semaphore decoding_;
  Signal changed_;
  Scope scope_;
};

}  // namespace farsolve::job::low_rank
