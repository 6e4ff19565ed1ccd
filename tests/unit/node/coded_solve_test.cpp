// Every method solves a matrix that is stored in shuffled, ragged strips. Each x is checked against the
// user's own A, and the first attempt must give it, so a row or a column in the wrong place fails the test.

#include "core/probe.hpp"
#include "job/held/held_solves.hpp"
#include "matrix/manifest/stored_parts.hpp"
#include "numeric/entry.hpp"
#include "tests/simulation/coded_matrix.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

using numeric::Complex;
using simulation::CodedMatrix;
using world::eventually;

constexpr Index kOrder = 320, kStrips = 11;

struct Kind {
  pb::Method method;
  Dtype dtype;
  Seconds delay = {};  // of a fault
};

class CodedSolve : public testing::TestWithParam<Kind> {
 protected:
  // Rows and columns of many sizes, so that each must meet its own scale.
  CodedSolve() {
    std::vector<double> dam(n * n), unused(n);
    examples::make_example("dam", n, 1).value()->fill(0, dam, unused);
    for (Index k = 0; k < n * n; ++k) {
      const Complex phase = width == 1 ? 1 : std::polar(1.0, double(k / n + 2 * (k % n)));
      a.push_back(std::ldexp(dam[k], int(k / n % 7 * 3 + k % n % 3)) * phase);
    }
    options.set_method(GetParam().method);
    options.set_panel_width(32);
    options.set_keep_s(1e6);
    coded.emplace(bytes_of(a), CodedMatrix::random_cut("job", n, dtype, kStrips, 5));
  }

  Buffer bytes_of(const std::vector<Complex>& entries) const {
    const Buffer bytes = Buffer::allocate(std::ssize(entries) * entry_bytes(dtype));
    for (Index k = 0; k < std::ssize(entries) * width; ++k)
      bytes.as<double>()[k] = k % width == 0 ? entries[k / width].real() : entries[k / width].imag();
    return bytes;
  }

  Buffer random_loads(Index count) {
    std::vector<Complex> entries(n * count);
    for (Complex& entry : entries) entry = {uniform(random), uniform(random)};
    return bytes_of(entries);
  }

  void on(const std::string& name, const std::function<void(Worker&)>& body) {
    cluster.at(name, [&](Worker& worker) { return capture([&] { body(worker); }); }).value();
  }

  void put_slab(Worker& w, Index i, const std::string& home) {
    const Buffer bytes = coded->slab(i);
    Part slab{"job", {n, 1, dtype}, i, sha256(bytes.view()), bytes};
    slab.home = home;
    w.uploads().put_slab(slab, coded->cut_sha256(), coded->sum(i)).value();
  }

  // Job "job" sends the matrix, and the others name it. Returns b.
  Buffer submit(const std::string& id, Index count, const PatchIndices& patch = {}) {
    const Buffer b = random_loads(count);
    Submission submission{
        .job_id = id, .shape = {n, count, dtype}, .options = options, .rhs_parts = {sha256(b.view())}};
    submission.rereadable = true;
    id == "job" ? coded->name_in(submission) : void(submission.matrix_of = "job");
    submission.patch = patch;
    submission.shape.patch_rows = std::ssize(patch.rows),
    submission.shape.patch_cols = std::ssize(patch.cols);
    std::vector<Complex> rows, cols;
    for (const Index i : patch.rows) rows.insert(rows.end(), &a[i * n], &a[i * n] + n);
    for (Index i = 0; i < n; ++i) {
      for (const Index j : patch.cols) cols.push_back(a[i * n + j]);
    }
    CutPlan plan;
    on("a1", [&](Worker& w) {
      w.uploads().create(id, submission.shape, submission.matrix_of, {}, {}, {true}).value();
      w.uploads().put_rhs_part({id, submission.shape, 0, sha256(b.view()), b}).value();
      if (id == "job") {
        plan = w.uploads().put_cut({id, {n, dtype}}, coded->cut_sha256(), coded->cut_bytes()).value();
      }
      for (const Buffer& side : {bytes_of(rows), bytes_of(cols)}) {
        if (side.empty()) continue;
        const Digest digest = sha256(side.view());
        w.uploads()
            .put_patch_part({id, submission.shape, std::ssize(submission.patch_parts), digest, side})
            .value();
        submission.patch_parts.push_back(digest);
      }
    });
    for (Index i = 0; id == "job" && i < coded->cut().slabs(); ++i) {
      const std::string home =
          only_home.value_or(plan.endpoints[plan.homes[coded->cut().strip_of(i) % plan.homes.size()]].name);
      on(home, [&](Worker& w) { put_slab(w, i, home); });
    }
    on("a1", [&](Worker& w) { w.uploads().commit(submission).value(); });
    return b;
  }

