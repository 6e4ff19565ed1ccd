#pragma once

#include <functional>

#include "farsolve/job.pb.h"
#include "matrix/models/keyed_checksum.hpp"
#include "matrix/models/process.hpp"
#include "matrix/models/tile.hpp"

namespace farsolve::matrix {

// A computed matrix is what its program gives when it is asked for these tiles. Every pass asks for the same
// ones, since a vectorised kernel may round an entry differently in a block of another shape.
std::vector<Tile> tiles_of(Index n, Dtype dtype, Index part);

// One process of a model, which is started when it is needed, and again if the machine kills it. Calls block,
// come one at a time, and throw ModelFailure. No entry that they give is NaN or infinite.
class Evaluator {
 public:
  // The launcher must outlive it. Without `n`, the first process says what n and the dtype are.
  Evaluator(const ModelLauncher& launcher, const pb::ComputedMatrix& model, Buffer file, Index n = 0,
            Dtype dtype = pb::FLOAT64);

  ModelProcess& process();
  void stop() { process_.reset(); }
  void fill(std::span<const Index> rows, std::span<const Index> cols, std::span<double> out);
  // Returns their checksum.
  std::uint64_t evaluate(std::span<const Tile> tiles, const TileVisitor& visit = {});
  // The same of tiles that have their numbers. None if one is not finite.
  std::optional<std::uint64_t> checksum_of(std::span<const Tile> tiles) const;
  // `deed` goes on from "The model's program".
  ModelFailure fault_of_program(std::string_view deed);
  ModelFailure other_bits(const Tile& tile);

 private:
  void start();
  void fill_unchecked(std::span<const Index> rows, std::span<const Index> cols, std::span<double> out);
  void check_finite(std::span<const Index> rows, std::span<const Index> cols, std::span<const double> out);

  const ModelLauncher& launcher_;
  const Buffer program_, data_;
  const double parameter_;
  const KeyedChecksum checksum_;
  Index n_;
  Dtype dtype_;
  std::unique_ptr<ModelProcess> process_;
  Buffer tile_;
};

}  // namespace farsolve::matrix
