#include "control/sealed_file.hpp"

#include "core/digest.hpp"

namespace farsolve::control {
namespace {

// Every file has this size, so a draft left by a crash is overwritten whole.
constexpr Bytes kFileSize = 4 * kKiB;
constexpr Bytes kSealSize = 16;

std::string seal_of(std::string_view body) { return fmt::format("{:016x}", checksum(body)); }

}  // namespace

Status save_sealed(Disk& disk, const std::string& path, const std::string& contents) {
  std::string body = to_hex(contents);
  require(std::ssize(body) < kFileSize - kSealSize, "a sealed file is small");
  body.resize(kFileSize - kSealSize, ' ');
  return capture([&] {
    disk.write(path + ".new", 0, {Buffer::copy_of(seal_of(body) + body)}, Reuse::soon).value();
    disk.rename(path + ".new", path).value();
  });
}

Result<std::string> load_sealed(Disk& disk, const std::string& path) {
  const auto bytes = disk.read(path, 0, kFileSize);
  if (!bytes) return bytes.error();
  const std::string_view body = bytes->view().substr(kSealSize);
  if (!bytes->view().starts_with(seal_of(body))) return error(Code::corrupt, "{} is damaged.", path);
  return from_hex(body.substr(0, body.find(' ')));
}

}  // namespace farsolve::control
