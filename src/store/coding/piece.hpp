#pragma once

#include <cstdint>

#include "core/buffer.hpp"
#include "farsolve/store.pb.h"
#include "store/coding/block.hpp"

namespace farsolve::store {

// Which piece of a block: fragment `number` of a code in which `needed` rebuild it, or a whole copy.
struct Shape {
  int needed = 0;
  int number = 0;

  bool whole() const { return needed == 0; }
  auto operator<=>(const Shape&) const = default;
};

// What travels and is stored with a piece's bytes.
struct Label {
  Bytes size = 0;
  std::uint64_t checksum = 0;  // computed once, where the piece was made
  Bytes block_size = 0;
  bool home = false;
  Bytes wan_bytes = 0;
};

struct Piece {
  BlockId block;
  Shape shape;
  Label label;
};

struct LoadedPiece {
  Piece piece;
  Buffer bytes;
};

pb::StoreBlock to_message(const BlockId& id);
pb::StorePiece to_message(const Piece& piece);
BlockId from_message(const pb::StoreBlock& message);
Piece from_message(const pb::StorePiece& message);

// For error messages.
std::string describe(const BlockId& id);

// All of one code. It takes long, and belongs on another thread.
std::vector<LoadedPiece> fragments_of(const BlockId& id, const Buffer& block,
                                      const std::vector<Shape>& shapes);

// These leave the loop for all but small buffers.
std::uint64_t checksum_of(const Buffer& bytes);
Digest digest_of(const Buffer& bytes);
bool is_intact(const Label& label, const Buffer& bytes);

}  // namespace farsolve::store
