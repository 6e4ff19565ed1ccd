#include "net/tcp_network.hpp"

#include <gmock/gmock.h>
#include <linux/filter.h>
#include <poll.h>

#include <deque>
#include <mutex>
#include <set>
#include <thread>

#include "core/address.hpp"
#include "core/probe.hpp"
#include "net/stream.hpp"
#include "tests/unit/net/endpoint.hpp"
// After net/stream.hpp, which supplies what Asio forgets to include.
#include <boost/asio/write.hpp>

namespace farsolve::net {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

const auto kLoopback = asio::ip::address_v4::loopback();

Buffer filled(Bytes size, char mark) { return Buffer::copy_of(std::string(size, mark)); }

// A bare listening socket, to play a peer or a link that misbehaves.
struct RawListener {
  Address address() const { return fmt::format("127.0.0.1:{}", acceptor.local_endpoint().port()); }

  asio::io_context context;
  Tcp::acceptor acceptor{context, {kLoopback, 0}};
  Tcp::socket accepted{context};
  std::mutex closing;  // of `accepted`, by the relay's thread
};

// Makes the kernel drop all that comes to a socket, without a word to the sender, as a partition does.
bool try_black_hole(int socket) {
  sock_filter drop = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog program{1, &drop};
  return setsockopt(socket, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program) == 0;
}

void black_hole(int socket) { require(try_black_hole(socket), "the kernel takes the filter"); }

void heal(int socket) {
  const int unused = 0;
  ASSERT_EQ(setsockopt(socket, SOL_SOCKET, SO_DETACH_FILTER, &unused, sizeof unused), 0);
}

// Forwards one connection to `target`, flipping a bit of the byte at `flip_at`, until either side ends.
void relay(RawListener& listener, const Address& target, Bytes flip_at) {
  Tcp::socket &from = listener.accepted, to(listener.context);
  listener.acceptor.accept(from);
  to.connect({kLoopback, split_address(target)->port});
  std::array<char, 4096> bytes;
  ErrorCode problem;
  std::array<pollfd, 2> ends{{{from.native_handle(), POLLIN}, {to.native_handle(), POLLIN}}};
  while (!problem && poll(ends.data(), ends.size(), -1) > 0) {
    if (ends[1].revents) {
      const Bytes answered = to.read_some(asio::buffer(bytes), problem);
      if (!problem) asio::write(from, asio::buffer(bytes, answered), problem);
      continue;
    }
    const Bytes count = from.read_some(asio::buffer(bytes), problem);
    if (flip_at >= 0 && flip_at < count) bytes[flip_at] ^= 4;
    flip_at -= count;
    if (!problem) asio::write(to, asio::buffer(bytes, count), problem);
  }
  const std::lock_guard lock(listener.closing);
  from.close();
}

void await_probe(const std::string& name) {
  for (const auto before = probe_counts()[name]; probe_counts()[name] == before;) sleep_for(Seconds(0.001));
}

struct TcpNetwork : testing::Test {
  void run(const std::function<void()>& body) { block_on(loop, body); }
  EventLoop loop;
};

struct SilentLink : TcpNetwork {
  void SetUp() override {
    if (!try_black_hole(RawListener().acceptor.native_handle()) && errno == EPERM)
      GTEST_SKIP() << "this kernel lets only root filter a TCP socket";
  }
};

TEST_F(TcpNetwork, EveryPacketArrivesOnceAndIntactWhenAllSendToAll) {
  run([&] {
    constexpr Index kEach = 3000;
    const auto size_of = [](Index i) { return i % 500 == 0 ? 3 * kMiB + i : i % 3 * i * 7; };
    std::deque<Endpoint> nodes;
    for (Index threads = 1; threads <= 3; ++threads) nodes.emplace_back(loop, TcpOptions{.threads = threads});
    for (Index i = 0; i < kEach; ++i) {
      const Buffer payload = filled(size_of(i), char(i));
      for (Endpoint& from : nodes) {
        for (Endpoint& to : nodes) from.send(to.address, std::to_string(i), payload);
      }
    }
    for (Endpoint& node : nodes) {
      node.await_packets(3 * kEach);
      std::set<std::pair<Address, Index>> distinct;
      for (std::size_t at = 0; at < node.packets.size(); ++at) {
        const Index i = std::stol(node.packets[at].header);
        ASSERT_TRUE(node.packets[at].payload.view() == std::string(size_of(i), char(i)));
        ASSERT_TRUE(distinct.emplace(node.senders[at], i).second);
      }
      EXPECT_THAT(node.losses, IsEmpty());
    }
  });
}

TEST_F(TcpNetwork, WithManyThreadsASendersSuddenEndIsALoss) {
  run([&] {
    const TcpOptions options{.threads = 3};
    for (int round = 0; round < 10; ++round) {
      Endpoint stays(loop, options), goes(loop, options);
      for (const Priority priority : {Priority::bulk, Priority::upload})
        goes.network->send(stays.address, {"whole", filled(kMiB, 'w')}, priority);
      stays.await_packets(2);
      goes.send(stays.address, "again", filled(kMiB, 'a'));
      goes.send(stays.address, "cut", Buffer::allocate(64 * kMiB));
      stays.await_packets(3);
      EXPECT_THAT(goes.losses, IsEmpty());
      EXPECT_THAT(stays.losses, IsEmpty());
      goes.network.reset();
      stays.await_loss();
      EXPECT_TRUE(stays.packets[2].payload.view() == std::string(kMiB, 'a'));
    }
  });
}

TEST_F(TcpNetwork, UrgentPacketsOvertakeBulkOnes) {
  run([&] {
    Endpoint a(loop), b(loop);
    a.send(b.address, "bulk", Buffer::allocate(64 * kMiB));
    a.send(b.address, "urgent");
    b.await_packets(2);
    EXPECT_EQ(b.packets[0].header, "urgent");
  });
}

TEST_F(TcpNetwork, PeersAreFoundByName) {
  run([&] {
    Endpoint a(loop), b(loop, {}, "localhost:0");
    a.send(b.address, "hello");
    b.await_packets(1);
    EXPECT_THAT(b.senders, ElementsAre(a.address));
  });
}

TEST_F(TcpNetwork, ATakenPortOrAMalformedAddressIsAnError) {
  run([&] {
    Endpoint a(loop);
    EXPECT_EQ(listen_tcp(loop, a.address, {}).error().code, Code::unavailable);
    EXPECT_EQ(listen_tcp(loop, "host:99999", {}).error().code, Code::invalid);
    a.send("nonsense", "x");
    EXPECT_THAT(a.losses, IsEmpty()) << "send() does not call back";
    a.await_loss();
  });
}

TEST_F(TcpNetwork, ADeadPeerIsReportedAndReachedAgainOnItsReturn) {
  run([&] {
    Endpoint a(loop), b(loop);
    a.send(b.address, "first");
    b.await_packets(1);
    b.network.reset();
    a.await_loss();
    a.losses.clear();
    a.send(b.address, "refused");
    a.await_loss();

    Endpoint reborn(loop, {}, b.address);
    a.send(b.address, "again");
    reborn.await_packets(1);
    EXPECT_EQ(reborn.packets[0].header, "again");
    a.network.reset();
    reborn.await_loss();
    EXPECT_THAT(reborn.losses, ElementsAre(a.address));
  });
}

// TLS notices it if it is there, and otherwise the frame's checksum must.
TEST_F(TcpNetwork, ABitFlippedOnTheWireIsALossAtBothEnds) {
  for (const tls::Context& tls : {certified(), tls::Context()}) {
    RawListener link;
    std::jthread relaying;
    run([&] {
      Endpoint a(loop, {}, "127.0.0.1:0", tls), b(loop, {}, "127.0.0.1:0", tls);
      relaying = std::jthread(relay, std::ref(link), b.address, 700 * kKiB);
      a.send(link.address(), "damaged", filled(kMiB, 'x'));
      b.await_loss();
      EXPECT_THAT(b.losses, ElementsAre(a.address));
      a.send(link.address(), "more, for the relay to notice", filled(kMiB, 'y'));
      a.await_loss();
      EXPECT_THAT(b.packets, IsEmpty());
    });
  }
}

TEST_F(TcpNetwork, IdleConnectionsCloseWithoutLosingOrReportingAnything) {
  run([&] {
    Endpoint a(loop, {.idle_limit = Seconds(0.002)}), b(loop);
    for (int round = 0; round < 50; ++round) {
      a.send(b.address, "x");
      await_probe("net.closed_idle");
    }
    b.await_packets(50);
    EXPECT_THAT(a.losses, IsEmpty());
    EXPECT_THAT(b.losses, IsEmpty());
  });
}

TEST_F(TcpNetwork, AnIdleConnectionStaysOpenForAsLongAsItIsKept) {
  run([&] {
    Endpoint keeper(loop, {.idle_limit = Seconds(0.002)}), other(loop, {.idle_limit = Seconds(0.02)}),
        b(loop);
    auto kept = keeper.network->keep_connections();
    const Index before = probe_counts()["net.closed_idle"];
    keeper.send(b.address, "x");
    b.await_packets(1);
    other.send(b.address, "x");
    await_probe("net.closed_idle");
    EXPECT_EQ(b.packets.size(), 2) << "the kept connection closed first";
    EXPECT_EQ(probe_counts()["net.closed_idle"], before + 1);
    kept.reset();
    await_probe("net.closed_idle");
  });
}

TEST_F(TcpNetwork, AFullQueueDropsAndReportsButKeepsWhatItHolds) {
  run([&] {
    Endpoint a(loop, {.queue_limit = 3 * kMiB}), b(loop);
    for (int i = 0; i < 10; ++i) a.send(b.address, "burst", filled(kMiB, 'x'));
    a.await_loss();
    b.await_packets(3);
    a.send(b.address, "after", filled(1, 'x'));
    b.await_packets(4);
    EXPECT_EQ(b.packets[3].header, "after");
  });
}

TEST_F(SilentLink, ABlackHoledConnectionIsGivenUpWhetherBusyOrIdle) {
  run([&] {
    const Status status = for_each_index(2, 2, [&](Index busy) {
      RawListener peer;
      Endpoint a(loop, {.silence_limit = Seconds(1)}, "127.0.0.1:0", {});  // in the clear, as the peer is
      a.send(peer.address(), "first");
      Tcp::socket connection(peer.context);
      offload(Lane::io, [&] {
        peer.acceptor.accept(connection);
        connection.wait(Tcp::socket::wait_read);
      });
      black_hole(connection.native_handle());
      if (busy) a.send(peer.address(), "into the void");
      a.await_loss();
    });
    status.value();
  });
}

TEST_F(SilentLink, ABlackHoledConnectionIsGivenUpWhenEncryptedToo) {
  std::array<RawListener, 2> links;
  std::array<std::jthread, 2> relaying;
  run([&] {
    const Status status = for_each_index(2, 2, [&](Index busy) {
      Endpoint a(loop, {.silence_limit = Seconds(1)}), b(loop);
      relaying[busy] = std::jthread(relay, std::ref(links[busy]), b.address, -1);
      a.send(links[busy].address(), "first");
      b.await_packets(1);
      EXPECT_THAT(a.losses, IsEmpty());
      {
        const std::lock_guard lock(links[busy].closing);
        black_hole(links[busy].accepted.native_handle());
      }
      if (busy) a.send(links[busy].address(), "into the void");
      a.await_loss();
    });
    status.value();
  });
}

TEST_F(SilentLink, AnUnansweredConnectIsTriedAgainAndThenReported) {
  run([&] {
    RawListener peer;
    black_hole(peer.acceptor.native_handle());
    Endpoint a(loop, {.connect_limit = Seconds(0.05)});
    const auto retries = probe_counts()["net.retried_connect"];
    a.send(peer.address(), "x");
    a.await_loss();
    EXPECT_EQ(probe_counts()["net.retried_connect"], retries + 1);
  });
}

TEST_F(SilentLink, PacketsWaitOutALinkThatIsSlowToComeUp) {
  RawListener link;
  std::jthread relaying;
  run([&] {
    Endpoint a(loop, {.connect_limit = Seconds(1.5)}), b(loop);
    black_hole(link.acceptor.native_handle());
    a.send(link.address(), "patient");
    await_probe("net.retried_connect");
    heal(link.acceptor.native_handle());
    relaying = std::jthread(relay, std::ref(link), b.address, -1);
    b.await_packets(1);
    EXPECT_THAT(a.losses, IsEmpty());
  });
}

TEST_F(TcpNetwork, APeerThatPausesForTwoSecondsUnderLoadLosesNothing) {
  EventLoop other;
  std::optional<Endpoint> b;
  block_on(other, [&] { b.emplace(other); });
  other.post([] { std::this_thread::sleep_for(Seconds(2)); });
  run([&] {
    Endpoint a(loop);
    const Buffer payload = filled(8 * kMiB, 'x');
    for (int i = 0; i < 8; ++i) a.send(b->address, "", payload);
    offload(Lane::io, [&] { block_on(other, [&] { b->await_packets(8); }); });
    EXPECT_THAT(a.losses, IsEmpty());
  });
  block_on(other, [&] { b.reset(); });
}

}  // namespace
}  // namespace farsolve::net
