#include "matrix/sample.hpp"

#include <map>

namespace farsolve::matrix {

template <numeric::Entry E>
numeric::Matrix<E> read_sample(const Rows& rows, const TileScan& scan) {
  std::map<Index, std::vector<std::vector<E>>> parts;
  rows.for_each_part([&](const Part& part) {
    auto& seen = parts[part.index];
    const auto take = [&](const Tile& tile) {
      seen.resize(tile.rows);
      for (Index i = 0; i < tile.rows; ++i) {
        const std::span<const E> entries = entries_of<E>(tile).row(i);
        seen[i].insert(seen[i].end(), entries.begin(), entries.end());
      }
    };
    rows.scan_tiles(part, take, scan);
  });
  Index count = 0, length = rows.shape().n;
  for (const auto& [index, seen] : parts)
    count += std::ssize(seen), length = std::min(length, std::ssize(seen[0]));
  const numeric::Matrix<E> sample(length, count);
  offload(scan.lane, [&] {
    for (Index i = 0; const auto& [index, seen] : parts) {
      for (const std::vector<E>& row : seen) std::copy_n(row.begin(), length, sample.column(i++));
    }
  });
  return sample;
}

#define INSTANTIATE(E) template numeric::Matrix<E> read_sample<E>(const Rows&, const TileScan&);
using numeric::Complex;
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::matrix
