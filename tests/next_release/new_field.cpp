// The next release gives a field that this one does not know to each job that it creates, and to the
// accounts. The linker sends the calls of control::encode() here.

#include "farsolve/control.pb.h"
#include "farsolve/users.pb.h"

namespace farsolve {

using google::protobuf::Message;

std::string plain_encode(const Message& message, std::int64_t format) asm("__real_" ENCODE);
std::string encode_with_new_field(const Message& message, std::int64_t format) asm("__wrap_" ENCODE);

std::string encode_with_new_field(const Message& message, std::int64_t format) {
  auto* const own = const_cast<Message*>(&message);  // the next release would have the field in memory too
  Message* extended = dynamic_cast<pb::Accounts*>(own);
  if (auto* record = dynamic_cast<pb::JobRecord*>(own); record && record->version() == 1)
    extended = record->mutable_job();
  if (extended) {
    constexpr int kNumber = 1999;
    auto& fields = *extended->GetReflection()->MutableUnknownFields(extended);
    fields.DeleteByNumber(kNumber);
    fields.AddLengthDelimited(kNumber, "a field of the next release");
  }
  return plain_encode(message, format);
}

}  // namespace farsolve
