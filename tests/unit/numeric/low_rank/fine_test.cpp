#include <gtest/gtest.h>

#include "numeric/kernels/kernel_choice.hpp"
#include "numeric/low_rank/fine/digits.hpp"
#include "numeric/low_rank/reference.hpp"
#include "tests/unit/numeric/kernels/kernel_matrices.hpp"

namespace farsolve::numeric::low_rank {
namespace {

constexpr Accuracy kFine{.samples = samples_for(kNineDigits), .fine_tolerance = kNineDigits};

struct Written {
  Written(std::vector<double> numbers, digits::Allowance allowance, bool tightly = false)
      : read(numbers.size()) {
    std::vector<std::byte> bytes(1 + digits::largest_size(std::ssize(numbers)));
    std::byte* const start = bytes.data() + 1;  // not aligned
    const std::byte* const end = (tightly ? digits::write_tightly : digits::write)(numbers, allowance, start);
    EXPECT_EQ(digits::read(start, read), end);
    EXPECT_EQ(digits::skip(start, std::ssize(numbers), end), end);
    EXPECT_THROW(digits::skip(start, std::ssize(numbers), end - 1), Failure);
    size = end - start - digits::kHeaderSize;
    width = (end - start - digits::kHeaderSize) / std::ssize(numbers);
    for (std::size_t i = 0; i < numbers.size(); ++i) error = std::hypot(error, numbers[i] - read[i]);
  }

  std::vector<double> read;
  Bytes size, width;
  double error = 0;
};

TEST(Digits, ARunHasTheFewestBytesThatMeetItsAllowance) {
  const Matrix<double> column = gaussian<double>(301, 1, 1);
  const std::vector<double> numbers(column.data, column.data + column.rows);
  const double norm = std::sqrt(digits::sum_of_squares(numbers));
  std::set<Bytes> widths;
  for (double share = 10; share > 1e-17; share /= 10) {
    const Written written(numbers, {.absolute = share * norm});
    EXPECT_LE(written.error, 1.1 * share * norm);
    if (0 < written.width && written.width < 8) {
      EXPECT_GT(written.error, share * norm / 300);
    }
    widths.insert(written.width);
    if (share < 1) {
      EXPECT_EQ(Written(numbers, {.relative = share}).width, written.width);
    }
  }
  EXPECT_EQ(widths, (std::set<Bytes>{0, 1, 2, 3, 4, 5, 6, 8}));
}

TEST(Digits, ATightRunHasTheFewestBitsThatMeetItsAllowance) {
  for (const Index count : {1, 2, 7, 56, 301}) {
    const Matrix<double> column = gaussian<double>(count, 1, 1);
    const std::vector<double> numbers(column.data, column.data + column.rows);
    const double norm = std::sqrt(digits::sum_of_squares(numbers));
    for (double share = 10; share > 1e-17; share /= 1.7) {
      const Written tight(numbers, {.absolute = share * norm}, true);
      EXPECT_LE(tight.error, (count < 56 ? 1.8 : 1.2) * share * norm);
      EXPECT_LE(tight.size, Written(numbers, {.absolute = share * norm}).size);
      if (count >= 56 && 1e-8 < share && share < 0.1) {
        EXPECT_GT(tight.error, share * norm / 3);
      }
    }
  }
}

TEST(Digits, ExtremeNumbersComeBackAsTheyAre) {
  for (const double extreme : {1e300, -1e-300, kInfinity})
    EXPECT_EQ(Written({extreme, 0}, {.relative = 1e-3}).read, (std::vector{extreme, 0.0}));
  EXPECT_TRUE(std::isnan(Written({1, std::nan("")}, {1, 1}).read[1]));
}

// Its singular values fall by `fall` each.
template <Entry E>
Matrix<E> graded(Index rows, Index cols, double fall) {
  const Matrix<E> left = gaussian<E>(rows, 70, 1), right = gaussian<E>(70, cols, 2);
  for (Index k = 0; k < left.cols; ++k) {
    for (Index i = 0; i < rows; ++i) left(i, k) *= std::pow(fall, k);
  }
  const Matrix<E> a = Sketcher::padded<E>(rows, cols);
  copy<E>(low_rank::product<E>(left, right), a.row_range(0, rows));
  return a;
}

template <Entry E>
double true_error(View<const E> a, const Interpolation<E>& interpolation) {
  const Matrix<E> skeleton = transposed<E>(gather_rows<E>(a, interpolation.rows()));
  interpolation.solve(skeleton);
  const auto rest = Matrix<E>::copy_of(a);
  multiply<E>(rest, Accumulation::subtract, interpolation.left(), transposed<E>(skeleton));
  return std::sqrt(digits::sum_of_squares(rest.buffer().template as<double>()));
}

template <class E>
class Fine : public testing::Test {};
using Entries = testing::Types<double, Complex>;
TYPED_TEST_SUITE(Fine, Entries);

TYPED_TEST(Fine, TheProbesKnowTheErrorOfEveryNumberOfTerms) {
  using E = TypeParam;
  const Matrix<E> padded = graded<E>(203, 190, 0.6);
  const View<const E> a = padded.row_range(0, 203);
  Interpolation<E> interpolation(
      Sketcher(80).of<E>(a), [](double norm) { return 1e-11 * norm; }, 100);
  for (const double share : {1e-11, 1e-7, 1e-3}) {
    const double error = share * interpolation.norm();
    interpolation.cut(interpolation.rank_for(error).value());
    EXPECT_LT(true_error<E>(a, interpolation), 3 * error);
    EXPECT_LT(interpolation.rank(), std::log(share) / std::log(0.6) + 8);
  }
}

TYPED_TEST(Fine, ASketchThatIsTooNarrowSaysSoAndForeseesTheRank) {
  using E = TypeParam;
  const Matrix<E> a = graded<E>(200, 200, 0.7);
  const Interpolation<E> narrow(
      Sketcher(32).of<E>(a), [](double norm) { return 1e-9 * norm; }, 100);
  EXPECT_FALSE(narrow.rank_for(1e-9 * narrow.norm()));
  EXPECT_NEAR(narrow.foreseen_rank_for(1e-9 * narrow.norm()), 70, 25);
}

TYPED_TEST(Fine, OneOddEntryIsNotMissed) {
  using E = TypeParam;
  for (Index column = 0; column < 200; column += 7) {
    const Matrix<E> a = graded<E>(200, 200, 0.3);
    a(column * 13 % 200, column) += 1e-5;
    const Interpolation<E> interpolation(
        Sketcher(40).of<E>(a), [](double) { return 1e-7; }, 100);
    EXPECT_LT(true_error<E>(a, interpolation), 4e-7);
  }
}

template <Entry E>
struct Copied {
  Copied(const ProblemOf<E>& problem, Analysis given, Accuracy accuracy)
      : problem(problem),
        a(LocalMatrix<E>::of(problem.rows())),
        analysis(std::move(given)),
        copy(a, analysis, accuracy) {}
  Copied(const ProblemOf<E>& problem, Index width, Accuracy accuracy)
      : Copied(problem, analyse(LocalMatrix<E>::of(problem.rows()), width), accuracy) {}

