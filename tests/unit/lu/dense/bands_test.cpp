#include "lu/dense/triangular/bands.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <map>
#include <set>
#include <utility>

namespace farsolve::lu {
namespace {

struct Cut {
  Cut(Index workers, Index n, Index panel_width, Bytes scalar_bytes, bool expects_pauses = false) {
    std::vector<WorkerSlot> worker_slots;
    for (WorkerId worker = 0; worker < workers; ++worker) worker_slots.push_back({worker % 4});
    Grid grid(worker_slots);
    const Layout layout =
        grid.deal(n, panel_width, 8, std::vector<std::vector<SiteId>>(ceil_div(n, 8)), expects_pauses);
    slabs = BandPlan(layout, grid.place(layout), scalar_bytes).slabs;
    for (const Slab& slab : slabs) {
      sites_of_band[slab.band].insert(worker_slots[slab.owner].site);
      most_bytes = std::max(most_bytes, bytes_of_owner[slab.owner] += slab.elements() * scalar_bytes);
    }
  }

  std::vector<Slab> slabs;
  std::map<StepRange, std::set<SiteId>> sites_of_band;
  std::map<WorkerId, Bytes> bytes_of_owner;
  Bytes most_bytes = 0;
};

TEST(Bands, AreCutIntoSlabsThatCoverEveryColumnOnce) {
  for (const Index workers : {1, 2, 7, 16, 50}) {
    for (const Index n : {1, 5, 8, 11, 14, 100, 4099}) {
      Index next = 0;
      for (const Slab& slab : Cut(workers, n, 3, sizeof(double)).slabs) {
        ASSERT_EQ(slab.columns.first, std::exchange(next, slab.columns.end));
        ASSERT_GT(slab.columns.size(), 0);
        ASSERT_GE(slab.columns.first, slab.band.first);
        ASSERT_LE(slab.columns.end, slab.band.end);
      }
      EXPECT_EQ(next, n) << workers;
    }
  }
}

TEST(Bands, AreFewAndEachInOneSiteAtTheFullSize) {
  for (const auto& [scalar_bytes, bands] : {std::pair(4, 4), {8, 7}}) {
    const Cut cut(256, 250'000, 512, scalar_bytes);
    EXPECT_EQ(cut.sites_of_band.size(), bands);
    for (const auto& [band, sites] : cut.sites_of_band) EXPECT_EQ(sites.size(), 1);
  }
}

TEST(Bands, KeepEveryWorkerUnderOneAndAHalfShares) {
  for (const Index workers : {1, 3, 7, 12, 16, 48, 64, 191, 256, 1000}) {
    const Index n = 15'625 * std::sqrt(workers);
    const double share = 8.0 * n * n / workers;
    EXPECT_LE(share + Cut(workers, n, 512, sizeof(double)).most_bytes, 1.5 * share) << workers;
    EXPECT_LE(share / 2 + Cut(workers, n, 512, sizeof(float)).most_bytes, 1.5 * share) << workers;
  }
}

TEST(Bands, ForPausesCoverEveryColumnOnceInEachTriangle) {
  for (const Index workers : {1, 2, 7, 16, 50}) {
    for (const Index n : {1, 5, 8, 11, 14, 100, 4099}) {
      const Cut cut(workers, n, 3, sizeof(double), true);
      for (const Triangle triangle : {Triangle::lower, Triangle::upper}) {
        Index next = 0;
        for (const Slab& slab : cut.slabs) {
          if (!slab.serves(triangle)) continue;
          ASSERT_EQ(slab.columns.first, std::exchange(next, slab.columns.end));
          ASSERT_LE(slab.rows().first, triangle == Triangle::upper ? slab.band.first : slab.columns.first);
          ASSERT_GE(slab.rows().end, triangle == Triangle::lower ? slab.band.end : slab.columns.end);
        }
        EXPECT_EQ(next, n) << workers;
      }
    }
  }
}

TEST(Bands, ForPausesAreFewerAndHaveFewerOwnersInATriangle) {
  for (const auto& [workers, n, width] : {std::tuple(64, 64'000, 512), {256, 250'000, 1024}}) {
    const Cut usual(workers, n, width, sizeof(float)), cut(workers, n, width, sizeof(float), true);
    EXPECT_LT(cut.sites_of_band.size(), usual.sites_of_band.size());
    const auto in_lower = [](const Slab& slab) { return slab.serves(Triangle::lower); };
    EXPECT_LT(std::ranges::count_if(cut.slabs, in_lower), std::ssize(usual.slabs));
  }
}

TEST(Bands, ForPausesKeepEveryWorkerUnderOneAndAHalfShares) {
  for (const Index workers : {1, 3, 7, 12, 16, 48, 64, 191, 256, 1000}) {
    const Index n = 15'625 * std::sqrt(workers);
    const double share = 8.0 * n * n / workers;
    EXPECT_LE(share + Cut(workers, n, 512, sizeof(double), true).most_bytes, 1.5 * share) << workers;
    EXPECT_LE(share / 2 + Cut(workers, n, 512, sizeof(float), true).most_bytes, 1.5 * share) << workers;
  }
}

}  // namespace
}  // namespace farsolve::lu
