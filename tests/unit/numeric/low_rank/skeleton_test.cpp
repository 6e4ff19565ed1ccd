#include <gtest/gtest.h>

#include "numeric/kernels/kernel_choice.hpp"
#include "numeric/low_rank/reference.hpp"
#include "numeric/low_rank/skeleton/interpolation.hpp"
#include "tests/unit/numeric/kernels/kernel_matrices.hpp"

namespace farsolve::numeric::low_rank::skeleton {
namespace {

constexpr Options kTwoLevels{.fewest_groups = 2, .width = 16};

// Diagonally dominant, and smooth away from the diagonal, but neither symmetric nor Hermitian.
template <Scalar T>
Matrix<T> line_of_charges(Index n) {
  const Matrix<T> a(n, n);
  for (Index j = 0; j < n; ++j) {
    for (Index i = 0; i < n; ++i) {
      a(i, j) = i == j ? 1.f : (i < j ? 0.1f : -0.2f) / float(std::abs(i - j));
      if constexpr (!std::floating_point<T>) a(i, j) *= std::polar(1.f, 0.03f * float(i + 2 * j));
    }
  }
  return a;
}

// The factors of a matrix as it stands, in blocks of these widths, over and over.
template <Scalar T>
struct Rounds {
  Rounds(Matrix<T> matrix, const std::vector<Index>& widths, const Options& options = kTwoLevels)
      : a(matrix),
        tiling(tiling_of(widths)),
        tiles(tiles_of(options.tiles)),
        lu(tiling, tiles, options, in_reverse) {}

  static void in_reverse(Index count, const std::function<void(Index)>& work) {
    while (count-- > 0) work(count);
  }

  Tiling tiling_of(const std::vector<Index>& widths) const {
    Tiling result = Tiling::natural(a.rows, kAll);
    result.starts = {0};
    while (result.starts.back() < a.rows)
      result.starts.push_back(
          std::min(a.rows, result.starts.back() + widths[result.blocks() % widths.size()]));
    return result;
  }

  TiledMatrix tiles_of(Accuracy accuracy) const {
    TiledMatrix columns(tiling.blocks());
    for (Index j = 0; j < tiling.blocks(); ++j) {
      for (Index i = 0; i < tiling.blocks(); ++i) {
        Tile<T> tile{{},
                     Matrix<T>::copy_of(
                         a.block(tiling.starts[i], tiling.starts[j], tiling.width(i), tiling.width(j)))};
        if (i != j) tile = compress(tile, accuracy);
        columns[j].push_back(PackedTiles::pack<T>({&tile, 1}, i == j ? 32 : accuracy.bits));
      }
    }
    return columns;
  }

  // Of the worse of a plain and an adjoint solve, beside a dense LU's.
  double error() const {
    double error = 0;
    for (const Op op : {Op::plain, Op::adjoint}) {
      const Matrix<T> x = gaussian<T>(a.rows, 3, 1), expected = Matrix<T>::copy_of(x);
      lu.solve(op, x);
      SquareLu<T>(a).solve(op, expected);
      error = worst(error, distance<T>(x, expected) / max_abs<T>(expected));
    }
    return error;
  }

  std::string bits() const {
    std::string all;
    for (const FinishedLevel& done : lu.levels()) {
      all += done.level.encode().view(), all += done.merger.encode().view();
      for (const GroupFactors& factors : done.factors) all += factors.bytes().view();
    }
    for (const Panel& panel : lu.panels()) all += panel.encode().view();
    return all;
  }

  const Level& level() const { return lu.levels()[0].level; }
  const Merger& merger() const { return lu.levels()[0].merger; }
  Index root() const { return lu.tiling().n(); }

  bool survives(Index position) const {
    const Index group = tiling.block_of(position);
    return std::ranges::binary_search(merger().survivors[group].rows, position - tiling.starts[group]);
  }

  Surroundings<T> surroundings(Index group) const {
    std::vector<Tile<T>> row, column;
    for (Index h = 0; h < tiling.blocks(); ++h)
      row.push_back(tiles[h][group].template unpack<T>(0)),
          column.push_back(tiles[group][h].template unpack<T>(0));
    return survey<T>(level(), group, row, column);
  }