  // F·y − S·y
  Matrix<E> difference(Op op, Index columns = 3) const {
    const Matrix<E> s = scaled_matrix<E>(analysis.scaling, problem.rows()),
                    y = gaussian<E>(problem.n, columns, 3);
    const Matrix<E> rest = copy.fine().value().multiply(op, y).value();
    multiply<E>(rest, Accumulation::subtract, op == Op::plain ? s : low_rank::adjoint<E>(s), y);
    return rest;
  }

  const ProblemOf<E>& problem;
  const LocalMatrix<E> a;
  const Analysis analysis;
  LocalCopy<E> copy;
};

template <Entry E>
ProblemOf<E> boundary_elements(Index n) {
  return {std::floating_point<E> ? "dam" : "helmholtz", n};
}

TYPED_TEST(Fine, TheCopyHasNineDigitsWithOrWithoutSketches) {
  using E = TypeParam;
  const ProblemOf<E> problem = boundary_elements<E>(1500);
  for (const Index samples : {Index(0), samples_for(kNineDigits)}) {
    const Copied<E> copied(problem, 250, {.samples = samples, .fine_tolerance = kNineDigits});
    EXPECT_EQ(copied.copy.fine()->accuracy, kErrorPerTolerance * kNineDigits);
    EXPECT_LT(copied.copy.fine_size(), 0.6 * double(problem.stored.buffer().size()));
    for (const Op op : {Op::plain, Op::adjoint})
      EXPECT_LT(max_abs<E>(copied.difference(op, samples > 0 ? 1 : 60)),
                4 * copied.copy.fine()->accuracy);  // y reaches 4
  }
}

TYPED_TEST(Fine, EveryInstructionSetGivesTheSameBits) {
  using E = TypeParam;
  const ProblemOf<E> problem = boundary_elements<E>(900);
  std::set<std::string> results;
  for (const OwnKernels* own : {avx512_kernels(), avx2_kernels()}) {
    if (!own) continue;
    const KernelChoice before = kernels_in_use();
    KernelChoice choice = before;
    choice.own = own;
    use_kernels(choice);
    Copied<E> copied(problem, 150, kFine);
    std::string bits;
    for (const auto& column : copied.copy.take_columns()) {
      for (const PackedTiles& tile : column) bits += tile.bytes().view();
    }
    results.insert(bits + std::string(copied.copy.fine()->multiply(Op::plain, problem.b)->buffer().view()));
    use_kernels(before);
  }
  EXPECT_LE(results.size(), 1);
}

// Each odd row is the one before it, plus a millionth of itself.
TEST(FineCopy, TiedRowsKeepTheirDigitsOnceTheyAreUntied) {
  constexpr double kGap = 0x1p-20;
  const ProblemOf<double> problem = boundary_elements<double>(1500);
  Analysis analysis = analyse(LocalMatrix<double>::of(problem.rows()), 250);
  analysis.untying = {};
  const Tiling& tiling = analysis.tiling;
  for (Index position = 0; position + 1 < problem.n; position += 2) {
    if (tiling.block_of(position) != tiling.block_of(position + 1)) continue;
    const Index first = tiling.rows[position], second = tiling.rows[position + 1];
    const double ratio =
        power_of_two(analysis.balancing.row_exponents[first] - analysis.balancing.row_exponents[second]);
    for (Index j = 0; j < problem.n; ++j)
      problem.a(second, j) = ratio * problem.a(first, j) + kGap * problem.a(second, j);
    analysis.untying.ties.push_back({position, 2, {1, -1 / kGap, 0, 1 / kGap}});
  }
  const Copied<double> copied(problem, analysis, kFine);
  EXPECT_LT(max_abs<double>(analysis.into_tiled<double>(Op::plain, copied.difference(Op::plain))), 3e-8);
}

TEST(FineCopy, NoisyEntriesGetOnlyTheDigitsThatTheyHave) {
  const auto accuracy_with = [](double noise) {
    const ProblemOf<double> problem(2400);
    const Matrix<double> errors = gaussian<double>(problem.n, problem.n, 4);
    for (Index i = 0; i < problem.n; ++i) {
      for (Index j = 0; j < problem.n; ++j)
        problem.a(i, j) = (1 + noise * errors(i, j)) / double(1 + std::abs(i - j));
    }
    const Scaling scaling = scaling_of(problem.rows());
    const Copied<double> copied(problem, {scaling, scaling, Tiling::natural(problem.n, 80)}, kFine);
    if (!copied.copy.fine()) return 1.0;
    EXPECT_LT(max_abs<double>(copied.difference(Op::plain)), copied.copy.fine()->accuracy);
    EXPECT_LT(copied.copy.fine_size(), 0.25 * double(problem.stored.buffer().size()));
    return copied.copy.fine()->accuracy;
  };
  EXPECT_EQ(accuracy_with(0), kErrorPerTolerance * kNineDigits);
  EXPECT_GT(accuracy_with(3e-7), 5e-8);
  EXPECT_LT(accuracy_with(3e-7), 2e-5);
  EXPECT_EQ(accuracy_with(1e-4), 1);
}

// A strip whose rows are these columns: what it orders, what it makes, and the entries that it foresees.
// Its odd rows may be with a reader of the release before.
std::tuple<std::vector<Order>, Strip, Index> compressed(View<const double> rows, Index strip,
                                                        bool is_mixed = false) {
  const Scaling none{std::vector<int>(rows.rows), std::vector<int>(rows.rows)};
  const Analysis analysis{none, none, Tiling::natural(rows.rows, rows.cols)};
  const RowPacker packer(analysis, 1);
  StripCompressor<double> compressor(analysis, strip, {.samples = samples_for(0)});
  std::vector<Order> orders;
  for (; !compressor.done(); compressor.end_round()) {
    if (is_mixed && compressor.order().is_further()) compressor.forgo_further_samples();
    Order of_odd = compressor.order();
    of_odd.is_plain = is_mixed;
    const RowPacker::Prepared order(compressor.order()), odd(of_odd);
    std::vector<Buffer> packed;
    for (Index i = 0; i < rows.cols; ++i)
      packed.push_back(packer.pack<double>(i % 2 == 0 ? order : odd, strip * rows.cols + i,
                                           compressor.own_tiles(i),
                                           {rows.column(i), std::size_t(rows.rows)}));
    compressor.begin_round(packed);
    for (Index column = 0; column < analysis.tiling.blocks(); ++column) compressor.work(column);
    orders.push_back(order.order);
  }
  const Index foreseen = compressor.foreseen_entries().value_or(0);
  return {orders, std::move(compressor).result(), foreseen};
}

// The second strip of a matrix in which each tile has this rank, and level singular values.
struct LevelStrip {
  static constexpr Index kWidth = 300, kBlocks = 5;

