#pragma once

#include <memory>
#include <span>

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

// A model that has opened its data. Calls block, come one at a time, and throw ModelFailure.
class ModelProcess {
 public:
  virtual ~ModelProcess() = default;

  virtual Index n() const = 0;
  virtual Dtype dtype() const = 0;
  // x, y and z of each unknown. Empty if the model has none.
  virtual Buffer points() = 0;
  // Empty if the model has none.
  virtual Buffer rhs() = 0;
  // Row after row. A complex entry is two numbers.
  virtual void fill(std::span<const Index> rows, std::span<const Index> cols, std::span<double> out) = 0;
  // That all calls of fill() have taken.
  virtual Seconds time_in_fill() const = 0;
  virtual Bytes memory() const = 0;
  // A sentence that quotes what it has last printed, with a space before it. Empty if it has printed nothing.
  virtual std::string last_output() = 0;
};

class ModelLauncher {
 public:
  virtual ~ModelLauncher() = default;

  // Equal on machines that are expected to run a program alike. Zero if this one can run none.
  virtual std::uint64_t processor() const = 0;
  // Blocks, and throws ModelFailure.
  virtual std::unique_ptr<ModelProcess> start(const Buffer& program, const Buffer& data,
                                              double parameter) const = 0;
};

}  // namespace farsolve::matrix
