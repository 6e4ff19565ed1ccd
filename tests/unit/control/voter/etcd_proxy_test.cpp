#include "control/voter/etcd_proxy.hpp"

#include <arpa/inet.h>
#include <gtest/gtest.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include "core/runtime/fiber.hpp"

namespace farsolve::control {
namespace {

// One connection through a proxy, with a bare socket in the place of etcd.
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
      EtcdProxy proxy(loop, host + ":23801", net::tls::Context::for_etcd({}), folder / "peer",
                      [&](const std::string& url, std::function<void(bool)> answer) {
                        asked.push_back(url);
                        decide = std::move(answer);
                      });
      sockaddr_in port{.sin_family = AF_INET,
                       .sin_port = htons(23801),
                       .sin_addr = {inet_addr(host.c_str())},
                       .sin_zero = {}};
      ASSERT_EQ(connect(caller, reinterpret_cast<sockaddr*>(&port), sizeof port), 0);
      until([&] { return (etcd = accept(listener, nullptr, nullptr)) >= 0; });
      hang_up_on = [&](const std::string& url) { proxy.hang_up_on(url); };
      body();
      decide = nullptr;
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
  std::vector<std::string> asked;
  std::function<void(bool)> decide;
  std::function<void(const std::string&)> hang_up_on;
  std::string heard;
  bool closed = false;
};

TEST_F(ProxyGates, StopARefusedCallerThatNamesItselfLateAndInPieces) {
  with_connection([&] {
    std::string said;
    for (const char* piece :
         {"GET /raft/probing HTTP/1.1\r\n\r\n", "POST /raft HTTP/1.1\r\nX-Pee", "rurls: http://a"}) {
      say(piece);
      said += piece;
      until([&] { return heard == said; });
    }
    say(":1\r\n\r\nvote for me");
    until([&] { return !asked.empty(); });
    ASSERT_EQ(asked, std::vector<std::string>{"http://a:1"});
    decide(false);
    until([&] { return closed; });
    EXPECT_EQ(heard, said);
  });
}

TEST_F(ProxyGates, AreAskedOnceForAConnection) {
  with_connection([&] {
    const std::string request = "POST /raft HTTP/1.1\r\nX-Peerurls: http://a:1\r\n\r\nvote for me";
    say(request);
    until([&] { return !asked.empty(); });
    ASSERT_TRUE(decide);
    say(request);
    decide(true);
    until([&] { return heard == request + request; });
    EXPECT_EQ(asked.size(), 1u);
  });
}

TEST_F(ProxyGates, HangUpOnAnAdmittedCallerAndOnNoOther) {
  with_connection([&] {
    const std::string request = "POST /raft HTTP/1.1\r\nX-Peerurls: http://a:1\r\n\r\nvote for me";
    say(request);
    until([&] { return !asked.empty(); });
    ASSERT_TRUE(decide);
    decide(true);
    hang_up_on("http://b:1");
    say(request);
    until([&] { return heard == request + request; });
    hang_up_on("http://a:1");
    until([&] { return closed; });
  });
}

}  // namespace
}  // namespace farsolve::control
