// A coded matrix of two bands, read from a store, gives what the user's own rows give.

#include "core/probe.hpp"
#include "matrix/largest_entries.hpp"
#include "matrix/manifest/stored_parts.hpp"
#include "matrix/part_products.hpp"
#include "matrix/part_scales.hpp"
#include "matrix/patches/chain.hpp"
#include "matrix/sample.hpp"
#include "matrix/shared_scan.hpp"
#include "matrix/sources/changed_lines.hpp"
#include "matrix/sources/coded.hpp"
#include "matrix/sources/patched.hpp"
#include "matrix/strip_shares.hpp"
#include "matrix/survey.hpp"
#include "numeric/verdict/local_system.hpp"
#include "tests/simulation/coded_matrix.hpp"
#include "tests/unit/store/cluster.hpp"

namespace farsolve::matrix {
namespace {

using numeric::Matrix;

constexpr Index kOrder = 2800, kStrip = 1;
constexpr Bytes kRoom = kMiB;
const std::string kBucket = "matrix.job";

// The first strip is so tall that there are two bands. The tests read the next two.
codec::Cut ragged_cut() {
  const codec::Cut random = simulation::CodedMatrix::random_cut("job", kOrder, pb::FLOAT64, 1, 3);
  const auto members = random.rows().members();
  const std::vector<Index> sizes{768, 37, 1, 700, 700, 594};
  return {
      "job", pb::FLOAT64, {codec::Order::of({members.begin(), members.end()}, sizes).value(), random.cols()}};
}

class CodedSource : public testing::Test {
 protected:
  CodedSource() {
    const auto size = [](Index k) { return int(k * k % 41) - 20; };
    for (Index i = 0; i < kOrder; ++i) {
      for (Index j = 0; j < kOrder; ++j)
        a(j, i) = std::ldexp(1.0 / double(1 + (3 * i + j) % 1009), size(i) + size(j));
    }
    coded.emplace(a.buffer(), *cut);
    require(cut->bands() == 2, "a strip has several slabs");
  }

  store::Block slab(Index index, int form = 0) const {
    const Buffer bytes = coded->slab(index, form);
    return {{kBucket, index, StoredPart::slab(coded->sum(index), bytes.size(), sha256(bytes.view())).block},
            bytes};
  }

  Part strip(Index number, int form = 0) const {
    std::vector<Part> slabs;
    for (Index i = 2 * number; i < 2 * number + 2; ++i) slabs.push_back({i, slab(i, form).id.digest});
    return part_of(number, slabs);
  }

  // With strips 1 and 2 stored.
  void run(const std::function<void(store::Store&, const Rows&)>& body) {
    cluster.run([&] {
      for (Index i = 2; i < 6; ++i) cluster.put("w0000", slab(i)).value();
      const auto read = [&](store::Store& store) {
        return capture(
            [&] { body(store, Rows(coded_source(store, shape, cut, kRoom), {strip(kStrip)}, 1)); });
      };
      cluster.on("w0000", read).value();
    });
  }

  // They are those of `a`, which has a column for each.
  static bool has_rows_of(const Matrix<double>& a, const Source& source, const Part& part) {
    const Shape& shape = source.shape();
    const std::vector<Index> rows = shape.rows_of(part.index);
    const Matrix<double> seen(shape.n, std::ssize(rows));
    Index next = 0;
    const auto see = [&](const Tile& tile) {
      EXPECT_EQ(std::tuple(tile.first_row, tile.rows, tile.first_col),
                std::tuple(shape.start(part.index), seen.cols, next));
      next += tile.cols;
      for (Index i = 0; i < tile.rows; ++i) shape.spread_row(tile, i, {seen.column(i), std::size_t(shape.n)});
    };
    source.for_each_tile(part, see, {});
    for (Index i = 0; i < seen.cols && next == shape.n; ++i) {
      if (!std::equal(seen.column(i), seen.column(i) + shape.n, a.column(rows[i]))) return false;
    }
    return next == shape.n;
  }
  bool has_its_rows(const Source& source, const Part& part) const { return has_rows_of(a, source, part); }

  numeric::RowBlock<double> block(Index i) const { return {a.column(i), 1, kOrder}; }

