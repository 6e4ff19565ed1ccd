#pragma once

#include <vector>

#include "hdf5/conventions.hpp"
#include "hdf5/library.hpp"
#include "hdf5/protocol.hpp"

namespace farsolve::hdf5 {

// On the coordinates along another dataset's side, such as a dimension of netCDF's.
inline constexpr char kUsersOfScale[] = "REFERENCE_LIST";

std::vector<Index> size_of(hid_t dataset);
hobj_ref_t address_of(hid_t object);
// For each side of a dataset, the address of the dimension that it lies along, or 0.
std::vector<hobj_ref_t> dimensions_of(hid_t dataset);
// Or references, or MATLAB's objects: what is no array of numbers. MATLAB stores text as integers.
bool holds_text(hid_t dataset);
// Each entry may be an array, whatever the shape: MATLAB's cells, records and the like.
bool holds_containers(hid_t dataset);

// A vector or matrix of numbers. Problems are thrown as by refuse().
class Dataset {
 public:
  // `name` is for messages.
  Dataset(Handle dataset, const std::string& name, bool by_columns);
  // With `by_columns`, as MATLAB wants it.
  static Dataset create(hid_t file, const std::string& name, const Description& description);

  // Refuses entries that were never written, unless the writer has said what they are.
  void check_is_written(const std::string& name) const;
  const Description& description() const { return description_; }
  Bytes size_of(const Selection& selection) const;
  void read(const Selection& selection, void* out) const;
  void write(const Selection& selection, const void* elements) const;

 private:
  struct Spaces {
    Handle in_memory, in_file;
  };
  Spaces select(const Selection& selection) const;

  Handle dataset_;
  Description description_;
  Handle memory_type_;
  Conventions conventions_;
};

}  // namespace farsolve::hdf5
