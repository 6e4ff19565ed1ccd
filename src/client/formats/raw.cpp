#include "client/formats/raw.hpp"

#include <cmath>

#include "client/formats/flat_array.hpp"

namespace farsolve::client {
namespace {

constexpr Bytes kMarker = sizeof(std::int32_t);

// Fortran's unformatted sequential files have each record's length before and after it.
bool is_one_fortran_record(const ByteSource& file) {
  if (file.size() <= 2 * kMarker) return false;
  std::int32_t before = 0, after = 0;
  file.read(0, kMarker, &before);
  file.read(file.size() - kMarker, kMarker, &after);
  return before == after && before == file.size() - 2 * kMarker;
}

std::vector<Index> shape_of(Index entries, const ArrayName& name, Wanted wanted, Index columns) {
  if (!name.shape.empty()) return name.shape;
  if (columns > 0) return {entries / columns, columns};
  const Index n = std::llround(std::sqrt(double(entries)));
  return wanted == Wanted::matrix ? std::vector{n, n} : std::vector{entries};
}

std::string expected(const std::vector<Index>& shape, const ArrayName& name, Wanted wanted, Index columns) {
  if (!name.shape.empty() || wanted != Wanted::matrix)
    return fmt::format("{} entries", fmt::join(shape, " x "));
  return columns > 0 ? fmt::format("whole rows of {} entries", columns) : "a square matrix";
}

}  // namespace

std::unique_ptr<RowSource> open_raw(std::shared_ptr<const ByteSource> file, const ArrayName& name,
                                    Wanted wanted, Index columns) {
  if (name.dtype.empty()) refuse(*file, "needs its dtype, as in {}:dtype=float64,order=F", file->name());
  const Encoding encoding = value_for(*file, Encoding::named(name.dtype));
  const Bytes marker = !name.offset && is_one_fortran_record(*file) ? kMarker : 0;
  const Bytes offset = name.offset.value_or(marker),
              size = std::max<Bytes>(0, file->size() - offset - marker);
  const std::vector<Index> shape = shape_of(size / encoding.entry_size(), name, wanted, columns);
  const Index cols = shape.size() == 2 ? shape[1] : 1;
  if (double(shape[0]) * double(cols) * double(encoding.entry_size()) != double(size)) {
    refuse(*file,
           "has {} bytes of data, which are not {} of {}; check its dtype=, shape=ROWSxCOLUMNS and "
           "offset=, and from Fortran write it with access='stream'",
           size, expected(shape, name, wanted, columns), name.dtype);
  }
  if (!name.by_columns && shape[0] > 1 && cols > 1) {
    refuse(*file,
           "needs its order, which cannot be told from the numbers: add order=C if it holds row after row "
           "(C, numpy's tofile), or order=F if column after column (Fortran, MATLAB, Julia)");
  }
  return open_flat(std::move(file), {encoding, shape, name.by_columns.value_or(false), offset});
}

}  // namespace farsolve::client
