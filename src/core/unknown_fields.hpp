#pragma once

#include <google/protobuf/message.h>
#include <google/protobuf/unknown_field_set.h>

// A record's unknown fields may be the next release's, so they must survive every rewrite.
namespace farsolve {

// For a record that is built anew, in place of an earlier one.
inline void keep_unknown_fields(const google::protobuf::Message& earlier, google::protobuf::Message& record) {
  record.GetReflection()->MutableUnknownFields(&record)->MergeFrom(
      earlier.GetReflection()->GetUnknownFields(earlier));
}

// Drops the fields that were stored around the record, and are no part of it: stamps and checksums.
inline void drop_stamps(google::protobuf::Message& record) {
  constexpr int kFirst = 2040, kLast = 2047;
  for (int number = kFirst; number <= kLast; ++number)
    record.GetReflection()->MutableUnknownFields(&record)->DeleteByNumber(number);
}

}  // namespace farsolve
