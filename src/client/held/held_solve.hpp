#pragma once

#include "client/rows/array_view.hpp"
#include "client/upload/upload.hpp"
#include "core/api/held.hpp"

// Solves and products on the matrix of an earlier job. Calls throw Failure, and are safe to repeat.
namespace farsolve::client {

// What a client remembers of that job between two solves.
struct HeldMatrix {
  // From a job's status, or from document().
  static HeldMatrix of(const Json& document);
  Json document() const;

  std::string id;
  std::string input;  // its digest, which the service checks
  Index n;
  Dtype dtype;
  std::vector<Endpoint> hosts;  // that answer soonest. Only a hint
};

struct HeldAnswer {
  ArrayView view() const { return {x.as<double>().data(), dtype, rows, cols, cols, 1}; }

  Index rows, cols;
  Dtype dtype;
  Buffer x;  // row after row
  std::string warning = {};
  Json failed_job = {};  // if there is no x: the status that says why
};

// Returns once the cluster is as ready for a solve as it can be without a job. No Failure leaves it.
void get_ready(Failover& cluster, HeldMatrix& matrix);

// For the job that factors. Its host gets ready as soon as it is solved, while A is still being saved.
UploadObserver getting_ready(Failover& cluster, UploadObserver observer);

// If the held factors cannot answer, a load case does, which is deleted afterwards.
HeldAnswer solve_held(Failover& cluster, HeldMatrix& matrix, const RowSource& b, Trans trans);

// The answer's x is op(A)·X. If the workers have lost the factors, a load case first brings them back: a host
// serves only a matrix that has them.
HeldAnswer multiply_held(Failover& cluster, HeldMatrix& matrix, const RowSource& x, Trans trans);

}  // namespace farsolve::client