  void expect_solution(const Buffer& x, const Buffer& b) const {
    ASSERT_EQ(x.size(), b.size());
    const auto entry = [&](const Buffer& of, Index k) {
      return Complex(of.as<double>()[k * width], width == 1 ? 0 : of.as<double>()[k * width + 1]);
    };
    double worst = 0;
    for (Index place = 0, count = b.size() / entry_bytes(dtype) / n; place < n * count; ++place) {
      const Index i = place / count;
      Complex rest = entry(b, place);
      double size = std::abs(rest);
      for (Index j = 0; j < n; ++j) {
        const Complex term =
            a[options.transpose() ? j * n + i : i * n + j] * entry(x, j * count + place % count);
        rest -= term, size += std::abs(term);
      }
      worst = std::max(worst, std::abs(rest) / size);
    }
    EXPECT_LE(worst, 1e-12);
  }

  pb::Job record(const std::string& id) {
    return cluster.at("a1", [&](Worker& worker) { return worker.table().get(id); }).value();
  }

  pb::Job expect_solved(const std::string& id, const Buffer& b) {
    expect_solution(Buffer::copy_of(cluster.result("a1", id).value()), b);
    const pb::Job job = record(id);
    EXPECT_TRUE(job.matrix().has_coding());
    EXPECT_EQ(job.attempts_size(), 1);
    EXPECT_EQ(job.attempts(0).method(), GetParam().method);
    return job;
  }

  pb::Job solve(const std::string& id, Index count = 1, const PatchIndices& patch = {}) {
    return expect_solved(id, submit(id, count, patch));
  }

  // Not a1, which is asked.
  std::vector<std::string> holders_of_a_slab() {
    auto all = cluster.at("a1", [](Worker& w) { return w.store().inventory(bucket_of(w, "matrix", "job")); })
                   .value();
    std::erase_if(all, [](const store::Holding& slab) { return std::ranges::count(slab.holders, "a1") > 0; });
    return all.at(0).holders;
  }

  Index passes(const std::string& path) { return probe_counts()[path] - before[path]; }

  Index n = kOrder;
  const Dtype dtype = GetParam().dtype;
  const Index width = numbers_per_entry(dtype);
  std::vector<Complex> a;  // row after row
  std::optional<CodedMatrix> coded;
  pb::JobOptions options;
  std::optional<std::string> only_home;
  std::mt19937_64 random{1};
  std::uniform_real_distribution<> uniform{-1, 1};
  Cluster cluster{1};
  std::map<std::string, std::int64_t> before = probe_counts();
};

TEST_P(CodedSolve, GivesXAndServesLoadCasesOfManyColumnsAndTransposedOnes) {
  cluster.run([&] {
    solve("job");
    EXPECT_TRUE(solve("many", 9).attempts(0).reused_factors());
    options.set_transpose(true);
    solve("transposed", 2);
  });
}

TEST_P(CodedSolve, FindsTheScalesWhereTheStripsArrivedEvenIfTheirTwinsReadThem) {
  only_home = "c1";
  cluster.run([&] { solve("job"); });
  EXPECT_EQ(passes("survey.decoded_strip"), 0);
  EXPECT_EQ(passes("survey.spared_decoding") > 0, GetParam().method == pb::LOW_RANK);
}

TEST_P(CodedSolve, FactorsForATransposedSystem) {
  options.set_transpose(true);
  cluster.run([&] { solve("job"); });
}

TEST_P(CodedSolve, LaysPatchesOverItsStrips) {
  cluster.run([&] {
    solve("job");
    for (Index k = 0; k < n; ++k) a[17 * n + k] *= 3, a[200 * n + k] *= -2, a[k * n + 5] *= 1.5;
    solve("changed", 1, {{200, 17}, {5}});

    std::vector<Complex> grown;
    for (Index i = 0; i < n + 2; ++i) {
      for (Index j = 0; j < n + 2; ++j)
        grown.push_back(i < n && j < n ? a[i * n + j] : i == j ? 1 : uniform(random) / 4096);
    }
    a = grown, n += 2;
    solve("grown", 5, {{17, 200, kOrder, kOrder + 1}, {kOrder + 1, 5, kOrder}});
  });
}

