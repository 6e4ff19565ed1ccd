#include "control/voter/etcd_proxy.hpp"

#include <arpa/inet.h>
#include <gtest/gtest.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include "core/runtime/fiber.hpp"

namespace farsolve::control {
namespace {

// One connection through a proxy, with a bare socket in the place of an etcd that has no leader.
class ProxyGates : public testing::Test {
 protected:
  ~ProxyGates() override {
    for (const int each : {listener, caller, etcd}) close(each);
    remove_all(folder);
  }

  void with_connection(const std::function<void()>& body) {
    create_directories(folder);
    sockaddr_un local{.sun_family = AF_UNIX, .sun_path = {}};
    (folder / "peer").string().copy(local.sun_path, sizeof local.sun_path - 1);
    ASSERT_EQ(bind(listener, reinterpret_cast<sockaddr*>(&local), sizeof local), 0);
    ASSERT_EQ(listen(listener, 1), 0);
    EventLoop loop(1);
    block_on(loop, [&] {
      const EtcdProxy proxy(loop, host + ":23801", net::tls::Context::for_etcd({}), folder / "peer",
                            [] { return false; });
      sockaddr_in port{.sin_family = AF_INET,
                       .sin_port = htons(23801),
                       .sin_addr = {inet_addr(host.c_str())},
                       .sin_zero = {}};
      ASSERT_EQ(connect(caller, reinterpret_cast<sockaddr*>(&port), sizeof port), 0);
      until([&] { return (etcd = accept(listener, nullptr, nullptr)) >= 0; });
      body();
    });
  }

  void say(std::string_view bytes) {
    ASSERT_EQ(write(caller, bytes.data(), bytes.size()), std::ssize(bytes));
  }

  void until(const std::function<bool()>& condition) {
    for (const Instant deadline = now() + Seconds(60); !condition(); sleep_for(Seconds(0.005))) {
      ASSERT_TRUE(now() < deadline);
      char bytes[4096];
      const ssize_t size = recv(etcd, bytes, sizeof bytes, MSG_DONTWAIT);
      if (size > 0) heard.append(bytes, size);
      closed = size == 0;
    }
  }

  // A loopback address of this process's own, so that any port is free.
  const std::string host =
      fmt::format("127.{}.{}.{}", 64 + (getpid() >> 16), (getpid() >> 8) & 255, getpid() & 255);
  const std::filesystem::path folder = std::filesystem::temp_directory_path() / ("farsolve-gate-" + host);
  int listener = socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0), caller = socket(AF_INET, SOCK_STREAM, 0),
      etcd = -1;
  std::string heard;
  bool closed = false;
};

TEST_F(ProxyGates, KeepAJoiningMemberFromAListThatMayBeStale) {
  with_connection([&] {
    say("GET /members HTTP/1.1\r\n\r\n");
    until([&] { return closed; });
    EXPECT_EQ(heard, "");
  });
}

TEST_F(ProxyGates, LetRaftThroughToAMemberWithoutALeader) {
  with_connection([&] {
    const std::string request = "GET /raft/stream/message/1 HTTP/1.1\r\n\r\n";
    say(request);
    until([&] { return heard == request; });
    EXPECT_FALSE(closed);
  });
}

}  // namespace
}  // namespace farsolve::control
