#include "hdf5/conventions.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <regex>

#include "hdf5/dataset.hpp"

namespace farsolve::hdf5 {
namespace {

bool is_netcdf(hid_t dataset) {
  return H5Aexists_by_name(dataset, "/", "_NCProperties", H5P_DEFAULT) > 0 || has(dataset, "_Netcdf4Dimid") ||
         has(dataset, "_Netcdf4Coordinates");
}

// None if there is no such attribute. `count` is how many it must have, if that is known.
std::vector<double> numbers_in(hid_t dataset, const std::string& name, const char* key, hssize_t count = 0) {
  if (!has(dataset, key)) return {};
  const Handle attribute(H5Aopen(dataset, key, H5P_DEFAULT));
  std::vector<double> numbers(checked(H5Sget_simple_extent_npoints(Handle(H5Aget_space(attribute)))));
  if ((count > 0 && std::ssize(numbers) != count) ||
      H5Aread(attribute, H5T_NATIVE_DOUBLE, numbers.data()) < 0)
    refuse("has '{}' with a {} that is not understood; save the plain numbers without it", name, key);
  return numbers;
}

// The two parts of each. A real mark may stand for an entry with no imaginary part, or for both parts.
std::vector<double> complex_marks_in(hid_t dataset, const std::string& name, const char* key,
                                     hid_t pair_type) {
  if (!has(dataset, key)) return {};
  const Handle attribute(H5Aopen(dataset, key, H5P_DEFAULT));
  std::vector<double> parts(2 * checked(H5Sget_simple_extent_npoints(Handle(H5Aget_space(attribute)))));
  if (H5Aread(attribute, pair_type, parts.data()) >= 0) return parts;
  parts.clear();
  for (const double mark : numbers_in(dataset, name, key)) parts.insert(parts.end(), {mark, 0, mark, mark});
  return parts;
}

bool says_no(hid_t attribute, hid_t text_type) {
  if (H5Sget_simple_extent_npoints(Handle(H5Aget_space(attribute))) != 1) return false;
  std::string text(H5Tget_size(text_type), '\0');
  if (char* held = nullptr; H5Tis_variable_str(text_type) > 0) {
    checked(H5Aread(attribute, text_type, &held));
    text = held ? held : "";
    H5free_memory(held);
  } else {
    checked(H5Aread(attribute, text_type, text.data()));
  }
  return std::regex_match(text.substr(0, 16).c_str(), std::regex("(0|no?|f|false)? *", std::regex::icase));
}

// As PETSc and TRIQS mark them, or by the name of a dimension, as in netCDF.
bool has_a_side_for_complex_parts(hid_t dataset, const std::string& name) {
  const std::vector<Index> size = size_of(dataset);
  for (const char* key : {"complex", "__complex__", "is_complex", "Complex"}) {
    if (!has(dataset, key)) continue;
    const Handle attribute(H5Aopen(dataset, key, H5P_DEFAULT)), type(H5Aget_type(attribute));
    if (H5Tget_class(type) == H5T_STRING ? std::ranges::count(size, 2) > 0 && !says_no(attribute, type)
                                         : numbers_in(dataset, name, key, 1)[0] != 0)
      return true;
  }
  const std::vector<hobj_ref_t> dimensions = dimensions_of(dataset);
  for (std::size_t side = 0; side < size.size(); ++side) {
    if (size[side] != 2 || dimensions[side] == 0) continue;
    std::array<char, 256> path{};
    H5Rget_name(dataset, H5R_OBJECT, &dimensions[side], path.data(), path.size());
    if (std::regex_search(path.data(),
                          std::regex("/(ri|re(al)?_?im(ag)?|cm?plx|[^/]*complex[^/]*)$", std::regex::icase)))
      return true;
  }
  return false;
}

constexpr double kDefaultFillOfFloats = 0x1.ep122;

// What netCDF stores for a missing entry without _FillValue, prefilled or not. Bytes have no such value.
std::optional<double> default_fill_of(hid_t type) {
  if (H5Tget_class(type) == H5T_FLOAT) return kDefaultFillOfFloats;
  const int bits = 8 * int(H5Tget_size(type));
  if (bits == 8) return std::nullopt;
  return H5Tget_sign(type) == H5T_SGN_NONE ? std::ldexp(1., bits) - 1 : 1 - std::ldexp(1., bits - 1);
}

double as_float(double number) {
  return std::abs(number) <= std::numeric_limits<float>::max() ? float(number) : number;
}

template <class Number>
std::span<Number> as(std::span<char> elements) {
  return {reinterpret_cast<Number*>(elements.data()), elements.size() / sizeof(Number)};
}

}  // namespace

bool Conventions::is_packed(hid_t dataset) {
  return has(dataset, "scale_factor") || has(dataset, "add_offset");
}

Conventions::Conventions(hid_t dataset, std::string name, hid_t memory_type)
    : name_(std::move(name)), is_packed_(is_packed(dataset)) {
  const bool is_complex = H5Tget_class(Handle(H5Dget_type(dataset))) == H5T_COMPOUND;
  if (has(dataset, "_Unsigned"))
    refuse("has '{}' with the attribute _Unsigned; save the plain numbers without it", name_);
  if (is_packed_ && (is_complex || !is_netcdf(dataset))) {
    refuse(
        "has '{}' with a scale_factor or add_offset, whose meaning only netCDF defines, and for real "
        "numbers; save the plain numbers without it",
        name_);
  }
  if (is_complex) {
    for (const char* key : {"missing_value", "_FillValue"}) {
      const std::vector<double> parts = complex_marks_in(dataset, name_, key, memory_type);
      for (std::size_t k = 0; k < parts.size(); k += 2) missing_pairs_.emplace_back(parts[k], parts[k + 1]);
    }
    return;
  }
  if (has_a_side_for_complex_parts(dataset, name_)) {
    refuse(
        "has '{}' with the parts of complex numbers side by side; save them as a compound of r and i, as "
        "h5py does",
        name_);
  }
  const auto numbers = [&](const char* key, hssize_t count) {
    return numbers_in(dataset, name_, key, count);
  };
  for (const double scale : numbers("scale_factor", 1)) scale_ = scale;
  for (const double offset : numbers("add_offset", 1)) offset_ = offset;
  for (const double least : numbers("valid_min", 1)) least_ = least;
  for (const double most : numbers("valid_max", 1)) most_ = most;
  if (const auto range = numbers("valid_range", 2); !range.empty()) least_ = range[0], most_ = range[1];
  missing_ = numbers("missing_value", 0);
  for (const double fill : numbers("_FillValue", 1)) missing_.push_back(fill);

  double fill = 0;
  if (H5Pget_fill_value(Handle(H5Dget_create_plist(dataset)), H5T_NATIVE_DOUBLE, &fill) >= 0 &&
      (fill == kDefaultFillOfFloats || (fill != 0 && is_netcdf(dataset))))
    missing_.push_back(fill);
  const Handle type(H5Dget_type(dataset));
  if (const auto usual = default_fill_of(type); usual && is_netcdf(dataset) && !has(dataset, "_FillValue"))
    missing_.push_back(*usual);

  // An attribute may have more digits than the entries can.
  if (H5Tget_class(type) != H5T_FLOAT || H5Tget_size(type) != sizeof(float)) return;
  for (double& mark : missing_) mark = as_float(mark);
  least_ = as_float(least_), most_ = as_float(most_);
}

double Conventions::quantization_error(hid_t dataset) {
  for (const double bits : numbers_in(dataset, "a dataset", "_QuantizeBitRoundNumberOfSignificantBits", 1))
    return std::exp2(-bits);
  for (const char* key :
       {"_QuantizeBitGroomNumberOfSignificantDigits", "_QuantizeGranularBitRoundNumberOfSignificantDigits"}) {
    for (const double digits : numbers_in(dataset, "a dataset", key, 1)) return 5 * std::pow(10., -digits);
  }
  return 0;
}

bool Conventions::has_limits() const {
  return !missing_pairs_.empty() || !missing_.empty() || !std::isinf(least_) || !std::isinf(most_);
}

template <class Number>
void Conventions::check(std::span<char> elements) const {
  if (!has_limits()) return;
  for (const Number stored : as<Number>(elements)) {
    const double number = double(stored);
    if (number < least_ || number > most_ || std::ranges::count(missing_, number) > 0) {
      refuse(
          "has '{}' with entries that are missing or were never written: its fill value, missing_value or "
          "valid range says so of {}",
          name_, stored);
    }
  }
}

void Conventions::check_pairs(std::span<char> elements) const {
  for (const std::complex<double> entry : as<std::complex<double>>(elements)) {
    for (const std::complex<double> mark : missing_pairs_) {
      if (entry == mark || entry == std::complex(as_float(mark.real()), as_float(mark.imag())))
        refuse("has '{}' with entries that its fill value or missing_value marks as missing", name_);
    }
  }
}

void Conventions::apply(Element element, std::span<char> elements) const {
  element == Element::int64    ? check<std::int64_t>(elements)
  : element == Element::uint64 ? check<std::uint64_t>(elements)
                               : check<double>(elements);
  if (!missing_pairs_.empty()) check_pairs(elements);
  if (!is_packed_) return;
  require(element == Element::float64, "packed numbers are read as float64");
  for (double& number : as<double>(elements)) number = number * scale_ + offset_;
}

}  // namespace farsolve::hdf5
