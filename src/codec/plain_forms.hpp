#pragma once

#include <memory>

#include "codec/base/bytes.hpp"
#include "codec/base/scratch.hpp"
#include "codec/base/tile.hpp"

struct ZSTD_CCtx_s;
struct ZSTD_DCtx_s;

// The forms of a piece that has no factors. A record is the form and, but for zeros, a field.
namespace farsolve::codec {

enum class Form : std::uint8_t {
  zeros,          // all are +0
  raw,            // the rows, one after another
  compact,        // those as core/api/compact.hpp has them
  zstd,           // those in a Zstandard frame
  shuffled_zstd,  // the same, but first the lowest byte of every number, then the next, and so on
};

bool is_all_zeros(ConstTile tile);
// From a few rows: whether many numbers occur more than once, as on a regular grid.
bool repeats_itself(ConstTile tile);
// Neither the raw form nor the compact one is smaller. It reads one number in 64, until it has found
// `enough`.
Bytes least_compact_bytes(ConstTile tile, Bytes enough);

class PlainWriter {
 public:
  // Appends the shortest record that it finds. Without `may_compress` that takes about the time of a copy.
  void write(ConstTile tile, bool may_compress, std::string& to);

 private:
  // Empty unless the form has under `limit` bytes.
  std::string_view compress(std::string_view numbers, Form form, Bytes limit);

  Scratch<char> numbers_, shuffled_, compressed_;
  std::shared_ptr<ZSTD_CCtx_s> zstd_;
};

class PlainReader {
 public:
  // Throws Failure.
  void read(ByteReader& from, Tile tile);

 private:
  std::string_view decompress(std::string_view frame, Form form, Bytes size);

  Scratch<char> numbers_, shuffled_;
  std::shared_ptr<ZSTD_DCtx_s> zstd_;
};

}  // namespace farsolve::codec
