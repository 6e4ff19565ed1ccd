#include <gtest/gtest.h>

#include "job/protocol/batch.hpp"
#include "job/protocol/stated_accuracy.hpp"

namespace farsolve::job {
namespace {

TEST(RecordedCertificate, ServesNothingIfAnEarlierReleaseWroteItsNorms) {
  const numeric::Scaling scaling{{0, 1}, {2, 0}, 3};
  pb::Accuracy accuracy;
  describe(numeric::Certificate{100, 5, {}, fingerprint_of(scaling), {7, 4}}, accuracy);
  EXPECT_TRUE(certificate_in(accuracy).serves({}, scaling));
  EXPECT_EQ(certificate_in(accuracy).digits.held, 7);
  EXPECT_EQ(certificate_in(accuracy).digits.trusted, 4);

  pb::Accuracy earlier = accuracy, overwritten = accuracy;
  earlier.clear_sealed_scales();
  overwritten.set_log2_inverse_norm(2);
  EXPECT_FALSE(certificate_in(earlier).serves({}, scaling));
  EXPECT_FALSE(certificate_in(overwritten).serves({}, scaling));
}

TEST(Seed, OfACodedMatrixDoesNotDependOnItsKeyedSums) {
  pb::Job one, other;
  one.mutable_matrix()->mutable_manifest()->add_digests("one");
  other.mutable_matrix()->mutable_manifest()->add_digests("other");
  EXPECT_NE(seed_of(one), seed_of(other));
  for (pb::Job* job : {&one, &other}) job->mutable_matrix()->mutable_coding()->set_strips(1);
  EXPECT_EQ(seed_of(one), seed_of(other));
}

}  // namespace
}  // namespace farsolve::job
