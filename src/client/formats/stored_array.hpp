#pragma once

#include <memory>
#include <span>
#include <string>

#include "client/rows/windows.hpp"

namespace farsolve::client {

struct ArrayLayout {
  std::string name;  // for messages
  Index rows = 1, cols = 1;
  bool is_vector = false;
  Dtype dtype = pb::FLOAT64;
  bool by_columns = false;
  // Windows that are made of whole grains cost no more than their share of the file.
  Index grain_rows = 1, grain_cols = 1;
  double rounding = 0;             // see RowSource
  bool has_cheap_columns = false;  // if it lies by columns: any one costs no more than its share
  bool is_flat = false;            // so does any run within a row, or within a column if it lies by columns
};

// So many rows make the reads from each column long enough.
inline constexpr Index kColumnGrain = 128;

// A vector or matrix as some format stores it.
class StoredArray {
 public:
  explicit StoredArray(ArrayLayout how) : layout(std::move(how)) {}
  virtual ~StoredArray() = default;

  // Fills `out` with the window, column after column if the layout says so and else row after row, or throws
  // a Failure. Any number of threads may call it at once.
  virtual void read(const Window& window, std::span<double> out) const = 0;
  // That window will be read soon.
  virtual void expect(const Window&) const {}

  const ArrayLayout layout;
};

// Going through its rows in order reads each grain once, in bounded memory, whatever the layout.
std::unique_ptr<RowSource> rows_of(std::unique_ptr<StoredArray> array);

}  // namespace farsolve::client
