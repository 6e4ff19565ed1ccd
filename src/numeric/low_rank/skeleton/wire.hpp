#pragma once

#include "farsolve/skeleton.pb.h"
#include "numeric/low_rank/compression/packing.hpp"
#include "numeric/low_rank/skeleton/level.hpp"

// Parts and skeletons in messages. Whatever reads one throws Failure unless it fits the level.
namespace farsolve::numeric::low_rank::skeleton {

void write(const Survivors& survivors, pb::SkeletonPart& message);
Survivors read_survivors(const Level& level, const pb::SkeletonPart& message);

// What goes with a task's packed tiles.
struct Note {
  Survivors survivors;
  std::vector<Part> parts;  // by ascending group, of the task's own or of its neighbours
  Index receiver = 0;

  std::string encode() const;
  static Note decode(const Level& level, const std::string& bytes);
};

void check_shape(const PackedTiles& tiles, Index i, Index rows, Index cols);

}  // namespace farsolve::numeric::low_rank::skeleton
