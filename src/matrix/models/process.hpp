#pragma once

#include <atomic>
#include <memory>
#include <span>
#include <vector>

#include "core/api/dtype.hpp"
#include "core/buffer.hpp"
#include "farsolve/model.pb.h"

// The seam for running a user's model: in a sandbox, or in the simulation.
namespace farsolve::matrix {

// To code that does not know of models, it is a worker that cannot do its share.
struct ModelFailure : Failure {
  ModelFailure(pb::ModelFault::Blame blame, const std::string& reason)
      : Failure({Code::unavailable, reason}) {
    fault.set_blame(blame);
    fault.set_reason(reason);
  }

  pb::ModelFault fault;
};

struct Description {
  Index n = 0;
  Dtype dtype = pb::FLOAT64;  // of A and b
  bool has_points = false;
  Index rhs_count = 0;  // zero if it computes no b
};

using Indices = std::span<const Index>;

// A model that has opened its data. Calls block, come one at a time, and throw ModelFailure. They are those
// of sandbox::ModelProcess, which says what each does.
class ModelProcess {
 public:
  virtual ~ModelProcess() = default;

  virtual Description description() const = 0;
  virtual std::vector<double> points() = 0;
  virtual void rhs(Indices rows, std::span<double> out) = 0;
  virtual void fill(Indices rows, Indices cols, std::span<double> out) = 0;
  virtual std::span<const double> peek(Indices rows, Indices cols) = 0;
  virtual void stop() = 0;
  virtual Seconds cpu_time() const = 0;
  virtual Bytes memory() const = 0;
  virtual std::string output() const = 0;
};

// The memory that has been counted for one process, beside its data.
struct Allowance {
  Bytes bytes = 0;
  bool is_enforced = false;  // it is ended as soon as it takes more
};

class ModelLauncher {
 public:
  virtual ~ModelLauncher() = default;

  // Equal on machines that are expected to run a program alike, and never zero.
  virtual std::uint64_t processor() const = 0;
  // No process gets more, beside its data.
  virtual Bytes memory_limit() const = 0;
  // Blocks, and throws ModelFailure: soon, once `is_stopped` is set. That must outlive the process.
  virtual std::unique_ptr<ModelProcess> start(const Buffer& program, const Buffer& data, double parameter,
                                              Allowance allowance,
                                              const std::atomic<bool>& is_stopped) const = 0;
};

}  // namespace farsolve::matrix
