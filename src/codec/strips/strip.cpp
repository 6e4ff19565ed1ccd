#include "codec/strips/strip.hpp"

#include <algorithm>

namespace farsolve::codec {

void Strip::reshape(StripShape shape) {
  require(shape.rows >= 1 && shape.rows <= kLargestCluster, "a strip is one cluster of rows");
  shape_ = shape;
  const Bytes size = shape.rows * shape.cols->size() * entry_bytes(shape.dtype);
  if (size <= numbers_.size()) return;
  numbers_ = {};
  numbers_ = Buffer::allocate(size);
}

Tile Strip::room_of(Index k) const {
  const Shape shape = shape_.of_tile(k);
  return {numbers_.as<double>().data() + shape.rows * shape_.cols->start(k) * shape.parts, shape,
          shape.row_numbers()};
}

// Calls move(the number in its tile, its place in the user's row).
void Strip::for_each_number(Index i, Index row_numbers, const auto& move) const {
  const Index parts = numbers_per_entry(shape_.dtype);
  require(i >= 0 && i < shape_.rows && row_numbers == shape_.cols->size() * parts,
          "it is a row of the strip");
  for (Index k = 0; k < shape_.tiles(); ++k) {
    double* number = room_of(k)[i];
    if (parts == 1) {
      for (const Index j : shape_.cols->cluster(k)) move(*number++, j);
    } else {
      for (const Index j : shape_.cols->cluster(k)) move(*number++, 2 * j), move(*number++, 2 * j + 1);
    }
  }
}

void Strip::put_row(Index i, std::span<const double> row) {
  for_each_number(i, std::ssize(row), [row](double& number, Index place) { number = row[place]; });
}

void Strip::get_row(Index i, std::span<double> row) const {
  for_each_number(i, std::ssize(row), [row](double number, Index place) { row[place] = number; });
}

Buffer Strip::encode(Effort effort, const Threads& threads) const {
  std::vector<std::string> tiles(shape_.tiles());
  threads(shape_.tiles(), [&](Index k) {
    encoders_.use_one([&](Encoder& encoder) { tiles[k] = encoder.encode(tile(k), effort); });
  });
  return join_tiles(tiles);
}

Status Strip::decode(std::string_view bytes, const Threads& threads) {
  const Result<CodedStrip> coded = CodedStrip::parse(bytes, shape_);
  if (!coded) return coded.error();
  return coded->decode(threads, [&](Index k, ConstTile tile) {
    std::copy_n(tile.data, tile.shape.numbers(), room_of(k).data);
  });
}

}  // namespace farsolve::codec
