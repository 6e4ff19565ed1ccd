#include "control/etcd/sealed_file.hpp"

#include "core/data_format.hpp"
#include "core/digest.hpp"

namespace farsolve::control {
namespace {

// A file is whole pages and its contents end at the first space, so what a longer draft left is never read.
constexpr Bytes kPageSize = 4 * kKiB;
constexpr Bytes kSealSize = 16;

std::string seal_of(std::string_view body) { return fmt::format("{:016x}", checksum(body)); }

}  // namespace

Status save_sealed(Disk& disk, const std::string& path, const std::string& contents) {
  std::string body = to_hex(stamped(contents));
  body.resize(ceil_div(kSealSize + std::ssize(body) + 1, kPageSize) * kPageSize - kSealSize, ' ');
  const std::string draft = path + ".new";
  const Status written = disk.write(draft, 0, {Buffer::copy_of(seal_of(body) + body)}, Reuse::soon);
  if (!written) return written;
  const Status renamed = disk.rename(draft, path);
  if (!renamed) std::ignore = disk.remove(draft);  // a file whose sync has failed can never be synced again
  return renamed;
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
