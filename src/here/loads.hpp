#pragma once

#include "client/rows/rows_in_memory.hpp"
#include "farsolve/job.pb.h"
#include "numeric/verdict/answer.hpp"

namespace farsolve::here {

// All right-hand sides, and their x. For a real matrix, a complex one is two columns.
template <numeric::Entry E>
class Loads {
 public:
  Loads(const client::RowSource& b, const pb::Job& job);

  // By the job's last attempt, in batches that fit into a part of the memory. Returns the worst findings.
  numeric::Findings solve(numeric::RemoteSystem<E> system, const pb::Job& job, Bytes memory);
  // Once all are solved, in b's shape.
  client::RowsInMemory x(const pb::Job& job) const;

 private:
  numeric::Matrix<E> b_, x_;
};

}  // namespace farsolve::here
