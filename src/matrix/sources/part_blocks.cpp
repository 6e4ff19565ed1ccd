#include "matrix/sources/part_blocks.hpp"

#include <cstring>

#include "codec/identity/sum.hpp"
#include "core/api/parts.hpp"
#include "core/validation.hpp"
#include "store/coding/block_name.hpp"

namespace farsolve::matrix {
namespace {

// A worker that lacks only one block in so many can stand in for those that have most.
constexpr Index kBlocksPerLacking = 4;

// Those with most first. A stand-in must be able to get what it lacks without them.
std::vector<std::string> holders_of_most(std::span<const Part> blocks) {
  std::vector<std::pair<std::string, Index>> counts;
  for (const Part& block : blocks) {
    for (const std::string& holder : block.holders) {
      const auto known = std::ranges::find(counts, holder, [](const auto& one) { return one.first; });
      known == counts.end() ? void(counts.emplace_back(holder, 1)) : void(++known->second);
    }
  }
  Index most = 0;
  for (const auto& [holder, count] : counts) most = std::max(most, count);
  std::vector<std::string> holders;
  for (const auto& [holder, count] : counts) {
    if (count == most) holders.push_back(holder);
  }
  const auto has_other_copy = [&](const Part& block) {
    return std::ranges::any_of(block.holders, [&](const std::string& one) { return one != holders[0]; });
  };
  if (holders.size() != 1 || !std::ranges::all_of(blocks, has_other_copy)) return holders;
  for (const auto& [holder, count] : counts) {
    if (count < most && (std::ssize(blocks) - count) * kBlocksPerLacking <= std::ssize(blocks))
      holders.push_back(holder);
  }
  return holders;
}

}  // namespace

// Each of a strip's names follows a byte with its length, so they are never as short as one SHA-256.
bool is_strip(const Digest& digest) { return digest.size() > store::kDigestSize; }

std::vector<Part> blocks_of(const Part& part) {
  if (!is_strip(part.digest)) return {part};
  std::vector<Part> blocks;
  for (std::string_view left = part.digest; !left.empty();
       left.remove_prefix(1 + blocks.back().digest.size())) {
    const std::size_t size = std::uint8_t(left[0]);
    validate(size < left.size() && size >= store::kDigestSize, "a strip lists the names of its slabs");
    blocks.push_back({0, Digest(left.substr(1, size)), part.holders});
  }
  validate(is_below(part.index, kMaxOrder), "a strip is in a matrix");
  for (Index index = part.index * std::ssize(blocks); Part & block : blocks) block.index = index++;
  return blocks;
}

Part part_of(Index index, std::span<const Part> blocks) {
  Part part{index, {}, holders_of_most(blocks)};
  if (blocks.size() == 1 && !is_strip(blocks[0].digest)) return part.digest = blocks[0].digest, part;
  for (const Part& block : blocks) part.digest += char(block.digest.size()) + block.digest;
  return part;
}

Digest content_of(const Part& part) { return content_of(blocks_of(part)); }

Digest content_of(std::span<const Part> blocks) {
  Digest all;
  for (const Part& block : blocks) add_content(all, Digest(store::content_of(block.digest)));
  return all;
}

void add_content(Digest& total, const Digest& more) {
  if (total.empty() || more.empty()) return void(total += more);
  codec::Sum sum = codec::Sum::decode(total).value();
  total = (sum += codec::Sum::decode(more).value()).encode();
}

PartMark mark_of(const Digest& digest) {
  PartMark mark = 0;
  std::memcpy(&mark, digest.data(), std::min(sizeof mark, digest.size()));
  return mark;
}

}  // namespace farsolve::matrix
