#include "codec/strips/strip.hpp"

#include <gmock/gmock.h>

#include "codec/order/ordering.hpp"
#include "tests/unit/codec/order/bodies.hpp"

namespace farsolve::codec {
namespace {

TEST(Strip, DealsWholeRowsToTheTilesOfTheirClusters) {
  constexpr Index kN = 2500;
  for (const Dtype dtype : {pb::FLOAT64, pb::COMPLEX128}) {
    const Formula a = potential(Plate(kN, 1), Plate(kN, 2), kN, dtype);
    const Ordering ordering = find_ordering(a, three_threads);
    const Order all = Order::natural(kN);
    Strip strip(kLargestCluster, ordering.cols, dtype);
    for (const Index cluster : {0, 1}) {
      const std::span<const Index> rows = ordering.rows.cluster(cluster);
      strip.set_rows(std::ssize(rows));
      three_threads(std::ssize(rows), [&](Index i) {
        std::vector<double> row(kN * numbers_per_entry(dtype));
        a.read(rows.subspan(i, 1), all.members(), row);
        strip.put_row(i, row);
      });
      for (Index k = 0; k < ordering.cols.clusters(); ++k) {
        const ConstTile tile = strip.tile(k);
        std::vector<double> expected(rows.size() * ordering.cols.cluster(k).size() * tile.shape.parts);
        a.read(rows, ordering.cols.cluster(k), expected);
        ASSERT_EQ(std::vector(tile.data, tile.data + tile.shape.numbers()), expected);
      }
    }
  }
}

}  // namespace
}  // namespace farsolve::codec
