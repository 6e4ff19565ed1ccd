// Uploads as a fluid, on lines that share their speed evenly among those who want it.
#include "client/http/giving_way.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace farsolve::client {
namespace {

constexpr double kGB = 1e9, kLineSpeed = 125e6, kTickS = 0.1;

struct Upload {
  double start_s, size;
  int line = 0;
  double most_speed = HUGE_VAL;  // by its cores
  double silent_from_s = HUGE_VAL;
  double stalled_from_s = HUGE_VAL;  // it still reports

  double end_s = HUGE_VAL;
  double carried = 0, busy_s = 0, limit = HUGE_VAL, reported_at_s = 0;
  Standing report = {};
  GivingWay way = {};

  double wait_s() const { return end_s - start_s; }
};

void carry(std::vector<Upload*> uploads, double now_s, std::mt19937& random) {
  const auto about = [&](double mean) { return mean * (0.8 + 4e-4 * double(random() % 1001)); };
  double speed = about(kLineSpeed);
  const auto wanted = [&](const Upload* one) {
    return now_s >= one->stalled_from_s ? 0 : std::min(one->limit, one->most_speed);
  };
  std::ranges::sort(uploads, {}, wanted);
  for (double left = double(uploads.size()); Upload * upload : uploads) {
    const double rate = std::min(wanted(upload), left == 1 ? speed : about(speed / left));
    --left;
    speed -= rate, upload->carried += rate * kTickS;
    upload->busy_s += kTickS * (rate < upload->most_speed ? 1 : 0.6);
    if (upload->carried >= upload->size) upload->end_s = now_s;
  }
}

void report(Upload& upload, const std::vector<Upload>& all, double now_s) {
  upload.report = {std::to_string(&upload - all.data()),
                   Seconds(now_s - upload.start_s),
                   Seconds(upload.busy_s),
                   Bytes(upload.carried),
                   Bytes(upload.size - upload.carried),
                   upload.way.line_speed()};
  upload.reported_at_s = now_s;
  std::vector<Standing> others;
  for (const Upload& other : all) {
    if (&other == &upload || other.report.sender.empty() || now_s - other.reported_at_s > 6) continue;
    others.emplace_back(other.report).silent = Seconds(now_s - other.reported_at_s);
  }
  upload.limit = upload.way.limit(upload.report, others);
}

// All are on one board. A line's speed, and each one's share of it, vary by a fifth from moment to moment.
std::vector<Upload> play(std::vector<Upload> uploads) {
  std::mt19937 random(1);
  for (int tick = 0; tick < 50'000; ++tick) {
    const double now_s = tick * kTickS;
    std::map<int, std::vector<Upload*>> lines;
    for (Upload& upload : uploads) {
      if (now_s < upload.start_s || now_s >= std::min(upload.end_s, upload.silent_from_s)) continue;
      lines[upload.line].push_back(&upload);
      if ((tick + (&upload - uploads.data())) % 5 == 0) report(upload, uploads, now_s);
    }
    for (const auto& [line, on_it] : lines) carry(on_it, now_s, random);
  }
  return uploads;
}

TEST(GivingWay, EqualUploadsEndOneAfterAnother) {
  std::vector<Upload> uploads = play({{0, 25 * kGB}, {0, 25 * kGB}, {0, 25 * kGB}});
  std::ranges::sort(uploads, {}, &Upload::end_s);
  EXPECT_LT(uploads[0].end_s, 1.15 * 200);
  EXPECT_LT(uploads[1].end_s, 1.1 * 400);
  EXPECT_LT(uploads[2].end_s, 1.02 * 600);
}

TEST(GivingWay, ASmallUploadPassesALargeOne) {
  const auto uploads = play({{0, 80 * kGB}, {100, 5 * kGB}});
  EXPECT_LT(uploads[1].wait_s(), 40 + 10);
  EXPECT_LT(uploads[0].wait_s(), 1.02 * 680);
}

TEST(GivingWay, AStreamOfSmallUploadsStarvesNoLargeOne) {
  std::vector<Upload> uploads = {{0, 25 * kGB}};
  for (int k = 0; k < 80; ++k) uploads.push_back({k * 38.0, 5 * kGB});
  EXPECT_LT(play(uploads)[0].wait_s(), 1000);
}

TEST(GivingWay, UploadsOnOtherLinesLoseOnlyTheirTrials) {
  for (const Upload& upload : play({{0, 80 * kGB, 0}, {0, 40 * kGB, 1}, {50, 20 * kGB, 2}}))
    EXPECT_LT(upload.wait_s(), 1.04 * upload.size / kLineSpeed);
}

TEST(GivingWay, NobodyWaitsForASenderThatItsCoresLimit) {
  EXPECT_LT(play({{0, 5 * kGB, 0, 25e6}, {0, 20 * kGB}})[1].wait_s(), 1.01 * 200);
  const auto uploads = play({{0, 20 * kGB, 0, 100e6}, {0, 30 * kGB}});
  EXPECT_LT(uploads[0].wait_s(), 1.2 * 200);
  EXPECT_LT(uploads[1].wait_s(), 1.06 * 400);
}

TEST(GivingWay, ASenderThatDiesOrStallsHoldsUpNobody) {
  for (double Upload::*fault : {&Upload::silent_from_s, &Upload::stalled_from_s}) {
    std::vector<Upload> uploads = {{0, 20 * kGB}, {0, 25 * kGB}};
    uploads[0].*fault = 100;
    uploads = play(uploads);
    EXPECT_LT(uploads[1].wait_s(), 1.12 * (uploads[0].carried + uploads[1].size) / kLineSpeed);
  }
}

}  // namespace
}  // namespace farsolve::client
