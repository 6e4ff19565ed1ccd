#include <matio.h>
#include <zlib.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <numeric>
#include <optional>
#include <utility>
#include <vector>

#include "hdf5/archive.hpp"
#include "hdf5/library.hpp"
#include "hdf5/mat4_header.hpp"

namespace farsolve::hdf5 {
namespace {

constexpr Bytes kHeaderSize = 128, kTagSize = 8;

// Where a variable lies in the file. matio takes a file that is cut short for one with fewer variables, and
// stops unpacking before the checksum, so these two things are checked here.
struct Extent {
  Bytes offset, size;
  bool is_compressed, is_big_endian = false;
};

// An element's type and size.
std::array<std::uint32_t, 2> tag_at(const char* bytes, bool big_endian) {
  std::array<std::uint32_t, 2> tag;
  std::memcpy(tag.data(), bytes, sizeof tag);
  for (std::uint32_t& word : tag) word = big_endian ? __builtin_bswap32(word) : word;
  return tag;
}

std::vector<Extent> extents_in(const std::string& path, bool is_version_4) {
  std::ifstream file(path, std::ios::ate);
  const Bytes end = file.tellg();
  const bool big_endian = file.seekg(kHeaderSize - 2).get() == 'M';
  std::vector<Extent> extents;
  file.clear();
  Bytes at = is_version_4 ? 0 : kHeaderSize;
  for (; end - at >= kTagSize; at = extents.back().offset + extents.back().size) {
    if (std::ssize(extents) == kMostMembers) refuse("holds more than {} variables", kMostMembers);
    std::string start(std::min(end - at, kLongestMat4Header), '\0');
    if (!file.seekg(at).read(start.data(), std::ssize(start))) break;
    if (is_version_4) {
      extents.push_back({at, size_of_mat4_variable(start).value_or(end + 1), false});
      continue;
    }
    const auto [type, size] = tag_at(start.data(), big_endian);
    extents.push_back({at + kTagSize, size, type == MAT_T_COMPRESSED, big_endian});
  }
  if (at != end) refuse("is a MAT-file that is truncated or damaged");
  return extents;
}

// Its first KiB, unpacked. Nothing if its checksum is wrong.
std::optional<std::string> start_of(const std::string& path, const Extent& extent) {
  std::ifstream file(path);
  file.seekg(extent.offset);
  std::string start(extent.is_compressed ? 0 : kKiB, '\0');
  if (!extent.is_compressed) return file.read(start.data(), std::min(kKiB, extent.size)), start;
  std::vector<Bytef> in(64 * kKiB), out(256 * kKiB);
  z_stream stream{};
  int state = inflateInit(&stream);
  for (Bytes left = extent.size; state == Z_OK;) {
    if (stream.avail_in == 0) {
      file.read(reinterpret_cast<char*>(stream.next_in = in.data()), std::min(left, std::ssize(in)));
      left -= stream.avail_in = uInt(file.gcount());
    }
    stream.next_out = out.data(), stream.avail_out = uInt(out.size());
    state = inflate(&stream, Z_NO_FLUSH);
    if (std::ssize(start) < kTagSize + kKiB) start.append(out.data(), stream.next_out);
  }
  inflateEnd(&stream);
  start.resize(kTagSize + kKiB);
  return state == Z_STREAM_END ? std::optional(start.substr(kTagSize)) : std::nullopt;
}

// Of version 5, where the flags, the shape and the name come before the numbers. matio reads as many as the
// shape says, whatever their element holds.
bool is_intact(const std::string& path, const Extent& extent, const matvar_t& variable) {
  const auto start = start_of(path, extent);
  if (!start || variable.class_type == MAT_C_SPARSE) return start.has_value();
  const std::size_t count = std::accumulate(
      variable.dims, variable.dims + (variable.dims ? variable.rank : 0), std::size_t{1}, std::multiplies());
  for (Bytes at = 0, element = 0; at + kTagSize <= kKiB; ++element) {
    auto [type, size] = tag_at(start->data() + at, extent.is_big_endian);
    const bool is_in_its_tag = type >> 16;
    if (is_in_its_tag) size = type >> 16, type &= 0xffff;
    if (element == 3 && variable.isLogical && type == MAT_T_INT32) return false;  // the rows of a sparse one
    if (element == 3)
      return size == count * Mat_SizeOf(matio_types(std::min<std::uint32_t>(type, MAT_T_FUNCTION)));
    at += kTagSize * (1 + (is_in_its_tag ? 0 : ceil_div(Bytes(size), kTagSize)));
  }
  return false;
}

matio_classes class_of_entries(const matvar_t& variable) {
  if (variable.class_type != MAT_C_SPARSE) return variable.class_type;
  return variable.data_type == MAT_T_SINGLE ? MAT_C_SINGLE : MAT_C_DOUBLE;
}

// Numbers that were stored as floats are shown as such, so that they count as rounded.
void narrow_in_place(void* doubles, std::size_t count) {
  for (std::size_t k = 0; k < count; ++k) {
    const auto number = float(static_cast<const double*>(doubles)[k]);
    std::memcpy(static_cast<char*>(doubles) + k * sizeof number, &number, sizeof number);
  }
}

void narrow_in_place(matvar_t& dense) {
  const auto* const split = static_cast<const mat_complex_split_t*>(dense.data);
  narrow_in_place(dense.isComplex ? split->Re : dense.data, dense.nbytes / sizeof(double));
  if (dense.isComplex) narrow_in_place(split->Im, dense.nbytes / sizeof(double));
  dense.class_type = MAT_C_SINGLE;
}

// A sparse matrix's numbers stay in the type that they were stored in.
std::optional<double> number_at(const void* numbers, matio_types type, std::size_t k) {
  constexpr std::int64_t kLargestExact = std::int64_t{1} << 53;
  switch (type) {
    case MAT_T_DOUBLE:
      return static_cast<const double*>(numbers)[k];
    case MAT_T_SINGLE:
      return static_cast<const float*>(numbers)[k];
    case MAT_T_INT8:
      return static_cast<const std::int8_t*>(numbers)[k];
    case MAT_T_UINT8:
      return static_cast<const std::uint8_t*>(numbers)[k];
    case MAT_T_INT16:
      return static_cast<const std::int16_t*>(numbers)[k];
    case MAT_T_UINT16:
      return static_cast<const std::uint16_t*>(numbers)[k];
    case MAT_T_INT32:
      return static_cast<const std::int32_t*>(numbers)[k];
    case MAT_T_UINT32:
      return static_cast<const std::uint32_t*>(numbers)[k];
    case MAT_T_UINT64: {
      const std::uint64_t number = static_cast<const std::uint64_t*>(numbers)[k];
      return number > kLargestExact ? std::nullopt : std::optional(double(number));
    }
    case MAT_T_INT64: {
      const std::int64_t number = static_cast<const std::int64_t*>(numbers)[k];
      return number < -kLargestExact || number > kLargestExact ? std::nullopt : std::optional(double(number));
    }
    default:
      return std::nullopt;
  }
}

// Of a sparse matrix that has been read: its columns, with the two parts of a complex entry together.
std::vector<double> with_its_zeros(const matvar_t& variable, const std::string& name) {
  const auto check = [&](bool holds) {
    if (!holds) refuse("has '{0}' as a sparse matrix that cannot be read; save full({0})", name);
  };
  const auto& sparse = *static_cast<const mat_sparse_t*>(variable.data);
  check(variable.rank == 2 && sparse.jc && sparse.njc == variable.dims[1] + 1);
  const std::size_t rows = variable.dims[0], cols = variable.dims[1], parts = variable.isComplex ? 2 : 1;
  check(std::is_sorted(sparse.jc, sparse.jc + cols + 1) &&
        sparse.jc[cols] <= std::min(sparse.nir, sparse.ndata));
  // matio casts the imaginary parts to the type that the real parts were stored in.
  check(parts == 1 || variable.data_type == MAT_T_DOUBLE || variable.data_type == MAT_T_SINGLE ||
        sparse.jc[cols] == 0);
  const auto* const split = static_cast<const mat_complex_split_t*>(sparse.data);
  std::vector<double> numbers(rows * cols * parts);
  for (std::size_t col = 0; col < cols; ++col) {
    for (std::size_t k = sparse.jc[col]; k < sparse.jc[col + 1]; ++k) {
      check(sparse.ir && sparse.data && sparse.ir[k] < rows);
      for (std::size_t part = 0; part < parts; ++part) {
        const auto number = number_at(parts == 1 ? sparse.data
                                      : part     ? split->Im
                                                 : split->Re,
                                      variable.data_type, k);
        check(number.has_value());
        numbers[(col * rows + sparse.ir[k]) * parts + part] += *number;
      }
    }
  }
  return numbers;
}

// Version 4 has a table of row, column and number, whose last line is the shape. It is read as such, since
// matio needs an entry, and takes them to be sorted by columns. The variable gets that shape, and no data.
std::vector<double> read_sparse_of_version_4(mat_t& file, matvar_t& variable, const std::string& name) {
  const auto check = [&](bool holds) {
    if (!holds) refuse("is a MAT-file in which '{}' is damaged", name);
  };
  const std::size_t lines = variable.dims[0], parts = variable.dims[1] - 2;
  variable.class_type = MAT_C_DOUBLE;
  check(lines > 0 && (parts == 1 || parts == 2) && !variable.isComplex &&
        Mat_VarReadDataAll(&file, &variable) == 0 && variable.data);
  const std::unique_ptr<double[], void (*)(void*)> table(
      static_cast<double*>(std::exchange(variable.data, nullptr)), std::free);
  const auto index_at = [&](std::size_t k, double most) {
    check(1 <= table[k] && table[k] <= most && table[k] == std::floor(table[k]));
    return std::size_t(table[k]);
  };
  const std::size_t rows = index_at(lines - 1, 0x1p31), cols = index_at(2 * lines - 1, 0x1p31);
  if (rows * cols > kMostSparseEntries) refuse("has '{}' as a sparse matrix that is too large for b", name);
  std::vector<double> numbers(rows * cols * parts);
  for (std::size_t k = 0; k + 1 < lines; ++k) {
    const std::size_t place = (index_at(lines + k, double(cols)) - 1) * rows + index_at(k, double(rows)) - 1;
    for (std::size_t part = 0; part < parts; ++part)
      numbers[place * parts + part] += table[(2 + part) * lines + k];
  }
  variable.class_type = MAT_C_SPARSE, variable.isComplex = parts == 2;
  variable.dims[0] = rows, variable.dims[1] = cols;
  return numbers;
}

// As numpy calls it. That of objects stands for whatever is neither numbers nor text.
std::string_view dtype_of(const matvar_t& variable) {
  // In the order of the classes.
  constexpr std::string_view kReal[] = {"<f8", "<f4", "|i1", "|u1", "<i2", "<u2", "<i4", "<u4", "<i8", "<u8"},
                             kComplex[] = {"<c16", "<c8"};
  const auto known = variable.isComplex ? std::span<const std::string_view>(kComplex) : kReal;
  const std::size_t place = class_of_entries(variable) - MAT_C_DOUBLE;
  // MATLAB keeps what belongs to its objects in an array without a name.
  if (place < known.size() && variable.name && *variable.name) return known[place];
  return variable.class_type == MAT_C_CHAR ? "<U1" : "|O";
}

class MatFile final : public Archive {
 public:
  MatFile(const std::string& path, bool for_loads)
      : path_(path),
        for_loads_(for_loads),
        file_(Mat_Open(path.c_str(), MAT_ACC_RDONLY), Mat_Close),
        extents_(extents_in(path, is_version_4())) {
    while (variables_.size() < extents_.size()) {
      if (!file_ || !variables_.emplace_back(Mat_VarReadNextInfo(file_.get()), Mat_VarFree))
        refuse("is a MAT-file that is damaged, or whose variable {} cannot be read; save only A and b",
               variables_.size());
    }
  }

