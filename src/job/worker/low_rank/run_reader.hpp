#pragma once

#include <set>

#include "farsolve/compression.pb.h"
#include "job/protocol/low_rank_wire.hpp"
#include "job/worker/low_rank/coded_run_reader.hpp"

namespace farsolve::job::low_rank {

// Makes runs of stored rows for the strips' compressors. A part has rows of several strips, and must be read
// whole to be checked the first time. So all of its rows are sketched then, and kept until they are asked
// for.
class RunReader {
 public:
  // `rows` must outlive it.
  RunReader(const matrix::Rows& rows, Index threads, MemoryLedger& memory);

  // The analysis must be the same in every call, and outlive the reader. Throws Failure.
  Buffer read(const Analysis& analysis, const Accuracy& accuracy, const wire::ReadRuns& request);
  void drop_kept();

 private:
  struct Row {
    Index position;
    std::vector<Index> own_tiles = {};
    bool is_wanted = true;
    Buffer runs = {};
  };
  struct Kept {
    Order order;
    Buffer runs;
  };

  Buffer read_coded(const Analysis& analysis, const Accuracy& accuracy, const wire::ReadRuns& request);
  std::vector<Row> read_part(const Tiling& tiling, const RowPacker::Prepared& order,
                             const wire::ReadRuns::Part& part);

  const matrix::Rows& rows_;
  const Index threads_;
  MemoryLedger& memory_;
  std::set<Index> unread_;  // of this worker's own parts
  std::optional<RowPacker> packer_;
  std::vector<Index> position_of_;
  std::map<Index, Kept> kept_;  // by position
  MemoryAccount room_to_keep_{&memory_, Worth::handy, [this] { kept_.clear(), room_to_keep_.set_held(0); }};
  Semaphore preparing_{1}, reading_;
  // A slow reader has a long queue, of requests that others will answer first. These must not wait behind it.
  Semaphore reading_only_copies_;
  std::optional<CodedRunReader> coded_;
};

}  // namespace farsolve::job::low_rank
