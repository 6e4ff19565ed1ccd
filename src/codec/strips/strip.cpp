#include "codec/strips/strip.hpp"

#include <cstring>

namespace farsolve::codec {
namespace {

template <Index kParts>
void gather(const double* row, const std::int32_t* places, Index count, double* out) {
  for (Index k = 0; k < count; ++k)
    std::memcpy(out + k * kParts, row + places[k] * kParts, kParts * sizeof(double));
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
    (parts_ == 1 ? gather<1> : gather<2>)(row.data(), &members_[cols_.start(cluster)], tile.shape.cols,
                                          tile[i]);
  }
}

}  // namespace farsolve::codec