  // The other rows are made up, since only a whole matrix has a scaling.
  numeric::Scaling scaling_with(numeric::Equilibration found, const std::vector<Index>& rows) const {
    std::vector<double> faint(kOrder);
    faint[0] = 1;
    for (Index i = 0; i < kOrder; ++i) {
      if (std::ranges::count(rows, i) == 0) found.add<double>(i, {faint.data(), 1, kOrder});
    }
    return found.scaling();
  }

  void expect_scales_of_rows(const numeric::Equilibrations& found) const {
    const std::vector<Index> rows = shape.rows_of(kStrip);
    numeric::Equilibrations plain(kOrder);
    for (const Index i : rows) plain.add(i, block(i));
    for (const auto kind : {&numeric::Equilibrations::by_largest, &numeric::Equilibrations::by_sum}) {
      const numeric::Scaling scaling = scaling_with(found.*kind, rows),
                             expected = scaling_with(plain.*kind, rows);
      EXPECT_EQ(scaling.row_exponents, expected.row_exponents);
      EXPECT_EQ(scaling.col_exponents, expected.col_exponents);
      EXPECT_NEAR(scaling.norm_inf, expected.norm_inf, 1e-12);
      const std::vector<double> norms = (found.*kind).column_norms(), wanted = (plain.*kind).column_norms();
      for (Index j = 0; j < kOrder; ++j) ASSERT_NEAR(norms[j], wanted[j], 1e-7 * wanted[j]);
    }
  }

