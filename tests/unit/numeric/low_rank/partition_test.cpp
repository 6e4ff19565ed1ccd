#include "numeric/low_rank/ordering/partition.hpp"

#include <dlfcn.h>
#include <gtest/gtest.h>

#include <csignal>
#include <functional>

namespace {
thread_local std::function<void()> at_each_allocation;
}

// METIS allocates through this, at every depth of its work.
extern "C" {
void gk_errexit(int signal, const char* format, ...);
[[gnu::visibility("default")]] void* gk_malloc(std::size_t size, char* purpose) {
  static const auto own = reinterpret_cast<decltype(&gk_malloc)>(dlsym(RTLD_NEXT, "gk_malloc"));
  if (at_each_allocation) at_each_allocation();
  return own(size, purpose);
}
}

namespace farsolve::numeric::low_rank {
namespace {

std::vector<int> partition_a_ring(std::function<void()> meanwhile = {}) {
  constexpr int kVertices = 2000;
  Graph ring{{0}};
  for (int i = 0; i < kVertices; ++i) {
    ring.targets.insert(ring.targets.end(), {(i + kVertices - 1) % kVertices, (i + 1) % kVertices});
    ring.starts.push_back(2 * (i + 1));
  }
  at_each_allocation = std::move(meanwhile);
  std::vector<int> clusters = partition(ring, 8);
  at_each_allocation = {};
  return clusters;
}

TEST(Partition, LeavesSigtermToTheProgram) {
  static volatile std::sig_atomic_t heard;
  heard = 0;
  int sent = 0;
  const auto usual = std::signal(SIGTERM, [](int) { heard = heard + 1; });
  const std::vector<int> clusters = partition_a_ring([&] { ++sent, std::raise(SIGTERM); });
  std::signal(SIGTERM, usual);
  EXPECT_GT(sent, 100);
  EXPECT_EQ(int(heard), sent);
  EXPECT_EQ(clusters, partition_a_ring());
}

TEST(Partition, OutlivesAnErrorAtAnyDepthAndThenWorksAgain) {
  int allocations = 0;
  const std::vector<int> sound = partition_a_ring([&] { ++allocations; });
  ASSERT_GT(allocations, 100);
  ASSERT_EQ(std::ranges::max(sound), 7);
  for (int fatal = 0; fatal < allocations; ++fatal) {
    int left = fatal;
    const auto fail = [&] {
      if (left-- == 0) gk_errexit(fatal % 2 ? SIGABRT : SIGTERM, "on purpose");
    };
    ASSERT_TRUE(partition_a_ring(fail).empty()) << fatal;
  }
  EXPECT_EQ(partition_a_ring(), sound);
}

}  // namespace
}  // namespace farsolve::numeric::low_rank
