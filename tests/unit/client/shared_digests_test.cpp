#include "client/upload/shared_digests.hpp"

#include <gtest/gtest.h>

#include "client/rows/parallel.hpp"

namespace farsolve::client {
namespace {

TEST(SharedDigests, EachBufferGetsItsOwnWhoeverTakesIt) {
  SharedDigests digests;
  std::vector<SharedDigests::Ticket> tickets;
  for (int k = 0; k < 70; ++k) {
    const auto ticket = digests.add(Buffer::copy_of(std::string(1 + k * 9001, char(k))));
    if (k % 7 != 0) tickets.push_back(ticket);
  }
  in_parallel(2 * std::ssize(tickets), 8, [&](Index k) {
    const SharedDigests::Ticket& ticket = tickets[k * 13 % tickets.size()];
    EXPECT_EQ(digests.digest_of(ticket).digest, sha256(ticket->bytes.view()));
  });
}

}  // namespace
}  // namespace farsolve::client
