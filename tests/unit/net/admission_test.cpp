#include <gmock/gmock.h>

#include <deque>

#include "core/address.hpp"
#include "core/probe.hpp"
#include "net/stream.hpp"
#include "tests/unit/net/endpoint.hpp"

namespace farsolve::net {
namespace {

using testing::IsEmpty;

constexpr char kAnyPort[] = "127.0.0.1:0";

struct Admission : testing::Test {
  void run(const std::function<void()>& body) { block_on(loop, body); }

  // A connection that says nothing.
  Tcp::socket& loiter(const Endpoint& at, const char* from) {
    Tcp::socket& socket = loiterers.emplace_back(context, Tcp::endpoint(asio::ip::make_address(from), 0));
    socket.connect({asio::ip::address_v4::loopback(), split_address(at.address)->port});
    socket.non_blocking(true);
    return socket;
  }

  static bool is_hung_up(Tcp::socket& socket) {
    char byte;
    ErrorCode problem;
    socket.read_some(asio::buffer(&byte, 1), problem);
    return problem != asio::error::would_block;
  }
  static void await_hang_up(Tcp::socket& socket) {
    while (!is_hung_up(socket)) sleep_for(Seconds(0.001));
  }

  EventLoop loop;
  asio::io_context context;
  std::deque<Tcp::socket> loiterers;
};

void expect_no_talk(Endpoint& a, Endpoint& b) {
  a.send(b.address, "x");
  a.await_loss();
  b.send(a.address, "y");
  b.await_loss();
  EXPECT_THAT(a.packets, IsEmpty());
  EXPECT_THAT(b.packets, IsEmpty());
}

TEST_F(Admission, NodesOfTwoClustersHearNothingOfEachOther) {
  run([&] {
    Endpoint ours(loop), theirs(loop, {}, kAnyPort, certified(tls::Authority()));
    expect_no_talk(ours, theirs);
  });
}

TEST_F(Admission, TrustingTheAuthorityIsNotEnough) {
  run([&] {
    Endpoint node(loop), client(loop, {}, kAnyPort, tls::Context::for_client(kAuthority.certificate()));
    expect_no_talk(node, client);
  });
}

TEST_F(Admission, ANodeThatEncryptsNeverFallsBackToTheClear) {
  run([&] {
    Endpoint node(loop), plain(loop, {}, kAnyPort, {});
    expect_no_talk(node, plain);
  });
}

TEST_F(Admission, NodesThatBothDoWithoutEncryptionTalk) {
  run([&] {
    Endpoint a(loop, {}, kAnyPort, {}), b(loop, {}, kAnyPort, {});
    a.send(b.address, "x", Buffer::copy_of(std::string(kMiB, 'y')));
    b.await_packets(1);
    EXPECT_TRUE(b.packets[0].payload.view() == std::string(kMiB, 'y'));
  });
}

TEST_F(Admission, NothingIsSentToANodeWhoseCertificateIsForAnotherHost) {
  run([&] {
    Endpoint a(loop), misplaced(loop, {}, kAnyPort, certified(kAuthority, {"127.0.0.2", "elsewhere"}));
    a.send(misplaced.address, "x");
    a.await_loss();
    EXPECT_THAT(misplaced.packets, IsEmpty());
  });
}

TEST_F(Admission, VersionsWorkTogetherIfEachIsWithinTheOthersReach) {
  run([&] {
    Endpoint first(loop, {.version = {1, 1}}), second(loop, {.version = {2, 1}}),
        third(loop, {.version = {3, 2}});
    second.send(first.address, "x");
    second.send(third.address, "x");
    first.send(second.address, "x");
    third.send(second.address, "x");
    first.await_packets(1), second.await_packets(2), third.await_packets(1);
    first.packets.clear(), third.packets.clear();
    expect_no_talk(first, third);
  });
}

TEST_F(Admission, ASilentConnectionIsClosedInTime) {
  run([&] {
    Endpoint node(loop, {.handshakes = {.handshake = Seconds(0.05)}});
    await_hang_up(loiter(node, "127.0.0.1"));
  });
}

TEST_F(Admission, ACrowdPushesOutItsOwnOldestAndNoOtherHosts) {
  run([&] {
    Endpoint node(loop, {.handshakes = {.handshake = Seconds(600), .most_waiting = 8}}), peer(loop);
    Tcp::socket& slow_peer = loiter(node, "127.0.0.3");
    for (int i = 0; i < 40; ++i) loiter(node, "127.0.0.2");
    peer.send(node.address, "x");
    node.await_packets(1);
    EXPECT_FALSE(is_hung_up(slow_peer));
    EXPECT_EQ(std::ranges::count_if(loiterers, std::not_fn(is_hung_up)), 7);
    EXPECT_FALSE(is_hung_up(loiterers.back()));
  });
}

TEST_F(Admission, APeerThatNeverAnswersTheHandshakeIsReported) {
  run([&] {
    const Tcp::acceptor mute(context, {asio::ip::address_v4::loopback(), 0});
    Endpoint node(loop, {.handshakes = {.handshake = Seconds(0.05)}});
    node.send(fmt::format("127.0.0.1:{}", mute.local_endpoint().port()), "x");
    node.await_loss();
  });
}

}  // namespace
}  // namespace farsolve::net