  const Matrix<double> a{kOrder, kOrder};  // a column for each row
  const std::shared_ptr<const codec::Cut> cut = std::make_shared<const codec::Cut>(ragged_cut());
  const Shape shape{kBucket, *cut};
  std::optional<simulation::CodedMatrix> coded;
  store::Cluster cluster{1, {2, 2, 2, 2}};
};

TEST_F(CodedSource, ShowsEachEntryOnceInItsPlaceAndNoWholeRows) {
  run([&](store::Store&, const Rows& rows) {
    EXPECT_TRUE(has_its_rows(rows.source(), strip(kStrip)));
    EXPECT_FALSE(capture([&] { rows.source().read(strip(kStrip)); }));
    EXPECT_FALSE(capture([&] { rows.scan_tiles({kStrip, sha256("")}, [](const Tile&) {}); }));
  });
}

TEST_F(CodedSource, ReadsASlabThatHasComeBackInAnotherCoding) {
  run([&](store::Store&, const Rows& rows) {
    Part located = strip(2, 1);
    ASSERT_NE(located.digest, strip(2).digest);
    EXPECT_EQ(content_of(located), content_of(strip(2)));
    EXPECT_TRUE(has_its_rows(rows.source(), located));
    const store::Probe other_form("matrix.read_other_form");
    const auto is_elsewhere = [&](const std::string& name) {
      return !cluster.store(name)->whole_copy_of(kBucket, 4);
    };
    const store::Names names = cluster.names();
    const bool is_right = cluster.on(*std::ranges::find_if(names, is_elsewhere), [&](store::Store& other) {
      return has_its_rows(*coded_source(other, shape, cut, kRoom), located);
    });
    EXPECT_TRUE(is_right);
    EXPECT_GT(other_form.count(), 0);
  });
}

TEST_F(CodedSource, MultipliesAsAccuratelyAsWholeRowsDo) {
  constexpr Index kTallest = 0;  // which is too large for one wide tile
  run([&](store::Store& store, const Rows& of_others) {
    for (const Index index : {0, 1}) store.put(slab(index).id, slab(index).bytes).value();
    const Rows rows = of_others.others({strip(kTallest)});
    const std::vector<Index> members = shape.rows_of(kTallest);
    const numeric::Scaling scaling = numeric::scaling_of<double>({a.data, kOrder, kOrder});
    const numeric::Scaling stored = in_stored_order(shape, scaling);
    for (const Index count : {1, 7}) {
      const Matrix<double> x(kOrder, count);
      for (Index k = 0; k < kOrder * count; ++k)
        x.data[k] = std::ldexp(std::sin(double(k)), scaling.col_exponents[k % kOrder]);
      const Matrix<double> gathered = numeric::gather_rows<double>(x, shape.cols.members());
      const Buffer product =
          count == 1 ? multiply<double>(rows, rows.parts()[0], stored, gathered)
                     : multiply_together<double>(rows, rows.parts(), stored,
                                                 std::array{numeric::View<const double>(gathered)}, false)[0];
      const Matrix<double> sums(product, shape.rows_in(kTallest), 2 * count);
      for (Index place = 0; place < sums.rows * count; ++place) {
        const Index i = members[place % sums.rows], k = place / sums.rows;
        const numeric::Wide scale = std::ldexp(1.0, scaling.row_exponents[i]);
        numeric::Wide sum = 0, size = 0;
        for (Index j = 0; j < kOrder; ++j) {
          const numeric::Wide term = numeric::Wide(a(j, i)) * x(j, k) * scale;
          sum += term, size += std::abs(term);
        }
        ASSERT_NEAR(sums(place % sums.rows, k), double(sum), 0x1p-52 * double(size));
        ASSERT_LE(sums(place % sums.rows, count + k), double(size) * (1 + 1e-15));
        ASSERT_GE(sums(place % sums.rows, count + k), double(size) * (1 - 1e-4));
      }
    }
  });
}

TEST_F(CodedSource, HasTheSameProductInTwoStretchesAndShowsWhatEachHas) {
  using numeric::Summation;
  run([&](store::Store&, const Rows& rows) {
    const numeric::Scaling scaling =
        in_stored_order(shape, numeric::scaling_of<double>({a.data, kOrder, kOrder}));
    const Index count = 3, height = shape.rows_in(kStrip), middle = cut->cols().start(cut->first_cluster(1));
    const Matrix<double> x(kOrder, count);
    for (Index k = 0; k < kOrder * count; ++k)
      x.data[k] = std::ldexp(std::sin(double(k)), scaling.col_exponents[k % kOrder]);
    SharedScan scan(rows, 1, kGiB);
    const auto product = [&](Summation summation, Stretch stretch) {
      Digest shown;
      const auto run =
          Matrix<double>::copy_of(x.row_range(stretch.first_col, stretch.first_col + stretch.cols(kOrder)));
      const Buffer sums =
          scan.multiply(std::array{strip(kStrip).showing(&shown)}, scaling, run, summation, {}, stretch)
              .at(kStrip);
      if (!is_by_factors(summation) && stretch != Stretch()) {
        EXPECT_EQ(shown, content_of(std::array{blocks_of(strip(kStrip))[stretch.first_band]}));
      }
      return Matrix<double>(sums.slice(0, 2 * height * count * kNumberBytes), height * count, 2);
    };
    const Matrix<double> whole = product(Summation::working, {});
    for (const Summation summation : {Summation::working, Summation::doubled, Summation::near}) {
      std::array<Matrix<double>, 2> halves;
      side_by_side(
          [&] {
            halves[0] = product(summation, {0, 1, 0, middle});
          },
          [&] {
            halves[1] = product(summation, {1, 2, middle, kOrder});
          });
      for (Index i = 0; i < whole.rows; ++i) {
        ASSERT_NEAR(halves[0](i, 0) + halves[1](i, 0), whole(i, 0), 0x1p-50 * whole(i, 1));
        if (summation == Summation::near) continue;
        ASSERT_NEAR(halves[0](i, 1) + halves[1](i, 1), whole(i, 1), 1e-3 * whole(i, 1));
      }
    }
  });
}

TEST_F(CodedSource, IsMultipliedByTwinsToTheSameBitsWhoeverDoesWhichShare) {
  run([&](store::Store&, const Rows& rows) {
    const numeric::Scaling scaling = numeric::scaling_of<double>({a.data, kOrder, kOrder});
    const numeric::Scaling stored = in_stored_order(shape, scaling);
    const auto x = Matrix<double>::zeros(kOrder, 2);
    for (Index j = 0; j < kOrder; ++j) x(j, 1) = std::ldexp(std::sin(double(j)), stored.col_exponents[j]);
    x(2000, 0) = 1;
    const Part& part = rows.parts()[0];
    constexpr std::uint64_t kBasis = 7;
    std::map<Index, StripShares::Share> told;
    const auto product = [&](StripShares&& shares, Index pass, bool backwards) {
      told.clear();
      const auto tell = [&](Index number, const StripShares::Share& share) { told[number] = share; };
      Digest shown;
      const Buffer sums =
          shares.multiply<double>(rows, part.showing(&shown), stored, x, numeric::Summation::working,
                                  {pass, kBasis}, backwards, tell);
      EXPECT_EQ(shown, content_of(part));
      return std::string(sums.view());
    };
    const std::string alone = product({}, 1, false);
    const StripShares::Share first_share = told.at(0), second_share = told.at(1);
    EXPECT_EQ(product({}, 1, true), alone);
    for (const Index pass : {1, 2}) {
      StripShares twin;
      twin.take(shape, 1, part.index, 0, first_share);
      EXPECT_EQ(product(std::move(twin), pass, true), alone);
      EXPECT_EQ(told.contains(0), pass == 2) << "only a share of the same pass serves";
    }
    // Of other premises, of other entries, and from a release that states neither.
    for (const StripShares::Share& wrong :
         {StripShares::Share{second_share.sums, kBasis + 1, first_share.content},
          second_share,
          {second_share.sums}}) {
      StripShares twin;
      twin.take(shape, 1, part.index, 0, wrong);
      EXPECT_EQ(product(std::move(twin), 1, true), alone);
    }
    const Index height = shape.rows_in(kStrip);
    const Matrix<double> sums(Buffer::copy_of(alone), height, 4),
        expected(multiply<double>(rows, part, stored, x), height, 4);
    for (Index k = 0; k < 2 * height; ++k) {
      const double terms = expected.data[2 * height + k];
      ASSERT_NEAR(sums.data[k], expected.data[k], 0x1p-52 * terms);
      ASSERT_NEAR(sums.data[2 * height + k], terms, 1e-14 * terms);
    }
  });
}

TEST_F(CodedSource, HasTheScalesOfItsRows) {
  run([&](store::Store&, const Rows& rows) { expect_scales_of_rows(Surveys().equilibrate(rows, {})); });
}

TEST_F(CodedSource, IsSurveyedByEachHolderHoweverItsSlabsCame) {
  cluster.run([&] {
    std::map<std::string, Surveys> surveys;
    for (const std::string& name : cluster.names())
      cluster.on(name,
                 [&](store::Store& store) { return surveys[name].strips().watch(store, kBucket, cut), 0; });
    // Its home has checked only one of them.
    const store::Block checked = slab(3);
    SlabSurvey measured;
    const auto see = [&](auto, auto, codec::ConstTile tile) { measured.add(tile); };
    codec::Slab::parse(*cut, 3, checked.bytes.view())->decode(see).value();
    surveys["w0000"].strips().note(checked.id, measured);
    const std::string site = "site0";
    for (const auto& [index, by] : {std::pair(3, "w0000"), {2, "w0005"}}) {
      cluster
          .on(by,
              [&](store::Store& store) {
                return store.put(slab(index).id, slab(index).bytes, site, "w0000");
              })
          .value();
    }
    sleep_for(Seconds(5));
    for (const std::string& name : cluster.names()) {
      const bool holds =
          cluster.store(name)->whole_copy_of(kBucket, 2) && cluster.store(name)->whole_copy_of(kBucket, 3);
      EXPECT_EQ(surveys[name].strips().known(shape, strip(kStrip, 1)) != nullptr, holds) << name;
    }
    cluster.on("w0000", [&](store::Store& store) {
      const Rows rows(coded_source(store, shape, cut, kRoom), {strip(kStrip)}, 1);
      const store::Probe spared("survey.spared_decoding");
      expect_scales_of_rows(surveys["w0000"].equilibrate(rows, {}));
      EXPECT_EQ(spared.count(), 1);
      // As if the matrix had other numbers there.
      EXPECT_FALSE(surveys["w0000"].strips().known(shape, {kStrip, strip(2).digest}));
      // Or only other imaginary parts, which the second half of a Sum is of.
      Part other = strip(kStrip);
      other.digest[1 + codec::Sum::kBytes / 2] ^= 1;
      EXPECT_FALSE(surveys["w0000"].strips().known(shape, other));
      return 0;
    });
  });
}

TEST_F(CodedSource, HasTheSameLargestEntriesByItsBoundsInAnyScaling) {
  // The strip's large entries lie in its first slab, but for those of a row that has only two.
  const Index edge = cut->cols().start(cut->first_cluster(1));
  for (const Index i : shape.rows_of(kStrip)) {
    for (Index position = edge; position < kOrder; ++position) a(shape.cols.member(position), i) *= 0x1p-80;
  }
  const Index sparse = shape.rows_of(kStrip)[5];
  std::fill_n(a.column(sparse), kOrder, 0);
  a(shape.cols.member(0), sparse) = 1, a(shape.cols.member(7), sparse) = -1;
  coded.emplace(a.buffer(), *cut);
  run([&](store::Store&, const Rows& rows) {
    const auto survey = StripSurveys().of(rows, rows.parts()[0]);
    for (const int raise : {0, 60, 80, 100, 700}) {
      numeric::Scaling scaling{std::vector<int>(kOrder, -3), std::vector<int>(kOrder)};
      for (Index position = edge; position < kOrder; position += 3) scaling.col_exponents[position] = raise;
      const LargestEntries largest(rows, scaling);
      const store::Probe ruled_out("survey.ruled_out_slab");
      EXPECT_TRUE(largest.of<double>(rows.parts()[0], survey.get()).view() ==
                  largest.of<double>(rows.parts()[0], nullptr).view())
          << raise;
      if (raise == 0) {
        EXPECT_EQ(ruled_out.count(), 1);
      }
    }
  });
}

TEST_F(CodedSource, IsSurveyedAtOnceForASolveThoughItsSurveyOnArrivalStandsStill) {
  run([&](store::Store& store, const Rows& rows) {
    world::Node& machine = cluster.world.node("w0000");
    StripSurveys surveys;
    machine.set_slowdown(1e6);
    surveys.watch(store, kBucket, cut);
    sleep_for(Seconds(1));
    machine.set_slowdown(1);
    ASSERT_FALSE(surveys.known(shape, strip(kStrip)));
    const Instant began = now();
    EXPECT_TRUE(surveys.of(rows, rows.parts()[0]));
    EXPECT_LT(Seconds(now() - began).count(), 1);  // on the simulation's clock
    EXPECT_TRUE(surveys.known(shape, strip(kStrip)));
  });
}

TEST_F(CodedSource, GivesASampleOfFewRowsFromFewSlabs) {
  run([&](store::Store&, const Rows& rows) {
    const Matrix<double> sample = read_sample<double>(rows, {.most_rows = 5, .most_bytes = 1});
    const Index first = cut->cols().start(cut->first_cluster(1));
    ASSERT_EQ(std::pair(sample.rows, sample.cols), std::pair(kOrder - first, Index(5)));
    for (Index k = 0; k < sample.rows * sample.cols; ++k)
      ASSERT_EQ(sample.data[k],
                a(shape.cols.member(first + k % sample.rows), shape.rows_of(kStrip)[k / sample.rows]));
  });
}

// One worker alone, with so much memory.
struct Alone final : Directory {
  explicit Alone(Bytes memory) { member.memory = memory; }
  const Member& self() const override { return member; }
  std::vector<Member> workers() const override { return {}; }
  const std::vector<std::string>& sites() const override { return none; }

