#include "numeric/low_rank/ordering/ordering.hpp"

#include <gmock/gmock.h>

#include <set>

#include "numeric/low_rank/compression/sample.hpp"
#include "numeric/low_rank/reference.hpp"
#include "tests/unit/numeric/kernels/kernel_matrices.hpp"

namespace farsolve::numeric::low_rank {
namespace {

// Decoding checks that it is a tiling at all.
Tiling tiling_of(const Problem& problem, Index width) {
  return Tiling::decode(problem.n, analyse(LocalMatrix<double>::of(problem.rows()), width).tiling.encode());
}

bool is_natural(const Tiling& tiling) {
  return std::ranges::is_sorted(tiling.rows) && std::ranges::is_sorted(tiling.columns);
}

std::vector<Point> circle_points(Index count, double radius) {
  std::vector<Point> points;
  for (Index k = 0; k < count; ++k) {
    const Complex z = radius * examples::phasor(double(k) / double(count));
    points.push_back({z.real(), z.imag(), 0});
  }
  return points;
}

Neighbours neighbours_of(const Problem& problem, const Scaling& scaling) {
  std::vector<std::byte> records(problem.n * Neighbours::record_size(1));
  NeighbourSearch(scaling).find(0, problem.rows(), records);
  Neighbours neighbours(problem.n, 1);
  neighbours.set(0, records);
  return neighbours;
}

TEST(Neighbours, AreEachRowsLargestScaledEntriesInOrder) {
  for (const auto& [family, n] : {std::pair{"random", 5},
                                  {"tridiagonal", 64},
                                  {"wide-entries", 100},
                                  {"signs", 100},
                                  {"scaled-both", 2301}}) {
    const Problem problem(family, n);
    const Scaling scaling = scaling_of(problem.rows());
    const Neighbours found = neighbours_of(problem, scaling);
    for (Index i = 0; i < n; i += 1 + n / 100) {
      const auto entry = [&](Index j) {
        return std::ldexp(problem.a(i, j), scaling.row_exponents[i] + scaling.col_exponents[j]);
      };
      std::vector<double> sizes(kNeighbours);
      for (Index j = 0; j < n; ++j) sizes.push_back(std::abs(entry(j)));
      std::ranges::sort(sizes, std::greater{});
      for (Index k = 0; k < kNeighbours; ++k) {
        ASSERT_EQ(found.size(i, k), sizes[k]) << family;
        ASSERT_EQ(k<std::ssize(found.columns(i)), sizes[k]> 0);
        ASSERT_TRUE(sizes[k] == 0 || found.value(i, k) == entry(found.columns(i)[k]));
      }
    }
  }
}

TEST(Neighbours, ARecordOfAnotherMatrixIsRefused) {
  const Problem problem("random", 30);
  std::vector<std::byte> records(Neighbours::record_size(1));
  NeighbourSearch(scaling_of(problem.rows())).find(0, RowBlock<double>{problem.stored.data, 1, 30}, records);
  EXPECT_THROW(Neighbours(19, 1).set(0, records), Failure);
  EXPECT_THROW(Neighbours(30, 1).set(30, records), Failure);
}

TEST(Balancing, LeavesTheDiagonalOfATransposedModelAsLargeAsTheModelsOwn) {
  ProblemOf<Complex> problem("valley", 2000);
  for (const bool is_transposed : {false, true}) {
    for (Index i = 0; is_transposed && i < problem.n; ++i) {
      for (Index j = 0; j < i; ++j) std::swap(problem.a(i, j), problem.a(j, i));
    }
    const Analysis analysis = analyse(LocalMatrix<Complex>::of(problem.rows()), 128);
    Index small = 0;
    for (Index position = 0; position < problem.n; ++position) {
      const Index i = analysis.tiling.rows[position], j = analysis.tiling.columns[position];
      const int exponent = analysis.balancing.row_exponents[i] + analysis.balancing.col_exponents[j];
      small += std::ldexp(modulus(problem.a(i, j)), exponent) < 0.125;
    }
    EXPECT_LT(small, problem.n / 50) << is_transposed;
  }
}

TEST(Ordering, TakesASendersStripsOnlyForSmallBodiesThatTheyLeaveWhole) {
  constexpr Index kBody = 25, kStrips = 8, kOrder = 4 * kStrips * kBody, kWidth = kOrder / kStrips;
  const Matrix<double> bodies = gaussian<double>(kOrder, kOrder, 1);
  for (Index i = 0; i < kOrder; ++i) {
    for (Index j = 0; j < kOrder; ++j)
      bodies(j, i) = i == j ? 4 : i / kBody == j / kBody ? 1 + bodies(j, i) / 9 : 1e-3;
  }
  const auto rows_of = [&](RowBlock<double> rows, Index run) {
    LocalMatrix<double> a = LocalMatrix<double>::of(rows);
    a.strips.resize(run > 0 ? kStrips : 0);
    for (Index row = 0; run > 0 && row < kOrder; ++row) a.strips[row / run % kStrips].push_back(row);
    return Tiling::decode(kOrder, analyse(a, kWidth).tiling.encode()).rows;
  };
  const RowBlock<double> apart{bodies.data, kOrder, kOrder};
  for (Index position = 0; const Index row : rows_of(apart, kBody))
    ASSERT_EQ(row / kBody % kStrips, position++ / kWidth);
  EXPECT_EQ(rows_of(apart, 5), rows_of(apart, 0));
  const Problem dam("dam", kOrder);
  EXPECT_EQ(rows_of(dam.rows(), kBody), rows_of(dam.rows(), 0));
}

// An equation t₁ + t₂ = 0, or a footing's equilibrium, hides the tractions' other entries from an
// equilibration.
TEST(Ordering, MendsScalesThatLeaveColumnsWithoutARowAndNoOthers) {
  for (const auto& [family, mends] :
       {std::pair{"layers", true}, {"footings", true}, {"dam", false}, {"raft", false}}) {
    const Problem problem(family, 1200);
    const Analysis analysis = analyse(LocalMatrix<double>::of(problem.rows()), 150);
    const Scaling usual = scaling_of(problem.rows());
    EXPECT_EQ(analysis.scaling.col_exponents != usual.col_exponents, mends) << family;
    EXPECT_EQ(analysis.scaling.norm_inf, usual.norm_inf);
    const Matrix<double> s = scaled_matrix<double>(analysis.scaling, problem.rows());
    EXPECT_NEAR(
        LAPACKE_dlange(LAPACK_COL_MAJOR, '1', s.rows, s.cols, s.data, s.stride) / analysis.scaling.norm1, 1,
        1e-5);
    const ReferenceLu<double> lu(LocalMatrix<double>::of(problem.rows()), analysis, {});
    const Answer<double> answer = find_answer(lu.as_system(), problem.b);
    ASSERT_EQ(answer.verdict, Verdict::solved) << family << answer.reason;
    EXPECT_LT(problem.errors_of(answer.x).componentwise, 1e-14) << family;
  }
}

// As on tiny elements, one bit of a traction is more than all of b.
TEST(Ordering, MendsNoScalesInWhichTheRuleOfOnePercentIsPromised) {
  const Problem problem("layers", 1200);
  const auto analysed = [&] { return analyse(LocalMatrix<double>::of(problem.rows()), 150); };
  const Scaling usual = scaling_of(problem.rows()), mended = analysed().scaling;
  for (Index i = 0; i < problem.n; ++i) {
    if (std::ranges::count(problem.rows().row(i), 0.0) == problem.n - 2) continue;
    for (Index j = 0; j < problem.n; ++j) {
      if (mended.col_exponents[j] > usual.col_exponents[j] + 16) problem.a(i, j) *= 3e-8;
    }
  }
  const ReferenceLu<double> lu(LocalMatrix<double>::of(problem.rows()), analysed(), {.fine_tolerance = 1e-7});
  const Answer<double> answer = find_answer(lu.as_system(), problem.b);
  ASSERT_EQ(answer.verdict, Verdict::solved) << answer.reason;
  EXPECT_LE(problem.errors_of(answer.x).relative_residual, 0.01);
  EXPECT_LE(problem.errors_of(answer.x).relative_residual_2, 0.01);

  // No two such tractions add up to a load that is less than their last bit.
  const double load = max_abs<double>(problem.b) / 3;
  for (Index i = 0; i < problem.n; ++i) {
    if (std::ranges::count(problem.rows().row(i), 1.0) == 2) problem.b(i, 0) = load;
  }
  EXPECT_THAT(find_answer(lu.as_system(), problem.b).reason, testing::HasSubstr("rule of 1%"));
}

// A square grid, whose points are numbered at random, and are many enough to be aggregated.
TEST(Ordering, CutsALargeGraphIntoCompactBlocks) {
  constexpr Index kSide = 256, kN = kSide * kSide;
  const std::vector<Index> number = examples::Noise(1).permutation(kN);
  Neighbours grid(kN, 1);
  for (Index at = 0; at < kN; ++at) {
    for (Index x = -2; x <= 2; ++x) {
      for (Index y = -2; y <= 2; ++y) {
        if (is_below(at % kSide + x, kSide) && is_below(at / kSide + y, kSide))
          grid.offer(number[at], number[at + x + y * kSide], 1 / (1 + 9 * double(x * x + y * y)));
      }
    }
  }
  const Scaling unscaled{std::vector<int>(kN), std::vector<int>(kN)};
  const Tiling tiling =
      analyse(Surveyor{[&](const Scaling&) { return grid; }}, {unscaled, unscaled, unscaled}, 1024).tiling;
  ASSERT_EQ(tiling.blocks(), 64);
  EXPECT_EQ(tiling.rows, tiling.columns);
  const std::vector<Index> position_of = inverse_of(tiling.columns);
  Index cut = 0;
  for (Index row = 0; row < kN; ++row) {
    for (const Index column : grid.columns(row))
      cut += tiling.block_of(position_of[row]) != tiling.block_of(position_of[column]);
  }
  EXPECT_LT(cut, 1.3 * 2 * 7 * kSide * 2 * 10.5);  // squares would have seven cuts each way
}

// An entry in each row that belongs to no place.
TEST(Ordering, NoticesStrayEntries) {
  const Problem problem = charged_spheres(1, 2000);
  EXPECT_FALSE(analyse(LocalMatrix<double>::of(problem.rows()), 50).has_strays);
  for (Index i = 0; i < problem.n; ++i) problem.a(i, examples::Noise(1).below(i, problem.n)) += 20;
  EXPECT_TRUE(analyse(LocalMatrix<double>::of(problem.rows()), 50).has_strays);
}

TEST(Ordering, FindsTheDiagonalAndTheBodiesOfAShuffledMatrix) {
  const Problem problem = shuffled(charged_spheres(6, 100));
  const Tiling tiling = tiling_of(problem, 100);
  const double diagonal = max_abs<double>(problem.stored);
  const std::vector<Index> original = examples::Noise(2).permutation(problem.n);
  std::set<std::pair<Index, Index>> blocks_and_bodies;
  for (Index position = 0; position < problem.n; ++position) {
    ASSERT_EQ(problem.a(tiling.rows[position], tiling.columns[position]), diagonal);
    blocks_and_bodies.emplace(tiling.block_of(position), original[tiling.columns[position]] / 100);
  }
  EXPECT_EQ(std::ssize(blocks_and_bodies), 6);
}

TEST(Ordering, KeepsAGivenOrderThatIsCompact) {
  EXPECT_TRUE(is_natural(
      tiling_of(kernel_problem(circle_points(600, 1), 2e-3, [](double r) { return 1 / r; }), 100)));
  EXPECT_FALSE(is_natural(tiling_of(charged_spheres(1, 1200), 100)));  // a spiral
}

TEST(Ordering, KeepsTheGivenOrderWhereTheLargestEntriesAreTheFarthest) {
  std::vector<Point> ellipse = circle_points(800, 1000);
  for (Point& point : ellipse) point[1] /= 3;
  EXPECT_TRUE(is_natural(tiling_of(kernel_problem(ellipse, 1, [](double r) { return std::log(r); }), 100)));
}

TEST(Ordering, GivesATilingForAnyGraph) {
  for (const char* family : {"permutation", "tridiagonal", "arrow", "zero-slices", "random",
                             "lower-triangular", "hilbert", "zero-row", "zero-column"}) {
    for (const auto& [n, width] : {std::pair<Index, Index>{1, 8}, {9, 8}, {17, 1}, {203, 8}, {400, 90}}) {
      const Tiling tiling = tiling_of(Problem(family, n), width);
      for (Index block = 0; block < tiling.blocks(); ++block)
        EXPECT_LE(tiling.width(block), width + width / 4) << family;
    }
  }
}

TEST(Ordering, ADamagedTilingIsRefused) {
  const auto decode_after = [](const auto& damage) {
    Tiling tiling = Tiling::natural(10, 4);
    damage(tiling);
    return Tiling::decode(10, tiling.encode());
  };
  EXPECT_THROW(decode_after([](Tiling& tiling) { tiling.rows[0] = 1; }), Failure);
  EXPECT_THROW(decode_after([](Tiling& tiling) { tiling.columns[0] = -1; }), Failure);
  EXPECT_THROW(decode_after([](Tiling& tiling) { tiling.starts[1] = 8; }), Failure);
  EXPECT_THROW(decode_after([](Tiling& tiling) { tiling.starts.clear(); }), Failure);
}

template <Entry E>
bool sample_says_yes(const char* family, Index n, Index first_row, Index count = kSampleRows) {
  const Matrix<E> rows(n, count), b(count, 1);
  examples::make_example(family, n, 1)
      .value()
      ->fill(first_row, rows.buffer().template as<double>(), b.buffer().template as<double>());
  return tolerance_for<E>({rows.data, count, n}).has_value();
}

TEST(Sample, AGlanceTellsALargeModelFromARandomMatrix) {
  for (const Index first : {1000, 30001, 50002}) {
    for (const char* family : {"dam", "bridge", "hollow-section", "cracks", "layers"})
      EXPECT_TRUE(sample_says_yes<double>(family, 64000, first, kGlanceRows)) << family;
    EXPECT_TRUE(sample_says_yes<Complex>("valley-top", 64000, first, kGlanceRows));
    for (const char* family : {"random", "dominant", "large-condition-1e6", "scaled-both", "signs"})
      EXPECT_FALSE(sample_says_yes<double>(family, 64000, first, kGlanceRows)) << family;
  }
}

TEST(Sample, TellsModelsFromNoise) {
  for (const Index n : {4000, 30000}) {
    for (const Index first : {Index(0), n / 3}) {
      for (const char* family : {"dam", "bridge", "thin-walled", "penalty-supports", "tridiagonal"})
        EXPECT_TRUE(sample_says_yes<double>(family, n, first)) << family;
      for (const char* family :
           {"random", "dominant", "large-condition-1e6", "scaled-both", "signs", "huge", "subnormal"})
        EXPECT_FALSE(sample_says_yes<double>(family, n, first)) << family;
      EXPECT_TRUE(sample_says_yes<Complex>("helmholtz", n, first));
      EXPECT_FALSE(sample_says_yes<Complex>("complex-random", n, first));
    }
  }
}

TEST(Sample, RefusesATransformAndScatteredSparseRows) {
  EXPECT_FALSE(sample_says_yes<Complex>("fourier", 30000, 15000));
  const Index n = 30000;
  const auto scattered = Matrix<double>::zeros(n, kSampleRows),
             banded = Matrix<double>::zeros(n, kSampleRows);
  const examples::Noise noise(1);
  for (Index i = 0; i < kSampleRows; ++i) {
    for (Index k = 0; k < 30; ++k)
      scattered(noise.branch(i).below(k, n), i) = banded(i + k, i) = 1.0 / double(k + 1);
  }
  EXPECT_FALSE(tolerance_for<double>({scattered.data, kSampleRows, n}).has_value());
  EXPECT_TRUE(tolerance_for<double>({banded.data, kSampleRows, n}).has_value());
}

// Rows of a kernel on a sphere of 8,000 points, consecutive or from all over it, with relative noise.
template <Entry E>
std::optional<double> kernel_tolerance(const auto& kernel, Index row_stride, double noise) {
  const std::vector<Point> points = sphere_points(8000);
  const Index n = std::ssize(points);
  const Matrix<E> rows = gaussian<E>(n, kSampleRows, 1);
  for (Index i = 0; i < kSampleRows; ++i) {
    const Point& p = points[(n / 2 + i * row_stride) % n];
    for (Index j = 0; const Point& q : points) {
      const double r = std::max(0.01, std::hypot(p[0] - q[0], p[1] - q[1], p[2] - q[2]));
      rows(j, i) = kernel(r) * (1.0 + noise * rows(j, i)), ++j;
    }
  }
  return tolerance_for<E>({rows.data, kSampleRows, n});
}

TEST(Sample, LoosensTheToleranceAboveTheNoiseAndRefusesOnlyTooMuch) {
  const auto laplace = [](double r) { return 1 / r; };
  const auto wave = [](double r) { return std::polar(1 / r, 4 * r); };
  for (const Index stride : {1, 1237}) {
    for (const double noise : {0.0, 1e-6, 1e-4, 3e-3, 1e-2, 5e-2}) {
      for (const auto found : {kernel_tolerance<double>(laplace, stride, noise),
                               kernel_tolerance<Complex>(wave, stride, noise)}) {
        ASSERT_EQ(found.has_value(), noise < 5e-2) << noise << " " << stride;
        EXPECT_TRUE(!found || (noise <= *found && *found <= std::max(3e-4, 10 * noise)))
            << noise << " " << *found;
      }
    }
  }
}

TEST(Sample, TakesNoWavelengthForNoise) {
  for (const Index stride : {1, 1237}) {
    for (double k = 5; k < 80; k *= 1.3) {  // down to 2.3 points to a wavelength
      const auto wave = [k](double r) { return std::polar(1 / r, k * r); };
      EXPECT_EQ(kernel_tolerance<Complex>(wave, stride, 0), 3e-4) << k;
    }
  }
}

// Its rows lie near each other but not close together, so they have neither low rank nor peaks of their own.
TEST(Sample, KnowsAShortWaveInAnyOrder) {
  const auto problem =
      kernel_problem<Complex>(sphere_points(1500), 0.03, [](double r) { return std::polar(1 / r, 15 * r); });
  for (const ComplexProblem& ordered : {problem, shuffled(problem)}) {
    for (Index first = 0; first < 1400; first += 350)
      EXPECT_TRUE(tolerance_for<Complex>({ordered.stored.column(first), kSampleRows, ordered.n}).has_value());
  }
}

}  // namespace
}  // namespace farsolve::numeric::low_rank
