#include "net/listening.hpp"

#include <gtest/gtest.h>

namespace farsolve::net {
namespace {

// As the port sees a caller who comes to that address of this host. Empty if it is refused.
std::string caller_at(const Address& port, const char* host) {
  asio::io_context context;
  Acceptor acceptor = listen_at(context, port);
  Socket caller(context);
  ErrorCode problem;
  caller.connect({asio::ip::make_address(host), acceptor.local_endpoint().port()}, problem);
  return problem ? "" : caller_of(acceptor.accept(), problem).to_string();
}

TEST(Listening, ANameOrAnAddressInFrontOfANatOpensEveryAddress) {
  for (const Address port : {"north:0", "203.0.113.9:0"}) {
    EXPECT_EQ(caller_at(port, "127.0.0.1"), "127.0.0.1");
    EXPECT_EQ(caller_at(port, "127.0.7.7"), "127.0.0.1");
  }
}

TEST(Listening, AnAddressOfThisHostOrLocalhostOpensNoOther) {
  for (const Address port : {"127.0.0.1:0", "localhost:0"}) {
    EXPECT_EQ(caller_at(port, "127.0.0.1"), "127.0.0.1");
    EXPECT_EQ(caller_at(port, "127.0.7.7"), "");
  }
}

TEST(Listening, APortThatIsTakenIsAnErrorAndNoReasonToListenElsewhere) {
  asio::io_context context;
  const Acceptor first = listen_at(context, "127.0.0.1:0");
  for (const std::string host : {"127.0.0.1:", "north:"})
    EXPECT_THROW(listen_at(context, host + std::to_string(first.local_endpoint().port())), std::exception);
}

}  // namespace
}  // namespace farsolve::net
