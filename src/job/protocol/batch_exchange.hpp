#pragma once

#include <map>

#include "core/runtime/memory_ledger.hpp"
#include "farsolve/helpers.pb.h"
#include "job/protocol/batch.hpp"
#include "job/protocol/peers.hpp"
#include "job/protocol/services.hpp"

// The store has b and x row after row, and a helper needs columns. So that one worker need not send them all,
// others read the blocks of b and hand out columns, and later gather the blocks of x. The coordinator has its
// own copy of both, and checks by it what the helpers were given and what was stored.
namespace farsolve::job {

// A worker keeps at most this part of its memory of b, and as much of x.
inline constexpr Index kMemoryPerExchange = 32;

// The rows of x that reach into a block of the result.
struct RowSpan {
  Index first, end;
};
RowSpan rows_of_result_block(const pb::Job& job, Index block);

// A worker's side, for one epoch. Calls wait in a fiber, and throw Failure.
class BatchExchange {
 public:
  // The first two must outlive it.
  BatchExchange(const Services& services, Peers& peers, std::string job_id)
      : services_(services), peers_(peers), job_id_(std::move(job_id)) {}

  // As a helper. Its b is column after column.
  Buffer fetch_rhs(const wire::RefineBatch& request);
  // Returns whether there was room.
  bool keep(RhsRange rhs_range, Index n, Index columns, Buffer x);

  Buffer serve(const wire::GetRhsColumns& request);
  Buffer serve(const wire::GetSolvedRows& request) const;
  // Returns once the block is fully protected.
  Digest store(const wire::StoreResultBlock& request, const Buffer& given_rows);

 private:
  struct Block {
    Semaphore reading{1};
    Buffer bytes;
  };
  struct Solved {
    Index n, columns;
    Buffer x;
  };

  void drop_blocks();
  Bytes room() const { return services_.directory.self().memory / kMemoryPerExchange; }
  template <numeric::Entry E>
  Buffer gather(const wire::StoreResultBlock& request, RowSpan rows, const Buffer& given_rows);

  const Services& services_;
  Peers& peers_;
  const std::string job_id_;
  std::map<std::pair<Index, Digest>, Block> blocks_;  // of b
  std::map<Index, Solved> solved_;                    // by their first right-hand side
  MemoryAccount of_blocks_{&services_.memory, Worth::handy, [this] { drop_blocks(); }};
  MemoryAccount of_solved_{&services_.memory, Worth::needed};
};

}  // namespace farsolve::job
