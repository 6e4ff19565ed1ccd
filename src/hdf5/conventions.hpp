#pragma once

#include <complex>
#include <limits>
#include <span>
#include <vector>

#include "hdf5/library.hpp"
#include "hdf5/protocol.hpp"

namespace farsolve::hdf5 {

// What netCDF's attributes say of a dataset's stored numbers: which stand for no value, and how the others
// are unpacked. Problems are thrown as by refuse().
class Conventions {
 public:
  // `name` is for messages.
  Conventions(hid_t dataset, std::string name, hid_t memory_type);

  static bool is_packed(hid_t dataset);
  // The relative one that netCDF's `significant_digits` has left, or 0.
  static double quantization_error(hid_t dataset);
  // Whether apply() does nothing.
  bool are_none() const { return !is_packed_ && !has_limits(); }
  // Turns what was read into what is meant, or refuses an entry that is missing.
  void apply(Element element, std::span<char> elements) const;

 private:
  bool has_limits() const;
  template <class Number>
  void check(std::span<char> elements) const;
  void check_pairs(std::span<char> elements) const;

  std::string name_;
  std::vector<std::complex<double>> missing_pairs_;
  std::vector<double> missing_;
  double least_ = -std::numeric_limits<double>::infinity(), most_ = -least_;
  bool is_packed_;
  double scale_ = 1, offset_ = 0;
};

}  // namespace farsolve::hdf5
