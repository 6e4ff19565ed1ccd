#include <gmock/gmock.h>

#include <cstring>

#include "examples/example.hpp"

namespace farsolve::examples {
namespace {

TEST(Blocks, HaveTheBitsOfTheirWholeRows) {
  int cheap = 0;
  for (const Dtype dtype : {pb::FLOAT64, pb::COMPLEX128}) {
    for (const Family& family : all_families(dtype)) {
      const Index n = std::max<Index>(family.min_n, 302), parts = numbers_per_entry(dtype);
      const auto example = make_example(family.name, n, 3).value();
      cheap += example->has_cheap_blocks();
      std::vector<Index> rows = Noise(1).permutation(n - 1), columns = Noise(2).permutation(n - 1);
      rows.resize(30), columns.resize(90);
      rows.push_back(n - 1), columns.push_back(n - 1);
      std::vector<double> block(rows.size() * columns.size() * parts), row(n * parts), b(parts);
      example->fill_block(rows, columns, block);
      const double* entry = block.data();
      for (const Index i : rows) {
        example->fill(i, row, b);
        for (const Index j : columns) {
          ASSERT_EQ(std::memcmp(entry, &row[j * parts], entry_bytes(dtype)), 0)
              << family.name << " " << i << " " << j;
          entry += parts;
        }
      }
    }
  }
  EXPECT_GT(cheap, 20);
}

}  // namespace
}  // namespace farsolve::examples
