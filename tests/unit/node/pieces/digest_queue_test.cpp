#include "node/pieces/digest_queue.hpp"

#include <gtest/gtest.h>

#include "tests/world/world.hpp"

namespace farsolve::node {
namespace {

TEST(DigestQueue, EachGetsItsOwnDigestWhoeverElseIsCancelled) {
  constexpr Index kCallers = 20;
  for (Index cancelled = 0; cancelled < kCallers; ++cancelled) {
    world::World world;
    world.add_node("a", "east");
    world.run([&] {
      DigestQueue queue(2);
      std::deque<Scope> callers(kCallers);
      std::vector<Digest> digests(kCallers);
      const auto text = [](Index i) { return std::string(1000 + 100 * i, char(i)); };
      for (Index i = 0; i < kCallers; ++i)
        callers[i].spawn([&, i] { digests[i] = queue.digest_of(Buffer::copy_of(text(i))); });
      Scope canceller;
      canceller.spawn([&] { callers[cancelled].cancel(); });
      for (Index i = 0; i < kCallers; ++i) {
        callers[i].join();
        EXPECT_TRUE(i == cancelled || digests[i] == sha256(text(i))) << i;
      }
    });
  }
}

}  // namespace
}  // namespace farsolve::node
