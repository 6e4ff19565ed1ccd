#pragma once

#include <filesystem>
#include <memory>
#include <vector>

#include "client/files.hpp"
#include "client/row_source.hpp"

namespace farsolve::client {

// A vector or matrix in either order and either endianness, of float64, float32, their complex
// kinds, or integers. Reading an integer that float64 cannot hold exactly fails.
Result<std::unique_ptr<RowSource>> open_npy(const std::filesystem::path& path);

// Writes in C order, from any number of threads. The file appears on publish().
class NpyWriter {
 public:
  explicit NpyWriter(std::filesystem::path path) : file_(std::move(path)) {}

  void set_shape(const std::vector<Index>& shape, Dtype dtype = pb::FLOAT64);
  // `offset` counts from the first number.
  void write(Bytes offset, std::string_view numbers) const { file_.write(data_offset_ + offset, numbers); }
  void publish() { file_.publish(); }

 private:
  OutputFile file_;
  Bytes data_offset_ = 0;
};

}  // namespace farsolve::client