  const Matrix<T> a;
  const Tiling tiling;
  const TiledMatrix tiles;
  const TiledLu<T> lu;
};

template <class T>
class SkeletonRounds : public testing::Test {};
using Singles = testing::Types<float, std::complex<float>>;
TYPED_TEST_SUITE(SkeletonRounds, Singles);

TYPED_TEST(SkeletonRounds, AgreeWithADenseLuAndLeaveLessAtEachLevel) {
  const auto a = line_of_charges<TypeParam>(900);
  const Rounds one(a, {45}, {.levels = 1}), two(a, {45});
  ASSERT_EQ(two.lu.levels().size(), 2);
  EXPECT_LT(one.root(), 900 / 5);
  EXPECT_LT(two.root(), one.root() / 2);
  EXPECT_LT(one.error(), 1e-2);
  EXPECT_LT(two.error(), 1e-2);
}

TYPED_TEST(SkeletonRounds, AreAsGoodAsTheirToleranceWithAnyHaloAndColours) {
  const auto a = line_of_charges<TypeParam>(500);
  for (const auto& [halo, colours] : {std::pair{0.0, 1}, {0.3, 2}, {1.0, 3}, {6.0, 7}}) {
    const Rounds rounds(
        a, {50},
        {.fewest_groups = 2, .tolerance = 1e-5, .tiles = {3e-6, 32}, .colours = colours, .halo = halo});
    EXPECT_LT(rounds.root(), 300);
    EXPECT_LT(rounds.error(), 1e-4) << halo;
  }
}

TYPED_TEST(SkeletonRounds, TakeRaggedGroupsOfAnySize) {
  for (const Index n : {1, 2, 3, 17, 210}) {
    for (const auto& widths : {std::vector<Index>{1}, {2, 1}, {40, 1, 7, 63}, {300}})
      EXPECT_LT(Rounds(line_of_charges<TypeParam>(n), widths).error(), 5e-3) << n << ", " << widths[0];
  }
}

TYPED_TEST(SkeletonRounds, LeaveOneUnknownOfAGroupThatTouchesNoOther) {
  const auto a = Matrix<TypeParam>::zeros(120, 120);
  for (Index k = 0; k < 120; k += 30) copy<TypeParam>(line_of_charges<TypeParam>(30), a.block(k, k, 30, 30));
  const Rounds rounds(a, {30}, {.levels = 1});
  EXPECT_EQ(rounds.root(), 4);
  EXPECT_LT(rounds.error(), 1e-3);
}

TYPED_TEST(SkeletonRounds, PivotInsideAGroupWhoseDiagonalIsZero) {
  const auto a = line_of_charges<TypeParam>(400);
  for (Index j = 0; j < 400; j += 2) std::swap_ranges(a.column(j), a.column(j + 1), a.column(j + 1));
  for (Index j = 0; j < 400; ++j) a(j, j) = 0;
  const Rounds rounds(a, {50});
  EXPECT_LT(rounds.root(), 200);
  EXPECT_LT(rounds.error(), 1e-2);
}

// Unknowns 70 and 120 touch only each other. Each lies in the other's halo, so no sketch sees them.
TYPED_TEST(SkeletonRounds, PassUpAnUnknownWhosePivotLiesInANeighbour) {
  const auto a = line_of_charges<TypeParam>(400);
  for (const auto& [i, j] : {std::pair{70, 120}, {120, 70}}) {
    for (Index k = 0; k < 400; ++k) a(i, k) = a(k, j) = 0;
    a(i, j) = 1;
  }
  const Rounds rounds(a, {50}, {.levels = 1});
  EXPECT_TRUE(rounds.survives(70) && rounds.survives(120));
  EXPECT_LT(rounds.root(), 100);
  EXPECT_LT(rounds.error(), 1e-2);
}

TYPED_TEST(SkeletonRounds, SayThatNoiseDoesNotPayAndStillSolveIt) {
  const Rounds rounds(gaussian<TypeParam>(400, 400, 2), {20}, {.fewest_groups = 2, .tiles = {.bits = 32}});
  EXPECT_FALSE(pays(rounds.level(), rounds.merger().survivors));
  EXPECT_EQ(rounds.lu.levels().size(), 1);
  EXPECT_EQ(rounds.root(), 400);
  EXPECT_LT(rounds.error(), 1e-2);
}

TYPED_TEST(SkeletonRounds, LeaveAZeroPivotToTheRoot) {
  const auto a = line_of_charges<TypeParam>(300);
  for (Index k = 0; k < 300; ++k) a(77, k) = a(k, 77) = 0;
  const Rounds rounds(a, {50});
  EXPECT_TRUE(rounds.survives(77));
  EXPECT_TRUE(
      std::ranges::any_of(rounds.lu.panels(), [](const Panel& p) { return p.lower.pivots().zero_pivot; }));
}

TYPED_TEST(SkeletonRounds, EndOnEntriesThatAreNotFinite) {
  for (const Index column : {77, 120, 290}) {
    const auto a = line_of_charges<TypeParam>(300);
    a(77, column) = std::nanf("");
    EXPECT_EQ(Rounds(a, {50}).error(), kInfinity);
  }
}

TYPED_TEST(SkeletonRounds, GiveTheSameBitsWithAvx2AndAvx512) {
  if (!avx512_kernels()) GTEST_SKIP() << "this CPU has no AVX-512";
  const auto bits_with = [](const OwnKernels* own) {
    use_kernels({.own = own});
    const std::string bits = Rounds(line_of_charges<TypeParam>(1100), {130, 61, 200}).bits();
    use_kernels({});
    return bits;
  };
  EXPECT_TRUE(bits_with(avx2_kernels()) == bits_with(avx512_kernels()));
}

TYPED_TEST(SkeletonRounds, InterpolateEveryRowWithinTheTolerance) {
  using T = TypeParam;
  const Matrix<T> f = numeric::product<T>(gaussian<T>(500, 70, 1), gaussian<T>(70, 200, 2));
  Random random(1);
  const Interpolation<T> id = interpolate<T>(Matrix<T>::copy_of(f), 0.05, 100, random);
  EXPECT_EQ(id.skeleton.size(), 70);
  EXPECT_LT(std::ranges::max(squares_of_rows<T>(id.reduced(f))), 0.05 * 0.05);
  EXPECT_LT(max_abs<T>(id.mix), 5);
  EXPECT_TRUE(interpolate<T>(f, 0.05, 69, random).redundant.empty());
}

template <Entry E>
void expect_solved_with_rounds(const ProblemOf<E>& problem, Index most_root, Index most_passes) {
  const auto a = LocalMatrix<E>::of(problem.rows());
  const ReferenceLu<E> lu(a, analyse(a, 250), {}, 2);
  EXPECT_LE(lu.tiling().n(), most_root);
  const Answer<E> answer = find_answer(lu.as_system(), problem.b);
  ASSERT_EQ(answer.verdict, Verdict::solved) << answer.reason;
  EXPECT_LE(answer.passes, most_passes);
  EXPECT_LT(problem.errors_of(answer.x).componentwise, 1e-14);
}

TEST(SkeletonModels, AreSolvedToFullAccuracy) {
  expect_solved_with_rounds(shuffled(Problem("dam", 2500)), 1500, 10);
  expect_solved_with_rounds(Problem("conductors", 2000), 1000, 10);
  expect_solved_with_rounds(ComplexProblem("helmholtz", 2000), 1000, 10);
}

TEST(SkeletonPlan, PaintsTouchingGroupsDifferentlyAndBoundsTheirNeighbours) {
  constexpr Index kSide = 8, kHub = kSide * kSide;  // a grid, and constraints that touch all of it
  Contacts contacts(kHub + 1);
  const auto touch = [](Index g, Index h) {
    return std::abs(g / kSide - h / kSide) + std::abs(g % kSide - h % kSide) == 1;
  };
  for (Index g = 0; g <= kHub; ++g) {
    std::vector<Index> ranks;
    for (Index h = 0; h <= kHub; ++h) ranks.push_back(g == kHub || h == kHub ? 30 : touch(g, h) ? 100 : 5);
    contacts.add_strip(g, ranks);
  }
  const Level level = plan_level({}, 0, Tiling::natural(10 * (kHub + 1), 10).starts, contacts);
  EXPECT_EQ(std::ssize(level.neighbours[kHub]), level.options.most_neighbours);
  for (Index g = 0; g < kHub; ++g) {
    for (Index h = 0; h < kHub; ++h) EXPECT_EQ(std::ranges::count(level.neighbours[g], h), touch(g, h));
  }
  EXPECT_EQ(Level::decode(level.encode()).neighbours, level.neighbours);
  EXPECT_THROW(contacts.add_strip(0, std::vector<Index>(kHub + 1, -1)), Failure);
}

struct SkeletonTask : testing::Test {
  const Rounds<float> rounds{line_of_charges<float>(120), {20}};
  const Level& level = rounds.level();
  const Index first = std::ranges::min_element(level.colours) - level.colours.begin();
  const Outcome outcome = eliminate<float>(level, rounds.surroundings(first), {});
};

TEST_F(SkeletonTask, GivesTheSameBitsAgainAndWritesToNoArgument) {
  const Surroundings<float> surroundings = rounds.surroundings(first);
  for (int run = 0; run < 2; ++run) {
    EXPECT_TRUE(eliminate<float>(level, surroundings, {}).factors.bytes().view() ==
                rounds.lu.levels()[0].factors[first].bytes().view());
  }
}

TEST_F(SkeletonTask, RefusesPiecesThatAreMissingOrAnothersOrTilesThatDoNotFit) {
  const Index later = level.later_neighbours(first).at(0);
  EXPECT_THROW(eliminate<float>(level, rounds.surroundings(later), {}), Failure);
  EXPECT_THROW(eliminate<float>(level, rounds.surroundings(first), outcome.pieces), Failure);
  const std::vector<Tile<float>> narrow(level.groups(), {{}, Matrix<float>::zeros(20, 19)});
  EXPECT_THROW(survey<float>(level, first, narrow, narrow), Failure);
  EXPECT_THROW(remaining_rows<float>(level, rounds.merger(), first, narrow, outcome.pieces), Failure);
  EXPECT_THROW(merged_tile<float>(level, rounds.merger(), 0, 0, {}), Failure);
}

TEST_F(SkeletonTask, HasOutputsThatAreDecodedOnlyWholeAndWithTheirOwnLevel) {
  const Buffer piece = outcome.pieces[0].bytes(), factors = outcome.factors.bytes(),
               merger = rounds.merger().encode();
  EXPECT_EQ(Merger::decode(level, merger).survivors, rounds.merger().survivors);
  EXPECT_EQ(Survivors::decode(level, outcome.factors.survivors().encode()), outcome.factors.survivors());
  for (Bytes size = 0; size < piece.size(); ++size) EXPECT_THROW(Piece(level, piece.slice(0, size)), Failure);
  for (Bytes size = 0; size < factors.size(); ++size)
    EXPECT_THROW(GroupFactors(level, factors.slice(0, size)), Failure);
  for (Bytes size = 0; size < merger.size(); ++size)
    EXPECT_THROW(Merger::decode(level, merger.slice(0, size)), Failure);
  const Level other = Rounds(line_of_charges<float>(12), {2}).level();
  EXPECT_THROW(Piece(other, piece), Failure);
  EXPECT_THROW(GroupFactors(other, factors), Failure);
  EXPECT_THROW(Merger::decode(other, merger), Failure);
}

TEST(SkeletonLevel, IsLooseAndTheOnlyOneIfRanksAreHighNearAndFar) {
  const auto options_at = [](Index near_rank, Index far_rank) {
    constexpr Index kGroups = 64;
    Contacts contacts(kGroups);
    std::vector<Index> starts{0};
    for (Index g = 0; g < kGroups; ++g) {
      std::vector<Index> ranks;
      for (Index h = 0; h < kGroups; ++h) ranks.push_back(std::abs(g - h) <= 10 ? near_rank : far_rank);
      contacts.add_strip(g, ranks);
      starts.push_back(starts.back() + 512);
    }
    return plan_level({}, 0, starts, contacts).options;
  };
  EXPECT_EQ(options_at(53, 27).levels, 1);
  EXPECT_GT(options_at(53, 27).tolerance, Options().tolerance);
  EXPECT_EQ(options_at(53, 12).tolerance, Options().tolerance);
  EXPECT_EQ(options_at(35, 30).tolerance, Options().tolerance);
}

// Whatever is accepted is then computed with.
TEST_F(SkeletonTask, HasOutputsThatSurviveAnyChangedBitOfTheirHeaders) {
  const auto forge = [](const Buffer& bytes, const auto& use) {
    Index refused = 0;
    for (Bytes bit = 0; bit < 8 * std::min<Bytes>(bytes.size(), 250); ++bit) {
      const Buffer forged = Buffer::copy_of(bytes.view());
      forged.data()[bit / 8] ^= std::byte(1 << bit % 8);
      try {
        use(forged);
      } catch (const Failure&) {
        ++refused;
      }
    }
    EXPECT_GT(refused, 100);
  };
  forge(level.encode(), [&](const Buffer& bytes) { Level::decode(bytes).earlier_neighbours(0); });
  forge(rounds.merger().encode(), [&](const Buffer& bytes) {
    Merger::decode(level, bytes).ascend<float>(level, gaussian<float>(120, 1, 1));
  });
  forge(outcome.factors.bytes(), [&](const Buffer& bytes) {
    const GroupFactors factors(level, bytes);
    const Matrix<float> y = gaussian<float>(20, 1, 1);
    factors.backward<float>(Op::plain, y, factors.forward<float>(Op::plain, y));
  });
  Level pair = level;  // in which the receiver waits for no other
  const Index later = level.later_neighbours(first).at(0);
  for (Index g = 0; g < pair.groups(); ++g) pair.colours[g] = g == first ? 0 : g == later ? 1 : 2;
  const Surroundings<float> surroundings = rounds.surroundings(later);
  forge(std::ranges::find(outcome.pieces, later, &Piece::to)->bytes(),
        [&](const Buffer& bytes) { eliminate<float>(pair, surroundings, std::array{Piece(pair, bytes)}); });
}

}  // namespace
}  // namespace farsolve::numeric::low_rank::skeleton
