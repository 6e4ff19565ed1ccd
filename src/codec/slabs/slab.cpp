#include "codec/slabs/slab.hpp"

#include "codec/strips/spares.hpp"
#include "core/api/parts.hpp"

namespace farsolve::codec {
namespace {

struct Workbench {
  Decoder decoder;
  Scratch<double> numbers;
};

Error bad_slab(Index index, const Error& cause) {
  return error(Code::corrupt, "Slab {} of the matrix cannot be read: {}", index, cause.message);
}

Status for_each_tile(std::span<const Slab::CodedTile> tiles, Index strip,
                     const std::function<Status(Workbench&, const Slab::CodedTile&)>& decode) {
  static Spares<Workbench>& benches = *new Spares<Workbench>;  // threads may outlive the statics
  Status outcome;
  benches.use_one([&](Workbench& bench) {
    for (auto tile = tiles.begin(); outcome && tile != tiles.end(); ++tile) {
      if (const Status decoded = decode(bench, *tile); !decoded)
        outcome = error(Code::corrupt, "In tile {} of strip {}, {}.", tile->cluster, strip,
                        decoded.error().message);
    }
  });
  return outcome;
}

}  // namespace

Buffer join_slab(std::span<const std::string> coded_tiles) {
  Bytes size = 0;
  for (const std::string& tile : coded_tiles) size += Bytes(sizeof(std::uint32_t) + tile.size());
  const Buffer slab = Buffer::allocate(size);
  char* next = slab.as<char>().data();
  for (const std::string& tile : coded_tiles) {
    const auto length = std::uint32_t(tile.size());
    std::memcpy(next, &length, sizeof length);
    next = std::copy_n(tile.data(), length, next + sizeof length);
  }
  return slab;
}

Result<Slab> Slab::parse(const Cut& cut, Index index, std::string_view bytes) {
  auto parsed = capture([&] {
    expect(index >= 0 && index < cut.slabs(), "the cut has such a slab");
    expect(std::ssize(bytes) <= cut.largest_size(index), "it is no larger than its raw numbers");
    Slab slab(cut, cut.strip_of(index));
    ByteReader reader(bytes);
    const Index band = cut.band_of(index);
    for (Index cluster = cut.first_cluster(band); cluster < cut.first_cluster(band + 1); ++cluster)
      slab.tiles_.push_back({cluster, cut.tile_shape(slab.strip_, cluster), reader.field()});
    reader.expect_end();
    return slab;
  });
  if (!parsed) return bad_slab(index, parsed.error());
  return parsed;
}

Status Slab::decode(const Visit& visit, Index most_rows) const {
  return for_each_tile(tiles_, strip_, [&](Workbench& bench, const CodedTile& tile) {
    const Tile numbers{bench.numbers.reserve(tile.shape.numbers()), tile.shape, tile.shape.row_numbers()};
    const Status decoded = bench.decoder.decode(tile.bytes, numbers, most_rows);
    const Index rows = std::min(most_rows, tile.shape.rows);
    if (decoded) {
      visit(cut_->rows().cluster(strip_).first(rows), cut_->cols().cluster(tile.cluster),
            numbers.block(0, 0, rows, tile.shape.cols));
    }
    return decoded;
  });
}

Status Slab::check(const Visit& visit) const {
  return for_each_tile(tiles_, strip_, [&](Workbench& bench, const CodedTile& tile) {
    const Tile numbers{bench.numbers.reserve(tile.shape.numbers()), tile.shape, tile.shape.row_numbers()};
    const Status checked = bench.decoder.check(tile.bytes, numbers);
    if (checked) visit(cut_->rows().cluster(strip_), cut_->cols().cluster(tile.cluster), numbers);
    return checked;
  });
}

Status Slab::for_each_piece(const ServesIn& serves, const VisitPiece& visit) const {
  return for_each_tile(tiles_, strip_, [&](Workbench& bench, const CodedTile& tile) {
    const Serves serves_here = std::bind_front(std::cref(serves), tile.cluster);
    std::exception_ptr thrown;  // which says nothing of the tile
    const Status decoded =
        bench.decoder.for_each_piece(tile.bytes, tile.shape, serves_here, [&](auto&&... piece) {
          try {
            if (!thrown) visit(tile.cluster, piece...);
          } catch (...) {
            thrown = std::current_exception();
          }
        });
    if (thrown) std::rethrow_exception(thrown);
    return decoded;
  });
}

Status Slab::decode_into(const std::map<Index, Buffer>& parts) const {
  const Index n = cut_->n(), height = MatrixParts{n, cut_->dtype()}.rows_per_part();
  return decode([&](std::span<const Index> rows, std::span<const Index> cols, ConstTile tile) {
    const Index width = tile.shape.parts;
    for (Index i = 0; i < std::ssize(rows); ++i) {
      const auto part = parts.find(rows[i] / height);
      if (part == parts.end()) continue;
      double* const row = part->second.as<double>().data() + rows[i] % height * n * width;
      for (Index j = 0; j < std::ssize(cols); ++j)
        std::copy_n(tile[i] + j * width, width, row + cols[j] * width);
    }
  });
}

Identity identity_of(const Cut& cut) { return {cut.key(), cut.n(), cut.n(), cut.dtype()}; }

Sum sum_of(const Identity& identity, std::span<const Index> rows, std::span<const Index> cols, ConstTile tile,
           const Identity::AfterLine& after_row) {
  require(tile.stride == tile.shape.row_numbers(), "the tile's rows have no gaps");
  return Sum(identity.of_rows(rows, cols, {tile.data, std::size_t(tile.shape.numbers())}, after_row));
}

}  // namespace farsolve::codec
