#include "client/formats/raw.hpp"

#include <cmath>

#include "client/formats/cells.hpp"
#include "client/formats/flat_array.hpp"
#include "client/formats/fortran_records.hpp"
#include "client/formats/hdf5.hpp"
#include "client/formats/npy_header.hpp"
#include "client/formats/signatures.hpp"
#include "client/formats/text.hpp"

namespace farsolve::client {
namespace {

// A few raw numbers may well have only printable bytes, but they do not spell numbers.
bool spells_numbers(std::string_view text) {
  constexpr std::string_view kBetween = " \t\n,;\"()[]";
  Index words = 0, numbers = 0;
  for (std::size_t at = 0; (at = text.find_first_not_of(kBetween, at)) != text.npos; ++words) {
    const std::string_view word = text.substr(at, text.find_first_of(kBetween, at) - at);
    numbers += parse_cell(word, '.').has_value();
    at += word.size();
  }
  return numbers > (words > 1);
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

void check_is_raw(const ByteSource& file, Bytes offset) {
  const auto refuse_as = [&](std::string_view what) {
    refuse(file, "is {}, and not raw numbers; name it without dtype=, shape= and offset=", what);
  };
  if (const auto text = start_of_text(file, offset); text && spells_numbers(*text)) refuse_as("text");
  if (offset > 0) return;  // whoever skips a header knows of it
  const std::string start = start_of(file);
  if (const Signature* known = signature_of(start)) refuse_as(known->what);
  if (start.starts_with(kNpyMagic)) refuse_as("a .npy file");
  if (is_hdf5(file)) refuse_as("an HDF5 file");
}

std::unique_ptr<RowSource> open_raw(std::shared_ptr<const ByteSource> file, const ArrayName& name,
                                    Wanted wanted, Index columns) {
  if (name.dtype.empty()) refuse(*file, "needs its dtype, as in {}:dtype=float64,order=F", file->name());
  const Encoding encoding = value_for(*file, Encoding::named(name.dtype));
  if (name.is_table()) refuse(*file, "is named as raw numbers; leave out delimiter=, decimal= and columns=");
  const auto records =
      name.offset && !name.records ? nullptr : fortran_records(file, encoding.big_endian, name.records);
  if (records) file = records;
  if (name.offset && name.records && name.records->first != name.records->last)
    refuse(*file, "takes offset= with one record only");
  const Bytes offset = name.offset.value_or(0), size = std::max<Bytes>(0, file->size() - offset);
  check_is_raw(*file, offset);
  const std::vector<Index> shape = shape_of(size / encoding.entry_size(), name, wanted, columns);
  const Index cols = shape.size() == 2 ? shape[1] : 1;
  const double needed = double(shape[0]) * double(cols) * double(encoding.entry_size());
  const bool is_placed_in_a_record =
      name.records && name.records->first == name.records->last && name.offset && !name.shape.empty();
  if (is_placed_in_a_record ? needed > double(size) : needed != double(size)) {
    refuse(*file,
           "has {} bytes of data, which are not {} of {}; check its dtype=, shape=ROWSxCOLUMNS and "
           "offset={}",
           size, expected(shape, name, wanted, columns), name.dtype,
           records ? ". If one Fortran record holds several things, give records=, shape=, and as offset= "
                     "the bytes before the array in that record"
                   : "");
  }
  if (!name.by_columns && shape[0] > 1 && cols > 1) {
    refuse(*file,
           "needs its order, which cannot be told from the numbers: add order=C if it holds row after row "
           "(C, numpy's tofile), or order=F if column after column (Fortran, MATLAB, Julia)");
  }
  return open_flat(std::move(file), {encoding, shape, name.by_columns.value_or(false), offset});
}

}  // namespace farsolve::client
