// A coded tile. All the kernels must make the same of it, and whatever numbers it has must survive another
// coding.
#include "codec/decoder.hpp"
#include "codec/encoder.hpp"
#include "tests/fuzz/support/input.hpp"
#include "tests/unit/codec/tiles.hpp"

namespace farsolve::fuzz {

using namespace codec;

void try_input(std::string_view input) {
  constexpr Index kMostNumbers = 1 << 14;  // more would only be slower
  const Result<Outline> outline = outline_of(input);
  if (!outline || outline->shape.numbers() > kMostNumbers) return;

  Decoder decoder;
  OwnedTile tile(outline->shape);
  const bool has_factors = decoder.factors(input).ok(), is_sound = decoder.decode(input, tile.tile()).ok();
  require(has_factors || !is_sound, "a sound tile has sound factors");
  for (const Kernels* kernels : usable_kernels()) {
    OwnedTile same(outline->shape);
    require(Decoder(*kernels).decode(input, same.tile()).ok() == is_sound && same == tile,
            "all kernels agree");
  }

  // After a refusal the tile has odd numbers, which is what the encoder should meet.
  Encoder encoder(*usable_kernels()[input.size() % usable_kernels().size()]);
  OwnedTile again(outline->shape);
  decoder
      .decode(encoder.encode(tile.tile(), input.back() % 2 ? Effort::plain : Effort::polished), again.tile())
      .value();
  require(again == tile, "no bit is lost");
}

}  // namespace farsolve::fuzz
