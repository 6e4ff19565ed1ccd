#include <zip.h>

#include "hdf5/archive.hpp"
#include "hdf5/library.hpp"

namespace farsolve::hdf5 {
namespace {

class Npz final : public Archive {
 public:
  explicit Npz(const std::string& path) : zip_(zip_open(path.c_str(), ZIP_RDONLY, nullptr), zip_discard) {
    if (!zip_) refuse("is a zip archive that is truncated or damaged");
  }

  Index count() const override { return zip_get_num_entries(zip_.get(), 0); }

  Member describe(Index index) const override {
    zip_stat_t entry;
    if (zip_stat_index(zip_.get(), index, 0, &entry) != 0) fail(zip_strerror(zip_.get()));
    std::string_view name = entry.name;
    if (name.ends_with(".npy")) name.remove_suffix(4);
    Member member{.size = Bytes(entry.size)};
    name.copy(member.name.data(), member.name.size());
    const auto file = open_entry(index);
    if (zip_fread(file.get(), member.start.data(), member.start.size()) < 0)
      fail(zip_file_strerror(file.get()));
    return member;
  }

  Reader open(Index index) const override {
    return [left = describe(index).size, file = open_entry(index)](std::span<char> out) mutable {
      char beyond;  // only a read past the end has the checksum compared
      if (zip_fread(file.get(), out.data(), out.size()) != std::ssize(out) ||
          ((left -= std::ssize(out)) == 0 && zip_fread(file.get(), &beyond, 1) != 0))
        fail(zip_file_strerror(file.get()));
    };
  }

 private:
  [[noreturn]] static void fail(const char* cause) {
    refuse("cannot be unzipped, and may be damaged: {}", cause);
  }

  std::shared_ptr<zip_file_t> open_entry(Index index) const {
    zip_file_t* const file = zip_fopen_index(zip_.get(), index, 0);
    if (!file) fail(zip_strerror(zip_.get()));
    return {file, zip_fclose};
  }

  const std::unique_ptr<zip_t, void (*)(zip_t*)> zip_;
};

}  // namespace

std::unique_ptr<Archive> open_npz(const std::string& path) { return std::make_unique<Npz>(path); }

std::pair<Bytes, Archive::Reader> pack_npz(const std::string& path, const std::string& name) {
  const auto check = [](bool succeeded) {
    if (!succeeded) refuse("cannot be zipped, probably for want of memory");
  };
  const std::shared_ptr<zip_source_t> memory(zip_source_buffer_create(nullptr, 0, 0, nullptr),
                                             zip_source_free);
  check(memory != nullptr);
  zip_source_keep(memory.get());  // the archive gives it up as it is closed
  zip_t* const zip = zip_open_from_source(memory.get(), ZIP_TRUNCATE, nullptr);
  check(zip && zip_file_add(zip, (name + ".npy").c_str(), zip_source_file(zip, path.c_str(), 0, 0), 0) == 0);
  check(zip_set_file_compression(zip, 0, ZIP_CM_STORE, 0) == 0 && zip_close(zip) == 0);
  zip_stat_t whole;
  check(zip_source_stat(memory.get(), &whole) == 0 && zip_source_open(memory.get()) == 0);
  return {whole.size, [=](std::span<char> out) {
            check(zip_source_read(memory.get(), out.data(), out.size()) == std::ssize(out));
          }};
}

}  // namespace farsolve::hdf5
