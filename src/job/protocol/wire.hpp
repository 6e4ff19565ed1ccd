#pragma once

#include <span>
#include <vector>

#include "core/api/dtype.hpp"
#include "core/api/precision.hpp"
#include "core/repeated_field.hpp"
#include "farsolve/solve.pb.h"
#include "lu/dense/layout/placement.hpp"
#include "lu/dense/layout/tile.hpp"
#include "matrix/rows.hpp"
#include "numeric/scaling.hpp"
#include "store/store.hpp"

// Conversions between the engine's types and the messages. Decoding throws Failure.
namespace farsolve::job {

namespace wire = pb::solving;

wire::Layout encode(const lu::Layout& layout);
lu::Layout decode(const wire::Layout& layout);

wire::Growth encode(const lu::Growth& growth);
lu::Growth decode(const wire::Growth& growth);

// Of a matrix without flaws.
Buffer encode(const numeric::Scaling& scaling);
numeric::Scaling decode_scaling(std::string_view bytes, Index n);

// Only the holders and their sites.
lu::Placement decode_placement(const wire::Prepare& plan);

wire::StoredBlock encode(const store::Holding& holding);
wire::StoredBlock encode(const matrix::Part& part);
matrix::Part decode(const wire::StoredBlock& part);
std::vector<matrix::Part> decode(const google::protobuf::RepeatedPtrField<wire::StoredBlock>& parts);

wire::TileState state_of(const lu::Tile& tile, const lu::Shard& shard);
inline Index history_of(const wire::TileState& tile) { return tile.step() + tile.retired(); }

wire::Winners winners_between(const lu::PanelLog& log, Index first_step, Index end_step);
inline wire::Winners winners_since(const lu::PanelLog& log, Index step) {
  return winners_between(log, std::clamp<Index>(step, 0, log.steps()), log.steps());
}
// Appends the steps that the log lacks. The caller knows that both are of one history.
void extend(lu::PanelLog& log, const wire::Winners& winners, const lu::Layout& layout);

// Calls `body` with a value of the type of the attempt's tiles.
template <class Body>
auto with_scalar(const pb::Attempt& attempt, Body&& body) {
  const bool low = attempt.precision() == pb::FP32;
  if (attempt.dtype() == pb::COMPLEX128) return low ? body(std::complex<float>{}) : body(numeric::Complex{});
  return low ? body(float{}) : body(double{});
}

// Calls `body` with a value of the dtype.
template <class Body>
auto with_entry(Dtype dtype, Body&& body) {
  return dtype == pb::COMPLEX128 ? body(numeric::Complex{}) : body(double{});
}

inline Bytes scalar_bytes(const pb::Attempt& attempt) {
  return number_bytes(attempt.precision()) * numbers_per_entry(attempt.dtype());
}

}  // namespace farsolve::job
