#include "numeric/low_rank/ordering/ordering.hpp"

#include <gtest/gtest.h>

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

TEST(Neighbours, AreEachRowsLargestEntriesInOrder) {
  for (const Index n : {5, 64, 1409}) {
    const Problem problem("random", n);
    const Scaling unscaled{std::vector<int>(n), std::vector<int>(n)};
    std::vector<Neighbour> found(n * kNeighbours);
    NeighbourSearch(unscaled).find(0, problem.rows(), found);
    for (Index i = 0; i < n; ++i) {
      std::vector<float> sizes(kNeighbours);
      for (Index j = 0; j < n; ++j) sizes.push_back(float(std::abs(problem.a(i, j))));
      std::ranges::sort(sizes, std::greater{});
      for (Index k = 0; k < kNeighbours; ++k) {
        const auto [column, magnitude] = found[i * kNeighbours + k];
        ASSERT_EQ(magnitude, sizes[k]);
        ASSERT_TRUE(magnitude == 0 || magnitude == float(std::abs(problem.a(i, column))));
      }
    }
  }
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
bool sample_says_yes(const char* family, Index n, Index first_row) {
  const Matrix<E> rows(n, kSampleRows), b(kSampleRows, 1);
  examples::make_example(family, n, 1)
      .value()
      ->fill(first_row, rows.buffer().template as<double>(), b.buffer().template as<double>());
  return looks_compressible<E>({rows.data, kSampleRows, n});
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
  EXPECT_FALSE(looks_compressible<double>({scattered.data, kSampleRows, n}));
  EXPECT_TRUE(looks_compressible<double>({banded.data, kSampleRows, n}));
}

// Rows of a kernel on a sphere of 8,000 points, consecutive or from all over it, with relative noise.
template <Entry E>
bool kernel_sample_says_yes(const auto& kernel, Index row_stride, double noise) {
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
  return looks_compressible<E>({rows.data, kSampleRows, n});
}

TEST(Sample, RefusesOnlyNoiseThatIsAboveTheTolerance) {
  const auto laplace = [](double r) { return 1 / r; };
  const auto wave = [](double r) { return std::polar(1 / r, 4 * r); };
  for (const Index stride : {1, 1237}) {
    for (const double noise : {0.0, 1e-6, 3e-4, 3e-3, 1e-2}) {
      EXPECT_EQ(kernel_sample_says_yes<double>(laplace, stride, noise), noise < 1e-3) << noise;
      EXPECT_EQ(kernel_sample_says_yes<Complex>(wave, stride, noise), noise < 1e-3) << noise;
    }
  }
}

TEST(Sample, TakesNoWavelengthForNoise) {
  for (const Index stride : {1, 1237}) {
    for (double k = 5; k < 80; k *= 1.3) {  // down to 2.3 points to a wavelength
      const auto wave = [k](double r) { return std::polar(1 / r, k * r); };
      EXPECT_TRUE(kernel_sample_says_yes<Complex>(wave, stride, 0)) << k;
    }
  }
}

// Its rows lie near each other but not close together, so they have neither low rank nor peaks of their own.
TEST(Sample, KnowsAShortWaveInAnyOrder) {
  const auto problem =
      kernel_problem<Complex>(sphere_points(1500), 0.03, [](double r) { return std::polar(1 / r, 15 * r); });
  for (const ComplexProblem& ordered : {problem, shuffled(problem)}) {
    for (Index first = 0; first < 1400; first += 350)
      EXPECT_TRUE(looks_compressible<Complex>({ordered.stored.column(first), kSampleRows, ordered.n}));
  }
}

}  // namespace
}  // namespace farsolve::numeric::low_rank
