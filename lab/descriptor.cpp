#include "lab/descriptor.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cstring>

#include "core/error.hpp"

namespace farsolve::lab {

int checked(long result, std::string_view what) {
  if (result < 0) throw Failure(error(Code::failed, "cannot {}: {}", what, std::strerror(errno)));
  return static_cast<int>(result);
}

Descriptor::~Descriptor() {
  if (number_ >= 0) close(number_);
}

std::filesystem::path Descriptor::path() const { return fmt::format("/proc/{}/fd/{}", getpid(), number_); }

std::string Descriptor::read_to_end() const {
  std::string text;
  std::array<char, 4096> chunk;
  while (const int size = checked(read(number_, chunk.data(), chunk.size()), "read")) {
    text.append(chunk.data(), size);
  }
  return text;
}

Descriptor open_file(const std::filesystem::path& file, int flags) {
  const std::string what = "open " + file.string();
  return Descriptor(checked(open(file.c_str(), flags | O_CLOEXEC, 0644), what));
}

std::string read_file(const std::filesystem::path& file) { return open_file(file, O_RDONLY).read_to_end(); }

void write_file(const std::filesystem::path& file, std::string_view text) {
  const Descriptor output = open_file(file, O_WRONLY | O_CREAT | O_TRUNC);
  const std::string what = "write " + file.string();
  while (!text.empty()) text.remove_prefix(checked(write(output.get(), text.data(), text.size()), what));
}

}  // namespace farsolve::lab
