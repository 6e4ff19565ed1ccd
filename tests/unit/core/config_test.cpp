#include "core/config.hpp"

#include <gmock/gmock.h>

#include "core/cgroups.hpp"
#include "core/memory_limit.hpp"
#include "tests/unit/core/scratch_folder.hpp"

namespace farsolve {
namespace {

using testing::HasSubstr;

NodeConfig a_worker() {
  return {
      .name = "w1",
      .site = "west",
      .data_dir = "/data/\"odd\" name",
      .address = "h:1",
      .api_address = "h:2",
      .voters = {{"v1", "west", "h:3", "h:4"}, {"v2", "east", "h:5", "h:6"}, {"v3", "east", "h:7", "h:8"}},
      .settings = {.threads = 4, .max_lost_work_s = 20.5}};
}

Result<NodeConfig> read_text(const std::string& text) {
  return read_node_config(ScratchFolder().put("node.toml", text));
}

TEST(Config, SurvivesBeingWrittenAndRead) {
  const NodeConfig read = read_text(to_toml(a_worker())).value();
  EXPECT_EQ(to_toml(read), to_toml(a_worker()));
  EXPECT_EQ(read.data_dir, a_worker().data_dir);
  EXPECT_EQ(read.settings.max_lost_work_s, 20.5);
  EXPECT_THAT(read.sites(), testing::ElementsAre("east", "west"));
}

TEST(Config, OnlyAVoterMayGoWithoutAddresses) {
  NodeConfig config = a_worker();
  config.address = "";
  EXPECT_THAT(read_text(to_toml(config)).error().message, HasSubstr("'address' is missing"));
  config.role = Role::voter;
  EXPECT_EQ(read_text(to_toml(config))->role, Role::voter);
}

TEST(Config, MistakesAreNamed) {
  EXPECT_THAT(read_text("nmae = 'x'\n" + to_toml(a_worker())).error().message,
              HasSubstr("unknown key 'nmae'"));
  EXPECT_THAT(read_text("\nname = ").error().message, HasSubstr("node.toml:2"));
  EXPECT_EQ(read_node_config("/no/such/file").error().code, Code::invalid);
}

TEST(Config, TheAdminsDigestIsOneSha256) {
  NodeConfig config = a_worker();
  for (const std::size_t digits : {0, 62, 64, 128}) {
    config.admin_token_sha256.assign(digits, 'a');
    EXPECT_EQ(read_text(to_toml(config)).ok(), digits == 0 || digits == 64) << digits;
  }
}

TEST(Config, SettingsAreCheckedForNameTypeAndRange) {
  Settings settings;
  EXPECT_TRUE(apply_setting(settings, "max_lost_work_s=20"));
  EXPECT_EQ(settings.max_lost_work_s, 20);
  for (const char* bad :
       {"threads=0", "threads=1.5", "threads=true", "threads", "", "thread=2", "max_lost_work_s=nan"}) {
    EXPECT_FALSE(apply_setting(settings, bad)) << bad;
  }
  EXPECT_EQ(settings.threads, 1);
}

TEST(MemoryLimit, IsTheTightestAmongAVersion2GroupAndItsAncestors) {
  const ScratchFolder root;
  root.put("proc/self/cgroup", "0::/outer/inner\n");
  root.put("sys/fs/cgroup/outer/memory.max", "1000000\n");
  root.put("sys/fs/cgroup/outer/inner/memory.max", "max\n");
  EXPECT_EQ(memory_limit(root.path()), 1000000);
}

TEST(MemoryLimit, IsFoundAtTheTopInAVersion1Container) {
  const ScratchFolder root;
  root.put("proc/self/cgroup", "5:cpu:/other\n4:memory:/hidden/from/us\n0::/\n");
  root.put("sys/fs/cgroup/memory/memory.limit_in_bytes", "2000000\n");
  EXPECT_EQ(memory_limit(root.path()), 2000000);
}

TEST(MemoryLimit, LeavesOutWhatTheOtherProcessesOfAGroupHold) {
  const ScratchFolder root;
  root.put("proc/self/cgroup", "0::/outer/inner\n");
  root.put("proc/meminfo", "MemAvailable: 100000000 kB\n");
  root.put("sys/fs/cgroup/outer/memory.max", std::to_string(kGiB));
  const Bytes alone = page_cache_size(root.path());
  root.put("sys/fs/cgroup/outer/memory.stat", "anon 300000000\nfile 500000000\nshmem 1000\n");
  EXPECT_EQ(page_cache_size(root.path()), alone - 300001000);
}

TEST(CpuQuota, IsTheTightestOfEitherVersionInWholeCores) {
  const ScratchFolder root;
  root.put("proc/self/cgroup", "3:cpuset:/a\n2:cpu,cpuacct:/b\n0::/outer/inner\n");
  root.put("sys/fs/cgroup/outer/inner/cpu.max", "max 100000\n");
  root.put("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "-1\n");
  root.put("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us", "100000\n");
  EXPECT_EQ(cores_by_quota(root.path()), std::nullopt);
  root.put("sys/fs/cgroup/outer/cpu.max", "250000 100000\n");
  EXPECT_EQ(cores_by_quota(root.path()), 3);
  root.put("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "50000\n");
  EXPECT_EQ(cores_by_quota(root.path()), 1);
}

TEST(MemoryLimit, IsTheMachinesWithoutAGroup) {
  EXPECT_EQ(memory_limit(ScratchFolder().path()), sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
}

}  // namespace
}  // namespace farsolve
