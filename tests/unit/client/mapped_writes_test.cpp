#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <filesystem>

#include "client/formats/array_files.hpp"

namespace farsolve::client {
namespace {

long file_system_of(const std::string& folder) {
  struct statfs disk = {};
  return ::statfs(folder.c_str(), &disk) == 0 ? disk.f_type : 0;
}

bool notices_a_write_to_an_unread_row(const std::string& folder) {
  constexpr Index kOrder = 2100, kEntries = kOrder * kOrder;
  constexpr Bytes kSize = kEntries * kNumberBytes;
  std::string path = folder + "mapped-XXXXXX";
  const int file = ::mkstemp(path.data());
  require(::ftruncate(file, kSize) == 0, "the folder takes a file");
  auto* const a = static_cast<double*>(::mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
  std::fill_n(a, kEntries, 1.5);

  const auto rows = open_array(path + ":dtype=float64,order=C", Wanted::matrix).value();
  std::vector<double> row(kOrder);
  EXPECT_NO_THROW(rows->read(0, row));
  a[kEntries / 2] = 3;
  const Status read = capture([&] { rows->read(kOrder / 2, row); });
  ::munmap(a, kSize), ::close(file), ::unlink(path.c_str());
  return !read;
}

TEST(MappedWrites, ShowInARowThatNobodyHasReadYet) {
  const long type = file_system_of(testing::TempDir());
  if (type != EXT4_SUPER_MAGIC && type != XFS_SUPER_MAGIC) GTEST_SKIP() << "needs ext4 or XFS";
  EXPECT_TRUE(notices_a_write_to_an_unread_row(testing::TempDir()));
}

// A known issue (journal/2061).
TEST(MappedWrites, AreExpectedToFailToShowOnTmpfs) {
  if (file_system_of("/dev/shm") != TMPFS_MAGIC || std::filesystem::space("/dev/shm").available < kGiB)
    GTEST_SKIP() << "needs room on a tmpfs";
  const bool noticed = notices_a_write_to_an_unread_row("/dev/shm/");
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(noticed), "noticed");
}

}  // namespace
}  // namespace farsolve::client
