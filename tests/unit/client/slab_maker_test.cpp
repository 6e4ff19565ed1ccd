#include "client/upload/slab_maker.hpp"

#include <gmock/gmock.h>

#include <map>

#include "client/rows/steady_rows.hpp"
#include "client/rows/viewed_rows.hpp"
#include "client/upload/lines.hpp"
#include "examples/noise.hpp"

namespace farsolve::client {
namespace {

using testing::HasSubstr;

// Enough for two bands.
Index order_for(Dtype dtype) { return dtype == pb::FLOAT64 ? 2900 : 1600; }

codec::Order shuffled(Index n, examples::Seed seed) {
  std::vector<Index> sizes(n / codec::kLargestCluster, codec::kLargestCluster);
  sizes.insert(sizes.begin() + 1, n % codec::kLargestCluster);
  return codec::Order::of(examples::Noise(seed).permutation(n), sizes).value();
}

class Slabs : public testing::TestWithParam<std::tuple<Dtype, bool>> {
 protected:
  Slabs() {
    for (Index i = 0; i < n; ++i) {
      for (Index j = 0; j < n * parts; ++j) view.at(i, j / parts)[j % parts] = double(i * 8192 + j) / 4;
    }
  }

  std::map<Index, Buffer> make(std::vector<bool> to_code, Bytes memory = kGiB) {
    std::mutex mutex;
    made.clear();
    const auto keep = [&](Index slab, Buffer bytes) {
      const std::lock_guard lock(mutex);
      EXPECT_TRUE(made.emplace(slab, std::move(bytes)).second);
    };
    maker.run(lines.source(), {std::move(to_code), [](Index) { return codec::Effort::none; }, keep, memory});
    return made;
  }
  std::vector<bool> all(bool to_code) const { return std::vector<bool>(cut.slabs(), to_code); }

  const Dtype dtype = std::get<0>(GetParam());
  const bool by_columns = std::get<1>(GetParam());
  const Index n = order_for(dtype), parts = numbers_per_entry(dtype);
  std::vector<double> numbers = std::vector<double>(n * n * parts);
  const ArrayView view{numbers.data(), dtype, n, n, by_columns ? 1 : n, by_columns ? n : 1};
  const SteadyRows a{"A", std::make_unique<ViewedRows>(view), SteadyRows::Origin::memory};
  const Lines lines{a};
  const codec::Cut cut{"key", dtype, {shuffled(n, 1), shuffled(n, 2)}};
  SlabMaker maker{cut, "job", by_columns};
  std::map<Index, Buffer> made;
};

TEST_P(Slabs, HaveEveryEntryInItsPlaceAndTheSumsAndFingerprintOfTheRows) {
  ASSERT_EQ(lines.are_columns(), by_columns);
  ASSERT_GT(cut.bands(), 1);
  ASSERT_EQ(std::ssize(make(all(true), by_columns ? 0 : kGiB)), cut.slabs());
  const codec::Identity identity = codec::identity_of(cut);
  codec::Sum of_all;
  Index wrong = 0;
  for (const auto& [slab, bytes] : made) {
    codec::Sum sum;
    const auto check = [&](std::span<const Index> rows, std::span<const Index> cols, codec::ConstTile tile) {
      sum += codec::sum_of(identity, rows, cols, tile);
      for (Index i = 0; i < tile.shape.rows; ++i) {
        for (Index j = 0; j < tile.shape.row_numbers(); ++j)
          wrong += tile[i][j] != view.at(rows[i], cols[j / parts])[j % parts];
      }
    };
    codec::Slab::parse(cut, slab, bytes.view())->decode(check).value();
    EXPECT_EQ(sum, maker.sum_of(slab));
    of_all += sum;
  }
  EXPECT_EQ(wrong, 0);
  EXPECT_EQ(of_all, maker.sum_of_lines());

  std::vector<double> by_rows(numbers.size());
  view.pack(by_rows.data());
  Fingerprint of_raw("job", {n, dtype});
  Fingerprint::Sum terms = {};
  of_raw.add_terms(terms, 0, by_rows), of_raw.add(terms);
  EXPECT_EQ(maker.fingerprint(), of_raw.hex());
}

TEST_P(Slabs, AreMadeAgainOneByOneUnlessTheirNumbersHaveChanged) {
  for (const auto& [slab, bytes] : make(all(false))) EXPECT_TRUE(bytes.empty());
  ASSERT_TRUE(maker.knows_all_sums());
  const codec::Sum of_lines = maker.sum_of_lines();
  std::vector<bool> one = all(false);
  one[cut.slab_at(1, 0)] = true;
  ASSERT_EQ(make(one).size(), 1u);
  EXPECT_FALSE(made.at(cut.slab_at(1, 0)).empty());
  EXPECT_EQ(maker.sum_of_lines(), of_lines);

  *view.at(cut.rows().cluster(1)[0], cut.cols().cluster(0)[0]) += 1;
  EXPECT_THAT(capture([&] { make(one); }).error().message, HasSubstr("changed while it was read"));
  EXPECT_TRUE(made.empty());
}

TEST_P(Slabs, AreNotAllGivenOutIfANumberIsNotFinite) {
  view.at(17, 1203)[parts - 1] = std::nan("");
  EXPECT_EQ(capture([&] { make(all(true)); }).error().message,
            not_finite("A", std::nan(""), 17, 1203).message);
  EXPECT_LT(std::ssize(made), cut.slabs());
}

TEST_P(Slabs, AreNotAllGivenOutUntilTheWatchHasConfirmed) {
  struct Doubted final : ViewedRows {
    struct Doubt final : Watch {
      void confirm() override { refuse_as_changed("A"); }
    };
    using ViewedRows::ViewedRows;
    std::unique_ptr<RowSource> transposed() const override {
      return lies_by_columns() ? std::make_unique<Doubted>(turned) : nullptr;
    }
    std::unique_ptr<Watch> watch(RowRange, const BlockVisitor&) const override {
      return std::make_unique<Doubt>();
    }
    ArrayView turned;
  } doubted(view);
  doubted.turned = view.transposed();
  const Lines its_lines(doubted);
  std::atomic<Index> count = 0;
  const SlabMaker::Pass pass{all(false), {}, [&](Index, Buffer) { ++count; }, kGiB};
  EXPECT_THAT(
      capture([&] { SlabMaker(cut, "job", by_columns).run(its_lines.source(), pass); }).error().message,
      HasSubstr("changed while it was read"));
  EXPECT_LT(count, cut.slabs());
}

INSTANTIATE_TEST_SUITE_P(RealAndComplexByRowsAndByColumns, Slabs,
                         testing::Combine(testing::Values(pb::FLOAT64, pb::COMPLEX128), testing::Bool()));

}  // namespace
}  // namespace farsolve::client
