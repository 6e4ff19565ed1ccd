#include "core/runtime/hang_detector.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <thread>

#include "core/disk/posix_file.hpp"
#include "core/probe.hpp"
#include "tests/unit/core/scratch_folder.hpp"

namespace farsolve {
namespace {

// The work is blocked at each of so many looks that they make five timeouts, and takes a step after each.
bool is_taken_for_a_hang(const std::function<void()>& step) {
  constexpr int kLooks = 40;
  HangDetector detector(Seconds(3600));
  const auto before = probe_counts()["core.work_hung"];
  std::atomic<int> looks = 0, steps = 0;
  std::jthread lane([&] {
    detector.run([&] {
      // A look that finds a hang returns only once the work has ended.
      for (auto last = std::chrono::steady_clock::now();
           looks < kLooks && std::chrono::steady_clock::now() - last < Seconds(10);) {
        if (steps == looks) step(), ++steps, last = std::chrono::steady_clock::now();
        std::this_thread::sleep_for(Seconds(0.001));
      }
    });
    steps = kLooks;
  });
  for (; looks < kLooks; ++looks) {
    while (steps == looks) std::this_thread::sleep_for(Seconds(0.001));
    detector.hold_while_work_hangs();
  }
  return probe_counts()["core.work_hung"] > before;
}

TEST(HangDetector, TakesManySlowCallsToTheDiskForNoHang) {
  const ScratchFolder folder;
  PosixFile file(folder.put("rows", std::string(4096, 'a')), O_RDWR);
  EXPECT_FALSE(is_taken_for_a_hang([&] { file.read(0, 8); }));
  EXPECT_FALSE(is_taken_for_a_hang([&] { file.read_pages(0, 8); }));
  EXPECT_FALSE(is_taken_for_a_hang([&] { file.map_to_read(0, 8).show([](const Buffer&) {}); }));
  EXPECT_FALSE(is_taken_for_a_hang([&] { file.write(0, {Buffer::copy_of("b")}); }));
  EXPECT_TRUE(is_taken_for_a_hang([] {}));
}

}  // namespace
}  // namespace farsolve
