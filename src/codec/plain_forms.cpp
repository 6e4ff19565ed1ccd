#include "codec/plain_forms.hpp"

#include <zstd.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "codec/base/numbers.hpp"
#include "core/api/compact.hpp"
#include "core/vectorize.hpp"

namespace farsolve::codec {
namespace {

constexpr Bytes kNumberBytes = sizeof(double);
constexpr int kZstdLevel = 1;
constexpr Bytes kTrialBytes = 32 * kKiB;
constexpr double kWorthCompressing = 0.85;  // of the size; random numbers come to 0.88 or more

FARSOLVE_VECTORIZED void shuffle(const char* __restrict from, Index count, char* __restrict to) {
#pragma GCC ivdep
  for (Index i = 0; i < count; ++i) {
#pragma GCC unroll 8
    for (Index byte = 0; byte < kNumberBytes; ++byte) to[byte * count + i] = from[i * kNumberBytes + byte];
  }
}

FARSOLVE_VECTORIZED void unshuffle(const char* __restrict from, Index count, char* __restrict to) {
  for (Index i = 0; i < count; ++i) {
#pragma GCC unroll 8
    for (Index byte = 0; byte < kNumberBytes; ++byte) to[i * kNumberBytes + byte] = from[byte * count + i];
  }
}

std::string_view rows_together(ConstTile tile, Scratch<char>& room) {
  const Bytes size = tile.shape.raw_bytes(), row_bytes = size / tile.shape.rows;
  if (tile.stride == tile.shape.row_numbers())
    return {reinterpret_cast<const char*>(tile.data), std::size_t(size)};
  char* const rows = room.reserve(size);
  for (Index i = 0; i < tile.shape.rows; ++i) std::memcpy(rows + i * row_bytes, tile[i], row_bytes);
  return {rows, std::size_t(size)};
}

void spread_rows(std::string_view numbers, Tile tile) {
  expect(std::ssize(numbers) == tile.shape.raw_bytes(), "it has a number for each place");
  const Bytes row_bytes = std::ssize(numbers) / tile.shape.rows;
  for (Index i = 0; i < tile.shape.rows; ++i) std::memcpy(tile[i], numbers.data() + i * row_bytes, row_bytes);
}

template <class Context>
Context* made(Context* context) {
  if (context == nullptr) throw std::bad_alloc();
  return context;
}

}  // namespace

bool is_all_zeros(ConstTile tile) {
  for (Index i = 0; i < tile.shape.rows; ++i) {
    if (bits_in_use(tile[i], tile.shape.row_numbers()) != 0) return false;
  }
  return true;
}

bool repeats_itself(ConstTile tile) {
  constexpr Index kRows = 8, kSlotBits = 13;
  std::vector<std::uint32_t> slots(1 << kSlotBits);
  const Index count = std::min<Index>(tile.shape.row_numbers(), 512);
  Index seen = 0, repeated = 0;
  for (Index row = 0; row < std::min(kRows, tile.shape.rows); ++row) {
    for (Index j = 0; j < count; ++j) {
      const Word bits = bits_of(tile[row][j]), hash = bits * 0x9e3779b97f4a7c15;
      const auto mark = std::uint32_t(hash >> 19);
      const bool counts = bits << 1 != 0;
      seen += counts, repeated += counts & (std::exchange(slots[hash >> (64 - kSlotBits)], mark) == mark);
    }
  }
  return 4 * repeated > seen;
}

Bytes least_compact_bytes(ConstTile tile, Bytes enough) {
  // The compact form judges 64 numbers together, and keeps them all as long as the longest.
  constexpr Index kBlock = 64;
  const Index width = tile.shape.row_numbers();
  Bytes bytes = 0;
  for (Index i = 0, j = 0, left = tile.shape.numbers(); left >= kBlock && bytes < enough;
       left -= kBlock, j += kBlock) {
    while (j >= width) j -= width, ++i;
    const Word bits = bits_of(tile[i][j]);
    bytes += kBlock * (bits << 1 == 0 ? 0 : bits << 35 == 0 ? 4 : 8);
  }
  return bytes;
}

void PlainWriter::write(ConstTile tile, bool may_compress, std::string& to) {
  if (is_all_zeros(tile)) return append(to, Form::zeros);
  const std::string_view numbers = rows_together(tile, numbers_);
  const std::optional<Buffer> compacted = compact(numbers);
  Form form = compacted ? Form::compact : Form::raw;
  std::string_view best = compacted ? compacted->view() : numbers;
  if (may_compress) {
    const bool repeats = repeats_itself(tile);
    const Form compressed_form = repeats ? Form::zstd : Form::shuffled_zstd;
    const double wanted = kWorthCompressing * double(best.size()) / double(numbers.size());
    if (repeats || std::ssize(numbers) <= kTrialBytes ||
        !compress(numbers.substr(0, kTrialBytes), compressed_form, Bytes(wanted * kTrialBytes)).empty()) {
      const std::string_view compressed = compress(numbers, compressed_form, std::ssize(best));
      if (!compressed.empty()) form = compressed_form, best = compressed;
    }
  }
  append(to, form), append_field(to, best);
}

std::string_view PlainWriter::compress(std::string_view numbers, Form form, Bytes limit) {
  if (!zstd_) zstd_.reset(made(ZSTD_createCCtx()), ZSTD_freeCCtx);
  const char* input = numbers.data();
  if (form == Form::shuffled_zstd) {
    shuffle(input, std::ssize(numbers) / kNumberBytes, shuffled_.reserve(std::ssize(numbers)));
    input = shuffled_.data();
  }
  const std::size_t room = ZSTD_compressBound(numbers.size());
  const std::size_t size = ZSTD_compressCCtx(zstd_.get(), compressed_.reserve(Index(room)), room, input,
                                             numbers.size(), kZstdLevel);
  if (ZSTD_isError(size) || Bytes(size) >= limit) return {};
  return {compressed_.data(), size};
}

void PlainReader::read(ByteReader& from, Tile tile) {
  const Form form = from.read<Form>();
  expect(form <= Form::shuffled_zstd, "its forms are known");
  if (form == Form::zeros) {
    for (Index i = 0; i < tile.shape.rows; ++i) std::fill_n(tile[i], tile.shape.row_numbers(), 0.0);
  } else if (form == Form::raw) {
    spread_rows(from.field(), tile);
  } else if (form == Form::compact) {
    const Result<Buffer> numbers = expand(from.field(), tile.shape.raw_bytes());
    expect(numbers.ok(), "its compact numbers fill their piece");
    spread_rows(numbers->view(), tile);
  } else {
    spread_rows(decompress(from.field(), form, tile.shape.raw_bytes()), tile);
  }
}

std::string_view PlainReader::decompress(std::string_view frame, Form form, Bytes size) {
  if (!zstd_) zstd_.reset(made(ZSTD_createDCtx()), ZSTD_freeDCtx);
  // Only some builds of the library read the frames of its early releases.
  expect(ByteReader(frame).read<std::uint32_t>() == ZSTD_MAGICNUMBER &&
             ZSTD_findFrameCompressedSize(frame.data(), frame.size()) == frame.size(),
         "its compressed numbers are one Zstandard frame");
  numbers_.reserve(size);
  char* const output = form == Form::zstd ? numbers_.data() : shuffled_.reserve(size);
  expect(ZSTD_decompressDCtx(zstd_.get(), output, size, frame.data(), frame.size()) == std::size_t(size),
         "its compressed numbers fill their piece");
  if (form == Form::shuffled_zstd) unshuffle(output, size / kNumberBytes, numbers_.data());
  return {numbers_.data(), std::size_t(size)};
}

}  // namespace farsolve::codec
