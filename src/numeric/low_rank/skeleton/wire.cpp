#include "numeric/low_rank/skeleton/wire.hpp"

namespace farsolve::numeric::low_rank::skeleton {
namespace {

// A weight's byte is four bits of exponent and four of fraction, cut from a float that is at least 1.
constexpr int kDroppedBits = 19;
constexpr std::int32_t kOne = std::bit_cast<std::int32_t>(1.0f);

float weight_of(std::uint8_t code) { return std::bit_cast<float>(kOne + (code << kDroppedBits)); }

std::uint8_t code_of(float weight) {
  const float within = weight > 1 ? std::min(weight, weight_of(255)) : 1;
  return std::uint8_t((std::bit_cast<std::int32_t>(within) - kOne + (1 << (kDroppedBits - 1))) >>
                      kDroppedBits);
}

void write_part(const Part& part, pb::SkeletonPart& message) {
  message.set_group(int(part.group));
  std::string& bits = *message.mutable_rows();
  bits.resize(part.rows.back() / 8 + 1);
  for (const Index row : part.rows) bits[row / 8] = char(bits[row / 8] | 1 << row % 8);
}

Part read_part(const Level& level, const pb::SkeletonPart& message) {
  const std::string& bits = message.rows();
  validate(is_below(message.group(), level.groups()) && std::ssize(bits) <= ceil_div(kWidestTile, 8),
           "a part lies in a group");
  Part part{message.group()};
  for (Index row = 0; row < 8 * std::ssize(bits); ++row) {
    if (bits[row / 8] >> row % 8 & 1) part.rows.push_back(row);
  }
  validate(part.size() > 0 && part.rows.back() < level.width(part.group), "a part has rows of its group");
  return part;
}

}  // namespace

float rounded_weight(double weight) { return weight_of(code_of(float(weight))); }

void write(const Survivors& survivors, pb::SkeletonPart& message) {
  write_part(survivors, message);
  for (const float weight : survivors.weights) message.mutable_weights()->push_back(char(code_of(weight)));
}

Survivors read_survivors(const Level& level, const pb::SkeletonPart& message) {
  Survivors survivors{read_part(level, message)};
  validate(std::ssize(message.weights()) == survivors.size(), "each unknown of a skeleton has a weight");
  for (const char code : message.weights()) survivors.weights.push_back(weight_of(code));
  return survivors;
}

Buffer Survivors::encode() const {
  pb::SkeletonPart message;
  write(*this, message);
  return Buffer::copy_of(message.SerializeAsString());
}

Survivors Survivors::decode(const Level& level, const Buffer& bytes) {
  pb::SkeletonPart message;
  validate(message.ParseFromArray(bytes.data(), int(bytes.size())), "a skeleton arrives whole");
  return read_survivors(level, message);
}

std::string Note::encode() const {
  pb::SkeletonNote message;
  write(survivors, *message.mutable_survivors());
  for (const Part& part : parts) write_part(part, *message.add_parts());
  message.set_receiver(int(receiver));
  return message.SerializeAsString();
}

Note Note::decode(const Level& level, const std::string& bytes) {
  pb::SkeletonNote message;
  validate(message.ParseFromString(bytes), "a task's note arrives whole");
  Note note{read_survivors(level, message.survivors()), {}, message.receiver()};
  const auto is_near = [&, own = note.survivors.group](Index group) {
    return group == own || std::ranges::binary_search(level.neighbours[own], group);
  };
  validate(is_near(note.receiver), "a task tells only its neighbours");
  for (const pb::SkeletonPart& part : message.parts()) {
    validate(is_near(part.group()) && (note.parts.empty() || note.parts.back().group < part.group()),
             "a task touches only its neighbours, and each once");
    note.parts.push_back(read_part(level, part));
  }
  return note;
}

void check_shape(const PackedTiles& tiles, Index i, Index rows, Index cols) {
  validate(i < tiles.size() && tiles.shape(i).rows == rows && tiles.shape(i).cols == cols,
           "a task's tiles fit its unknowns");
}

}  // namespace farsolve::numeric::low_rank::skeleton
