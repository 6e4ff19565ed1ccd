#include "numeric/low_rank/compression/packing.hpp"

#include <cstring>
#include <numeric>

#include "core/api/parts.hpp"
#include "core/vectorize.hpp"
#include "farsolve/numeric.pb.h"

namespace farsolve::numeric::low_rank {
namespace {

constexpr Index kFaintBits = 8;
// Of a tile's allowed error.
constexpr double kRoundingShare = 0.5;
// Below this, the scale's reciprocal could overflow.
constexpr float kNegligible = 0x1p-100f;
constexpr Bytes kAlignment = sizeof(float);

FARSOLVE_VECTORIZED float largest_of(std::span<const float> numbers) {
  std::int32_t largest = 0;
  for (const float number : numbers) largest = std::max(largest, magnitude_bits(number));
  return std::bit_cast<float>(largest);
}

// Adding 1.5·2²³ leaves the nearest integer in the low bits.
template <class Integer>
FARSOLVE_VECTORIZED void to_integers(std::span<const float> numbers, float factor,
                                     Integer* __restrict integers) {
  for (std::size_t i = 0; i < numbers.size(); ++i)
    integers[i] = Integer(std::bit_cast<std::int32_t>(numbers[i] * factor + 0x1.8p23f));
}

template <class Integer>
FARSOLVE_VECTORIZED void from_integers(const Integer* __restrict integers, float scale,
                                       std::span<float> numbers) {
  for (std::size_t i = 0; i < numbers.size(); ++i) numbers[i] = scale * float(integers[i]);
}

template <class Integer>
void pack_integers(std::span<const float> numbers, float* to) {
  constexpr float kLargestInteger = std::numeric_limits<Integer>::max();
  const float largest = std::max(largest_of(numbers), kNegligible);
  *to = std::isfinite(largest) ? largest / kLargestInteger : std::nanf("");
  to_integers(numbers, kLargestInteger / largest, reinterpret_cast<Integer*>(to + 1));
}

template <Scalar T>
std::span<RealOf<T>> run_of(const Matrix<T>& a, Index first_col, Index cols) {
  return as_reals(std::span(a.column(first_col), a.rows * cols));
}

// A run for each column of the row factor. A low-rank tile has one more for the heavy rows of its right
// factor, and one for the faint rows if there are any.
Bytes size_of(const TileShape& shape, Index reals_per_entry, Index bits) {
  const auto terms = [&](Index count, Index bits) {
    return count * packed_size(shape.rows * reals_per_entry, bits) +
           packed_size(count * shape.cols * reals_per_entry, bits);
  };
  if (shape.is_dense) return shape.cols * packed_size(shape.rows * reals_per_entry, bits);
  return terms(shape.rank - shape.faint, bits) + (shape.faint > 0 ? terms(shape.faint, kFaintBits) : 0);
}

struct Sizes {
  double largest, norm;
};

FARSOLVE_VECTORIZED Sizes sizes_of(std::span<const float> numbers) {
  constexpr std::size_t kLanes = 16;
  double squares[kLanes] = {};
  const std::size_t whole = numbers.size() - numbers.size() % kLanes;
  for (std::size_t first = 0; first < whole; first += kLanes) {
    for (std::size_t k = 0; k < kLanes; ++k) squares[k] += double(numbers[first + k]) * numbers[first + k];
  }
  for (std::size_t i = whole; i < numbers.size(); ++i) squares[0] += double(numbers[i]) * numbers[i];
  return {largest_of(numbers), std::sqrt(std::accumulate(squares, squares + kLanes, 0.0))};
}

// A tile as it is packed. Each row of the right factor has 1 for its largest entry, so they can share a
// scale.
template <Scalar T>
struct Balanced {
  Balanced(const Tile<T>& original, Accuracy accuracy) : tile(original) {
    if constexpr (kAllBits<T> == 32) {
      if (!tile.is_dense() && accuracy.bits < 32) balance(accuracy);
    }
  }

  void balance(Accuracy accuracy) {
    const Matrix<T> left = Matrix<T>::copy_of(*tile.left), right = transpose_of<T>(tile.right);
    std::vector<double> errors;  // squared, of each term x·yᵀ in 8 bits
    double heaviest = 0;
    for (Index k = 0; k < tile.rank(); ++k) {
      const Sizes x = sizes_of(run_of(left, k, 1)), y = sizes_of(run_of(right, k, 1));
      const float size = std::max(float(y.largest), kNegligible), inverse = 1 / size;
      for (float& number : run_of(left, k, 1)) number *= size;
      for (float& number : run_of(right, k, 1)) number *= inverse;
      errors.push_back(kRealsIn<T> *
                       (double(tile.rows()) * std::norm(x.largest * y.norm) +
                        double(tile.cols()) * std::norm(y.largest * x.norm)) /
                       (12 * 127 * 127));
      heaviest = std::max(heaviest, x.norm * y.norm);
    }
    double spare = std::norm(kRoundingShare * accuracy.allowed_error(heaviest));
    while (faint < tile.rank() && (spare -= errors[tile.rank() - 1 - faint]) > 0) ++faint;
    tile = {left, transpose_of<T>(right)};
  }

