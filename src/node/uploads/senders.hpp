#pragma once

#include <map>

#include "core/directory.hpp"
#include "core/runtime/rpc.hpp"
#include "farsolve/assembly.pb.h"

namespace farsolve::node {

// Finds out which rows of an upload have a sender that is still there. Rows without one may have been left by
// an earlier upload under the same id. Only a sender that is heard after the question counts, so one that was
// killed a moment ago does not.
class Senders {
 public:
  Senders(Rpc& rpc, const Directory& directory);

  // A sender has sent these rows, and stays. It says so every two seconds, to any worker.
  void hear(const std::string& job_id, const pb::RowRanges& rows);
  // Waits in a fiber for a few seconds at most.
  std::vector<Index> rows_without_sender(const std::string& job_id, Index n);

 private:
  struct RollCall {
    std::string job_id;
    std::vector<bool> heard;  // by row
    Instant asked_at;
  };

  pb::RowRanges heard_since_asked(const pb::AskSenders& question);
  void forget_old_roll_calls();

  Rpc& rpc_;
  const Directory& directory_;
  std::map<std::uint64_t, RollCall> roll_calls_;
  Rpc::Registration service_;
};

}  // namespace farsolve::node
