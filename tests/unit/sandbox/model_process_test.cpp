#include <gmock/gmock.h>

#include <thread>

#include "tests/unit/sandbox/wayward.hpp"

namespace farsolve::sandbox {
namespace {

using testing::HasSubstr;

TEST(ModelProcess, GivesEntriesOfAnyShapeAtAnyStride) {
  const Index n = 70'000;
  const auto model = ModelProcess::start(*wayward("70000 complex"), 0.5).value();
  EXPECT_EQ(model->description(), (Description{n, pb::COMPLEX128, true, 1}));
  for (const auto& [height, width] : {std::pair<Index, Index>{1, 1}, {1, n}, {n, 1}, {500, 333}, {0, 5}}) {
    std::vector<Index> rows = first(height), cols = first(width);
    std::ranges::reverse(rows);
    const Index stride = 2 * width + 3;
    std::vector<double> out(height * stride, -1), expected = out;
    for (Index i = 0; i < height; ++i) {
      for (Index j = 0; j < width; ++j) {
        const double gap = rows[i] - j;
        expected[i * stride + 2 * j] = (gap == 0 ? 4.5 : 0) + 1 / (1 + gap * gap + double(rows[i]) / n);
        expected[i * stride + 2 * j + 1] = gap / (n * n);
      }
    }
    model->fill(rows, cols, out, stride).value();
    EXPECT_EQ(out, expected);
  }
  std::vector<double> copied(2 * 7 * 9);
  model->fill(first(7), first(9), copied).value();
  EXPECT_TRUE(std::ranges::equal(model->peek(first(7), first(9)).value(), copied));
}

TEST(ModelProcess, GivesItsPointsAndRightHandSides) {
  const auto model = ModelProcess::start(*wayward("30000 real 2"), 0).value();
  const std::vector<double> points = model->points().value();
  std::vector<double> b(2 * 30'000), expected_points, expected_b;
  model->rhs(first(30'000), b).value();
  for (Index i = 0; i < 30'000; ++i) {
    expected_points.insert(expected_points.end(), {double(i), 0, 1});
    expected_b.insert(expected_b.end(), {1.0 + i % 7, 2.0 + i % 7});
  }
  EXPECT_EQ(points, expected_points);
  EXPECT_EQ(b, expected_b);
  EXPECT_TRUE(ModelProcess::start(*wayward("5 no-points"), 0).value()->points()->empty());
}

TEST(ModelProcess, OutlivesTheThreadThatStartedIt) {
  std::unique_ptr<ModelProcess> model;
  std::thread([&] { model = ModelProcess::start(*wayward("5 real"), 0).value(); }).join();
  EXPECT_TRUE(model->points());
}

Status use_all_of(const std::string& data, const Limits& limits) {
  return capture([&] {
    const auto model = ModelProcess::start(*wayward(data), 0, limits).value();
    std::vector<double> a(25), b(5);
    model->fill(first(5), first(5), a).value();
    model->rhs(first(5), b).value();
    model->points().value();
  });
}

void expect_blame(const std::string& data, const std::string& reason, const Limits& limits = {}) {
  const Status used = use_all_of(data, limits);
  ASSERT_FALSE(used) << data;
  EXPECT_EQ(used.error().code, data.ends_with("hoard") ? kOutgrown : Code::failed) << data;
  EXPECT_THAT(used.error().message, HasSubstr(reason)) << data;
  EXPECT_LT(used.error().message.size(), 1300U);
}

TEST(ModelProcess, BlamesAProgramThatEndsAndQuotesIt) {
  for (const std::string when : {"5 ", "5 open-"}) {
    expect_blame(when + "crash", "segmentation fault. Its last output: element 7 has no area");
    expect_blame(when + "abort", "aborted. Its last output: element 7 has no area");
    expect_blame(when + "exit", "exited with status 3");
    expect_blame(when + "hoard", "limit of 100 MiB", {.memory = 100 * kMiB});
  }
  expect_blame("nonsense", "returned 22. Its last output: the data is not N DEED");
  expect_blame("5 escape-codes", "output: ?[2J?<b>");
}

TEST(ModelProcess, BlamesAProgramThatNeverAnswers) {
  const Seconds brief(0.05);
  for (const std::string deed : {"spin", "sleep", "chatter"}) {
    expect_blame("5 " + deed, "0.05 s of CPU time for one request", {.for_request = brief});
    expect_blame("5 open-" + deed, "0.05 s of CPU time to open", {.to_open = brief});
  }
  expect_blame("5 wait-for-input", "waits for input");
  expect_blame("5 open-wait-for-input", "waits for input");
}

TEST(ModelProcess, BlamesAProgramForWhatItSays) {
  expect_blame("5 nan", "NaN for row 4, column 0");
  expect_blame("5 infinity", "infinity for row 4, column 0");
  expect_blame("5 nan-rhs", "NaN for row 4 of b");
  expect_blame("5 nan-point", "NaN for row 4 of its points");
  expect_blame("0 real", "set n to 0");
  expect_blame("9000000000000000000 real", "set n to 9000000000000000000");
  expect_blame("5 bad-type", "neither FARSOLVE_REAL");
  expect_blame("5 real -1", "set rhs_count to -1");
}

TEST(ModelProcess, RefusesWhatIsNoStaticProgram) {
  EXPECT_THAT(ModelFiles::hold(built_file("sandbox_test"), "").error().message, HasSubstr("not a static"));
  for (const std::string& file :
       {std::string(), std::string("#!/bin/sh\n"), built_file("wayward").substr(0, 100)})
    EXPECT_THAT(ModelFiles::hold(file, "").error().message, HasSubstr("not a program"));
  std::string damaged = built_file("wayward").substr(0, 5000);
  EXPECT_THAT(ModelFiles::hold(damaged, "").error().message, HasSubstr("truncated"));
  damaged.resize(built_file("wayward").size());
  EXPECT_EQ(ModelProcess::start(*ModelFiles::hold(damaged, "5 real").value(), 0).error().code, Code::failed);
}

TEST(ModelProcess, IsNotToBlameWhenItIsStopped) {
  const auto model = ModelProcess::start(*wayward("1 spin"), 0).value();
  std::thread stopper([&] {
    while (model->output().empty()) std::this_thread::yield();
    model->stop();
  });
  EXPECT_EQ(model->peek(first(1), first(1)).error().code, Code::unavailable);
  stopper.join();
  EXPECT_EQ(model->points().error().code, Code::unavailable);
}

}  // namespace
}  // namespace farsolve::sandbox
