#include "core/disk/data_folder.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <atomic>
#include <charconv>
#include <cstring>
#include <fstream>
#include <mutex>
#include <thread>

#include "core/data_format.hpp"
#include "core/runtime/fiber.hpp"

namespace farsolve {
namespace {

namespace fs = std::filesystem;

// The number is in the name of an empty file, so no torn write or flipped byte can hide it.
constexpr std::string_view kMarker = "format-";

Index marker_in(const fs::path& folder) {
  Index highest = 0;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    const std::string name = entry.path().filename();
    Index format = 0;
    if (name.starts_with(kMarker))
      std::from_chars(name.data() + kMarker.size(), name.data() + name.size(), format);
    highest = std::max(highest, format);
  }
  return highest;
}

struct {
  fs::path path;
  int descriptor = -1;
  std::atomic<Index> format = 0;
  std::mutex marking;
} claimed;

// By renaming, which needs no room.
Status mark(Index format) {
  const std::lock_guard turn(claimed.marking);
  if (format <= claimed.format) return {};
  const auto marker = [&](Index number) { return claimed.path / fmt::format("{}{}", kMarker, number); };
  std::error_code not_renamed;
  rename(marker(claimed.format), marker(format), not_renamed);
  if ((not_renamed && !std::ofstream(marker(format))) || ::fsync(claimed.descriptor) != 0)
    return error(Code::unavailable, "cannot write {}: {}", marker(format).string(), std::strerror(errno));
  claimed.format = format;
  return {};
}

// A predecessor that was just killed may take a moment to let go.
Status lock(int descriptor, const fs::path& folder) {
  for (int tries = 0; tries < 30; ++tries, std::this_thread::sleep_for(Seconds(0.1))) {
    if (::flock(descriptor, LOCK_EX | LOCK_NB) == 0) return {};
    if (errno != EWOULDBLOCK && errno != EINTR)
      return error(Code::invalid,
                   "cannot lock the data folder {}: {}. Put it on a file system that has locks",
                   folder.string(), std::strerror(errno));
  }
  return error(Code::invalid, "another node is using the data folder {}", folder.string());
}

}  // namespace

Status claim_data_folder(const fs::path& folder) {
  std::error_code reported_by_open;
  create_directories(folder, reported_by_open);
  const int descriptor = ::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0) return error(Code::invalid, "cannot use {}: {}", folder.string(), std::strerror(errno));
  if (const Status locked = lock(descriptor, folder); !locked) return locked;

  // Users' matrices are not for the host's other accounts. The folder's group is the operator's choice.
  std::error_code not_ours;
  permissions(folder, fs::perms::others_all, fs::perm_options::remove, not_ours);

  const Index format = marker_in(folder);
  // Invalid, since starting it again will not help.
  if (format > kDataFormat) return Error{Code::invalid, too_new(folder.string(), format).message};
  claimed.path = folder, claimed.descriptor = descriptor, claimed.format = format;
  // If there is neither a marker nor room, the stamps within keep earlier releases out, so a full disk need
  // not keep this one out.
  if (!mark(kPlainFormat)) claimed.format = kPlainFormat;
  return {};
}

Index folder_format() { return claimed.format; }

Status raise_folder_format(Index format) {
  if (claimed.descriptor < 0 || format <= claimed.format) return {};
  if (format > kDataFormat) return too_new("The cluster", format);
  Status marked;
  offload(Lane::io, [&] { marked = mark(format); });
  return marked;
}

}  // namespace farsolve
