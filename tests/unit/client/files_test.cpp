#include "client/rows/files.hpp"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/mman.h>
#include <unistd.h>

#include "client/formats/array_files.hpp"
#include "client/rows/steady_rows.hpp"
#include "tests/unit/core/scratch_folder.hpp"

namespace farsolve::client {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

constexpr Index kN = 4;
constexpr Bytes kSize = kN * kN * kNumberBytes;

std::string all(double number) { return std::string(bytes_of(std::vector(kN * kN, number))); }

std::unique_ptr<RowSource> open_raw(const fs::path& file, const std::string& order) {
  return open_array(file.string() + ":dtype=float64,order=" + order, Wanted::matrix).value();
}

std::string refusal_of(const std::function<void()>& call) {
  const Status outcome = capture(call);
  return outcome || outcome.error().code != Code::invalid ? "" : outcome.error().message;
}

std::string refusal_to_read(const RowSource& rows, Index row) {
  std::vector<double> numbers(kN);
  return refusal_of([&] { rows.read(row, numbers); });
}

std::string text_of(const fs::path& file) {
  return (std::ostringstream() << std::ifstream(file).rdbuf()).str();
}

TEST(InputFiles, AreRefusedOnceTheyAreWrittenReplacedOrCutShort) {
  const ScratchFolder folder;
  const std::function<void(const fs::path&)> changes[] = {
      [&](const fs::path&) { folder.put("A", all(2)); },
      [&](const fs::path& file) { rename(folder.put("draft", all(2)), file); },
      [&](const fs::path& file) { resize_file(file, 0); }};
  for (const auto& change : changes) {
    const fs::path file = folder.put("A", all(1));
    last_write_time(file, last_write_time(file) - std::chrono::hours(1));
    const auto rows = open_raw(file, "C");
    EXPECT_EQ(refusal_to_read(*rows, 0), "");
    change(file);
    EXPECT_THAT(refusal_to_read(*rows, 3), HasSubstr("changed while it was read"));
    EXPECT_THAT(refusal_of([&] { rows->check_unchanged(); }), HasSubstr("changed while it was read"));
  }
}

TEST(InputFiles, AreRefusedAfterAWriteThatTheirTimesDoNotShow) {
  const ScratchFolder folder;
  for (const std::string order : {"C", "F"}) {
    const fs::path file = folder.put("A", all(1));
    const int descriptor = ::open(file.c_str(), O_RDWR);
    auto* const map =
        static_cast<double*>(::mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0));
    map[0] = 2;  // only the first write to a page is noticed
    const auto rows = open_raw(file, order);
    read_through(*rows);
    map[kN * kN - 1] = 2;
    EXPECT_THAT(refusal_to_read(*rows, kN - 1), HasSubstr("changed while it was read"));
    ::munmap(map, kSize);
    ::close(descriptor);
  }
}

TEST(OutputFiles, LookAgainAtWhatTheyWouldReplace) {
  const ScratchFolder folder;
  OutputFile file(folder.path() / "x", check_holds_one_thing);
  file.write(0, "new");
  folder.put("x", "MATLAB 5.0 MAT-file");
  EXPECT_THAT(refusal_of([&] { file.publish(); }), HasSubstr("would be replaced whole"));
  EXPECT_EQ(text_of(folder.path() / "x"), "MATLAB 5.0 MAT-file");
}

TEST(OutputFiles, DoNotReplaceWhatIsWrittenDuringTheLastLook) {
  const ScratchFolder folder;
  OutputFile file(folder.path() / "x", [&](const InputFile& present) {
    if (text_of(folder.path() / "x") != "old") refuse(present, "is precious");
    rename(folder.put("draft", "another's"), folder.path() / "x");
  });
  folder.put("x", "old");
  EXPECT_THAT(refusal_of([&] { file.publish(); }), HasSubstr("precious"));
}

TEST(OutputFiles, AreNotRefusedForAFileThatIsGoneByThen) {
  const ScratchFolder folder;
  OutputFile file(folder.path() / "x", [&](const InputFile& present) {
    if (text_of(folder.path() / "x") != "first") return;
    rename(folder.put("draft", "second"), folder.path() / "x");
    refuse(present, "cannot be found");
  });
  folder.put("x", "first");
  EXPECT_EQ(refusal_of([&] { file.publish(); }), "");
}

TEST(OutputFiles, GoWhereASymbolicLinkLeads) {
  const ScratchFolder folder;
  folder.put("results/old", "old");
  const fs::path link = folder.path() / "link";
  for (const std::string target : {"results/old", "results/absent"}) {
    fs::remove(link);
    create_symlink(target, link);
    OutputFile file(link, check_holds_one_thing);
    file.write(0, "new");
    file.publish();
    EXPECT_TRUE(is_symlink(link));
    EXPECT_EQ(text_of(folder.path() / target), "new");
  }
}

}  // namespace
}  // namespace farsolve::client
