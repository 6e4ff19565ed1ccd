#include "codec/strips/strip.hpp"

#include <bit>
#include <cstring>

#ifdef __x86_64__
#include <immintrin.h>
#endif

namespace farsolve::codec {
namespace {

// A strip is far larger than the caches. So its stores pass them by, and need not fetch what they overwrite.
#if defined(__x86_64__) && !defined(__SANITIZE_THREAD__)
void store_far(double* to, const double* from) {
  _mm_stream_si64(reinterpret_cast<long long*>(to), std::bit_cast<long long>(*from));
}
void store_far(double* aligned, const double* first, const double* second) {
  _mm_stream_pd(aligned, _mm_loadh_pd(_mm_load_sd(first), second));
}
void finish_far_stores() { _mm_sfence(); }
#else
void store_far(double* to, const double* from) { std::memcpy(to, from, sizeof(double)); }
void store_far(double* to, const double* first, const double* second) {
  store_far(to, first), store_far(to + 1, second);
}
void finish_far_stores() {}
#endif

void gather_real(const double* row, const std::int32_t* places, Index count, double* out) {
  Index k = reinterpret_cast<std::uintptr_t>(out) / sizeof(double) % 2;
  if (k > 0) store_far(out, row + places[0]);
#pragma GCC unroll 4
  for (; k + 2 <= count; k += 2) store_far(out + k, row + places[k], row + places[k + 1]);
  if (k < count) store_far(out + k, row + places[k]);
}

void gather_complex(const double* row, const std::int32_t* places, Index count, double* out) {
  for (Index k = 0; k < count; ++k) store_far(out + 2 * k, row + 2 * places[k], row + 2 * places[k] + 1);
}

}  // namespace

Strip::Strip(Index most_rows, const Order& cols, Dtype dtype)
    : cols_(cols),
      most_rows_(most_rows),
      parts_(numbers_per_entry(dtype)),
      members_(cols.members().begin(), cols.members().end()),
      numbers_(Buffer::allocate(most_rows * cols.size() * entry_bytes(dtype))),
      rows_(most_rows) {}

void Strip::set_rows(Index rows) {
  require(rows >= 1 && rows <= most_rows_, "the strip has room for so many rows");
  rows_ = rows;
}

Tile Strip::room_of(Index cluster) const {
  const Shape shape{rows_, std::ssize(cols_.cluster(cluster)), parts_};
  return {numbers_.as<double>().data() + rows_ * cols_.start(cluster) * parts_, shape, shape.row_numbers()};
}

void Strip::put_row(Index i, std::span<const double> row) {
  require(i >= 0 && i < rows_ && std::ssize(row) == cols_.size() * parts_, "it is a row of the strip");
  for (Index cluster = 0; cluster < cols_.clusters(); ++cluster) {
    const Tile tile = room_of(cluster);
    (parts_ == 1 ? gather_real : gather_complex)(row.data(), &members_[cols_.start(cluster)], tile.shape.cols,
                                                 tile[i]);
  }
  finish_far_stores();
}

}  // namespace farsolve::codec
