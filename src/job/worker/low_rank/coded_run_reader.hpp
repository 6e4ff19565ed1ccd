#pragma once

#include <list>
#include <set>
#include <variant>

#include "core/runtime/memory_ledger.hpp"
#include "job/protocol/low_rank_wire.hpp"
#include "job/worker/low_rank/near_tiles.hpp"

namespace farsolve::job::low_rank {

// A row of which a compressor wants runs.
struct WantedRow {
  Index position;
  std::vector<Index> own_tiles = {};
  std::optional<Buffer> runs = {};
};

// Makes runs of a coded matrix's rows. A part has rows of many strips, and any one row costs the decoding of
// all. So the first decoding also sketches the rows of those that have not asked yet, and keeps the part's
// near tiles, from which later requests are answered at once. If those take too much memory, one decoding
// serves every compressor that is waiting, and waits a while for the others.
class CodedRunReader {
 public:
  // The rows and the analysis must outlive it. It is made in a fiber.
  CodedRunReader(const matrix::Rows& rows, const Analysis& analysis, const Accuracy& accuracy, Index threads,
                 MemoryLedger& memory);

  // Fills in the runs of some rows of the part, at least one, which lie in one strip. Throws Failure.
  void read(const matrix::Part& part, Order order, std::vector<WantedRow>& rows);
  void drop_kept();

 private:
  struct Request {
    bool is_done() const;

    Order order;
    std::vector<WantedRow> rows;
    std::optional<Error> failure = {};
  };
  using Requests = std::list<std::shared_ptr<Request>>;
  template <numeric::Entry E>
  struct HeldTile {
    Index first_col;
    NearTile<E> tile;
    numeric::Matrix<E> entries;
  };
  template <numeric::Entry E>
  using HeldTiles = std::vector<HeldTile<E>>;
  struct Queue {
    std::shared_ptr<const std::variant<HeldTiles<double>, HeldTiles<numeric::Complex>>> held;
    bool is_too_large = false;  // to be held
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
  Bytes room_for_tiles() const { return keeps_ ? room_to_hold_.room() / threads_ : 0; }
  void drop_sketches();
  void drop_tiles();
  void take_kept(Request& request);
  void keep(const Request& ahead);
  void serve(const matrix::Part& part);
  void await_company(Index part);
  std::shared_ptr<Request> rows_to_sketch_ahead(Index part);
  template <numeric::Entry E>
  void decode(const matrix::Part& part, const Requests& requests);
  template <numeric::Entry E>
  void scan(const matrix::Part& part, const NearTiles::Visit<E>& visit);

  const matrix::Rows& rows_;
  const Tiling& tiling_;
  const ColumnPlaces places_;
  const NearTiles near_;
  const std::vector<Index> position_of_;
  MemoryLedger& memory_;
  const Index threads_;
  std::map<Index, Queue> queues_;  // by part
  std::map<Index, Kept> kept_;     // by position
  MemoryAccount room_to_keep_, room_to_hold_;
  bool keeps_ = true;
  std::optional<Bytes> last_size_;  // of a part's near tiles
  Seconds last_decoding_{};
  Semaphore decoding_;
  Signal changed_;
  Scope scope_;
};

}  // namespace farsolve::job::low_rank
