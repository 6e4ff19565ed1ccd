#pragma once

#include <string>
#include <vector>

#include "numeric/low_rank/compression/compression.hpp"

// The form in which rows and tiles are sent and kept. A *run* of numbers is packed as they are, or as one
// scale and a 16-bit integer for each, whose error is 1e-5 of the largest. The faint terms of a low-rank tile
// make do with 8 bits.
namespace farsolve::numeric::low_rank {

constexpr bool are_packed_in(Index bits) { return bits == 16 || bits == 32 || bits == 64; }

Bytes packed_size(Index numbers, Index bits);
// Both return the end of the packed run. A run that is not finite comes back as NaNs.
std::byte* pack_run(std::span<const float> numbers, Index bits, std::byte* to);
const std::byte* unpack_run(const std::byte* from, Index bits, std::span<float> numbers);
// Doubles keep all their bits.
std::byte* pack_run(std::span<const double> numbers, Index bits, std::byte* to);
const std::byte* unpack_run(const std::byte* from, Index bits, std::span<double> numbers);

struct TileShape {
  Index rows = 0;
  Index cols = 0;
  Index rank = 0;
  bool is_dense = false;
  Index faint = 0;  // of the rank
};

// A list of tiles in one buffer, behind a note whose meaning is the writer's.
class PackedTiles {
 public:
  // Throws Failure if the bytes are no such list.
  explicit PackedTiles(Buffer bytes);
  template <Scalar T>
  static PackedTiles pack(std::span<const Tile<T>> tiles, Index bits, const std::string& note = {}) {
    return pack<T>(tiles, Accuracy{0, bits}, note);
  }
  // Spends a part of each tile's allowed error on fewer bits.
  template <Scalar T>
  static PackedTiles pack(std::span<const Tile<T>> tiles, Accuracy accuracy, const std::string& note = {});

  // Both give the bytes that pack() would. Joined lists have the last one's note, and throw Failure unless
  // they are packed alike.
  PackedTiles slice(Index first, Index end) const;
  static PackedTiles join(std::span<const PackedTiles> lists);

  const Buffer& bytes() const { return bytes_; }
  const std::string& note() const { return note_; }
  Index size() const { return std::ssize(shapes_); }
  const TileShape& shape(Index i) const { return shapes_[i]; }
  Index entries() const;
  bool is_fp64() const { return bits_ == 64; }
  // Throws Failure if the tiles are not of T's.
  template <Scalar T>
  Tile<T> unpack(Index i) const;

 private:
  std::string_view runs_of(Index first, Index end) const;

  Buffer bytes_;
  std::string note_;
  Index bits_ = 0;
  Index reals_per_entry_ = 1;
  std::vector<TileShape> shapes_;
  std::vector<Bytes> offsets_;
};

}  // namespace farsolve::numeric::low_rank
