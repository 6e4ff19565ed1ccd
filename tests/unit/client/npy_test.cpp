#include <gmock/gmock.h>

#include <numeric>
#include <random>

#include "client/formats/array_files.hpp"
#include "client/formats/npy_header.hpp"
#include "client/rows/generated_rows.hpp"
#include "client/rows/residual.hpp"
#include "tests/unit/core/scratch_folder.hpp"

namespace farsolve::client {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::string npy(char version, const std::string& dictionary, std::string_view data = {}) {
  std::string length(version == 1 ? 2 : 4, '\0');
  length[0] = char(dictionary.size());
  return std::string("\x93NUMPY") + version + '\0' + length + dictionary + std::string(data);
}

Result<std::unique_ptr<RowSource>> open_matrix(const std::string& name) {
  return open_array(name, Wanted::matrix);
}

std::vector<double> all_of(const RowSource& source) {
  std::vector<double> numbers(source.rows() * source.numbers_per_row());
  source.read(0, numbers);
  return numbers;
}

TEST(NpyHeader, IsReadInEveryVersionAndSpelling) {
  for (const char version : {1, 2, 3}) {
    const auto file = npy(version, "{\"shape\":(3L,4L),'fortran_order' : True,'descr':'>f4'}  \n");
    const NpyHeader header = parse_npy_header(file).value();
    EXPECT_EQ(header.dtype, ">f4");
    EXPECT_TRUE(header.fortran_order);
    EXPECT_THAT(header.shape, ElementsAre(3, 4));
    EXPECT_EQ(header.data_offset, std::ssize(file));
  }
}

TEST(NpyHeader, WithoutItsOrderIsRefusedRatherThanGuessed) {
  EXPECT_FALSE(parse_npy_header(npy(1, "{'descr': '<f8', 'shape': (2, 2)}")));
}

TEST(Npy, DamagedFilesAreReadOrRefusedButNeverOverrun) {
  const ScratchFolder folder;
  const std::string sound = npy_header_for({2, 3}) + std::string(48, '\0');
  std::mt19937 random(1);
  Index refused = 0;
  for (int i = 0; i < 3000; ++i) {
    std::string damaged = sound.substr(0, i % 4 ? sound.size() : random() % sound.size());
    if (!damaged.empty()) damaged[random() % std::min<std::size_t>(damaged.size(), 72)] = char(random());
    const auto file = open_matrix(folder.put("damaged.npy", damaged));
    refused += !file;
    EXPECT_TRUE(!file || all_of(*file.value()).size() <= 48);
  }
  EXPECT_GT(refused, 2000);
}

TEST(Npy, AShapeWhoseSizeOverflowsIsTruncated) {
  const ScratchFolder folder;
  const auto file = open_matrix(folder.put("A.npy", npy_header_for({Index(1) << 32, Index(1) << 32})));
  ASSERT_FALSE(file);
  EXPECT_THAT(file.error().message, HasSubstr("truncated"));
}

TEST(Npy, NarrowBigEndianColumnsBecomeRowsOfDoubles) {
  const ScratchFolder folder;
  const auto file =
      npy(1, "{'descr': '>i2', 'fortran_order': True, 'shape': (2, 2)}", {"\0\1\xff\xfe\1\0\0\4", 8});
  EXPECT_THAT(all_of(*open_matrix(folder.put("A.npy", file)).value()), ElementsAre(1, 256, -2, 4));
}

TEST(Npy, Complex64ColumnsBecomeRowsOfComplex128) {
  const ScratchFolder folder;
  const std::vector<float> by_columns = {1, -1, 2, -2, 3, -3, 4, -4, 5, -5, 6, -6};
  const auto bytes = npy(1, "{'descr': '<c8', 'fortran_order': True, 'shape': (3, 2)}",
                         {reinterpret_cast<const char*>(by_columns.data()), 48});
  const auto file = open_matrix(folder.put("A.npy", bytes)).value();
  EXPECT_EQ(file->dtype(), pb::COMPLEX128);
  EXPECT_THAT(all_of(*file), ElementsAre(1, -1, 4, -4, 2, -2, 5, -5, 3, -3, 6, -6));
  EXPECT_FALSE(open_matrix(folder.put("short.npy", bytes.substr(0, bytes.size() - 1))));
}

TEST(Npy, FortranOrderIsReadAcrossManyBandsByManyThreads) {
  constexpr Index kRows = 1301, kCols = 11'003;
  std::string by_columns;
  const auto entry = [](Index i, Index j) { return (7 * i + 3 * j) % 251; };
  for (Index j = 0; j < kCols; ++j) {
    for (Index i = 0; i < kRows; ++i) by_columns += char(entry(i, j));
  }
  const ScratchFolder folder;
  const auto dictionary =
      fmt::format("{{'descr': '|u1', 'fortran_order': True, 'shape': ({}, {})}}", kRows, kCols);
  const auto file = open_matrix(folder.put("A.npy", npy(1, dictionary, by_columns))).value();
  std::atomic<Index> right = 0;
  scan_rows(*file, {0, kRows}, [&](Index first_row, std::span<const double> rows) {
    Index count = 0;
    for (Index k = 0; k < std::ssize(rows); ++k)
      count += rows[k] == double(entry(first_row + k / kCols, k % kCols));
    right += count;
  });
  EXPECT_EQ(right, kRows * kCols);
}

TEST(ArrayWriter, LeavesTheFolderAsItWasUntilItPublishes) {
  const ScratchFolder folder;
  const auto path = folder.put("x.npy", "old");
  const std::vector<double> numbers = {1, 2, 3};
  for (const bool publishing : {false, true}) {
    ArrayWriter writer(path);
    writer.set_shape({3});
    writer.write(0, bytes_of(numbers));
    EXPECT_EQ(file_size(path), 3u);
    if (publishing) writer.publish();
  }
  EXPECT_EQ(all_of(*open_matrix(path).value()), numbers);
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(folder.path()), {}), 1);
}

}  // namespace
}  // namespace farsolve::client
