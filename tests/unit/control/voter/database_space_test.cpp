#include "control/voter/database_space.hpp"

#include "farsolve/etcd_upkeep.pb.h"
#include "tests/unit/control/voter/lone_etcd.hpp"

namespace farsolve::control {
namespace {

constexpr Bytes kQuota = 16 * kMiB;

class DatabaseSpace : public LoneEtcd {
 protected:
  void with_etcd(const std::function<void()>& body) {
    block_on(loop, [&] {
      const EtcdProcess process(loop, {.self = voter,
                                       .folder = folder / "etcd",
                                       .run_folder = folder / "run",
                                       .members = {voter},
                                       .quota = kQuota});
      until([&] { return commit({.puts = {{"kept", "value"}}}).ok(); });
      body();
      EXPECT_EQ(commit({.reads = {{KeyRange::only("kept")}}})->single(0).value, "value");
    });
  }

  Result<Outcome> overwrite() { return commit({.puts = {{"busy", std::string(kQuota / 64, 'x')}}}); }
  Bytes file_size() const { return Bytes(std::filesystem::file_size(folder / "etcd/member/snap/db")); }
};

TEST_F(DatabaseSpace, WritesResumeByThemselvesAfterTheAlarm) {
  with_etcd([&] {
    until([&] { return !overwrite(); });
    EXPECT_NE(overwrite().error().message.find("database space exceeded"), std::string::npos);
    Scope beside;
    beside.spawn([&] { keep_making_room(etcd, kQuota, [] { return kGiB; }); });
    until([&] { return overwrite().ok(); });
  });
}

TEST_F(DatabaseSpace, AFileIsRewrittenOnlyIfTheDiskHoldsASecond) {
  with_etcd([&] {
    until([&] { return !overwrite(); });
    EXPECT_FALSE(make_room(etcd, kQuota, true, kQuota / 128));
    EXPECT_GT(file_size(), kQuota / 2);
    EXPECT_TRUE(make_room(etcd, kQuota, true, kGiB));
  });
}

TEST_F(DatabaseSpace, AFileOfFreePagesIsShrunkOnlyAtLeisure) {
  with_etcd([&] {
    pb::etcd::Compact compact;
    for (int i = 0; i < 24; ++i) compact.set_revision(overwrite()->revision);
    compact.set_physical(true);
    etcd.call("/etcdserverpb.KV/Compact", compact, Seconds(60));
    EXPECT_TRUE(make_room(etcd, kQuota, false));
    EXPECT_GT(file_size(), kQuota / 4);
    until([&] {
      commit({.puts = {{"beat", ""}}}).value();  // pages count as free only after later writes
      return make_room(etcd, kQuota, true) && file_size() < kQuota / 8;
    });
  });
}

}  // namespace
}  // namespace farsolve::control
