#pragma once

#include "core/api/compact.hpp"
#include "core/runtime/rpc.hpp"
#include "farsolve/helpers.pb.h"
#include "job/protocol/wire.hpp"
#include "numeric/entry.hpp"

// Columns as they are sent. Unit loads are nearly all zeros, and rough factors give single precision.
namespace farsolve::job {

inline constexpr Index kMostPackedColumns = 64;

template <numeric::Entry E>
With<wire::Numbers> pack_columns(numeric::View<const E> columns) {
  With<wire::Numbers> packed;
  offload(Lane::io, [&] {
    const Buffer plain = numeric::Matrix<E>::copy_of(columns).buffer();
    const std::optional<Buffer> narrow = compact(plain.view());
    packed.message.set_are_compact(narrow.has_value());
    packed.payload = narrow.value_or(plain);
  });
  return packed;
}

// Throws Failure unless they have this shape.
template <numeric::Entry E>
numeric::Matrix<E> unpack_columns(const With<wire::Numbers>& packed, Index rows, Index cols) {
  Buffer bytes = packed.payload;
  if (packed.message.are_compact())
    offload(Lane::io, [&] { bytes = expand(bytes.view(), rows * cols * Bytes(sizeof(E))).value(); });
  return {bytes, rows, cols};
}

}  // namespace farsolve::job
