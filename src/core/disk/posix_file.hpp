#pragma once

#include <filesystem>
#include <vector>

#include "core/buffer.hpp"
#include "core/disk/mapped_stretch.hpp"
#include "core/error.hpp"

namespace farsolve {

// Throws the Failure that stands for "could not <action> <path>: <errno's text>".
[[noreturn]] void throw_file_error(int number, std::string_view action, const std::filesystem::path& path);

// An open file or folder. Its calls block, and throw Failure.
class PosixFile {
 public:
  PosixFile(std::filesystem::path path, int flags);
  PosixFile(const PosixFile&) = delete;
  ~PosixFile();

  Bytes size() const;
  Buffer read(Bytes offset, Bytes size) const;
  void read_into(Bytes offset, const Buffer& bytes) const;
  // Past the page cache where the file system allows it. Starts on a page.
  Buffer read_pages(Bytes offset, Bytes size);
  MappedStretch map_to_read(Bytes offset, Bytes size) const;
  void read_ahead(Bytes offset, Bytes size) const;  // a hint
  void write(Bytes offset, const std::vector<Buffer>& pieces);
  // Past the page cache where the file system allows it. Starts on a page, and pads with zeros to one.
  void write_pages(Bytes offset, const std::vector<Buffer>& pieces);
  void sync_data();
  void sync_entries();  // of a folder
  // Reserves `size` bytes of disk, so that no store to the mapping can fault for lack of room.
  Buffer map(Bytes size);

 private:
  Failure too_short() const;
  void check_holds(Bytes offset, Bytes size) const;
  void write_all(Bytes offset, std::string_view bytes);
  void set_direct(bool direct);

  const std::filesystem::path path_;
  const int descriptor_;
  bool direct_ = false;
};

}  // namespace farsolve
