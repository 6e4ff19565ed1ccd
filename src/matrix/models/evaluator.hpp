#pragma once

#include <mutex>

#include "core/runtime/fiber.hpp"
#include "farsolve/job.pb.h"
#include "matrix/models/keyed_checksum.hpp"
#include "matrix/models/process.hpp"
#include "matrix/models/tile.hpp"

namespace farsolve::matrix {

// A computed matrix is what its program gives when it is asked for these tiles. Every pass asks for the same
// ones, since a vectorised kernel may round an entry differently in a block of another shape.
std::vector<Tile> tiles_of(Index n, Dtype dtype, Index part);

// The reason of a job whose program has given one worker two versions of a part.
std::string not_deterministic(Index n, Index part);

// One process of a model, which is started when it is needed, and again if the machine kills it. Calls block,
// come one at a time, and throw ModelFailure.
class Evaluator {
 public:
  // The launcher must outlive it. Without `n`, the first process says what n and the dtype are.
  Evaluator(const ModelLauncher& launcher, const pb::ComputedMatrix& model, Buffer file, Index n = 0,
            Dtype dtype = pb::FLOAT64);

  // A later process that takes more memory is ended, and that is not tried again.
  void hold_to(Bytes memory) { allowance_ = {memory, true}; }
  // `use` may run several times.
  void with_process(const std::function<void(ModelProcess&)>& use);
  void fill(Indices rows, Indices cols, std::span<double> out);
  // So many rows of b, which must have `columns`.
  Buffer rhs(Index first_row, Index rows, Index columns);
  // Returns their checksum.
  std::uint64_t evaluate(std::span<const Tile> tiles, const TileVisitor& visit = {});
  // The same of tiles that have their numbers. None if one is not finite.
  std::optional<std::uint64_t> checksum_of(std::span<const Tile> tiles) const;
  // With its last output.
  ModelFailure fault_of_program(const std::string& reason) const;
  // The next call starts another.
  void end_process();
  // From any thread. The call that is under way fails, and so do all later ones.
  void interrupt();
  bool is_interrupted() const { return is_interrupted_; }

 private:
  void start();

  const ModelLauncher& launcher_;
  const Buffer program_, data_;
  const double parameter_;
  const KeyedChecksum checksum_;
  const Buffer tile_;
  Index n_;
  Dtype dtype_;
  Allowance allowance_;
  std::mutex mutex_;  // for changes of these two
  std::atomic<bool> is_interrupted_ = false;
  std::unique_ptr<ModelProcess> process_;
};

// Runs `work` on a thread of the lane, and waits in a fiber. If that is cancelled, a program that hangs must
// not keep the thread until its limit, so the evaluator is interrupted unless `work` ends at once.
void offload_interruptibly(Lane lane, Evaluator& evaluator, const std::function<void(Evaluator&)>& work);

}  // namespace farsolve::matrix
