#include "codec/strips/coded_strip.hpp"

#include <algorithm>

#include "codec/strips/spares.hpp"

namespace farsolve::codec {
namespace {

constexpr std::uint8_t kStripVersion = 1;

struct Workbench {
  Decoder decoder;
  Scratch<double> numbers;
};

}  // namespace

Buffer join_tiles(std::span<const std::string> tiles) {
  std::string index;
  append(index, kStripVersion), append(index, std::uint32_t(tiles.size()));
  Bytes size = 0;
  for (const std::string& tile : tiles) append(index, std::uint32_t(tile.size())), size += std::ssize(tile);
  const Buffer strip = Buffer::allocate(std::ssize(index) + size);
  char* next = std::ranges::copy(index, strip.as<char>().data()).out;
  for (const std::string& tile : tiles) next = std::ranges::copy(tile, next).out;
  return strip;
}

Result<CodedStrip> CodedStrip::parse(std::string_view bytes, StripShape shape) {
  if (shape.rows < 1 || shape.rows > kLargestCluster)
    return error(Code::corrupt, "A strip has 1 to {} rows, not {}.", kLargestCluster, shape.rows);
  const Bytes index_bytes = 5 + 4 * shape.tiles();
  if (std::ssize(bytes) < index_bytes) return error(Code::corrupt, "A coded strip ends within its index.");
  ByteReader index(bytes.substr(0, index_bytes));
  if (const int version = index.read<std::uint8_t>(); version != kStripVersion)
    return error(Code::corrupt, "A coded strip has version {}, which this release cannot read.", version);
  if (const Index tiles = index.read<std::uint32_t>(); tiles != shape.tiles())
    return error(Code::corrupt, "A coded strip has {} tiles, for {} clusters of columns.", tiles,
                 shape.tiles());
  CodedStrip strip(shape);
  bytes.remove_prefix(index_bytes);
  for (Index k = 0; k < shape.tiles(); ++k) {
    const std::size_t size = index.read<std::uint32_t>();
    if (size > bytes.size()) return error(Code::corrupt, "A coded strip ends within its tile {}.", k);
    strip.tiles_.push_back(bytes.substr(0, size));
    bytes.remove_prefix(size);
  }
  if (!bytes.empty())
    return error(Code::corrupt, "A coded strip has {} bytes after its last tile.", bytes.size());
  return strip;
}

Status CodedStrip::decode(const Threads& threads, const Visit& visit) const {
  Spares<Workbench> benches;
  std::vector<Status> outcomes(shape_.tiles());
  threads(shape_.tiles(), [&](Index k) {
    benches.use_one([&](Workbench& bench) {
      const Shape shape = shape_.of_tile(k);
      const Tile numbers{bench.numbers.reserve(shape.numbers()), shape, shape.row_numbers()};
      outcomes[k] = bench.decoder.decode(tile(k), numbers);
      if (outcomes[k]) visit(k, numbers);
    });
  });
  const auto bad = std::ranges::find(outcomes, false, &Status::ok);
  if (bad == outcomes.end()) return {};
  return error(Code::corrupt, "In tile {} of a strip, {}.", bad - outcomes.begin(), bad->error().message);
}

Result<Terms> CodedStrip::terms(const Identity& identity, Lines kind, std::span<const Index> lines,
                                const Threads& threads) const {
  std::vector<Terms> of_tiles(shape_.tiles());
  const Status decoded = decode(threads, [&](Index k, ConstTile tile) {
    const std::span<const double> block(tile.data, tile.shape.numbers());
    const std::span<const Index> places = shape_.cols->cluster(k);
    of_tiles[k] = kind == Lines::rows ? identity.of_rows(lines, places, block)
                                      : identity.of_columns(places, lines, block);
  });
  if (!decoded) return decoded.error();
  Terms all;
  for (const Terms& terms : of_tiles) all += terms;
  return all;
}

}  // namespace farsolve::codec
