#pragma once

#include <string>
#include <vector>

#include "farsolve/job.pb.h"
#include "store/store.hpp"

// What an upload's parts mean, and what has spoiled it, is in the job's record. But a new generation may take
// an upload over from a voter's older database, while its parts are still there. So before a sender is
// answered, a mark on the workers' disks says it too. Calls wait in a fiber, and throw Failure.
namespace farsolve::node {

class Mark {
 public:
  // The indices of their blocks.
  enum class Kind { aborted, contradicted, cut, rounding };

  static Mark aborted(const std::string& job_id, std::uint64_t upload);
  static Mark contradicted(const std::string& job_id, std::uint64_t upload);
  // The one by which all its slabs are made. A slab's name and bytes do not say so.
  static Mark cut(const std::string& job_id, std::uint64_t upload, const pb::Coding& coding);
  // See pb::Upload.
  static Mark rounding(const std::string& job_id, std::uint64_t upload, double rounding);

  const store::BlockId& block() const { return block_; }
  void put(store::Store& store) const;
  // Nearly every worker has a piece of each mark, so these two ask no other, and never wait.
  bool is_here(const store::Store& store) const;
  bool has_rival_here(const store::Store& store) const;

 private:
  Mark(const std::string& job_id, std::uint64_t upload, Kind kind, const pb::Upload& says = {});

  std::string job_id_;
  Buffer bytes_;
  store::BlockId block_;
};

struct Marks {
  bool aborted = false, contradicted = false;
  std::vector<store::BlockId> statements = {};  // of the other kinds
};
Marks find_marks(store::Store& store, const std::string& job_id, std::uint64_t upload);

// An upload with only the field that the statement sets.
pb::Upload read_statement(store::Store& store, const store::BlockId& statement);

}  // namespace farsolve::node
