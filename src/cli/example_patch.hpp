#pragma once

#include <filesystem>

#include "client/rows/row_source.hpp"

namespace farsolve::cli {

// In the header of each array that `example` writes. It replaces no file without one, but throws Failure.
inline constexpr char kExampleNote[] = "farsolve example";
void check_is_an_example(const std::filesystem::path& file);

// Writes I.npy, R.npy, J.npy and C.npy, of a patch that reverses the signs of so many rows and columns in the
// middle of A. Throws Failure.
void write_example_patch(const client::RowSource& a, Index rows, Index cols,
                         const std::filesystem::path& folder);

}  // namespace farsolve::cli
