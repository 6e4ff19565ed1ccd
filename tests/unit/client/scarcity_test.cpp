#include <arpa/inet.h>
#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <latch>

#include "client/http/failover.hpp"
#include "client/rows/parallel.hpp"
#include "client/upload/send_queue.hpp"
#include "core/headroom.hpp"

namespace farsolve::client {
namespace {

// As a paused process: the kernel takes its connections, and nothing answers.
class SilentWorker {
 public:
  SilentWorker() {
    sockaddr_in where{};
    where.sin_family = AF_INET, where.sin_addr.s_addr = htonl(INADDR_LOOPBACK);
    socklen_t size = sizeof where;
    auto* const generic = reinterpret_cast<sockaddr*>(&where);
    EXPECT_TRUE(bind(socket_, generic, size) == 0 && listen(socket_, 128) == 0 &&
                getsockname(socket_, generic, &size) == 0);
    address = fmt::format("127.0.0.1:{}", ntohs(where.sin_port));
  }
  SilentWorker(const SilentWorker&) = delete;
  ~SilentWorker() { close(socket_); }

  Index count_callers() const {
    Index callers = 0;
    for (int caller; (caller = accept(socket_, nullptr, nullptr)) >= 0; ++callers) close(caller);
    return callers;
  }

  Address address;

 private:
  const int socket_ = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
};

TEST(Scarcity, TheThreadsOfAnUploadLookForAWorkerTogether) {
  constexpr Index kThreads = 48;
  const SilentWorker worker;
  Endpoint endpoint;
  endpoint.address = worker.address;
  Failover cluster({endpoint}, {}, Failover::Reach::any_worker, [](const std::string& why) {
    throw Failure({Code::unavailable, why});
  });
  std::latch all_there(kThreads);
  in_parallel(kThreads, kThreads, [&](Index) {
    all_there.arrive_and_wait();
    EXPECT_FALSE(capture([&] { cluster.call({"GET", "/v1/jobs"}).value(); }));
  });
  EXPECT_LT(worker.count_callers(), kThreads / 2);
}

TEST(Scarcity, AThreadThatRunsOutOfMemoryTellsItsCaller) {
  EXPECT_THROW(in_parallel(4, 2, [](Index) { throw std::bad_alloc(); }), std::bad_alloc);
}

TEST(Scarcity, WithLittleAddressSpaceTheCallerDoesTheWorkOfThreads) {
  rlimit usual{};
  ASSERT_EQ(getrlimit(RLIMIT_AS, &usual), 0);
  rlimit tight{std::min(rlim_t(1) << 62, usual.rlim_max), usual.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_AS, &tight), 0);
  tight.rlim_cur -= headroom() - 256 * kMiB;
  ASSERT_EQ(setrlimit(RLIMIT_AS, &tight), 0);

  std::atomic<Index> done_here = 0;
  const auto note = [&, caller = std::this_thread::get_id()] {
    done_here += caller == std::this_thread::get_id();
  };
  in_parallel(4, 4, [&](Index) { note(); });
  SendQueue queue(kMiB);
  queue.add(1, [&, failed = false]() mutable {
    if (!std::exchange(failed, true)) throw std::bad_alloc();
    note();
  });
  EXPECT_FALSE(capture([&] { queue.drain(); }));
  EXPECT_TRUE(capture([&] { queue.drain(); }));
  EXPECT_EQ(done_here, 5);
  setrlimit(RLIMIT_AS, &usual);
}

}  // namespace
}  // namespace farsolve::client
