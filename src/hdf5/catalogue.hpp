#pragma once

#include <optional>
#include <vector>

#include "hdf5/dataset.hpp"
#include "hdf5/library.hpp"

// Finding a dataset in a file, without ever following it to another file.
namespace farsolve::hdf5 {

// The paths of everything but groups. Sparse matrices count as one thing.
std::vector<std::string> contents_of(hid_t file);

// Names something that the file holds besides that dataset and the groups above it, if only an attribute.
std::optional<std::string> anything_but(hid_t file, const std::string& path);

// The only dataset that can be what is sought: see choice.hpp.
std::string only_candidate(hid_t file, std::string_view sought);

// The only dataset that can be rows of A. Without `by_columns`, each lies as its writer means it.
std::string only_rows(hid_t file, Index columns, std::optional<bool> by_columns);

// Refuses with what the file holds instead, if it has nothing of that name.
std::string existing(hid_t file, const std::string& path);

Handle open_dataset(hid_t file, const std::string& path);

// Whether the program that wrote it means the transpose of what is stored.
bool lies_by_columns(hid_t file, const std::string& path);

// Refuses what Octave only stores as integers: text, and the size of a cell or of an empty matrix.
void check_octaves_numbers(hid_t file, const std::string& path);

void check_fills_its_dimensions(hid_t file, const std::string& path);

}  // namespace farsolve::hdf5
