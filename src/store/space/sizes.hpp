#pragma once

#include "core/units.hpp"
#include "farsolve/job.pb.h"

// A matrix has two sizes, and neither converts to the other by itself.
namespace farsolve::store {

template <class Kind>
struct SizeOf {
  constexpr SizeOf() = default;
  constexpr explicit SizeOf(Bytes count) : bytes(count) {}

  auto operator<=>(const SizeOf&) const = default;
  SizeOf& operator+=(SizeOf other) { return bytes += other.bytes, *this; }
  friend SizeOf operator+(SizeOf left, SizeOf right) { return left += right; }
  friend SizeOf operator/(SizeOf size, Index parts) { return SizeOf(size.bytes / parts); }

  Bytes bytes = 0;
};

// Of all its entries, as numbers. Its order, its memory, its tiles and its quota follow from this one.
using DenseBytes = SizeOf<struct Dense>;
// Of one copy on disk. Nothing but disk room follows from it.
using StoredBytes = SizeOf<struct Stored>;

// The one way from the first to the second. `coded_size` is zero for a raw matrix, or while nothing is known.
constexpr StoredBytes matrix_on_disk(DenseBytes size, Bytes coded_size = 0) {
  return StoredBytes(0 < coded_size && coded_size < size.bytes ? coded_size : size.bytes);
}

// Of the claim's own matrix, and so zero if it shares another job's.
inline DenseBytes dense_size(const pb::Claim& claim) { return DenseBytes(claim.matrix_size()); }
inline StoredBytes stored_size(const pb::Claim& claim) {
  return matrix_on_disk(dense_size(claim), claim.coded_size());
}
// Of the other job's.
inline StoredBytes shared_size(const pb::Claim& claim) {
  return matrix_on_disk(DenseBytes(claim.shared_size()), claim.shared_coded_size());
}

}  // namespace farsolve::store
