#include <gtest/gtest.h>

#include "job/passes/proof.hpp"
#include "codec/identity/sum.hpp"
#include "codec/slabs/slab.hpp"
#include "matrix/manifest/stored_parts.hpp"
#include "matrix/sources/part_blocks.hpp"

namespace farsolve::job {
namespace {

TEST(Proof, OfSomeBandsTakesOnlyTheirContent) {
  const std::vector<Index> lines{0};
  const codec::Order order = codec::Order::of(lines, std::vector<Index>{1}).value();
  const codec::Identity identity = codec::identity_of(codec::Cut("key", pb::FLOAT64, {order, order}));
  std::vector<matrix::Part> slabs;
  for (const double entry : {1.0, 2.0, 5.0}) {
    const Digest sum = codec::Sum(identity.of_rows(lines, lines, std::array{entry})).encode();
    slabs.push_back({std::ssize(slabs), matrix::StoredPart::slab(sum, 100, sha256(sum)).block});
  }
  const wire::StoredBlock strip = encode(matrix::part_of(0, slabs));
  const auto takes = [&](std::size_t first, std::size_t count) {
    Disproofs disproofs;
    wire::PartsRead reply;
    reply.mutable_premises();
    reply.add_contents(matrix::content_of(std::span(slabs).subspan(first, count)));
    const bool is_taken = Proof({}, true, disproofs).of_bands(1, 3).has_entries("reader", reply, 0, strip);
    EXPECT_EQ(disproofs.news().has_value(), !is_taken);
    return is_taken;
  };
  EXPECT_TRUE(takes(1, 2));
  EXPECT_FALSE(takes(0, 1));
  EXPECT_FALSE(takes(0, 2));
  EXPECT_FALSE(takes(0, 3));
  EXPECT_FALSE(takes(1, 0));
}

}  // namespace
}  // namespace farsolve::job
