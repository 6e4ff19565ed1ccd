#include "numeric/low_rank/compression/joined_buffers.hpp"

#include <utility>

#include "core/validation.hpp"

namespace farsolve::numeric::low_rank {

// The sizes come first.
Buffer join_buffers(std::span<const Buffer> pieces) {
  std::vector<Buffer> all{Buffer::allocate(std::ssize(pieces) * Bytes(sizeof(Bytes)))};
  std::ranges::transform(pieces, all[0].as<Bytes>().begin(), &Buffer::size);
  all.insert(all.end(), pieces.begin(), pieces.end());
  return concatenate(all);
}

std::vector<Buffer> split_buffers(const Buffer& joined, Index count) {
  Bytes offset = count * Bytes(sizeof(Bytes));
  validate(offset <= joined.size(), "joined buffers begin with their sizes");
  const Buffer sizes = Buffer::copy_of(joined.view().substr(0, offset));
  std::vector<Buffer> pieces;
  for (const Bytes size : sizes.as<const Bytes>()) {
    validate(is_below(size, joined.size() - offset + 1), "joined buffers are all there");
    pieces.push_back(joined.slice(std::exchange(offset, offset + size), size));
  }
  validate(offset == joined.size(), "joined buffers are all there");
  return pieces;
}

}  // namespace farsolve::numeric::low_rank
