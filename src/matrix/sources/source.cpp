#include "matrix/sources/source.hpp"

#include "core/runtime/fiber.hpp"
#include "core/validation.hpp"

namespace farsolve::matrix {
namespace {

[[noreturn]] void refuse_whole_rows() {
  throw Failure(error(Code::invalid, "a strip is read only by tiles"));
}

}  // namespace

Buffer Source::read(const Part&) const { refuse_whole_rows(); }
void Source::scan(const Part&, Bytes, const Scanner&) const { refuse_whole_rows(); }
void Source::scan_rows(const Part&, std::span<const Index>, const Scanner&) const { refuse_whole_rows(); }

void Source::for_each_tile(const Part& part, const TileVisitor& visit, const TileScan&) const {
  const Index rows = shape().rows_in(part.index);
  const Buffer bytes = read(part);
  validate(bytes.size() == rows * shape().row_size(), "a stored part has all its rows");
  offload(Lane::compute, [&] {
    visit({shape().start(part.index), rows, 0, shape().n, bytes.as<const double>()});
  });
}

void Source::for_each_piece(const Part& part, const Serves&, const PieceVisitor& visit,
                            const TileScan& scan) const {
  const auto show = [&](const Tile& tile) {
    visit({tile.first_row, tile.rows, tile.first_col, tile.cols, codec::Part::whole, nullptr, tile.numbers});
  };
  for_each_tile(part, show, scan);
}

}  // namespace farsolve::matrix
