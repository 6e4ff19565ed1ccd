#include "codec/slabs/slab.hpp"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "codec/encoder.hpp"
#include "core/api/parts.hpp"

namespace farsolve::codec {
namespace {

Order shuffled(Index n, Index cluster, unsigned seed) {
  std::vector<Index> members(n), sizes(n / cluster, cluster);
  std::iota(members.begin(), members.end(), 0);
  std::shuffle(members.begin(), members.end(), std::mt19937(seed));
  if (n % cluster > 0) sizes.push_back(n % cluster);
  return Order::of(std::move(members), sizes).value();
}

std::vector<double> random_numbers(Index count) {
  std::vector<double> numbers(count);
  std::mt19937_64 random(7);
  for (double& number : numbers) number = std::normal_distribution<>()(random);
  return numbers;
}

Buffer slab_of(const Cut& cut, Index index, const Entries& entries) {
  Encoder encoder;
  std::vector<std::string> tiles;
  const Index strip = cut.strip_of(index), band = cut.band_of(index);
  for (Index k = cut.first_cluster(band); k < cut.first_cluster(band + 1); ++k) {
    const Shape shape = cut.tile_shape(strip, k);
    std::vector<double> numbers(shape.numbers());
    entries.read(cut.rows().cluster(strip), cut.cols().cluster(k), numbers);
    tiles.emplace_back(encoder.encode({numbers.data(), shape, shape.row_numbers()}, Effort::none));
  }
  return join_slab(tiles);
}

// What the slabs of one cut add up to when they are read by another.
Sum sum_of_slabs(const Cut& written, const Cut& read, const Entries& entries) {
  const Identity identity = identity_of(read);
  Sum all;
  for (Index index = 0; index < written.slabs(); ++index) {
    const Buffer bytes = slab_of(written, index, entries);
    EXPECT_LE(bytes.size(), kMaxPartBytes);
    Slab::parse(read, index, bytes.view())
        .value()
        .decode([&](auto rows, auto cols, ConstTile tile) { all += sum_of(identity, rows, cols, tile); })
        .value();
  }
  return all;
}

TEST(Slabs, AddUpToTheSumOfTheMatrixOnlyInTheirOwnOrder) {
  const Index n = 1700;
  for (const Dtype dtype : {pb::FLOAT64, pb::COMPLEX128}) {
    const std::vector<double> numbers = random_numbers(n * n * numbers_per_entry(dtype));
    const EntriesInMemory entries(numbers, n, dtype);
    const Cut cut("key", dtype, {shuffled(n, 768, 1), shuffled(n, 400, 2)});
    const Cut other("key", dtype, {shuffled(n, 768, 3), shuffled(n, 400, 2)});
    EXPECT_EQ(cut.bands(), numbers_per_entry(dtype));
    const Order all = Order::natural(n);
    const Sum whole(identity_of(cut).of_rows(all.members(), all.members(), numbers));
    EXPECT_EQ(sum_of_slabs(cut, cut, entries), whole);
    EXPECT_NE(sum_of_slabs(cut, other, entries), whole);
    EXPECT_EQ(Sum::decode(whole.encode()).value(), whole);
  }
}

TEST(Slabs, AndCutsThatAreCutShortAreRefused) {
  const Index n = 40;
  const std::vector<double> numbers = random_numbers(n * n);
  const Cut cut("key", pb::FLOAT64, {shuffled(n, 16, 1), shuffled(n, 12, 2)});
  const std::string encoded = cut.encode();
  EXPECT_EQ(Cut::decode(encoded, n, pb::FLOAT64).value().encode(), encoded);
  EXPECT_FALSE(Cut::decode(encoded, n + 1, pb::FLOAT64));
  EXPECT_FALSE(Cut::decode(encoded, n, pb::COMPLEX128));
  for (std::size_t size = 0; size < encoded.size(); ++size)
    EXPECT_FALSE(Cut::decode(encoded.substr(0, size), n, pb::FLOAT64));
  const Buffer slab = slab_of(cut, 0, EntriesInMemory(numbers, n, pb::FLOAT64));
  for (Bytes size = 0; size < slab.size(); ++size)
    EXPECT_FALSE(Slab::parse(cut, 0, slab.view().substr(0, size)));
  EXPECT_FALSE(Slab::parse(cut, cut.slabs(), slab.view()));
}

}  // namespace
}  // namespace farsolve::codec