  Index count() const override { return std::ssize(variables_); }

  // The header fills `start`.
  Member describe(Index index) const override {
    const matvar_t& variable = *variables_[index];
    std::vector shape(variable.dims, variable.dims + (variable.dims ? variable.rank : 0));
    if (for_loads_ && shape.size() == 2 && shape[0] == 1) std::ranges::reverse(shape);
    Member member;
    std::string_view(variable.name && *variable.name ? variable.name : "(an object)")
        .copy(member.name.data(), member.name.size() - 1);
    const std::size_t length = member.start.size() - 10;
    fmt::format("\x93NUMPY\1{0}{1}{0}{2:<{3}}", '\0', char(length),
                fmt::format("{{'descr': '{}', 'fortran_order': True, 'shape': ({})}}", dtype_of(variable),
                            fmt::join(shape, ", ")),
                length)
        .copy(member.start.data(), member.start.size());
    double size = double(Mat_SizeOfClass(class_of_entries(variable))) * (variable.isComplex ? 2 : 1);
    for (const std::size_t side : shape) size = std::min(size * double(side), double(kLargestVariable + 1));
    member.size = std::ssize(member.start) + Bytes(std::min(size, double(kLargestVariable + 1)));
    return member;
  }

  Reader open(Index index) const override {
    matvar_t& variable = *variables_[index];
    const std::string name = describe(index).name.data();
    const bool is_sparse = variable.class_type == MAT_C_SPARSE;
    if (is_sparse && !for_loads_) refuse_as_sparse(name);
    if (dtype_of(variable) == "|O" || variable.class_type == MAT_C_CHAR)
      refuse("has '{}' as text, a cell, a struct or an object; save the numbers as a variable of their own",
             name);
    const Bytes parts = variable.isComplex ? 2 : 1;
    const bool is_widened = variable.class_type == MAT_C_DOUBLE && variable.data_type == MAT_T_SINGLE;
    const Bytes size = checked_size(index, name);
    std::vector<double> filled;
    if (is_sparse && is_version_4())
      filled = read_sparse_of_version_4(*file_, variable, name);
    else if ((!is_version_4() && !is_intact(path_, extents_[index], variable)) ||
             (size > 0 && (Mat_VarReadDataAll(file_.get(), &variable) != 0 || !variable.data ||
                           (!is_sparse && Bytes(variable.nbytes) * parts != size))))
      refuse(
          "is a MAT-file in which '{}' is damaged{}", name,
          variable.isLogical ? ", as Octave leaves one that is sparse and logical; save it as double" : "");
    else if (is_sparse && size > 0)
      filled = with_its_zeros(variable, name);
    if (class_of_entries(variable) == MAT_C_SINGLE) narrow_in_place(filled.data(), filled.size());
    if (is_widened && size > 0) narrow_in_place(variable);
    const Member member = describe(index);
    // MATLAB keeps the real and the imaginary parts apart. Reads come in whole numbers.
    return [&variable, member, filled = std::move(filled),
            at = -std::ssize(member.start)](std::span<char> out) mutable {
      const Bytes width = Mat_SizeOfClass(class_of_entries(variable));
      const auto* const split = static_cast<const mat_complex_split_t*>(variable.data);
      for (Bytes done = 0; done < std::ssize(out); done += width, at += width) {
        const char* const from =
            at < 0            ? member.start.end() + at
            : !filled.empty() ? reinterpret_cast<const char*>(filled.data()) + at
            : !variable.isComplex
                ? static_cast<const char*>(variable.data) + at
                : static_cast<const char*>(at / width % 2 ? split->Im : split->Re) + at / width / 2 * width;
        std::copy_n(from, width, &out[done]);
      }
    };
  }

 private:
  bool is_version_4() const { return file_ && Mat_GetVersion(file_.get()) == MAT_FT_MAT4; }

  Bytes checked_size(Index index, const std::string& name) const {
    const matvar_t& variable = *variables_[index];
    const Bytes size = describe(index).size - Bytes(sizeof(Member::start));
    const Bytes entry = Bytes(Mat_SizeOfClass(class_of_entries(variable))) * (variable.isComplex ? 2 : 1);
    if (variable.class_type == MAT_C_SPARSE && size > kMostSparseEntries * entry)
      refuse("has '{}' as a sparse matrix that is too large for b", name);
    if (size > kLargestVariable) refuse("has '{}' with more than 4 GiB; save it with -v7.3", name);
    return size;
  }

  const std::string path_;
  const bool for_loads_;
  const std::unique_ptr<mat_t, int (*)(mat_t*)> file_;
  const std::vector<Extent> extents_;
  std::vector<std::unique_ptr<matvar_t, void (*)(matvar_t*)>> variables_;
};

}  // namespace

std::unique_ptr<Archive> open_mat_file(const std::string& path, bool for_loads) {
  return std::make_unique<MatFile>(path, for_loads);
}

}  // namespace farsolve::hdf5
