#include "matrix/sources/slab_source.hpp"

#include "core/runtime/fiber.hpp"
#include "core/validation.hpp"
#include "matrix/manifest/stored_parts.hpp"

namespace farsolve::matrix {
namespace {

// One is decoded while the next ones come from the disk, or from other workers.
constexpr Index kSlabsAtOnce = 3;

// By the positions at which its reader takes it, and not by what its slab says.
codec::Sum sum_of(const Tile& tile, const Shape& shape, const codec::Identity& weights) {
  return codec::Sum(weights.of_rows(shape.rows.members(tile.first_row, tile.first_row + tile.rows),
                                    shape.cols.members(tile.first_col, tile.first_col + tile.cols),
                                    tile.numbers));
}

}  // namespace

void SlabSource::for_each_tile(const Part& part, const TileVisitor& visit, const TileScan& scan) const {
  const Index first_row = shape_.start(part.index);
  const auto show = [&](auto, std::span<const Index> cols, codec::ConstTile tile) {
    const Tile placed{first_row,
                      tile.shape.rows,
                      shape_.cols.position_of(cols[0]),
                      tile.shape.cols,
                      {tile.data, std::size_t(tile.shape.numbers())}};
    if (part.shown) add_content(*part.shown, sum_of(placed, shape_, weights()).encode());
    visit(placed);
  };
  for_each_slab(part, scan, [&](const codec::Slab& slab) { slab.decode(show, scan.most_rows).value(); });
}

void SlabSource::for_each_piece(const Part& part, const Serves& serves, const PieceVisitor& visit,
                                const TileScan& scan) const {
  const Index first_row = shape_.start(part.index);
  const auto placed = [&](Index cluster, const codec::Piece& piece, const codec::Factors* factors,
                          std::span<const double> numbers) {
    return Piece{first_row + piece.row,
                 piece.shape.rows,
                 cut_->cols().start(cluster) + piece.col,
                 piece.shape.cols,
                 piece.part,
                 factors,
                 numbers};
  };
  const auto ask = [&](Index cluster, const codec::Piece& piece, const codec::Factors& factors) {
    return serves(placed(cluster, piece, &factors, {}));
  };
  const auto show = [&](const auto&... piece) { visit(placed(piece...)); };
  for_each_slab(part, scan, [&](const codec::Slab& slab) { slab.for_each_piece(ask, show).value(); });
}

std::vector<Part> SlabSource::slabs_of(const Part& part) const {
  std::vector<Part> slabs = blocks_of(part);
  validate(is_below(part.index, cut_->strips()) && std::ssize(slabs) == cut_->bands(),
           "a strip has a slab in each band");
  return slabs;
}

Bytes SlabSource::size_of(const Part& slab) {
  const auto named = StoredPart::named(slab.digest, kMaxPartBytes);
  return named && named->form == Form::slab ? named->size : 0;
}

std::vector<Part> SlabSource::thinned(std::vector<Part> slabs, Bytes most) {
  Bytes all = 0;
  for (const Part& slab : slabs) all += size_of(slab);
  if (all <= most) return slabs;
  std::vector<Part> some(ceil_div(std::ssize(slabs) * most, all));
  for (std::size_t i = 0; i < some.size(); ++i)
    some[i] = slabs[(2 * i + 1) * slabs.size() / (2 * some.size())];
  return some;
}

void SlabSource::for_each_slab(const Part& part, const TileScan& scan,
                               const std::function<void(const codec::Slab&)>& visit) const {
  std::vector<Part> slabs = thinned(slabs_of(part), scan.most_bytes);
  std::erase_if(slabs, [&](const Part& slab) {
    return cut_->band_of(slab.index) < scan.first_band || cut_->band_of(slab.index) >= scan.end_band;
  });
  Index next = 0;
  Signal advanced;
  for_each_index(std::ssize(slabs), kSlabsAtOnce, [&](Index i) {
    const Buffer bytes = get(slabs[i], part);
    advanced.wait([&] { return next == i; });
    offload(scan.lane, [&] {
      codec::Slab slab = codec::Slab::parse(*cut_, slabs[i].index, bytes.view()).value();
      if (scan.wants) slab.leave_out([&](const auto& tile) { return !scan.wants(tile.cluster); });
      visit(slab);
    });
    if (scan.between) scan.between();
    ++next, advanced.notify();
  }).value();
}

}  // namespace farsolve::matrix
