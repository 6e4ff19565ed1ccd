#include <gtest/gtest.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/vfs.h>
#include <unistd.h>

#include "client/formats/array_files.hpp"

namespace farsolve::client {
namespace {

TEST(MappedWrites, ShowInARowThatNobodyHasReadYet) {
  struct statfs disk = {};
  ASSERT_EQ(::statfs(testing::TempDir().c_str(), &disk), 0);
  if (disk.f_type != EXT4_SUPER_MAGIC && disk.f_type != XFS_SUPER_MAGIC) GTEST_SKIP() << "needs ext4 or XFS";
  constexpr Index kOrder = 2100, kEntries = kOrder * kOrder;
  constexpr Bytes kSize = kEntries * kNumberBytes;
  std::string path = testing::TempDir() + "mapped-XXXXXX";
  const int file = ::mkstemp(path.data());
  ASSERT_EQ(::ftruncate(file, kSize), 0);
  auto* const a = static_cast<double*>(::mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
  std::fill_n(a, kEntries, 1.5);

  const auto rows = open_array(path + ":dtype=float64,order=C", Wanted::matrix).value();
  std::vector<double> row(kOrder);
  EXPECT_NO_THROW(rows->read(0, row));
  a[kEntries / 2] = 3;
  EXPECT_THROW(rows->read(kOrder / 2, row), Failure);
  ::munmap(a, kSize), ::close(file), ::unlink(path.c_str());
}

}  // namespace
}  // namespace farsolve::client
