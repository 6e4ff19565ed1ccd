// What the store does with uploads while a worker is short of memory.

#include "core/memory_shortage.hpp"
#include "tests/unit/store/cluster.hpp"

namespace farsolve::store {
namespace {

class ShortMemory : public testing::Test {
 protected:
  ShortMemory() {
    memory_is_short = [this] { return is_short; };
  }
  ~ShortMemory() override {
    memory_is_short = [] { return false; };
  }

  static constexpr Bytes kPartSize = 9 * kMiB;
  const std::string matrix = bucket_name("matrix", "job");
  bool is_short = true;
  Cluster cluster{1, {2, 2, 2, 2}};
};

TEST_F(ShortMemory, AWorkerSendsOneUploadedPartAtATimeAndASnapshotPassesThem) {
  cluster.run([&] {
    const std::string via = cluster.any();
    Index stored = 0;
    Scope uploads;
    for (Index i = 0; i < 4; ++i) {
      uploads.spawn([&, i, part = cluster.block(matrix, i, kPartSize)] {
        cluster.put(via, part).value();
        ++stored;
        for (const std::string& name : cluster.names())
          EXPECT_FALSE(cluster.store(name)->has_piece_of(matrix, i + 1));
      });
    }
    sleep_for(Seconds(0.001));
    cluster.put(via, cluster.block(bucket_name("snapshot", "job"), 0, kMiB)).value();
    EXPECT_LE(stored, 1);
    uploads.join();
    EXPECT_EQ(cluster.count_protected(matrix), 4);
  });
}

TEST_F(ShortMemory, DeferredParityIsMadeBlockByBlockAndOnlyThen) {
  cluster.run([&] {
    for (const bool shortage : {true, false}) {
      is_short = shortage;
      const std::string bucket = bucket_name("matrix", shortage ? "one" : "other");
      std::vector<Digest> digests;
      for (Index i = 0; i < 16; ++i) {
        const Block block = cluster.block(bucket, i);
        digests.push_back(block.id.digest);
        const auto put = [&](Store& store) {
          return store.put(block.id, block.bytes, {}, {}, Redundancy::two_copies);
        };
        cluster.on(cluster.any(), put).value();
      }
      const Probe batches("store.parity_sent_in_batch");
      cluster.on(cluster.any(), [&](Store& store) { return store.protect(bucket, digests); }).value();
      EXPECT_TRUE(shortage ? batches.count() == 16 : batches.count() <= 8) << batches.count();
      EXPECT_EQ(cluster.count_protected(bucket), 16);
    }
  });
}

}  // namespace
}  // namespace farsolve::store
