#pragma once

#include <filesystem>
#include <span>
#include <string_view>

#include "core/error.hpp"
#include "core/units.hpp"

// Files that several threads may read or write at once. Every problem is a thrown Failure.
namespace farsolve::client {

inline std::string_view bytes_of(std::span<const double> numbers) {
  return {reinterpret_cast<const char*>(numbers.data()), numbers.size_bytes()};
}

class InputFile {
 public:
  explicit InputFile(std::filesystem::path path);
  InputFile(const InputFile&) = delete;
  ~InputFile();

  std::string name() const { return path_.string(); }
  Bytes size() const { return size_; }
  void read(Bytes offset, Bytes size, void* out) const;

 private:
  std::filesystem::path path_;
  int descriptor_;
  Bytes size_ = 0;
};

// Appears under its name, whole, only on publish().
class OutputFile {
 public:
  explicit OutputFile(std::filesystem::path path);
  OutputFile(const OutputFile&) = delete;
  ~OutputFile();

  void write(Bytes offset, std::string_view bytes) const;
  void publish();

 private:
  void check(bool succeeded) const;

  std::filesystem::path path_;
  std::filesystem::path draft_;
  int descriptor_ = -1;
  bool draft_has_name_ = false;
};

}  // namespace farsolve::client
