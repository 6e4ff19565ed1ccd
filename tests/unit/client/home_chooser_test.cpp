#include "client/upload/home_chooser.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <array>
#include <map>

namespace farsolve::client {
namespace {

constexpr Index kParts = 4000, kWorkers = 64, kInFlight = 100;
constexpr Bytes kPartSize = 16 * kMiB;

// An upload on an imaginary clock, from site 0. Worker w is at site w mod 4. Each part crosses the sender's
// own link and then the one to its site, first come first served. Every worker pauses for 2 s in 30.
struct Upload {
  void run() {
    Json plan;
    for (Index worker = 0; worker < kWorkers; ++worker) {
      const std::string site = fmt::format("site{}", worker % 4);
      plan["endpoints"].push_back({{"site", site}});
      plan["homes"].push_back(worker);
      plan["room_of_sites"][site] = worker % 4 == 0 ? room_at_home : kParts;
    }
    HomeChooser chooser(plan, kParts, kPartSize);
    std::multimap<double, HomeChooser::Ticket> flights;  // by their end
    std::array<double, 5> free_at{};
    for (Index part = 0; part < kParts || !flights.empty(); seconds += 0.002) {
      const Instant now{Seconds(seconds)};
      for (; !flights.empty() && flights.begin()->first <= seconds; flights.erase(flights.begin()))
        chooser.give_back(flights.begin()->second, true, now);
      while (part < kParts && std::ssize(flights) < kInFlight) {
        const auto ticket = chooser.try_take(part, now);
        if (!ticket) break;
        const Index site = ticket->home % 4;
        free_at[4] = std::max(seconds, free_at[4]) + double(kPartSize) / own_link;
        free_at[site] = std::max(free_at[4], free_at[site] + double(kPartSize) / links[site]);
        if (site == 0 && free_at[0] >= stall_at_home.first)
          free_at[0] = std::max(free_at[0], stall_at_home.second);
        const double in_cycle = std::fmod(free_at[site] + 30.0 * double(ticket->home) / kWorkers, 30);
        flights.emplace(free_at[site] + std::max(0.0, 2 - in_cycle) + (site == 0 ? 0.15 : 0.25), *ticket);
        ++of_worker[ticket->home], ++part;
      }
    }
  }

  double share_of(Index site) const {
    Index parts = 0;
    for (Index worker = site; worker < kWorkers; worker += 4) parts += of_worker[worker];
    return double(parts) / kParts;
  }
  double least_seconds() const { return double(kParts * kPartSize) / own_link; }

  std::array<double, 4> links;  // bytes a second
  double own_link = 1.25e9;
  Index room_at_home = kParts;
  std::pair<double, double> stall_at_home{};  // from and until, in seconds
  double seconds = 0;
  std::array<Index, kWorkers> of_worker{};
};

TEST(HomeChooser, KeepsToThePlanWhileTheSendersOwnLinkIsTheLimit) {
  for (const double own_link : {1.25e9, 1.25e7}) {
    Upload upload{{1e10, 1.25e9, 1.25e9, 1.25e9}, own_link};
    upload.run();
    for (const Index site : {0, 1, 2, 3}) EXPECT_NEAR(upload.share_of(site), 0.25, 0.01) << own_link;
    EXPECT_LT(upload.seconds, 1.1 * upload.least_seconds());
  }
}

TEST(HomeChooser, TakesAPauseThatHoldsUpAllSlabsOfAStripForOneLatePart) {
  Json plan;
  for (Index worker = 0; worker < 8; ++worker) {
    const std::string site = fmt::format("site{}", worker % 2);
    plan["endpoints"].push_back({{"site", site}}), plan["homes"].push_back(worker);
    plan["room_of_sites"][site] = kParts;
  }
  HomeChooser chooser(plan, kParts, 2 * kMiB);
  const auto at = [](double seconds) { return Instant(Seconds(seconds)); };
  const Index paused = chooser.try_take(0, at(0))->home;
  for (int slab = 1; slab < 8; ++slab) chooser.follow(paused, at(0));
  chooser.give_back(*chooser.try_take(1, at(0.1)), true, at(0.2));
  EXPECT_EQ(chooser.try_take(2, at(2)).value().home, 2);
  for (int slab = 1; slab < 8; ++slab) chooser.follow(2, at(2));
  EXPECT_FALSE(chooser.try_take(4, at(2))) << "it waits for its own site, which is full";
}

TEST(HomeChooser, KeepsTheRowsNearAndEvenWhenAllLinksAreSlow) {
  Upload upload{{1e10, 2.5e7, 2.5e7, 2.5e7}};
  upload.run();
  EXPECT_GT(upload.share_of(0), 0.98);
  EXPECT_LT(upload.seconds, 1.1 * upload.least_seconds());
  EXPECT_LT(double(std::ranges::max(upload.of_worker)), 1.05 * kParts / (kWorkers / 4));
}

TEST(HomeChooser, LetsAMiddlingLinkCarryWhatItCanAndSharesOutTheRest) {
  Upload upload{{1e10, 1.25e9, 1.25e9, 1.9e8}};
  upload.run();
  EXPECT_GT(upload.share_of(3), 0.7 * 1.9e8 / upload.own_link);  // pauses hold some of its window
  for (const Index site : {0, 1, 2}) EXPECT_NEAR(upload.share_of(site), (1 - upload.share_of(3)) / 3, 0.02);
  EXPECT_LT(upload.seconds, 1.1 * upload.least_seconds());
}

TEST(HomeChooser, ComesBackToTheNearSiteAfterItsWorkersHaveStalled) {
  Upload upload{.links = {1e10, 1.9e8, 1.9e8, 1.9e8}, .stall_at_home = {1, 20}};
  upload.run();
  EXPECT_GT(upload.share_of(0), 0.4);
  EXPECT_LT(upload.seconds, 20 + upload.least_seconds());
}

TEST(HomeChooser, WaitsForSlowLinksRatherThanFillTheNearDisks) {
  Upload upload{.links = {1e10, 2.5e7, 2.5e7, 2.5e7}, .room_at_home = kParts / 2};
  upload.run();
  EXPECT_NEAR(upload.share_of(0), 0.5, 0.05);
}

}  // namespace
}  // namespace farsolve::client
