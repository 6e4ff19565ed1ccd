#include "control/etcd/sealed_file.hpp"

#include "core/data_format.hpp"
#include "core/digest.hpp"

namespace farsolve::control {
namespace {

// A file is whole pages and its contents end at the first space, so what a longer draft left is never read.
constexpr Bytes kPageSize = 4 * kKiB;
constexpr Bytes kSealSize = 16;
constexpr Bytes kDiskPerLastRoom = 64;

std::string seal_of(std::string_view body) { return fmt::format("{:016x}", checksum(body)); }

std::string draft_of(const std::string& path) { return path + ".new"; }
std::string successor_of(const std::string& path) { return path + ".next"; }

std::string body_of(const std::string& contents) {
  std::string body = to_hex(stamped(contents));
  body.resize(ceil_div(kSealSize + std::ssize(body) + 1, kPageSize) * kPageSize - kSealSize, ' ');
  return body;
}

Status save_as(Disk& disk, const std::string& draft, const std::string& path, const std::string& contents) {
  const std::string body = body_of(contents);
  const Status written = disk.write(draft, 0, {Buffer::copy_of(seal_of(body) + body)}, Reuse::soon);
  if (!written) return written;
  const Status renamed = disk.rename(draft, path);
  if (!renamed) std::ignore = disk.remove(draft);  // a file whose sync has failed can never be synced again
  return renamed;
}

}  // namespace

Status save_sealed(Disk& disk, const std::string& path, const std::string& contents) {
  return save_as(disk, draft_of(path), path, contents);
}

// A page that is freed on a full disk may never be had again, so there the old file becomes the next draft.
Status save_sealed_in_own_room(Disk& disk, const std::string& path, const std::string& contents) {
  const auto swap_names = [&] {
    std::ignore = disk.rename(path, draft_of(path));
    disk.rename(successor_of(path), path).value();
  };
  return capture([&] {
    // A crash or a failure came in between. If the file's sync has failed, it can only be replaced.
    const bool is_stuck = disk.read(successor_of(path), 0, kPageSize) && !capture(swap_names);
    const Disk::Space space = disk.space();
    if (!is_stuck && space.free > space.total / kDiskPerLastRoom) {
      save_sealed(disk, path, contents).value();
    } else {
      save_as(disk, draft_of(path), successor_of(path), contents).value();
      swap_names();
      if (!is_stuck) return;
    }
    const std::string room(kSealSize + body_of(contents).size(), ' ');
    if (disk.write(draft_of(path), 0, {Buffer::copy_of(room)}, Reuse::soon) && !disk.sync(draft_of(path)))
      std::ignore = disk.remove(draft_of(path));
  });
}

Result<std::string> load_sealed_from_own_room(Disk& disk, const std::string& path) {
  auto loaded = load_sealed(disk, path);
  if (loaded || loaded.error().code != Code::not_found) return loaded;
  return load_sealed(disk, successor_of(path));
}

Result<std::string> load_sealed(Disk& disk, const std::string& path) {
  std::string file;
  while (file.find(' ', kSealSize) == std::string::npos) {
    const auto page = disk.read(path, std::ssize(file), kPageSize);
    if (!page) return file.empty() ? page.error() : error(Code::corrupt, "{} is cut short.", path);
    file += page->view();
  }
  const std::string_view body = std::string_view(file).substr(kSealSize);
  if (!file.starts_with(seal_of(body))) return error(Code::corrupt, "{} is damaged.", path);
  const auto contents = from_hex(body.substr(0, body.find(' ')));
  if (!contents) return error(Code::corrupt, "{} is damaged.", path);
  return std::string(unstamped(contents.value(), path).value());
}

}  // namespace farsolve::control
