#include <matio.h>
#include <zlib.h>

#include <algorithm>
#include <fstream>
#include <optional>
#include <vector>

#include "hdf5/archive.hpp"
#include "hdf5/library.hpp"

namespace farsolve::hdf5 {
namespace {

constexpr Bytes kHeaderSize = 128, kTagSize = 8;

// Where a variable lies in the file. matio takes a file that is cut short for one with fewer variables, and
// stops unpacking before the checksum, so these two things are checked here.
struct Extent {
  Bytes offset, size;
  bool is_compressed;
};

std::vector<Extent> extents_in(const std::string& path) {
  std::ifstream file(path, std::ios::ate);
  const Bytes end = file.tellg();
  const bool big_endian = file.seekg(kHeaderSize - 2).get() == 'M';
  std::vector<Extent> extents;
  Bytes at = kHeaderSize;
  for (std::uint32_t tag[2]; at < end && file.seekg(at).read(reinterpret_cast<char*>(tag), kTagSize);) {
    if (std::ssize(extents) == kMostMembers) refuse("holds more than {} variables", kMostMembers);
    for (std::uint32_t& word : tag) word = big_endian ? __builtin_bswap32(word) : word;
    extents.push_back({at + kTagSize, tag[1], tag[0] == MAT_T_COMPRESSED});
    at += kTagSize + tag[1];
  }
  if (at != end) refuse("is a MAT-file that is truncated or damaged");
  return extents;
}

bool has_its_checksum(const std::string& path, const Extent& extent) {
  std::ifstream file(path);
  file.seekg(extent.offset);
  std::vector<Bytef> in(64 * kKiB), out(256 * kKiB);
  z_stream stream{};
  int state = inflateInit(&stream);
  for (Bytes left = extent.size; state == Z_OK; state = inflate(&stream, Z_NO_FLUSH)) {
    if (stream.avail_in == 0) {
      file.read(reinterpret_cast<char*>(stream.next_in = in.data()), std::min(left, std::ssize(in)));
      left -= stream.avail_in = uInt(file.gcount());
    }
    stream.next_out = out.data(), stream.avail_out = uInt(out.size());
  }
  inflateEnd(&stream);
  return state == Z_STREAM_END;
}

matio_classes class_of_entries(const matvar_t& variable) {
  return variable.class_type == MAT_C_SPARSE ? MAT_C_DOUBLE : variable.class_type;
}

// A sparse matrix's numbers stay in the type that they were stored in.
std::optional<double> number_at(const void* numbers, matio_types type, std::size_t k) {
  switch (type) {
    case MAT_T_DOUBLE:
      return static_cast<const double*>(numbers)[k];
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
    case MAT_T_INT64: {
      constexpr std::int64_t kLargestExact = std::int64_t{1} << 53;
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
  check(parts == 1 || variable.data_type == MAT_T_DOUBLE || sparse.jc[cols] == 0);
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
        extents_(extents_in(path)),
        file_(Mat_Open(path.c_str(), MAT_ACC_RDONLY), Mat_Close) {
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
    const std::span shape(variable.dims, variable.dims ? variable.rank : 0);
    Member member;
    std::string_view(variable.name && *variable.name ? variable.name : "(an object)")
        .copy(member.name.data(), member.name.size());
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
    const Member member = describe(index);
    const std::string name(member.name.begin(), std::ranges::find(member.name, '\0'));
    const bool is_sparse = variable.class_type == MAT_C_SPARSE;
    if (is_sparse && !for_loads_) refuse_as_sparse(name);
    if (dtype_of(variable) == "|O" || variable.class_type == MAT_C_CHAR)
      refuse("has '{}' as text, a cell, a struct or an object; save the numbers as a variable of their own",
             name);
    const Bytes size = member.size - std::ssize(member.start), parts = variable.isComplex ? 2 : 1;
    if (is_sparse && size > kMostSparseEntries * parts * Bytes(sizeof(double)))
      refuse("has '{}' as a sparse matrix that is too large for b", name);
    if (size > kLargestVariable) refuse("has '{}' with more than 4 GiB; save it with -v7.3", name);
    if ((extents_[index].is_compressed && !has_its_checksum(path_, extents_[index])) ||
        (size > 0 && (Mat_VarReadDataAll(file_.get(), &variable) != 0 || !variable.data ||
                      (!is_sparse && Bytes(variable.nbytes) * parts != size))))
      refuse("is a MAT-file in which '{}' is damaged", name);

    auto filled = is_sparse && size > 0 ? with_its_zeros(variable, name) : std::vector<double>();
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
  const std::string path_;
  const bool for_loads_;
  const std::vector<Extent> extents_;
  const std::unique_ptr<mat_t, int (*)(mat_t*)> file_;
  std::vector<std::unique_ptr<matvar_t, void (*)(matvar_t*)>> variables_;
};

}  // namespace

std::unique_ptr<Archive> open_mat_file(const std::string& path, bool for_loads) {
  return std::make_unique<MatFile>(path, for_loads);
}

}  // namespace farsolve::hdf5
