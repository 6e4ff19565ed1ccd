// A cut, and a slab of it. Four bytes come first: n, the slab's number, and the size of the cut in two.
// Whatever is accepted must have one sum, by its tiles or by its entries.
#include "codec/slabs/slab.hpp"
#include "tests/fuzz/support/input.hpp"

namespace farsolve::fuzz {

using namespace codec;

void try_input(std::string_view input) {
  if (input.size() < 4) return;
  const auto byte = [&](int k) { return Index(std::uint8_t(input[k])); };
  const Index n = byte(0);
  const std::string_view of_cut = input.substr(4, byte(2) + 256 * byte(3));
  for (const Dtype dtype : {pb::FLOAT64, pb::COMPLEX128}) {
    const Result<Cut> cut = Cut::decode(of_cut, n, dtype);
    if (!cut) continue;
    require(Cut::decode(cut->encode(), n, dtype)->cols() == cut->cols(), "a cut survives another coding");
    const Result<Slab> slab = Slab::parse(cut.value(), byte(1), input.substr(4 + of_cut.size()));
    if (!slab) continue;
    const Identity identity = identity_of(cut.value());
    std::ignore = slab->decode([&](std::span<const Index> rows, std::span<const Index> cols, ConstTile tile) {
      const std::size_t parts = tile.shape.parts;
      Sum by_entries;
      for (std::size_t i = 0; i < rows.size(); ++i) {
        for (std::size_t j = 0; j < cols.size(); ++j)
          by_entries +=
              Sum(identity.of_rows(rows.subspan(i, 1), cols.subspan(j, 1), {tile[i] + j * parts, parts}));
      }
      require(sum_of(identity, rows, cols, tile) == by_entries, "both ways give the same sum");
      const EntriesInMemory entries({tile.data, std::size_t(tile.shape.numbers())}, tile.shape.cols, dtype);
      require(find_ordering(entries, one_thread).cols.size() == tile.shape.cols, "any numbers get an order");
    });
  }
}

}  // namespace farsolve::fuzz