  Member member;
  std::vector<std::string> none;
};

class PatchedStrips : public CodedSource, public testing::WithParamInterface<Bytes> {
 protected:
  void lay(store::Store& store, const PatchIndices& indices, Index n) {
    const Matrix<double> grown(n, n), r(n, std::ssize(indices.rows)), c(std::ssize(indices.cols), n);
    for (Index i = 0; i < patched.cols; ++i) std::copy_n(patched.column(i), patched.rows, grown.column(i));
    for (Index k = 0; k < r.cols * n; ++k) r.data[k] = grown(k % n, indices.rows[k / n]) = ++fresh;
    for (Index k = 0; k < c.rows * n; ++k) c.data[k] = grown(indices.cols[k % c.rows], k / c.rows) = ++fresh;
    const PatchParts parts{n, pb::FLOAT64, r.cols, c.rows};
    std::vector<Buffer> blocks;
    std::vector<Digest> digests;
    for (Index part = 0; part < parts.count(); ++part) {
      const PatchParts::Side side = parts.side_of(part);
      const Buffer& all = part < parts.of_rows().end_part() ? r.buffer() : c.buffer();
      blocks.push_back(all.slice(side.first_row(part) * side.width * kNumberBytes, parts.size(part)));
      digests.push_back(sha256(blocks.back().view()));
    }
    const NewPatch patch(n, pb::FLOAT64, indices, digests);
    record.set_bucket(kBucket);
    record = patch.laid_over(record, patched.rows, read_listings(store, record), std::uint64_t(fresh));
    blocks.push_back(Buffer::copy_of(patch.listing.SerializeAsString()));
    for (Index i = 0; i < std::ssize(blocks); ++i)
      store.put({patch_bucket(record, std::uint64_t(fresh)), i, sha256(blocks[i].view())}, blocks[i]).value();
    patched = grown;
  }

