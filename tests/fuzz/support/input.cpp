#include "tests/fuzz/support/input.hpp"

#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <mutex>

namespace farsolve::fuzz {
namespace {

// An input may claim a size for which the client then reserves room on disk.
void prepare_process() {
  spdlog::set_level(spdlog::level::off);
  const rlimit file_size{256 * kMiB, 256 * kMiB};
  ::setrlimit(RLIMIT_FSIZE, &file_size);
  std::signal(SIGXFSZ, SIG_IGN);
}

}  // namespace

std::int64_t Choices::number(std::int64_t old) {
  const auto near = [this](std::uint64_t middle) {
    return std::int64_t(middle + std::uint64_t(below(5) - 2));
  };
  switch (below(6)) {
    case 0:
    case 1:
      return near(old);
    case 2:
      return near(0);
    case 3:
      return below(300);
    case 4:
      return near(1ULL << PickValueInArray({16, 31, 32, 40, 62, 63}));
    default:
      return ConsumeIntegral<std::int64_t>();
  }
}

std::pair<std::string_view, std::string_view> first_line_and_rest(std::string_view text) {
  const std::size_t end = text.find('\n');
  return {text.substr(0, end), end == text.npos ? "" : text.substr(end + 1)};
}

std::filesystem::path file_with(std::string_view bytes) {
  static const auto path =
      std::filesystem::temp_directory_path() / fmt::format("farsolve-input-{}", ::getpid());
  std::ofstream(path, std::ios::binary | std::ios::trunc) << bytes;
  return path;
}

}  // namespace farsolve::fuzz

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  static std::once_flag once;
  std::call_once(once, farsolve::fuzz::prepare_process);
  farsolve::fuzz::try_input({data, size});
  return 0;
}
