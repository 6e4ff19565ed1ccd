#include "matrix/manifest/codec.hpp"

#include "core/probe.hpp"
#include "core/validation.hpp"

namespace farsolve::matrix {
namespace {

const Codec* codec_in_use = nullptr;

}  // namespace

std::shared_ptr<void> use_codec(const Codec& codec) {
  require(!codec_in_use && codec.form() != Form::raw, "there is one codec, beside the raw form");
  codec_in_use = &codec;
  return {nullptr, [](void*) { codec_in_use = nullptr; }};
}

bool has_codec() { return codec_in_use != nullptr; }

PartToStore encode_part(const PartPlace& place, const Digest& raw_digest, const Buffer& numbers) {
  const PartToStore raw{{raw_digest, raw_digest, numbers.size()}, numbers};
  const std::optional<Buffer> bytes = codec_in_use ? codec_in_use->encode(place, numbers) : std::nullopt;
  if (!bytes || bytes->size() > numbers.size()) return raw;
  const StoredPart part = StoredPart::coded(raw_digest, codec_in_use->form(), *bytes);
  const auto decoded = capture([&] { return decode_part(place, part, *bytes); });
  if (!decoded || decoded->view() != numbers.view()) return probe("matrix.coding_rejected"), raw;
  probe("matrix.part_coded");
  return {part, *bytes};
}

Buffer decode_part(const PartPlace& place, const StoredPart& part, const Buffer& bytes) {
  if (part.form == Form::raw) return bytes;
  validate(codec_in_use && codec_in_use->form() == part.form, "a part is in a form that this release knows");
  validate(bytes.size() == part.size, "a block has the size that its name states");
  const Buffer numbers = codec_in_use->decode(place, bytes);
  validate(numbers.size() == place.raw_size(), "a stored part has all its rows");
  return numbers;
}

}  // namespace farsolve::matrix
