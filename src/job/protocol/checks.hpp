#pragma once

#include "job/protocol/wire.hpp"

// What is checked before a message's numbers may select a tile, a part or a worker. All throw Failure.
// Those about slabs are in band_solver.cpp, and those about pieces in lu/dense/piece_checks.cpp.
namespace farsolve::job {

void check(const wire::Layout& layout);
void check(const wire::TileState& tile, const lu::Layout& layout);
void check(const wire::Prepare& plan);
void check(const wire::Prepared& prepared, const lu::Layout& layout);
void check(const wire::InputPass& request, const wire::Prepare& plan);
void check(const wire::PartRows& rows, const lu::Shard& shard);

}  // namespace farsolve::job
