#include "control/etcd/keys.hpp"

#include <google/protobuf/message.h>

namespace farsolve::control {

std::string encode(const google::protobuf::Message& message) {
  const std::string bytes = message.SerializeAsString();
  const std::unique_ptr<google::protobuf::Message> copy(message.New());
  if (parse_bounded(bytes, *copy)) return stamped(bytes);
  throw Failure(error(Code::invalid, "numbers must be at most {}, and text must be UTF-8", kLargestNumber));
}

void decode_into(google::protobuf::Message& message, const Entry& entry) {
  if (!parse_bounded(unstamped(entry.value, entry.key).value(), message))
    throw Failure(error(Code::corrupt, "The entry {} in etcd cannot be read.", entry.key));
}

}  // namespace farsolve::control