  explicit LevelStrip(Index rank, bool is_mixed = false) {
    const Matrix<double> rows(kBlocks * kWidth, kWidth);
    for (Index j = 0; j < kBlocks; ++j) {
      multiply<double>(rows.row_range(j * kWidth, (j + 1) * kWidth), Accumulation::set,
                       gaussian<double>(kWidth, rank, j), gaussian<double>(rank, kWidth, kBlocks + j));
    }
    const auto [asked, strip, foreseen] = compressed(rows, 1, is_mixed);
    orders = asked;
    foreseen_share = double(foreseen) / double(rows.rows * kWidth);
    const Matrix<double> last = converted<double, float>(expand(strip.rough.back().unpack<float>(0)));
    error =
        distance<double>(last, numeric::transposed<double>(rows.row_range(rows.rows - kWidth, rows.rows))) /
        max_abs<double>(last);
  }

  std::vector<Order> orders;
  double foreseen_share, error;
};

TEST(Strip, SketchesGetWiderWhereTheRanksCallForIt) {
  const LevelStrip low(15), high(60), full(300);
  EXPECT_EQ(low.orders.size(), 2);
  EXPECT_EQ(high.orders.size(), 3);
  for (const LevelStrip& strip : {low, high}) EXPECT_TRUE(strip.orders.back().whole.empty());
  EXPECT_EQ(full.orders.back().whole.size(), LevelStrip::kBlocks - 1);
  for (const LevelStrip& strip : {low, high, full}) EXPECT_LT(strip.error, 1e-3);
  EXPECT_LT(high.foreseen_share, 0.6);
  EXPECT_GT(full.foreseen_share, 0.95);
  EXPECT_LT(high.orders[1].samples, 60 + kProbes + 1) << "the first samples are not fetched again";
}

TEST(Strip, TakesWholeTilesWhereAnEarlierReleaseHasNoFurtherSamples) {
  const LevelStrip low(15, /*is_mixed=*/true), high(60, /*is_mixed=*/true);
  EXPECT_TRUE(low.orders.back().whole.empty());
  EXPECT_EQ(high.orders.back().whole.size(), LevelStrip::kBlocks - 1);
  for (const LevelStrip& strip : {low, high}) EXPECT_LT(strip.error, 1e-3);
}

// It knows no tight run, and takes a wider sketch by the first one's draws.
TEST(Strip, IsPackedPlainlyForAnEarlierRelease) {
  constexpr Index kWidth = 64, kTiles = 2;
  const Scaling none{std::vector<int>(kTiles * kWidth), std::vector<int>(kTiles * kWidth)};
  const Analysis analysis{none, none, Tiling::natural(kTiles * kWidth, kWidth)};
  const Matrix<double> row = gaussian<double>(kTiles * kWidth, 1, 1);
  const auto packed = [&](std::vector<Index> sketched, bool is_plain) {
    const RowPacker::Prepared order({samples_for(0), {}, 1e-4, 1, std::move(sketched), is_plain});
    return std::string(RowPacker(analysis, 1).pack<double>(order, 0, {}, {row.data, kTiles * kWidth}).view());
  };
  const auto is_tight = [](const std::string& runs) {
    return (runs.at(digits::kHeaderSize - 1) & 0x80) != 0;
  };
  for (const bool is_plain : {false, true}) {
    EXPECT_EQ(is_tight(packed({}, is_plain)), !is_plain);
    EXPECT_EQ(packed({}, is_plain).starts_with(packed({0, 1}, is_plain)), is_plain);
  }
}

TEST(Strip, AFewNearTilesGetFurtherSamplesIfThatSavesEnough) {
  constexpr Index kWidth = 1000, kBlocks = 12, kStrip = 0;
  const auto orders_with = [](Index near_tiles) {
    const Matrix<double> rows(kBlocks * kWidth, kWidth), near = graded<double>(kWidth, kWidth, 0.85);
    for (Index j = 0; j < kBlocks; ++j) {
      const View<double> tile = rows.row_range(j * kWidth, (j + 1) * kWidth);
      if (0 < j && j <= near_tiles) {
        copy<double>(near.row_range(0, kWidth), tile);
      } else {
        multiply<double>(tile, Accumulation::set, gaussian<double>(kWidth, 5, j),
                         gaussian<double>(5, kWidth, 1));
      }
    }
    const auto [orders, strip, foreseen] = compressed(rows, kStrip);
    const Matrix<double> made = converted<double, float>(expand(strip.rough[1].unpack<float>(0)));
    EXPECT_LT(distance<double>(made, numeric::transposed<double>(near.row_range(0, kWidth))),
              2e-3 * max_abs<double>(made));
    return orders;
  };
  const std::vector<Order> few = orders_with(2), more = orders_with(6);
  ASSERT_EQ(few.size(), 2);
  EXPECT_EQ(few[1].whole, (std::vector<Index>{1, 2}));
  ASSERT_EQ(more.size(), 3);
  EXPECT_EQ(more[1].sketched, (std::vector<Index>{1, 2, 3, 4, 5, 6}));
  EXPECT_TRUE(more[2].whole.empty());
}

}  // namespace
}  // namespace farsolve::numeric::low_rank