  TileShape shape() const { return {tile.rows(), tile.cols(), tile.rank(), tile.is_dense(), faint}; }

  std::byte* pack(Index bits, std::byte* to) const {
    if (!tile.is_dense()) {
      to = pack_terms(0, tile.rank() - faint, bits, to);
      return faint > 0 ? pack_terms(tile.rank() - faint, tile.rank(), kFaintBits, to) : to;
    }
    for (Index j = 0; j < tile.cols(); ++j) to = pack_run(run_of(tile.right, j, 1), bits, to);
    return to;
  }

  std::byte* pack_terms(Index first, Index end, Index bits, std::byte* to) const {
    for (Index k = first; k < end; ++k) to = pack_run(run_of(*tile.left, k, 1), bits, to);
    const Matrix<T> rows(end - first, tile.cols());
    copy<T>(tile.right.row_range(first, end), rows);
    return pack_run(run_of(rows, 0, rows.cols), bits, to);
  }

  Tile<T> tile;
  Index faint = 0;
};

template <Scalar T>
const std::byte* unpack_terms(const std::byte* from, Index bits, const Tile<T>& tile, Index first,
                              Index end) {
  for (Index k = first; k < end; ++k) from = unpack_run(from, bits, run_of(*tile.left, k, 1));
  if (end - first == tile.rank()) return unpack_run(from, bits, run_of(tile.right, 0, tile.cols()));
  const Matrix<T> rows(end - first, tile.cols());
  from = unpack_run(from, bits, run_of(rows, 0, rows.cols));
  copy<T>(rows, tile.right.row_range(first, end));
  return from;
}

// A list's bytes, of which the runs are yet to be written, and where those begin.
std::pair<Buffer, std::byte*> allocate_list(std::span<const TileShape> shapes, Index reals_per_entry,
                                            Index bits, const std::string& note) {
  pb::PackedTiles header;
  header.set_note(note);
  header.set_bits(int(bits));
  header.set_is_complex(reals_per_entry == 2);
  Bytes size = 0;
  for (const TileShape& tile : shapes) {
    pb::PackedTiles::Shape& shape = *header.add_tiles();
    shape.set_rows(int(tile.rows));
    shape.set_cols(int(tile.cols));
    if (!tile.is_dense) shape.set_rank(int(tile.rank));
    shape.set_faint(int(tile.faint));
    size += size_of(tile, reals_per_entry, bits);
  }
  std::string text = header.SerializeAsString();
  const auto header_size = std::uint32_t(text.size());
  text.resize(round_up(header_size, kAlignment));
  const Buffer bytes = Buffer::allocate(kAlignment + std::ssize(text) + size);
  bytes.as<std::uint32_t>()[0] = header_size;
  std::memcpy(bytes.data() + kAlignment, text.data(), text.size());
  return {bytes, bytes.data() + kAlignment + text.size()};
}

std::byte* copy_runs(std::string_view runs, std::byte* to) {
  return std::ranges::copy(std::as_bytes(std::span(runs)), to).out;
}

}  // namespace

Bytes packed_size(Index numbers, Index bits) {
  return bits >= 32 ? numbers * (bits / 8) : sizeof(float) + round_up(numbers * (bits / 8), kAlignment);
}

std::byte* pack_run(std::span<const float> numbers, Index bits, std::byte* to) {
  std::byte* const end = to + packed_size(std::ssize(numbers), bits);
  if (bits == 32) return std::ranges::copy(numbers, reinterpret_cast<float*>(to)), end;
  std::fill(end - kAlignment, end, std::byte{});
  const auto pack = bits == kFaintBits ? pack_integers<std::int8_t> : pack_integers<std::int16_t>;
  pack(numbers, reinterpret_cast<float*>(to));
  return end;
}

const std::byte* unpack_run(const std::byte* from, Index bits, std::span<float> numbers) {
  const auto* floats = reinterpret_cast<const float*>(from);
  if (bits == 32) {
    std::copy_n(floats, numbers.size(), numbers.data());
  } else if (bits == kFaintBits) {
    from_integers(reinterpret_cast<const std::int8_t*>(floats + 1), *floats, numbers);
  } else {
    from_integers(reinterpret_cast<const std::int16_t*>(floats + 1), *floats, numbers);
  }
  return from + packed_size(std::ssize(numbers), bits);
}

std::byte* pack_run(std::span<const double> numbers, Index bits, std::byte* to) {
  require(bits == 64, "doubles keep all their bits");
  return std::ranges::copy(std::as_bytes(numbers), to).out;
}

const std::byte* unpack_run(const std::byte* from, Index bits, std::span<double> numbers) {
  require(bits == 64, "doubles keep all their bits");
  std::copy_n(from, numbers.size_bytes(), std::as_writable_bytes(numbers).data());
  return from + numbers.size_bytes();
}

// The bytes are the size of a header, the header, padding, and the runs.
PackedTiles::PackedTiles(Buffer bytes) : bytes_(std::move(bytes)) {
  if (reinterpret_cast<std::uintptr_t>(bytes_.data()) % kAlignment != 0)
    bytes_ = Buffer::copy_of(bytes_.view());
  validate(bytes_.size() >= kAlignment, "packed tiles have a header");
  const Bytes header_size = bytes_.as<const std::uint32_t>()[0];
  pb::PackedTiles header;
  validate(header_size <= bytes_.size() - kAlignment &&
               header.ParseFromArray(bytes_.data() + kAlignment, int(header_size)) &&
               are_packed_in(header.bits()),
           "packed tiles have a header");
  note_ = header.note();
  bits_ = header.bits();
  reals_per_entry_ = header.is_complex() ? 2 : 1;
  Bytes offset = kAlignment + round_up(header_size, kAlignment);
  for (const auto& tile : header.tiles()) {
    validate(is_below(tile.rows(), kMaxOrder) && is_below(tile.cols(), kWidestTile + 1) &&
                 is_below(tile.rank(), kWidestTile + 1) &&
                 is_below(tile.faint(), is_fp64() ? 1 : tile.rank() + 1),
             "a packed tile has a tile's shape");
    shapes_.push_back({tile.rows(), tile.cols(), tile.has_rank() ? tile.rank() : tile.rows(),
                       !tile.has_rank(), tile.faint()});
    offsets_.push_back(std::exchange(offset, offset + size_of(shapes_.back(), reals_per_entry_, bits_)));
  }
  validate(offset == bytes_.size(), "packed tiles have all their numbers");
}

template <Scalar T>
PackedTiles PackedTiles::pack(std::span<const Tile<T>> tiles, Accuracy accuracy, const std::string& note) {
  require(accuracy.is_fp64() == (kAllBits<T> == 64), "tiles are packed in their own precision");
  std::vector<Balanced<T>> balanced;
  std::vector<TileShape> shapes;
  for (const Tile<T>& tile : tiles) shapes.push_back(balanced.emplace_back(tile, accuracy).shape());
  auto [bytes, to] = allocate_list(shapes, kRealsIn<T>, accuracy.bits, note);
  for (const Balanced<T>& tile : balanced) to = tile.pack(accuracy.bits, to);
  return PackedTiles(bytes);
}

std::string_view PackedTiles::runs_of(Index first, Index end) const {
  const auto offset = [this](Index i) { return i < size() ? offsets_[i] : bytes_.size(); };
  return bytes_.view().substr(offset(first), offset(end) - offset(first));
}

PackedTiles PackedTiles::slice(Index first, Index end) const {
  require(0 <= first && first <= end && end <= size(), "a slice is within its list");
  if (end - first == size()) return *this;
  const auto [bytes, to] =
      allocate_list(std::span(shapes_).subspan(first, end - first), reals_per_entry_, bits_, note_);
  copy_runs(runs_of(first, end), to);
  return PackedTiles(bytes);
}

PackedTiles PackedTiles::join(std::span<const PackedTiles> lists) {
  const PackedTiles& last = lists.back();
  if (lists.size() == 1) return last;
  std::vector<TileShape> shapes;
  for (const PackedTiles& list : lists) {
    validate(list.bits_ == last.bits_ && list.reals_per_entry_ == last.reals_per_entry_,
             "joined tiles are packed alike");
    shapes.insert(shapes.end(), list.shapes_.begin(), list.shapes_.end());
  }
  auto [bytes, to] = allocate_list(shapes, last.reals_per_entry_, last.bits_, last.note_);
  for (const PackedTiles& list : lists) to = copy_runs(list.runs_of(0, list.size()), to);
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
  validate(reals_per_entry_ == kRealsIn<T> && is_fp64() == (kAllBits<T> == 64),
           "packed tiles have the matrix's type");
  const TileShape& shape = shapes_[i];
  Tile<T> tile{{}, Matrix<T>(shape.rank, shape.cols)};
  const std::byte* from = bytes_.data() + offsets_[i];
  if (shape.is_dense) {
    for (Index j = 0; j < shape.cols; ++j) from = unpack_run(from, bits_, run_of(tile.right, j, 1));
    return tile;
  }
  tile.left = Matrix<T>(shape.rows, shape.rank);
  from = unpack_terms(from, bits_, tile, 0, shape.rank - shape.faint);
  if (shape.faint > 0) unpack_terms(from, kFaintBits, tile, shape.rank - shape.faint, shape.rank);
  return tile;
}

#define INSTANTIATE(T)                                                                               \
  template PackedTiles PackedTiles::pack<T>(std::span<const Tile<T>>, Accuracy, const std::string&); \
  template Tile<T> PackedTiles::unpack<T>(Index) const;
FARSOLVE_FOR_EACH_SCALAR(INSTANTIATE)

}  // namespace farsolve::numeric::low_rank
