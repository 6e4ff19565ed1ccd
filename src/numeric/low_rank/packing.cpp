#include "numeric/low_rank/packing.hpp"

#include <cstring>

#include "core/parts.hpp"
#include "farsolve/numeric.pb.h"
#include "numeric/low_rank/compression.hpp"
#include "numeric/vectorize.hpp"

namespace farsolve::numeric::low_rank {
namespace {

constexpr float kLargestInteger = 32767;
// Below this, the scale's reciprocal could overflow.
constexpr float kNegligible = 0x1p-100f;
constexpr Bytes kAlignment = sizeof(float);

FARSOLVE_VECTORIZED float largest_of(std::span<const float> numbers) {
  std::int32_t largest = 0;
  for (const float number : numbers) largest = std::max(largest, magnitude_bits(number));
  return std::bit_cast<float>(largest);
}

// Adding 1.5·2²³ leaves the nearest integer in the low bits.
FARSOLVE_VECTORIZED void to_integers(std::span<const float> numbers, float factor, std::int16_t* integers) {
  for (std::size_t i = 0; i < numbers.size(); ++i)
    integers[i] = std::int16_t(std::bit_cast<std::int32_t>(numbers[i] * factor + 0x1.8p23f));
}

FARSOLVE_VECTORIZED void from_integers(const std::int16_t* integers, float scale, std::span<float> numbers) {
  for (std::size_t i = 0; i < numbers.size(); ++i) numbers[i] = scale * float(integers[i]);
}

template <Scalar T>
std::span<float> run_of(const Matrix<T>& a, Index first_col, Index cols) {
  return as_reals(std::span(a.column(first_col), a.rows * cols));
}

// A run for each column of the row factor, and for a low-rank tile, one more for all of its right factor.
Bytes size_of(const TileShape& shape, Index reals_per_entry, Index bits) {
  const Bytes column = packed_size(shape.rows * reals_per_entry, bits);
  if (shape.is_dense) return shape.cols * column;
  return shape.rank * column + packed_size(shape.rank * shape.cols * reals_per_entry, bits);
}

// The same tile, with the sizes of the right factor's rows moved into the left factor.
template <Scalar T>
Tile<T> balanced(const Tile<T>& tile) {
  const View<const float> right = as_reals<const T>(tile.right);
  std::vector<float> largest(right.rows, kNegligible), factors(right.rows);
  for (Index j = 0; j < right.cols; ++j) {
    for (Index i = 0; i < right.rows; ++i) largest[i] = std::max(largest[i], std::abs(right(i, j)));
  }
  const Tile<T> result{Matrix<T>(tile.rows(), tile.rank()), Matrix<T>(tile.rank(), tile.cols())};
  for (Index k = 0; k < tile.rank(); ++k) {
    const float size = std::ranges::max(std::span(largest).subspan(k * kRealsIn<T>, kRealsIn<T>));
    std::fill_n(&factors[k * kRealsIn<T>], kRealsIn<T>, 1 / size);
    for (Index i = 0; i < tile.rows(); ++i) (*result.left)(i, k) = (*tile.left)(i, k) * size;
  }
  const View<float> scaled = as_reals<T>(result.right);
  for (Index j = 0; j < right.cols; ++j) {
    for (Index i = 0; i < right.rows; ++i) scaled(i, j) = right(i, j) * factors[i];
  }
  return result;
}

template <Scalar T>
std::byte* pack_tile(const Tile<T>& tile, Index bits, std::byte* to) {
  const Matrix<T>& factor = tile.row_factor();
  for (Index j = 0; j < factor.cols; ++j) to = pack_run(run_of(factor, j, 1), bits, to);
  return tile.is_dense() ? to : pack_run(run_of(tile.right, 0, tile.cols()), bits, to);
}

}  // namespace

Bytes packed_size(Index numbers, Index bits) {
  return bits == 32 ? numbers * Bytes(sizeof(float)) : sizeof(float) + round_up(2 * numbers, kAlignment);
}

std::byte* pack_run(std::span<const float> numbers, Index bits, std::byte* to) {
  std::byte* const end = to + packed_size(std::ssize(numbers), bits);
  if (bits == 32) return std::ranges::copy(numbers, reinterpret_cast<float*>(to)), end;
  std::fill(end - kAlignment, end, std::byte{});
  const float largest = std::max(largest_of(numbers), kNegligible);
  *reinterpret_cast<float*>(to) = std::isfinite(largest) ? largest / kLargestInteger : std::nanf("");
  to_integers(numbers, kLargestInteger / largest, reinterpret_cast<std::int16_t*>(to + sizeof(float)));
  return end;
}

const std::byte* unpack_run(const std::byte* from, Index bits, std::span<float> numbers) {
  const auto* floats = reinterpret_cast<const float*>(from);
  if (bits == 32) {
    std::copy_n(floats, numbers.size(), numbers.data());
  } else {
    from_integers(reinterpret_cast<const std::int16_t*>(floats + 1), *floats, numbers);
  }
  return from + packed_size(std::ssize(numbers), bits);
}

// The bytes are the size of a header, the header, padding, and the runs.
PackedTiles::PackedTiles(Buffer bytes) : bytes_(std::move(bytes)) {
  if (reinterpret_cast<std::uintptr_t>(bytes_.data()) % kAlignment != 0)
    bytes_ = Buffer::copy_of(bytes_.view());
  demand(bytes_.size() >= kAlignment, "packed tiles have a header");
  const Bytes header_size = bytes_.as<const std::uint32_t>()[0];
  pb::PackedTiles header;
  demand(header_size <= bytes_.size() - kAlignment &&
             header.ParseFromArray(bytes_.data() + kAlignment, int(header_size)) &&
             (header.bits() == 16 || header.bits() == 32),
         "packed tiles have a header");
  note_ = header.note();
  bits_ = header.bits();
  reals_per_entry_ = header.is_complex() ? 2 : 1;
  Bytes offset = kAlignment + round_up(header_size, kAlignment);
  for (const auto& tile : header.tiles()) {
    demand(is_below(tile.rows(), kMaxOrder) && is_below(tile.cols(), kWidestTile + 1) &&
               is_below(tile.rank(), kWidestTile + 1),
           "a packed tile has a tile's shape");
    shapes_.push_back(
        {tile.rows(), tile.cols(), tile.has_rank() ? tile.rank() : tile.rows(), !tile.has_rank()});
    offsets_.push_back(std::exchange(offset, offset + size_of(shapes_.back(), reals_per_entry_, bits_)));
  }
  demand(offset == bytes_.size(), "packed tiles have all their numbers");
}

template <Scalar T>
PackedTiles PackedTiles::pack(std::span<const Tile<T>> tiles, Index bits, const std::string& note) {
  pb::PackedTiles header;
  header.set_note(note);
  header.set_bits(int(bits));
  header.set_is_complex(kRealsIn<T> == 2);
  Bytes size = 0;
  for (const Tile<T>& tile : tiles) {
    pb::PackedTiles::Shape& shape = *header.add_tiles();
    shape.set_rows(int(tile.rows()));
    shape.set_cols(int(tile.cols()));
    if (!tile.is_dense()) shape.set_rank(int(tile.rank()));
    size += size_of({tile.rows(), tile.cols(), tile.rank(), tile.is_dense()}, kRealsIn<T>, bits);
  }
  std::string text = header.SerializeAsString();
  const auto header_size = std::uint32_t(text.size());
  text.resize(round_up(header_size, kAlignment));
  const Buffer bytes = Buffer::allocate(kAlignment + std::ssize(text) + size);
  bytes.as<std::uint32_t>()[0] = header_size;
  std::memcpy(bytes.data() + kAlignment, text.data(), text.size());
  std::byte* to = bytes.data() + kAlignment + text.size();
  for (const Tile<T>& tile : tiles)
    to = pack_tile(tile.is_dense() || bits == 32 ? tile : balanced(tile), bits, to);
  return PackedTiles(bytes);
}

Index PackedTiles::entries() const {
  Index entries = 0;
  for (const TileShape& shape : shapes_)
    entries += shape.rank * (shape.cols + (shape.is_dense ? 0 : shape.rows));
  return entries;
}

template <Scalar T>
Tile<T> PackedTiles::unpack(Index i) const {
  demand(reals_per_entry_ == kRealsIn<T>, "packed tiles have the matrix's type");
  const TileShape& shape = shapes_[i];
  Tile<T> tile{{}, Matrix<T>(shape.rank, shape.cols)};
  if (!shape.is_dense) tile.left = Matrix<T>(shape.rows, shape.rank);
  const std::byte* from = bytes_.data() + offsets_[i];
  const Matrix<T>& factor = tile.row_factor();
  for (Index j = 0; j < factor.cols; ++j) from = unpack_run(from, bits_, run_of(factor, j, 1));
  if (!shape.is_dense) unpack_run(from, bits_, run_of(tile.right, 0, shape.cols));
  return tile;
}

#define INSTANTIATE(T)                                                                            \
  template PackedTiles PackedTiles::pack<T>(std::span<const Tile<T>>, Index, const std::string&); \
  template Tile<T> PackedTiles::unpack<T>(Index) const;
FARSOLVE_FOR_EACH_SINGLE(INSTANTIATE)

}  // namespace farsolve::numeric::low_rank
