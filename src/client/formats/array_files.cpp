#include "client/formats/array_files.hpp"

#include "client/formats/archive.hpp"
#include "client/formats/delimited_text.hpp"
#include "client/formats/flat_array.hpp"
#include "client/formats/fortran_records.hpp"
#include "client/formats/hdf5.hpp"
#include "client/formats/matrix_market.hpp"
#include "client/formats/npy_header.hpp"
#include "client/formats/raw.hpp"
#include "client/formats/scipy_sparse.hpp"
#include "client/formats/signatures.hpp"
#include "client/formats/table.hpp"
#include "client/formats/text.hpp"
#include "client/rows/steady_rows.hpp"
#include "hdf5/mat4_header.hpp"

namespace farsolve::client {
namespace {

// A file up to this size takes milliseconds to read again, which also finds a NaN before anything is sent.
constexpr Bytes kMostReadTwice = 32 * kMiB;

// numpy can save one array after another into a file.
bool has_several_arrays(const ByteSource& file, std::string_view start) {
  const auto header = parse_npy_header(start);
  if (!header) return false;
  const auto encoding = Encoding::named(header->dtype);
  if (!encoding) return true;  // records or objects, and so no earlier x
  double size = double(encoding->entry_size());
  for (const Index length : header->shape) size *= double(length);
  return double(file.size() - header->data_offset) > size;
}

std::unique_ptr<RowSource> open_npy(std::shared_ptr<const ByteSource> file) {
  const std::string start = start_of(*file);
  const NpyHeader header = value_for(*file, parse_npy_header(start));
  const Encoding encoding = value_for(*file, Encoding::named(header.dtype));
  if (has_several_arrays(*file, start)) {
    refuse(*file,
           "goes on after its first array, of the shape ({}); save each array to a file of its own, or all "
           "with numpy.savez",
           fmt::join(header.shape, ", "));
  }
  return open_flat(std::move(file), {encoding, header.shape, header.fortran_order, header.data_offset});
}

void check_no_order(const ByteSource& file, const ArrayName& name) {
  if (name.by_columns) refuse(file, "states its own order; leave out order=");
}

void write_rows(const RowSource& rows, const OutputFile& file) {
  scan_rows(rows, {0, rows.rows()}, [&](Index first_row, std::span<const double> numbers) {
    file.write(first_row * rows.numbers_per_row() * kNumberBytes, bytes_of(numbers));
  });
}

Wanted read_as(Wanted role) {
  return role == Wanted::matrix || role == Wanted::patch_cols ? Wanted::matrix : Wanted::rhs;
}

std::unique_ptr<RowSource> open_by_content(const std::shared_ptr<const InputFile>& file, ArrayName name,
                                           Wanted role, Index columns) {
  name.role = role;
  const Wanted wanted = read_as(role);
  if (name.is_raw() && name.dataset.empty()) return open_raw(file, name, wanted, columns);
  const std::string start = start_of(*file);
  if (!name.is_raw() && !name.is_table() && !start.starts_with(kNpyMagic)) {
    if (start.starts_with(kZipMark) || start.starts_with(kMatFileMark) ||
        hdf5::size_of_mat4_variable(start)) {
      check_no_order(*file, name);
      if (start.starts_with(kZipMark) && is_scipy_sparse(*file))
        return open_scipy_sparse(*file, name, wanted, open_npy);
      return open_npy(
          unpack(*file, start.starts_with(kZipMark) ? Archive::npz : Archive::mat, name, wanted, columns));
    }
    if (is_hdf5(*file)) return open_hdf5(file, name, wanted, columns);
  }
  return open_array(file, name, role, columns).value();
}

// A name that says nothing of a format may be that of anything, so only an earlier x is replaced.
void check_is_an_array(const InputFile& file) {
  const std::filesystem::path path = file.name();
  if (format_by_ending(path) != Format::npy || path.extension() == ".npy") return;
  if (file.size() > 0 && !start_of(file).starts_with(kNpyMagic))
    refuse(file, "would be replaced whole, and it is no earlier x; remove it, or write to a file of its own");
}

void check_has_no_second_record(const InputFile& present) {
  const auto file = std::make_shared<InputFile>(present.name());
  for (const bool big_endian : {false, true}) {
    if (capture([&] { fortran_records(file, big_endian, Counted{2, 2}); }))
      refuse(present,
             "would be replaced whole, and it holds several Fortran records; write x to a file of its own");
  }
}

// One that needs options to be read has labels or decimal commas, as no earlier x has.
void check_is_no_table_with_options(const InputFile& present, char separator) {
  const std::string start = start_of(present);
  if (std::ranges::count(start, '\n') < 2 && present.size() == std::ssize(start)) return;
  for (const ArrayName& reading : {ArrayName{.by_columns = false, .delimiter = separator, .decimal = '.'},
                                   ArrayName{.by_columns = false}}) {
    if (capture([&] { open_table(present, reading, Wanted::rhs, 0); })) return;
  }
  refuse(present,
         "would be replaced whole, and it is no earlier x; remove it, or write to a file of its own");
}

// Of a .npy file whose x has so many columns that it looks like a matrix.
constexpr std::string_view kWideResultNote = "farsolve x";

// A square or wide array is a matrix or its rows, which the command need not have been given.
void check_is_no_matrix(const InputFile& present, const ArrayName& name, Index n, Index cols,
                        std::optional<Dtype> dtype) {
  const auto header = parse_npy_header(start_of(present));
  bool is_matrix = false;
  if (header) {
    const auto& shape = header->shape;
    const bool is_result = header->note == kWideResultNote || header->note.starts_with(kSweepNote);
    is_matrix = shape.size() == 2 && 1 < shape[0] && shape[0] <= shape[1] && !is_result;
  } else if (cols >= n) {
    return;  // an earlier x looks the same
  } else if (format_by_ending(name.path) == Format::raw) {
    // Only its size tells: it has room for A, whatever else it holds, and is no such x, bare or in a record.
    const auto has_size_of_x = [&](Dtype type) {
      const Bytes rest = present.size() - n * cols * entry_bytes(dtype.value_or(type));
      return rest == 0 || rest == 2 * sizeof(std::int32_t);
    };
    is_matrix = present.size() >= 4 * n * n && !has_size_of_x(pb::FLOAT64) && !has_size_of_x(pb::COMPLEX128);
  } else {
    for (const auto by_columns : {std::optional<bool>(), std::optional(false)}) {
      for (const Wanted wanted : {Wanted::matrix, Wanted::rhs}) {
        const auto rows = capture([&] {
          return open_by_content(std::make_shared<InputFile>(name.path), {name.path, {}, by_columns}, wanted,
                                 0);
        });
        if (rows && (rows.value()->rows() == 1 || rows.value()->rows() > rows.value()->cols())) return;
        // HDF5 may have an earlier x by columns.
        is_matrix |=
            rows && (!name.by_columns.value_or(false) || rows.value()->rows() == rows.value()->cols());
      }
    }
  }
  if (is_matrix)
    refuse(present,
           "would be replaced, and it holds a matrix, or is as large as one; remove it, or write x to a file "
           "of its own");
}

bool is_in_hdf5(Format format) { return format == Format::hdf5 || format == Format::matlab; }

// Its dataset is x unless another is named.
// As x.dat:order=F does, where no ending tells them from the file's name.
bool ends_in_options(const std::string& file) {
  const std::size_t colon = file.rfind(':');
  return file.find('=', colon) != file.npos && ArrayName::parse_items(file.substr(colon + 1));
}

ArrayName name_to_write(const std::string& text) {
  ArrayName name = ArrayName::parse(text).value();
  const Format format = format_by_ending(name.path);
  if (format == Format::foreign) {
    throw Failure(error(Code::invalid,
                        "cannot write {}: choose .npy, .npz, .csv, .txt, .h5, .mat, .mtx or .bin", text));
  }
  const bool has_datasets = is_in_hdf5(format) || format == Format::npz;
  if (ends_in_options(name.path.filename()) || !name.dtype.empty() || !name.shape.empty() || name.offset ||
      (!has_datasets && !name.dataset.empty()) ||
      (name.records && (format != Format::raw || name.records->last != 1)) ||
      (name.by_columns && format != Format::raw && format != Format::hdf5)) {
    throw Failure(error(Code::invalid,
                        "cannot write {}: only .h5, .mat and .npz files take a dataset's name, only .h5 "
                        "and raw files an order, and only .bin and .raw files records=1",
                        text));
  }
  if (name.is_table()) {
    throw Failure(error(Code::invalid,
                        "cannot write {}: delimiter=, decimal=, columns= and skip= are only for reading",
                        text));
  }
  if (name.path == "-")
    throw Failure(error(Code::invalid, "cannot write to standard output; name a file, such as ./- or x.npy"));
  if (name.dataset.empty()) name.dataset = "x";
  if (has_datasets) check_helper(name.path);  // before a job is run
  return name;
}

}  // namespace

void check_holds_one_thing(const InputFile& file) {
  const auto keep = [&](std::string_view what) {
    refuse(file, "would be replaced whole, and it is {}; write to a file of its own", what);
  };
  const std::string start = start_of(file);
  if (const Signature* known = signature_of(start)) keep(known->what);
  if (start.starts_with(kNpyMagic) && has_several_arrays(file, start)) keep("more than an array of numbers");
  if (!start.starts_with(kNpyMagic) && is_hdf5(file)) keep("an HDF5 file");
  // MATLAB's first format has no mark.
  if (file.size() > 0 && format_by_ending(file.name()) == Format::matlab) keep("a MAT-file");
}

Result<std::unique_ptr<RowSource>> open_array(const std::string& text, Wanted wanted, Index columns) {
  return capture([&]() -> std::unique_ptr<RowSource> {
    const ArrayName name = ArrayName::parse(text).value();
    const auto file = std::make_shared<const InputFile>(name.path);
    const bool is_large = file->size() > kMostReadTwice, times_tell_all = is_large && file->times_tell_all();
    if (is_large && !times_tell_all) file->make_mapped_writes_show();
    auto rows = capture([&] { return open_by_content(file, name, wanted, columns); });
    if (file->has_changed()) refuse_as_changed(file->name());
    return std::make_unique<SteadyRows>(file, std::move(rows).value(), times_tell_all);
  });
}

Result<std::unique_ptr<RowSource>> open_array(std::shared_ptr<const ByteSource> file, ArrayName name,
                                              Wanted role, Index columns) {
  name.role = role;
  const Wanted wanted = read_as(role);
  return capture([&] {
    if (name.is_raw() && name.dataset.empty()) return open_raw(file, name, wanted, columns);
    const std::string start = start_of(*file);
    if (start.empty()) refuse(*file, "is empty, and so not a .npy file nor any other array");
    if (const Signature* known = signature_of(start); known && !known->advice.empty())
      refuse(*file, "is {}; {}", known->what, known->advice);
    if (!name.dataset.empty())
      refuse(*file, "is not read as HDF5, .npz or a MAT-file, so it has no dataset '{}'", name.dataset);
    const auto text = start_of_text(*file);
    if (text && !is_matrix_market(*text)) return open_table(*file, name, wanted, columns);
    if (name.is_table())
      refuse(*file, "is no table of text; leave out delimiter=, decimal=, columns= and skip=");
    if (text) return open_matrix_market(*file, name, wanted);
    if (!start.starts_with(kNpyMagic)) {
      refuse(*file,
             "is not a .npy file, nor .npz, HDF5, a MAT-file, Matrix Market or text; convert it to one of "
             "those. "
             "Only if it holds nothing but binary numbers, bare or in Fortran's records, look up how its "
             "program "
             "wrote them, and name it as {}:dtype=TYPE,order=ORDER",
             file->name());
    }
    check_no_order(*file, name);
    return open_npy(file);
  });
}

std::string set_aside(const std::string& file) {
  std::error_code problem;
  std::string old = file + ".old";
  for (int taken = 1; std::filesystem::exists(old, problem); ++taken)
    old = fmt::format("{}.{}.old", file, taken + 1);
  std::filesystem::rename(file, old, problem);
  if (problem) throw Failure(error(Code::invalid, "cannot rename {}: {}", file, problem.message()));
  return old;
}

bool name_one_file(const std::string& one, const std::string& other) {
  std::error_code missing;
  return equivalent(ArrayName::parse(one)->path, ArrayName::parse(other)->path, missing);
}

std::string note_in(const std::string& name) {
  const auto header = parse_npy_header(start_of(InputFile(ArrayName::parse(name)->path)));
  return header ? header->note : "";
}

ArrayWriter::ArrayWriter(const std::string& name)
    : name_(name_to_write(name)),
      format_(format_by_ending(name_.path)),
      file_(name_.path, [this](const InputFile& present) {
        if (x_size_) {
          check_is_no_matrix(present, name_, x_size_->first, x_size_->second,
                             shape_.empty() ? std::nullopt : std::optional(dtype_));
        }
        if (format_ == Format::npz) return check_npz_holds_only(present, name_.dataset);
        is_in_hdf5(format_) ? check_holds_only(present, name_.dataset) : check_holds_one_thing(present);
        check_is_an_array(present);
        if (format_ == Format::raw) check_has_no_second_record(present);
        if (format_ == Format::csv) check_is_no_table_with_options(present, ',');
        if (format_ == Format::tab_separated) check_is_no_table_with_options(present, '\t');
      }) {}

void ArrayWriter::expect_x(Index n, Index cols) {
  check_columns(cols);
  if (!std::exchange(x_size_, std::pair(n, cols))) file_.check_again();
}

void ArrayWriter::check_columns(Index cols) const {
  if (format_ != Format::raw || name_.by_columns || cols == 1) return;
  throw Failure(error(Code::invalid,
                      "x has {1} columns, so write it to {0}:order=C for row after row, or to "
                      "{0}:order=F",
                      file_.name(), cols));
}

void ArrayWriter::set_shape(const std::vector<Index>& shape, Dtype dtype, std::string_view note) {
  shape_ = shape, dtype_ = dtype;
  const Index cols = shape.size() == 2 ? shape[1] : 1;
  check_columns(cols);
  if (format_ != Format::npy && format_ != Format::npz) {
    held_ = std::make_shared<Scratch>(file_.name(), shape[0] * cols * entry_bytes(dtype));
    return;
  }
  if (x_size_ && note.empty() && cols >= shape[0]) note = kWideResultNote;
  const std::string header = npy_header_for(shape, dtype, note);
  file_.write(0, header);
  data_offset_ = std::ssize(header);
}

void ArrayWriter::write(Bytes offset, std::string_view numbers) const {
  held_ ? held_->write(offset, numbers) : file_.write(data_offset_ + offset, numbers);
}

void ArrayWriter::publish() {
  const bool by_columns = name_.by_columns.value_or(false) && shape_.size() == 2;
  if (format_ == Format::npz) pack_as_npz(file_, name_.dataset);
  if (format_ == Format::raw) (name_.records ? write_fortran_record : write_rows)(*held(by_columns), file_);
  if (format_ == Format::hdf5) write_hdf5(*held(by_columns), name_.dataset, false, file_);
  if (format_ == Format::matlab) write_hdf5(*held(true), name_.dataset, true, file_);
  if (format_ == Format::matrix_market) write_matrix_market(*held(true), file_);
  if (format_ == Format::csv) write_delimited_text(*held(false), ',', file_);
  if (format_ == Format::tab_separated) write_delimited_text(*held(false), '\t', file_);
  file_.publish();
}

std::unique_ptr<RowSource> ArrayWriter::held(bool transposed) const {
  const std::vector<Index> turned{shape_.size() == 2 ? shape_[1] : 1, shape_[0]};
  return open_flat(held_, {Encoding::named(name_of(dtype_)).value(), transposed ? turned : shape_,
                           transposed && turned[0] > 1});
}

void write_array(const RowSource& source, RowRange range, const std::string& name, std::string_view note) {
  ArrayWriter file(name);
  std::vector<Index> shape = {range.end - range.first};
  if (!source.is_vector()) shape.push_back(source.cols());
  file.set_shape(shape, source.dtype(), note);
  scan_rows(source, range, [&](Index first_row, std::span<const double> rows) {
    file.write((first_row - range.first) * source.numbers_per_row() * kNumberBytes, bytes_of(rows));
  });
  file.publish();
}

}  // namespace farsolve::client
