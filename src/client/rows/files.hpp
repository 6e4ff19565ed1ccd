#pragma once

#include <array>
#include <filesystem>
#include <functional>
#include <memory>
#include <span>
#include <string_view>

#include "core/error.hpp"
#include "core/units.hpp"

// Files that several threads may read or write at once. Every problem is a thrown Failure.
namespace farsolve::client {

inline std::string_view bytes_of(std::span<const double> numbers) {
  return {reinterpret_cast<const char*>(numbers.data()), numbers.size_bytes()};
}

// Returns how much there was before the end of the file, or -1 with errno set.
Bytes read_fully(int descriptor, Bytes offset, Bytes size, void* out);
bool write_fully(int descriptor, Bytes offset, std::string_view bytes);

// A file's bytes, wherever they are.
class ByteSource {
 public:
  ByteSource() = default;
  ByteSource(const ByteSource&) = delete;
  virtual ~ByteSource() = default;

  virtual std::string name() const = 0;
  virtual Bytes size() const = 0;
  virtual void read(Bytes offset, Bytes size, void* out) const = 0;
  // Those will be read soon.
  virtual void expect(Bytes /*offset*/, Bytes /*size*/) const {}
};

// The sentence completes "<the file> ...".
template <class... Args>
[[noreturn]] void refuse(const ByteSource& file, fmt::format_string<Args...> sentence, Args&&... args) {
  throw Failure({Code::invalid, file.name() + " " + fmt::format(sentence, std::forward<Args>(args)...)});
}

// For a result whose error is such a sentence.
template <class T>
T value_for(const ByteSource& file, Result<T> result) {
  if (!result) refuse(file, "{}", result.error().message);
  return std::move(result).value();
}

// Which file it is, and when it was last written. All zeros if there is none.
using FileStamp = std::array<std::int64_t, 7>;
FileStamp stamp_of(int descriptor);
[[noreturn]] void refuse_as_changed(const std::string& name);

class InputFile final : public ByteSource {
 public:
  explicit InputFile(std::filesystem::path path);
  ~InputFile() override;

  std::string name() const override { return path_.string(); }
  Bytes size() const override { return size_; }
  void read(Bytes offset, Bytes size, void* out) const override;
  void expect(Bytes offset, Bytes size) const override;

  int descriptor() const { return descriptor_; }
  // Whether it has been written since it was opened, or its name now means another file.
  bool has_changed() const;
  // Whether has_changed() will show every write from now on. That is so on a local disk if nobody has the
  // file open for writing, or mapped, and its latest write is some ticks of the clock ago. In doubt it says
  // no.
  bool times_tell_all() const;
  // Where the file system can, the next write through an existing mapping will show in has_changed() too.
  void make_mapped_writes_show() const;

 private:
  bool has_no_writer() const;
  Seconds until_times_move() const;

  std::filesystem::path path_;
  int descriptor_;
  Bytes size_ = 0;
  bool passes_through_ = false;  // it is too large for the page cache
  FileStamp stamp_ = {};
};

// Appears under its name, whole, only on publish(). A symbolic link is followed.
class OutputFile {
 public:
  // Fails if the file that has the name holds something that must not be lost.
  using CheckReplaceable = std::function<void(const InputFile& present)>;

  // The check is made now, and again on publish().
  OutputFile(std::filesystem::path path, CheckReplaceable check_replaceable);
  OutputFile(const OutputFile&) = delete;
  ~OutputFile();

  std::string name() const { return path_.string(); }
  void check_again() const { open_replaceable(kMostLooks); }
  void write(Bytes offset, std::string_view bytes) const;
  // Where another program can write it meanwhile.
  std::filesystem::path named_draft();
  void publish();

  // For a process that may end without unwinding: what it would leave, and when it is too late to give up.
  const std::filesystem::path& draft() const { return draft_; }
  void call_before_naming(std::function<void()> call) { before_naming_ = std::move(call); }

 private:
  static constexpr int kMostLooks = 20;

  void check(bool succeeded) const;
  std::unique_ptr<InputFile> open_replaceable(int looks_left) const;
  bool take_name();

  const std::filesystem::path path_;
  const CheckReplaceable check_replaceable_;
  std::filesystem::path target_;  // where the links lead
  std::filesystem::path draft_;
  std::function<void()> before_naming_;
  int descriptor_ = -1;
  bool draft_has_name_ = false;
};

}  // namespace farsolve::client
