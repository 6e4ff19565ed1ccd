#include "matrix/sources/source.hpp"

#include "core/runtime/fiber.hpp"
#include "core/validation.hpp"

namespace farsolve::matrix {

void Source::for_each_tile(const Part& part, const TileVisitor& visit, const TileScan&) const {
  require(!shape().is_coded(), "a strip is not read whole");
  const Index rows = shape().rows_in(part.index);
  const Buffer bytes = read(part);
  validate(bytes.size() == rows * shape().row_size(), "a stored part has all its rows");
  offload(Lane::compute, [&] {
    visit({shape().start(part.index), rows, 0, shape().n, bytes.as<const double>()});
  });
}

}  // namespace farsolve::matrix
