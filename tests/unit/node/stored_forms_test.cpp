// A job is its numbers, whatever form the disks hold them in.

#include "tests/simulation/random_codec.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

class StoredForms : public testing::Test {
 protected:
  std::vector<store::Holding> blocks() {
    return cluster.at("a1", [](Worker& w) { return w.store().inventory(bucket_of(w, "matrix", "job")); })
        .value();
  }

  Index coded_blocks() {
    const auto is_coded = [&](const store::Holding& block) {
      return block.id.digest != system.parts[block.id.index].digest;
    };
    return std::ranges::count_if(blocks(), is_coded);
  }

  // The commit that names no digests takes them from the disks.
  void expect_the_senders_numbers() {
    System unnamed = system;
    unnamed.submission.matrix_parts.reset();
    const pb::Job job = cluster.commit("c1", unnamed).value();
    EXPECT_EQ(job.input_digest(),
              input_digest(system.submission, manifest_of("job", *system.submission.matrix_parts)));
    EXPECT_TRUE(cluster.result("a1", "job"));
  }

  const simulation::RandomCodec codec;
  const System system = System("job", 256, 1).in_run("run");
  Cluster cluster{1};
};

TEST_F(StoredForms, WithoutACodecABlockIsItsPartUnderThatDigest) {
  cluster.run([&] {
    cluster.upload("a1", system).value();
    EXPECT_EQ(blocks().size(), system.parts.size());
    EXPECT_EQ(coded_blocks(), 0);
    for (const store::Holding& block : blocks())
      EXPECT_EQ(block.size, system.parts[block.id.index].bytes.size());
  });
}

TEST_F(StoredForms, ASenderThatResumesIsToldTheDigestsOfItsNumbers) {
  const auto in_use = matrix::use_codec(codec);
  cluster.run([&] {
    cluster.upload("a1", system).value();
    ASSERT_GT(coded_blocks(), 0);
    const StoredParts stored =
        cluster.at("b1", [](Worker& w) { return w.uploads().stored_parts("job"); }).value();
    std::vector<Digest> digests;
    for (const store::BlockId& part : stored.matrix) digests.push_back(part.digest);
    EXPECT_EQ(digests, system.submission.matrix_parts);
  });
}

TEST_F(StoredForms, TwoFormsOfAPartAreNotTwoVersionsOfIt) {
  const auto in_use = matrix::use_codec(codec);
  cluster.run([&] {
    for (const char* worker : {"a1", "b1"}) cluster.upload(worker, system).value();
    ASSERT_GT(blocks().size(), system.parts.size());
    expect_the_senders_numbers();
  });
}

TEST_F(StoredForms, OtherNumbersForACodedPartStillContradictIt) {
  const auto in_use = matrix::use_codec(codec);
  System other = System("job", 256, 2).in_run("run");
  cluster.run([&] {
    cluster.upload("a1", system).value(), cluster.upload("a1", other).value();
    other.submission.matrix_parts.reset();
    EXPECT_EQ(cluster.commit("a1", other).error().code, Code::conflict);
  });
}

TEST_F(StoredForms, AnEncoderThatChangesABitIsNotUsed) {
  struct Faulty final : matrix::Codec {
    matrix::Form form() const override { return matrix::Form::for_tests; }
    std::optional<Buffer> encode(const matrix::PartPlace&, const Buffer& numbers) const override {
      const Buffer bytes = Buffer::copy_of(numbers.view());
      return bytes.as<std::uint64_t>().back() ^= 1, bytes;
    }
    Buffer decode(const matrix::PartPlace&, const Buffer& bytes) const override { return bytes; }
  };
  const Faulty faulty;
  const auto in_use = matrix::use_codec(faulty);
  cluster.run([&] {
    cluster.upload("a1", system).value();
    EXPECT_EQ(coded_blocks(), 0);
    expect_the_senders_numbers();
  });
}

}  // namespace
}  // namespace farsolve::node
