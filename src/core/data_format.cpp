#include "core/data_format.hpp"

#include "core/probe.hpp"

namespace farsolve {
namespace {

constexpr std::string_view kTag = "\xf8\x7f";

}  // namespace

Error too_new(std::string_view what, Index format) {
  probe("core.refused_newer_format");
  return error(Code::unavailable,
               "{} is in data format {}, and this farsolve knows only up to {}. It has been left as it is. "
               "Upgrade farsolve on this node.",
               what, format, kDataFormat);
}

std::string stamped(std::string_view record, Index format) {
  require(format < 128, "the number is a varint of one byte");
  return std::string(kTag).append(1, char(format)).append(record);
}

Index format_of_record(std::string_view bytes) {
  if (!bytes.starts_with(kTag) || bytes.size() == kTag.size()) return 1;
  return static_cast<unsigned char>(bytes[kTag.size()]);
}

Result<std::string_view> unstamped(std::string_view bytes, std::string_view what) {
  if (!bytes.starts_with(kTag) || bytes.size() == kTag.size()) return bytes;
  const Index format = format_of_record(bytes);
  if (format > kDataFormat) return too_new(what, format);
  return bytes.substr(kTag.size() + 1);
}

}  // namespace farsolve
