#include "codec/strips/choice.hpp"

#include <gmock/gmock.h>

#include "tests/unit/codec/order/bodies.hpp"

namespace farsolve::codec {
namespace {

constexpr Index kN = 2500;

double noise(Index i, Index j) { return double(examples::Noise(i).below(j, Index(1) << 52)) * 0x1p-52 / 3; }

Trial trial_of(const Entries& a) {
  const Ordering ordering = find_ordering(a, three_threads);
  return try_coding(a, ordering.rows, ordering.cols, three_threads);
}

TEST(Choice, ABodyInAnyNumberingIsWorthCoding) {
  for (const Dtype dtype : {pb::FLOAT64, pb::COMPLEX128}) {
    const Formula a = potential(Plate(kN, 1), Plate(kN, 2), kN, dtype);
    EXPECT_TRUE(has_like_columns(a, three_threads));
    const Trial trial = trial_of(a);
    EXPECT_TRUE(trial.is_worth_coding());
    EXPECT_NEAR(trial.bytes_without, 1, 0.001);
  }
}

TEST(Choice, RandomNumbersAreToldBeforeAnyOrderIsSoughtWhateverTheirScales) {
  const auto with_scales = [](Index i, Index j, Index) {
    return std::ldexp(noise(i, j) - 1. / 6, int(i % 40 + j % 3)) + (i == j ? 1e20 : 0);
  };
  EXPECT_FALSE(has_like_columns(Formula(kN, kN, with_scales), three_threads));
  const Formula positive(kN, kN, [](Index i, Index j, Index) { return 5 + noise(i, j); });
  EXPECT_FALSE(has_like_columns(positive, three_threads));
}

TEST(Choice, ASmoothMatrixWithNoisyEntriesGainsLittle) {
  const Formula smooth = potential(Plate(kN, 1), Plate(kN, 2), kN);
  const Formula a(kN, kN, [&](Index i, Index j, Index) { return smooth.entry(i, j, 0) * (1 + noise(i, j)); });
  EXPECT_TRUE(has_like_columns(a, three_threads));
  EXPECT_GT(trial_of(a).plain_bytes, 0.75);
  EXPECT_FALSE((Trial{0.9, 1, 1e-9}.is_worth_coding()));
}

TEST(Choice, PolishesOnlyWhileTheLineIsTheLimit) {
  EXPECT_EQ(effort_for(0.05, Effort::plain), Effort::plain);
  EXPECT_EQ(effort_for(0.8, Effort::plain), Effort::plain);
  EXPECT_EQ(effort_for(0.97, Effort::plain), Effort::polished);
  EXPECT_EQ(effort_for(0.97, Effort::none), Effort::polished);
}

TEST(Choice, AnIdleLineGetsRawTilesOnlyIfCodingCostsMoreThanItSaves) {
  const Trial clean{0.2, 1, 1.4e-9}, noisy{0.7, 1, 2.5e-9}, without_vectors{0.2, 1, 28e-9};
  const double idle = 0.01, busy = 0.3;
  EXPECT_EQ(effort_for(idle, clean.cheapest()), Effort::plain);
  EXPECT_EQ(effort_for(idle, noisy.cheapest()), Effort::none);
  EXPECT_EQ(effort_for(idle, without_vectors.cheapest()), Effort::none);
  EXPECT_EQ(effort_for(busy, noisy.cheapest()), Effort::plain);
}

}  // namespace
}  // namespace farsolve::codec
