#include "job/coordinator/epoch/columns.hpp"

#include <gtest/gtest.h>

#include <numeric>

namespace farsolve::job {
namespace {

TEST(Columns, TakeAndGiveBlocksThatEndWithinARow) {
  for (const auto& [of_matrix, of_rhs] : {std::pair(pb::FLOAT64, pb::FLOAT64),
                                          {pb::FLOAT64, pb::COMPLEX128},
                                          {pb::COMPLEX128, pb::COMPLEX128}}) {
    for (const auto& [n, count] : {std::pair(160'000, 7), {2, 600'001}}) {
      pb::Job job;
      job.set_n(n), job.set_rhs_count(count), job.set_dtype(of_rhs),
          job.mutable_matrix()->set_dtype(of_matrix);
      const Buffer b = Buffer::allocate(n * count * entry_bytes(of_rhs));
      std::iota(b.as<double>().begin(), b.as<double>().end(), 0);
      const Columns columns(Buffer::allocate(b.size()), job);
      const auto stored = [&](Index i) {
        return b.slice(i * store::kBlobBlockSize, columns.size_of_block(i));
      };
      for (Index i = 0; i < columns.blocks(); ++i) columns.set_block(i, stored(i));

      const Index width = numbers_per_entry(of_rhs);
      EXPECT_EQ(columns.columns({3, 2}, {1, n}).as<double>().front(), (count + 3) * width);
      EXPECT_EQ(columns.rows({3, 2}).as<double>()[2 * width], (count + 3) * width);
      const Buffer first = columns.rows({0, 2}), second = columns.columns({3, 2}, {0, n});
      columns.set_rows({3, 2}, first);
      EXPECT_TRUE(columns.columns({3, 2}, {0, n}).view() == columns.columns({0, 2}, {0, n}).view());
      columns.set_columns({3, 2}, second);
      for (Index i = 0; i < columns.blocks(); ++i) EXPECT_TRUE(columns.block(i).view() == stored(i).view());
    }
  }
}

}  // namespace
}  // namespace farsolve::job
