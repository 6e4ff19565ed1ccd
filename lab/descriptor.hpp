#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <utility>

// The lab drives the operating system, where nearly any call can fail and none can be carried on from. So
// its functions throw Failure, which each command captures once.
namespace farsolve::lab {

// Returns the result of a system call, or throws "cannot <what>" with errno's reason.
int checked(long result, std::string_view what);

class Descriptor {
 public:
  explicit Descriptor(int number = -1) : number_(number) {}
  Descriptor(Descriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  Descriptor& operator=(Descriptor other) noexcept { return std::swap(number_, other.number_), *this; }
  ~Descriptor();

  int get() const { return number_; }
  // The name by which other processes can open it.
  std::filesystem::path path() const;
  std::string read_to_end() const;

 private:
  int number_;
};

Descriptor open_file(const std::filesystem::path& file, int flags);
std::string read_file(const std::filesystem::path& file);
void write_file(const std::filesystem::path& file, std::string_view text);

}  // namespace farsolve::lab
