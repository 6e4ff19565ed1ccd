#include "tests/fuzz/support/tamper.hpp"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/unknown_field_set.h>

#include <bit>
#include <cstring>
#include <limits>
#include <optional>

namespace farsolve::fuzz {
namespace {

using google::protobuf::UnknownField;
using google::protobuf::UnknownFieldSet;
using google::protobuf::io::CodedInputStream;
using google::protobuf::io::CodedOutputStream;

constexpr Index kUsualFields = 14;

std::uint64_t odd_double(Choices& choices) {
  using Limits = std::numeric_limits<double>;
  return std::bit_cast<std::uint64_t>(choices.PickValueInArray(
      {0.0, -1.0, 1e-300, 1e18, Limits::max(), Limits::infinity(), Limits::quiet_NaN()}));
}

std::string tampered_list(const std::string& packed, Choices& choices) {
  CodedInputStream in(reinterpret_cast<const std::uint8_t*>(packed.data()), int(packed.size()));
  std::vector<std::uint64_t> numbers;
  for (std::uint64_t number = 0; in.ReadVarint64(&number);) numbers.push_back(number);
  const Index place = choices.below(std::ssize(numbers) + 1);
  if (place == std::ssize(numbers)) {
    numbers.push_back(choices.number());
  } else if (choices.below(4) == 3) {
    numbers.erase(numbers.begin() + place);
  } else {
    numbers[place] = choices.number(std::int64_t(numbers[place]));
  }
  std::vector<std::uint8_t> bytes(10 * numbers.size());
  std::uint8_t* end = bytes.data();
  for (const std::uint64_t number : numbers) end = CodedOutputStream::WriteVarint64ToArray(number, end);
  return {bytes.data(), end};
}

// Without the schema, a message cannot be told from a list of numbers or from text.
void tamper_with(UnknownField& field, Choices& choices) {
  if (field.type() == UnknownField::TYPE_VARINT)
    field.set_varint(choices.number(std::int64_t(field.varint())));
  if (field.type() == UnknownField::TYPE_FIXED64) field.set_fixed64(odd_double(choices));
  if (field.type() != UnknownField::TYPE_LENGTH_DELIMITED) return;
  const std::string& old = field.length_delimited();
  const bool nested = choices.below(8) < 7 && UnknownFieldSet().ParseFromString(old);
  field.set_length_delimited(nested ? tampered_message(old, choices) : tampered_list(old, choices));
}

}  // namespace

std::string tampered_message(const std::string& message, Choices& choices) {
  UnknownFieldSet fields;
  if (!fields.ParseFromString(message)) return tampered_bytes(message, choices);
  const Index action = choices.below(8);
  const int place = int(choices.below(std::max(1, fields.field_count())));
  if (fields.empty() || action == 7) {
    // Fields that are zero are not there to be changed.
    const int number = int(1 + choices.below(kUsualFields));
    fields.AddVarint(number, choices.number());
  } else if (action == 6) {
    fields.DeleteSubrange(place, 1);
  } else {
    tamper_with(*fields.mutable_field(place), choices);
  }
  std::string bytes;
  fields.SerializeToString(&bytes);
  return bytes;
}

std::string tampered_bytes(std::string bytes, Choices& choices) {
  constexpr Index kWord = sizeof(std::int64_t);
  const Index words = std::ssize(bytes) / kWord;
  if (words == 0 || choices.ConsumeBool()) {
    const Index step = choices.PickValueInArray<Index>({1, 4, 8, 16, 32, std::ssize(bytes) / 2});
    bytes.resize(std::max<Index>(0, std::ssize(bytes) + step * (choices.below(5) - 2)));
    return bytes;
  }
  char* const place = bytes.data() + kWord * choices.below(words);
  std::int64_t number = 0;
  std::memcpy(&number, place, kWord);
  number = choices.number(number);
  std::memcpy(place, &number, kWord);
  return bytes;
}

Buffer tampered_tiles(const Buffer& packed, Choices& choices) {
  const std::string bytes(packed.view());
  if (choices.below(4) == 0) return Buffer::copy_of(tampered_bytes(bytes, choices));
  std::uint32_t size = packed.as<const std::uint32_t>()[0];
  const std::string runs = bytes.substr(sizeof size + round_up(size, sizeof size));
  std::string header = tampered_message(bytes.substr(sizeof size, size), choices);
  size = std::uint32_t(header.size());
  header.resize(round_up(size, sizeof size));
  return Buffer::copy_of(std::string(reinterpret_cast<const char*>(&size), sizeof size) + header + runs);
}

}  // namespace farsolve::fuzz
