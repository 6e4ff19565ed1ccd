#include "numeric/low_rank/ordering/tiling.hpp"

#include <numeric>

#include "core/validation.hpp"
#include "farsolve/numeric.pb.h"
#include "numeric/low_rank/compression/compression.hpp"

namespace farsolve::numeric::low_rank {
namespace {

bool is_permutation(const std::vector<Index>& values, Index n) {
  if (std::ssize(values) != n || !all_below(values, n)) return false;
  std::vector<bool> seen(n);
  for (const Index value : values) seen[value] = true;
  return std::ranges::count(seen, true) == n;
}

}  // namespace

Tiling Tiling::natural(Index n, Index width) {
  Tiling tiling{std::vector<Index>(n)};
  std::iota(tiling.rows.begin(), tiling.rows.end(), 0);
  tiling.columns = tiling.rows;
  for (Index start = 0; start < n; start += width) tiling.starts.push_back(start);
  tiling.starts.push_back(n);
  return tiling;
}

Index Tiling::block_of(Index position) const {
  return std::ranges::upper_bound(starts, position) - starts.begin() - 1;
}

Buffer Tiling::encode() const {
  pb::Tiling message;
  message.mutable_rows()->Assign(rows.begin(), rows.end());
  message.mutable_columns()->Assign(columns.begin(), columns.end());
  message.mutable_starts()->Assign(starts.begin(), starts.end());
  return Buffer::copy_of(message.SerializeAsString());
}

Tiling Tiling::decode(Index n, const Buffer& bytes) {
  pb::Tiling message;
  validate(message.ParseFromArray(bytes.data(), int(bytes.size())), "a tiling arrives whole");
  const Tiling tiling{{message.rows().begin(), message.rows().end()},
                      {message.columns().begin(), message.columns().end()},
                      {message.starts().begin(), message.starts().end()}};
  validate(is_permutation(tiling.rows, n) && is_permutation(tiling.columns, n),
           "a tiling has every row and column once");
  validate(tiling.blocks() > 0 && tiling.starts.front() == 0 && tiling.starts.back() == n,
           "the blocks cover the matrix");
  for (Index block = 0; block < tiling.blocks(); ++block)
    validate(0 < tiling.width(block) && tiling.width(block) <= kWidestTile, "a block has a tile's width");
  return tiling;
}

std::vector<Index> inverse_of(const std::vector<Index>& permutation) {
  std::vector<Index> inverse(permutation.size());
  for (Index i = 0; i < std::ssize(permutation); ++i) inverse[permutation[i]] = i;
  return inverse;
}

}  // namespace farsolve::numeric::low_rank
