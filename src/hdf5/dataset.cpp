#include "hdf5/dataset.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <optional>

namespace farsolve::hdf5 {
namespace {

// The library holds a compressed chunk whole.
constexpr double kLargestChunk = 256 * kMiB;
constexpr Index kLongestRow = 1'000'000;  // that is read to see how large the entries are

using Sizes = std::array<hsize_t, 2>;
Sizes sizes_of(const Pair& pair) { return {hsize_t(pair[0]), hsize_t(pair[1])}; }

struct Parts {
  const char *real, *imaginary;
};
constexpr Parts kH5py{"r", "i"}, kMatlab{"real", "imag"};

Handle complex_type(Parts parts) {
  Handle type(H5Tcreate(H5T_COMPOUND, 2 * sizeof(double)));
  checked(H5Tinsert(type, parts.real, 0, H5T_NATIVE_DOUBLE));
  checked(H5Tinsert(type, parts.imaginary, sizeof(double), H5T_NATIVE_DOUBLE));
  return type;
}

bool float64_holds(hid_t type) {
  const H5T_class_t kind = H5Tget_class(type);
  return (kind == H5T_FLOAT && H5Tget_size(type) <= 8) || (kind == H5T_INTEGER && H5Tget_size(type) <= 4);
}

std::optional<Parts> complex_parts(hid_t type) {
  if (H5Tget_class(type) != H5T_COMPOUND || H5Tget_nmembers(type) != 2) return std::nullopt;
  const auto has = [&](const char* name) {
    const int member = H5Tget_member_index(type, name);
    return member >= 0 && float64_holds(Handle(H5Tget_member_type(type, member)));
  };
  for (const Parts parts : {kH5py, kMatlab, Parts{"re", "im"}, Parts{"Re", "Im"}}) {
    if (has(parts.real) && has(parts.imaginary)) return parts;
  }
  return std::nullopt;
}

template <class Float>
bool has_floats_narrower_than(hid_t type) {
  if (H5Tget_class(type) != H5T_COMPOUND)
    return H5Tget_class(type) == H5T_FLOAT && H5Tget_size(type) < sizeof(Float);
  return has_floats_narrower_than<Float>(Handle(H5Tget_member_type(type, 0))) ||
         has_floats_narrower_than<Float>(Handle(H5Tget_member_type(type, 1)));
}

// Long integers stay so, for the client to check that float64 holds them.
std::optional<Element> element_of(hid_t dataset) {
  const Handle type(H5Dget_type(dataset));
  if (float64_holds(type)) return Element::float64;
  if (complex_parts(type)) return Element::complex128;
  if (H5Tget_class(type) != H5T_INTEGER || H5Tget_size(type) > 8) return std::nullopt;
  if (Conventions::is_packed(dataset)) return Element::float64;
  return H5Tget_sign(type) == H5T_SGN_NONE ? Element::uint64 : Element::int64;
}

bool holds_numbers(hid_t dataset) {
  return element_of(dataset) && H5Aexists(dataset, "MATLAB_int_decode") <= 0 &&
         H5Aexists(dataset, "MATLAB_object_decode") <= 0;
}

Handle memory_type_of(hid_t dataset, Element element) {
  if (element == Element::complex128) return complex_type(*complex_parts(Handle(H5Dget_type(dataset))));
  return Handle(H5Tcopy(element == Element::float64 ? H5T_NATIVE_DOUBLE
                        : element == Element::int64 ? H5T_NATIVE_INT64
                                                    : H5T_NATIVE_UINT64));
}

void check_filters(hid_t creation, const std::string& name) {
  for (int i = 0; i < H5Pget_nfilters(creation); ++i) {
    std::array<char, 64> title{};
    const H5Z_filter_t filter =
        H5Pget_filter2(creation, i, nullptr, nullptr, nullptr, title.size() - 1, title.data(), nullptr);
    if (H5Zfilter_avail(filter) > 0) continue;
    refuse(
        "has '{}' compressed with the filter {} ({}), which is not installed; save it with gzip or "
        "uncompressed, or set HDF5_PLUGIN_PATH",
        name, filter, title.data());
  }
}

// Half of the last decimal that the scale-offset filter keeps of a float, over the largest entry of the first
// row.
double scale_offset_error(hid_t dataset, hid_t type, const Description& description) {
  const Handle creation(H5Dget_create_plist(dataset));
  for (int i = 0; i < H5Pget_nfilters(creation) && H5Tget_class(type) == H5T_FLOAT; ++i) {
    std::array<unsigned, 2> settings{};
    std::size_t count = settings.size();
    if (H5Pget_filter2(creation, i, nullptr, &count, settings.data(), 0, nullptr, nullptr) !=
        H5Z_FILTER_SCALEOFFSET)
      continue;
    const auto length = hsize_t(std::min(description.size[description.rank - 1], kLongestRow));
    const Sizes first{}, extent = description.rank == 1 ? Sizes{length, 1} : Sizes{1, length};
    const Handle stored(H5Dget_space(dataset)), wanted(H5Screate_simple(1, &length, nullptr));
    checked(H5Sselect_hyperslab(stored, H5S_SELECT_SET, first.data(), nullptr, extent.data(), nullptr));
    std::vector<double> row(length);
    checked(H5Dread(dataset, H5T_NATIVE_DOUBLE, wanted, stored, H5P_DEFAULT, row.data()));
    const auto [least, most] = std::ranges::minmax(row);
    return 0.5 * std::pow(10., -int(settings[1])) / std::abs(std::max(-least, most));
  }
  return 0;
}

// Packing leaves errors of one size in all entries, small and large. Those of a row add up at random.
double rounding_of(hid_t dataset, const Description& description) {
  const Handle type(H5Dget_type(dataset));
  const bool is_packed = H5Tget_class(type) == H5T_INTEGER && Conventions::is_packed(dataset);
  const double packing = is_packed ? std::ldexp(1., -int(H5Tget_precision(type)))
                                   : scale_offset_error(dataset, type, description);
  const double of_type = H5Tget_class(type) != H5T_INTEGER && has_floats_narrower_than<double>(type)
                             ? std::numeric_limits<float>::epsilon()
                             : 0;
  return std::max(of_type, std::min(0.5, packing * std::sqrt(double(description.size[0])) +
                                             Conventions::quantization_error(dataset)));
}

Pair grain_of(hid_t dataset, const Description& description, const std::string& name) {
  const Handle creation(H5Dget_create_plist(dataset));
  if (H5Pget_layout(creation) != H5D_CHUNKED) return {1, 1};
  check_filters(creation, name);
  Sizes chunk{1, 1};
  checked(H5Pget_chunk(creation, int(description.rank), chunk.data()));
  const double bytes =
      double(chunk[0]) * double(chunk[1]) * (description.element == Element::complex128 ? 16 : 8);
  if (bytes <= kLargestChunk)
    return {std::min<Index>(chunk[0], description.size[0]), std::min<Index>(chunk[1], description.size[1])};
  if (H5Pget_nfilters(creation) == 0) return {1, 1};
  refuse(
      "has '{}' in compressed chunks of {:.0f} MB, and they may have 256 MiB; rewrite it with "
      "h5repack -l CHUNK=512x512",
      name, bytes / 1e6);
}

// The library's default of zero does not count as a value, since a writer that was cut short leaves that too.
// Only MATLAB is known to mean it.
bool has_undefined_entries(hid_t dataset) {
  const std::vector<Index> size = size_of(dataset);
  const Handle creation(H5Dget_create_plist(dataset));
  H5D_fill_time_t time{};
  H5D_fill_value_t value{};
  checked(H5Pget_fill_time(creation, &time));
  checked(H5Pfill_value_defined(creation, &value));
  const bool is_meant = value == H5D_FILL_VALUE_USER_DEFINED ||
                        (value == H5D_FILL_VALUE_DEFAULT && has(dataset, "MATLAB_class"));
  if (time != H5D_FILL_TIME_NEVER && is_meant) return false;
  if (H5Pget_layout(creation) != H5D_CHUNKED) return H5Dget_storage_size(dataset) == 0;
  Sizes chunk{1, 1};
  checked(H5Pget_chunk(creation, int(size.size()), chunk.data()));
  hsize_t written = 0;
  checked(H5Dget_num_chunks(dataset, Handle(H5Dget_space(dataset)), &written));
  double due = 1;
  for (std::size_t i = 0; i < size.size(); ++i) due *= std::ceil(double(size[i]) / double(chunk[i]));
  return double(written) < due;
}

Description describe(hid_t dataset, const std::string& name, bool by_columns) {
  const std::vector<Index> size = size_of(dataset);
  if (H5Aexists(dataset, "MATLAB_empty") > 0 || std::ranges::count(size, 0) > 0)
    refuse("has '{}' empty", name);
  if (size.empty() || size.size() > 2) {
    refuse("has '{}' with the shape ({}), which is neither a vector nor a matrix", name,
           fmt::join(size, ", "));
  }
  if (!holds_numbers(dataset)) {
    refuse(
        "has '{}' in an unsupported type; use floats of up to 64 bits, integers, or complex numbers as a "
        "compound of r and i, or of real and imag",
        name);
  }
  const Handle type(H5Dget_type(dataset));
  if (has_floats_narrower_than<float>(type))
    refuse(
        "has '{}' in half precision, which has three digits at most; convert it to float32, and state "
        "--entry-error",
        name);
  Description description{
      .rank = std::ssize(size), .element = *element_of(dataset), .by_columns = by_columns};
  std::ranges::copy(size, description.size.begin());
  description.grain = grain_of(dataset, description, name);
  description.rounding = rounding_of(dataset, description);
  return description;
}

// The library gives no offset for chunks, or for what lies in another file.
Bytes flat_offset_of(hid_t dataset, hid_t memory_type) {
  const Handle type(H5Dget_type(dataset)), creation(H5Dget_create_plist(dataset));
  const bool is_plain = H5Tequal(type, H5T_NATIVE_FLOAT) > 0 ||
                        (H5Tget_class(type) != H5T_INTEGER && H5Tequal(type, memory_type) > 0);
  if (!is_plain || H5Pget_layout(creation) != H5D_CONTIGUOUS || H5Pget_external_count(creation) != 0)
    return 0;
  const haddr_t offset = H5Dget_offset(dataset);
  const double size =
      double(H5Sget_simple_extent_npoints(Handle(H5Dget_space(dataset)))) * double(H5Tget_size(type));
  return offset == HADDR_UNDEF || double(H5Dget_storage_size(dataset)) != size ? 0 : Bytes(offset);
}

void mark_for_matlab(hid_t dataset) {
  constexpr std::string_view kClass = "double";
  const Handle type(H5Tcopy(H5T_C_S1));
  checked(H5Tset_size(type, kClass.size()));
  const Handle attribute(
      H5Acreate2(dataset, "MATLAB_class", type, Handle(H5Screate(H5S_SCALAR)), H5P_DEFAULT, H5P_DEFAULT));
  checked(H5Awrite(attribute, type, kClass.data()));
}

}  // namespace

std::vector<Index> size_of(hid_t dataset) {
  const Handle space(H5Dget_space(dataset));
  std::vector<hsize_t> size(checked(H5Sget_simple_extent_ndims(space)));
  checked(H5Sget_simple_extent_dims(space, size.data(), nullptr));
  return {size.begin(), size.end()};
}

hobj_ref_t address_of(hid_t object) {
  hobj_ref_t address = 0;
  checked(H5Rcreate(&address, object, ".", H5R_OBJECT, -1));
  return address;
}

std::vector<hobj_ref_t> dimensions_of(hid_t dataset) {
  std::vector<hobj_ref_t> dimensions(size_of(dataset).size());
  if (has(dataset, kUsersOfScale) && !dimensions.empty()) dimensions[0] = address_of(dataset);
  if (!has(dataset, "DIMENSION_LIST")) return dimensions;
  const Handle list(H5Aopen(dataset, "DIMENSION_LIST", H5P_DEFAULT)), type(H5Tvlen_create(H5T_STD_REF_OBJ));
  std::vector<hvl_t> scales(dimensions.size());
  if (H5Sget_simple_extent_npoints(Handle(H5Aget_space(list))) != std::ssize(scales) ||
      H5Aread(list, type, scales.data()) < 0)
    return dimensions;
  for (std::size_t side = 0; side < scales.size(); ++side) {
    if (scales[side].len > 0) dimensions[side] = *static_cast<hobj_ref_t*>(scales[side].p);
    H5free_memory(scales[side].p);
  }
  return dimensions;
}

bool holds_text(hid_t dataset) {
  const Handle type(H5Dget_type(dataset));
  const H5T_class_t kind = H5Tget_class(type);
  const bool is_logical = H5Tget_size(type) == 1;
  return kind == H5T_STRING || kind == H5T_REFERENCE || H5Aexists(dataset, "MATLAB_object_decode") > 0 ||
         (H5Aexists(dataset, "MATLAB_int_decode") > 0 && !is_logical);
}

bool holds_containers(hid_t dataset) {
  const Handle type(H5Dget_type(dataset));
  const H5T_class_t kind = H5Tget_class(type);
  return kind == H5T_REFERENCE || kind == H5T_VLEN || kind == H5T_ARRAY ||
         (kind == H5T_COMPOUND && !complex_parts(type));
}

Dataset::Dataset(Handle dataset, const std::string& name, bool by_columns)
    : dataset_(std::move(dataset)),
      description_(describe(dataset_, name, by_columns)),
      memory_type_(memory_type_of(dataset_, description_.element)),
      conventions_(dataset_, name, memory_type_) {
  if (conventions_.are_none() && Conventions::quantization_error(dataset_) == 0)
    description_.flat_offset = flat_offset_of(dataset_, memory_type_);
}

void Dataset::check_is_written(const std::string& name) const {
  if (!has_undefined_entries(dataset_)) return;
  refuse(
      "has '{}' with entries that were never written; write them, or if they are zeros, create it with a "
      "fill value of 0",
      name);
}

Dataset Dataset::create(hid_t file, const std::string& name, const Description& description) {
  const bool for_matlab = description.by_columns != 0;
  const Handle type = description.element == Element::complex128 ? complex_type(for_matlab ? kMatlab : kH5py)
                                                                 : Handle(H5Tcopy(H5T_NATIVE_DOUBLE));
  const Handle space(H5Screate_simple(int(description.rank), sizes_of(description.size).data(), nullptr));
  const Handle links(H5Pcreate(H5P_LINK_CREATE));
  checked(H5Pset_create_intermediate_group(links, 1));
  Handle dataset(H5Dcreate2(file, name.c_str(), type, space, links, H5P_DEFAULT, H5P_DEFAULT));
  if (for_matlab) mark_for_matlab(dataset);
  return {std::move(dataset), name, for_matlab};
}

Bytes Dataset::size_of(const Selection& selection) const {
  return selection.count[0] * selection.count[1] * Bytes(H5Tget_size(memory_type_));
}

Dataset::Spaces Dataset::select(const Selection& selection) const {
  const Sizes first = sizes_of(selection.first), count = sizes_of(selection.count);
  Spaces spaces{Handle(H5Screate_simple(int(description_.rank), count.data(), nullptr)),
                Handle(H5Dget_space(dataset_))};
  checked(H5Sselect_hyperslab(spaces.in_file, H5S_SELECT_SET, first.data(), nullptr, count.data(), nullptr));
  return spaces;
}

void Dataset::read(const Selection& selection, void* out) const {
  const Spaces spaces = select(selection);
  checked(H5Dread(dataset_, memory_type_, spaces.in_memory, spaces.in_file, H5P_DEFAULT, out));
  conventions_.apply(description_.element, std::span(static_cast<char*>(out), size_of(selection)));
}

void Dataset::write(const Selection& selection, const void* elements) const {
  const Spaces spaces = select(selection);
  checked(H5Dwrite(dataset_, memory_type_, spaces.in_memory, spaces.in_file, H5P_DEFAULT, elements));
}

}  // namespace farsolve::hdf5