TEST_P(CodedSolve, AnswersHeldSolves) {
  cluster.run([&] {
    pb::solving::SolveHeld request;
    *request.mutable_job() = solve("job");
    for (const bool transpose : {false, true}) {
      const Buffer b = random_loads(2);
      options.set_transpose(transpose), request.set_transpose(transpose);
      request.set_rhs_count(2), request.set_dtype(dtype), request.set_rhs_sha256(sha256(b.view()));
      Buffer x;
      EXPECT_TRUE(eventually([&] {
        on("b1", [&](Worker& worker) { x = worker.held_solves().solve(request, b).payload; });
        return !x.empty();
      }));
      expect_solution(x, b);
    }
  });
}

TEST_P(CodedSolve, RebuildsAStripFromParityWhenBothTwinsAreGone) {
  cluster.run([&] {
    solve("job");
    EXPECT_TRUE(eventually([&] { return control::is_acknowledged(record("job")); }));
    for (const std::string& name : holders_of_a_slab()) cluster.world.node(name).crash();
    const Buffer b = submit("case", 1);
    expect_solution(Buffer::copy_of(cluster.result("a1", "case").value()), b);
  });
}

INSTANTIATE_TEST_SUITE_P(Methods, CodedSolve,
                         testing::Values(Kind{pb::DENSE, pb::FLOAT64}, Kind{pb::DENSE, pb::COMPLEX128},
                                         Kind{pb::LOW_RANK, pb::FLOAT64}, Kind{pb::LOW_RANK, pb::COMPLEX128}),
                         [](const auto& kind) {
                           return pb::Method_Name(kind.param.method) + "_" + pb::Dtype_Name(kind.param.dtype);
                         });

// A smooth matrix in its own order, so that the tiles' factors serve. In the other coding they have none, so
// a strip that is compressed again has other bits.
class TwoCodings : public CodedSolve {
 protected:
  TwoCodings() {
    const auto point = [](Index i) { return double(i) + 0.3 * std::sin(double(i * i)); };
    for (Index k = 0; k < n * n; ++k) {
      const double distance = std::abs(point(k / n) - point(k % n));
      a[k] = (width == 1 ? 1 : std::polar(1.0, distance / 20)) / (0.2 + distance);
    }
    std::vector<Index> members(n);
    std::iota(members.begin(), members.end(), 0);
    const codec::Order order = codec::Order::of(members, std::vector(4, n / 4)).value();
    coded.emplace(bytes_of(a), codec::Cut("job", dtype, {order, order}));
    cluster.settings.sketch_from_n = 0, cluster.settings.skeleton_from_n = 1;
    only_home = "c1";
  }
};

TEST_P(TwoCodings, GiveXByLowRankWhenTheHoldersOfTheFactorsCrash) {
  cluster.run([&] {
    const Buffer b = submit("job", 1);
    const std::string bucket = record("job").matrix().bucket();
    const auto has_coded_form = [&](const std::string& name) {
      const Buffer bytes = coded->slab(0);
      const Digest block = matrix::StoredPart::slab(coded->sum(0), bytes.size(), sha256(bytes.view())).block;
      return cluster
          .at(name,
              [&](Worker& w) {
                return Result<bool>(w.store().has_whole_copy({bucket, 0, block}));
              })
          .value();
    };
    std::vector<std::string> holders;
    const Instant due = now() + Seconds(60);
    while (passes("low_rank.runs_from_coded_factors") == 0 && now() < due) sleep_for(Seconds(0.002));
    ASSERT_GT(passes("low_rank.runs_from_coded_factors"), 0);
    for_each_index(coded->cut().slabs(), coded->cut().slabs(), [&](Index i) {
      const Buffer bytes = coded->slab(i, 1);
      const Digest name = matrix::StoredPart::slab(coded->sum(i), bytes.size(), sha256(bytes.view())).block;
      on("b2", [&](Worker& w) { w.store().put({bucket, i, name}, bytes, "b", "b2").value(); });
    }).value();
    sleep_for(GetParam().delay);
    for (const char* name : {"a2", "b1", "c1", "c2", "d1", "d2"}) {
      if (has_coded_form(name)) holders.push_back(name);
    }
    for (const std::string& name : holders) cluster.world.node(name).crash();
    expect_solution(Buffer::copy_of(cluster.result("a1", "job").value()), b);
    const pb::Job job = record("job");
    for (const pb::Attempt& attempt : job.attempts()) EXPECT_EQ(attempt.method(), pb::LOW_RANK);
  });
}

INSTANTIATE_TEST_SUITE_P(
    Moments, TwoCodings, testing::ValuesIn([] {
      std::vector<Kind> kinds;
      for (Index k = 0; k < 12; ++k)
        kinds.push_back({pb::LOW_RANK, k % 2 == 0 ? pb::FLOAT64 : pb::COMPLEX128, Seconds(0.02 * double(k))});
      return kinds;
    }()));

}  // namespace
}  // namespace farsolve::node