  Matrix<double> patched = a;
  pb::StoredMatrix record;
  double fresh = 0;
};

TEST_P(PatchedStrips, HaveTheLatestOfEachEntryWhetherOrNotThoseFitTheMemory) {
  run([&](store::Store& store, const Rows&) {
    const std::vector<Index> rows = shape.rows_of(kStrip);
    const Index left = shape.cols.member(0), right = shape.cols.member(kOrder - 1);
    lay(store, {{rows[30], rows[2], rows[9]}, {right, left}}, kOrder);
    lay(store, {{kOrder + 1, rows[9], rows[20], kOrder}, {kOrder, shape.cols.member(5), kOrder + 1}},
        kOrder + 2);
    const Alone directory(GetParam());
    world::Node& node = cluster.world.node("w0000");
    PatchReader reader(node.runtime(), node.rpc(), store, directory);
    const auto source = patched_source(coded_source(store, shape, cut, kRoom), reader, record, {});
    const store::Probe windows("patch.read_strip_in_windows");
    for (const Part& part : {strip(kStrip), strip(2), Part{cut->strips()}})
      EXPECT_TRUE(has_rows_of(patched, *source, part));
    EXPECT_EQ(windows.count(), GetParam() == kGiB ? 0 : 2);
    Index next = 0;
    const auto see = [&](const Piece& piece) {
      EXPECT_EQ(piece.first_col, std::exchange(next, next + piece.cols));
    };
    source->for_each_piece(strip(kStrip), [](const Piece&) { return true; }, see, {});
    EXPECT_EQ(next, kOrder + 2) << "unless they may overlap, the pieces are the tiles";
  });
}

TEST_P(PatchedStrips, GiveEachOfACompanyItsOwnProductInEverySummation) {
  run([&](store::Store& store, const Rows&) {
    const std::vector<Index> changed = shape.rows_of(kStrip);
    const Index n = kOrder + 1;
    lay(store, {{changed[30], kOrder, changed[2]}, {shape.cols.member(4), kOrder, shape.cols.member(5)}}, n);
    const Alone directory(GetParam());
    world::Node& node = cluster.world.node("w0000");
    PatchReader reader(node.runtime(), node.rpc(), store, directory);
    const Rows rows(patched_source(coded_source(store, shape, cut, kRoom), reader, record, {}),
                    {strip(kStrip), Part{cut->strips()}}, 1);
    SharedScan scan(rows, 1, kGiB);
    const numeric::Scaling ones{std::vector<int>(n), std::vector<int>(n)};
    using enum numeric::Summation;
    const std::array summations{near, doubled, working, near, doubled, only_signed};
    const store::Probe shared("matrix.shared_a_read");
    for_each_index(std::ssize(summations), std::ssize(summations), [&](Index member) {
      const Matrix<double> x(n, 1 + member);
      for (Index k = 0; k < n * x.cols; ++k) x.data[k] = std::sin(double(k + member));
      const auto products =
          scan.multiply(rows.parts(), ones, numeric::gather_rows<double>(x, rows.shape().cols.members()),
                        summations[member], {1, std::ssize(summations), Seconds(10)});
      for (const Part& part : rows.parts()) {
        const std::vector<Index> members = rows.shape().rows_of(part.index);
        const bool has_remainder = summations[member] == doubled;
        const Matrix<double> sums(products.at(part.index), std::ssize(members), (2 + has_remainder) * x.cols);
        for (Index place = 0; place < sums.rows * x.cols; ++place) {
          numeric::Wide sum = 0, size = 0;
          for (Index j = 0; j < n; ++j) {
            const numeric::Wide term =
                numeric::Wide(patched(j, members[place % sums.rows])) * x(j, place / sums.rows);
            sum += term, size += std::abs(term);
          }
          const double remainder = has_remainder ? sums.column(2 * x.cols)[place] : 0;
          ASSERT_NEAR(sums.data[place] + remainder, double(sum), 0x1p-48 * double(size)) << member;
        }
      }
    }).value();
    EXPECT_EQ(shared.count(), 3 * 2) << "one for each kernel and part";
  });
}

TEST(ChangedLines, AreZerosInTheFactorsOfAPiece) {
  const Shape shape("matrix", 6, 6, pb::COMPLEX128);
  const std::map<Index, Buffer> whole_rows{{2, {}}};
  const std::vector<Index> cols{0, 5};
  const codec::Factors factors{.shape = {2, 3, 2},
                               .rank = 2,
                               .scales = {{1, 1}, {1, 1, 1}},
                               .left = std::vector(8, 1.0),
                               .right = std::vector(12, 1.0)};
  std::vector<codec::Factors> shown;
  ChangedLines(shape, 0, whole_rows, cols, Buffer())
      .show_without_them({1, 2, 3, 3, codec::Part::whole, &factors},
                         [&](const Piece& piece) { shown.push_back(*piece.factors); });
  ASSERT_EQ(shown.size(), 1u);
  EXPECT_EQ(shown[0].left, (std::vector<double>{1, 1, 0, 0, 1, 1, 0, 0}));
  EXPECT_EQ(shown[0].right, (std::vector<double>{1, 1, 1, 1, 0, 0, 1, 1, 1, 1, 0, 0}));
}

INSTANTIATE_TEST_SUITE_P(Memory, PatchedStrips, testing::Values(kGiB, 256 * kKiB));

TEST(Division, KeepsItsGroupsWhenItGrows) {
  const Division division =
      Division(codec::Order::of({3, 0, 4, 1, 2}, std::vector<Index>{2, 3}).value()).grown_to(9);
  EXPECT_EQ(division.members(), (std::vector<Index>{3, 0, 4, 1, 2, 5, 6, 7, 8}));
  const std::vector<Index> groups{0, 0, 1, 1, 1, 2, 2, 2, 3}, starts{0, 2, 5, 8, 9};
  ASSERT_EQ(division.groups(), 4);
  for (Index position = 0; position < 9; ++position) {
    EXPECT_EQ(division.position_of(division.member(position)), position);
    EXPECT_EQ(division.group_at(position), groups[position]);
  }
  for (Index group = 0; group <= 4; ++group) EXPECT_EQ(division.start(group), starts[group]);
}

TEST(PartBlocks, AStripIsHeldByThoseWithMostOfItsSlabs) {
  const Digest unseen(32, 'u'), named(69, 'n');
  const Part whole =
      part_of(3, std::vector<Part>{{6, named, {"home", "late", "twin"}}, {7, named, {"home", "twin"}}});
  EXPECT_EQ(whole.holders, (std::vector<std::string>{"home", "twin"}));
  const std::vector<Part> blocks =
      blocks_of(part_of(3, std::vector<Part>{{6, unseen}, {7, named, {"other"}}}));
  ASSERT_EQ(blocks.size(), 2u);
  EXPECT_EQ(std::tuple(blocks[0].index, blocks[0].digest, blocks[1].index, blocks[1].digest),
            std::tuple(6, unseen, 7, named));
  EXPECT_EQ(blocks[0].holders, std::vector<std::string>{"other"});
  EXPECT_FALSE(capture([&] { blocks_of({3, whole.digest.substr(0, 100)}); }));
}

}  // namespace
}  // namespace farsolve::matrix
