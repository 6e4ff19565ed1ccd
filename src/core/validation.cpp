#include "core/validation.hpp"

#include <google/protobuf/message.h>

#include "core/probe.hpp"

namespace farsolve {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

bool is_bounded(Index number) { return -kLargestNumber <= number && number <= kLargestNumber; }

bool is_bounded(const Message& message);

bool is_bounded(const Message& message, const FieldDescriptor* field) {
  const auto& values = *message.GetReflection();
  const bool nests = field->cpp_type() == FieldDescriptor::CPPTYPE_MESSAGE;
  if (!nests && field->cpp_type() != FieldDescriptor::CPPTYPE_INT64) return true;
  if (!field->is_repeated()) {
    if (!nests) return is_bounded(values.GetInt64(message, field));
    return !values.HasField(message, field) || is_bounded(values.GetMessage(message, field));
  }
  for (int i = 0, count = values.FieldSize(message, field); i < count; ++i) {
    const bool bounded = nests ? is_bounded(values.GetRepeatedMessage(message, field, i))
                               : is_bounded(values.GetRepeatedInt64(message, field, i));
    if (!bounded) return false;
  }
  return true;
}

bool is_bounded(const Message& message) {
  const auto& type = *message.GetDescriptor();
  for (int number = 0; number < type.field_count(); ++number) {
    if (!is_bounded(message, type.field(number))) return false;
  }
  return true;
}

}  // namespace

bool parse_bounded(std::string_view bytes, Message& message) {
  return message.ParseFromArray(bytes.data(), int(bytes.size())) && is_bounded(message);
}

void validate(bool holds, std::string_view claim) {
  if (holds) return;
  probe("core.refused_malformed");
  throw Failure(error(Code::corrupt, "a message or record is malformed: it should hold that {}", claim));
}

}  // namespace farsolve
