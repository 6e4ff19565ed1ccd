#include "store/coding/piece.hpp"

#include "core/runtime/fiber.hpp"
#include "store/coding/erasure.hpp"

namespace farsolve::store {
namespace {

// Below this, a pass over the bytes is cheaper than the trip to another thread.
constexpr Bytes kSmallBuffer = 256 * kKiB;

template <class Pass>
auto pass_over(const Buffer& bytes, Pass pass) {
  if (bytes.size() <= kSmallBuffer) return pass(bytes.view());
  decltype(pass(bytes.view())) result{};
  offload(Lane::io, [&] { result = pass(bytes.view()); });
  return result;
}

}  // namespace

pb::StoreBlock to_message(const BlockId& id) {
  pb::StoreBlock message;
  message.set_bucket(id.bucket);
  message.set_index(id.index);
  message.set_digest(id.digest);
  return message;
}

pb::StorePiece to_message(const Piece& piece) {
  pb::StorePiece message;
  *message.mutable_block() = to_message(piece.block);
  message.set_needed(piece.shape.needed);
  message.set_number(piece.shape.number);
  message.set_size(piece.label.size);
  message.set_checksum(piece.label.checksum);
  message.set_block_size(piece.label.block_size);
  message.set_home(piece.label.home);
  message.set_wan_bytes(piece.label.wan_bytes);
  return message;
}

BlockId from_message(const pb::StoreBlock& message) {
  return {message.bucket(), message.index(), message.digest()};
}

Piece from_message(const pb::StorePiece& message) {
  return {from_message(message.block()),
          {message.needed(), message.number()},
          {message.size(), message.checksum(), message.block_size(), message.home(), message.wan_bytes()}};
}

std::string describe(const BlockId& id) { return fmt::format("block {} of {}", id.index, id.bucket); }

std::vector<LoadedPiece> fragments_of(const BlockId& id, const Buffer& block,
                                      const std::vector<Shape>& shapes) {
  if (shapes.empty()) return {};
  std::vector<int> numbers;
  for (const Shape shape : shapes) numbers.push_back(shape.number);
  std::vector<LoadedPiece> pieces;
  for (const Buffer& bytes : encode(block, shapes.front().needed, numbers))
    pieces.push_back(
        {{id, shapes[pieces.size()], {bytes.size(), checksum(bytes.view()), block.size()}}, bytes});
  return pieces;
}

std::uint64_t checksum_of(const Buffer& bytes) {
  return pass_over(bytes, [](std::string_view view) { return checksum(view); });
}

Digest digest_of(const Buffer& bytes) { return pass_over(bytes, sha256); }

bool is_intact(const Label& label, const Buffer& bytes) {
  return bytes.size() == label.size && checksum_of(bytes) == label.checksum;
}

}  // namespace farsolve::store
