#include "control/etcd/keys.hpp"

#include <google/protobuf/message.h>

#include "control/etcd/value_checksum.hpp"
#include "core/api/least_format.hpp"
#include "farsolve/control.pb.h"
#include "farsolve/matrix.pb.h"

namespace farsolve::control {
namespace {

// To protobuf it is field 2043, of eight bytes. It follows the stamp.
constexpr std::string_view kChecksumTag = "\xd9\x7f";

std::string checksum_field(std::string_view fields, Index format) {
  const std::uint64_t sum = checksum(fields, format);
  return std::string(kChecksumTag).append(reinterpret_cast<const char*>(&sum), sizeof sum);
}

bool has_known_checksum(std::string_view value) {
  const Index stamp = format_of_record(value);
  return kPlainFormat <= stamp && stamp <= kDataFormat;
}

// A value, less its stamp.
struct Sections {
  std::string_view checksum, fields;
};

std::optional<Sections> sections_of(std::string_view value) {
  const std::size_t stamp = stamped({}).size(), size = kChecksumTag.size() + sizeof(std::uint64_t);
  if (value.size() < stamp + size || !value.substr(stamp).starts_with(kChecksumTag)) return std::nullopt;
  return Sections{value.substr(stamp, size), value.substr(stamp + size)};
}

Error unreadable(const Entry& entry) {
  return error(Code::corrupt, "The entry {} in etcd cannot be read.", entry.key);
}

Index least_format_of(const google::protobuf::Message& message) {
  if (const auto* record = dynamic_cast<const pb::JobRecord*>(&message)) return least_format(record->job());
  if (const auto* matrix = dynamic_cast<const pb::Matrix*>(&message)) return least_format(matrix->stored());
  return kPlainFormat;
}

}  // namespace

std::string encode(const google::protobuf::Message& message, Index format) {
  const std::string bytes = message.SerializeAsString();
  const std::unique_ptr<google::protobuf::Message> copy(message.New());
  if (parse_bounded(bytes, *copy)) return with_checksum(bytes, std::max(format, least_format_of(message)));
  throw Failure(error(Code::invalid, "numbers must be at most {}, and text must be UTF-8", kLargestNumber));
}

// The checksum depends on the format. So one that holds under another stamp, or other tags, shows damage to
// those.
bool is_damaged(const Entry& entry) {
  const std::string_view value = entry.value;
  const std::size_t head = stamped(kChecksumTag).size();
  if (value.size() < head + sizeof(std::uint64_t)) return false;
  for (Index format = kPlainFormat; format <= kDataFormat; ++format) {
    const bool holds = checksum_field(value.substr(head + sizeof(std::uint64_t)), format)
                           .ends_with(value.substr(head, sizeof(std::uint64_t)));
    if (holds) return !value.starts_with(stamped(kChecksumTag, format));
  }
  return has_known_checksum(value) && value.starts_with(stamped(kChecksumTag, format_of_record(value)));
}

std::string with_checksum(std::string_view fields, Index format) {
  return stamped(checksum_field(fields, format).append(fields), format);
}

std::string_view without_checksum(const Entry& entry) {
  if (is_damaged(entry)) throw Failure(unreadable(entry));
  const auto sections = sections_of(entry.value);
  return sections && has_known_checksum(entry.value) ? sections->fields : std::string_view(entry.value);
}

void decode_into(google::protobuf::Message& message, const Entry& entry) {
  if (!parse_bounded(unstamped(without_checksum(entry), entry.key).value(), message))
    throw Failure(unreadable(entry));
}

}  // namespace farsolve::control
