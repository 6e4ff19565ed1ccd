#include "client/formats/npy_header.hpp"

#include <charconv>
#include <cstring>
#include <optional>

namespace farsolve::client {
namespace {

// Reads the Python dictionary literal that is the header's text.
class Scanner {
 public:
  explicit Scanner(std::string_view text) : rest_(text) {}

  bool accept(std::string_view token) {
    skip_spaces();
    if (!rest_.starts_with(token)) return false;
    rest_.remove_prefix(token.size());
    return true;
  }
  void expect(std::string_view token) {
    if (!accept(token)) reject();
  }
  std::string quoted() {
    const char quote = accept("\"") ? '"' : (expect("'"), '\'');
    const auto end = rest_.find(quote);
    if (end == rest_.npos) reject();
    const std::string text(rest_.substr(0, end));
    rest_.remove_prefix(end + 1);
    return text;
  }
  bool boolean() { return accept("True") || (expect("False"), false); }
  std::vector<Index> sizes() {
    std::vector<Index> result;
    for (expect("("); !accept(")"); accept(",")) {
      Index size = 0;
      const auto [end, problem] = std::from_chars(rest_.begin(), rest_.end(), size);
      if (problem != std::errc() || size < 0) reject();
      rest_.remove_prefix(end - rest_.begin());
      accept("L");  // Python 2 wrote long integers so
      result.push_back(size);
    }
    return result;
  }
  std::string comment() {
    if (!accept("# ")) return {};
    return std::string(rest_.substr(0, rest_.find_last_not_of(" \n") + 1));
  }
  [[noreturn]] static void reject() { throw Failure(error(Code::invalid, "has a malformed .npy header")); }

 private:
  void skip_spaces() { rest_.remove_prefix(std::min(rest_.find_first_not_of(" \t\n"), rest_.size())); }

  std::string_view rest_;
};

NpyHeader parse_dictionary(std::string_view text) {
  std::optional<std::string> dtype;
  std::optional<bool> fortran_order;
  std::optional<std::vector<Index>> shape;
  Scanner scanner(text);
  for (scanner.expect("{"); !scanner.accept("}"); scanner.accept(",")) {
    const std::string key = scanner.quoted();
    scanner.expect(":");
    if (key == "descr") {
      if (scanner.accept("["))
        throw Failure(error(Code::invalid, "has a structured dtype; save it as float64"));
      dtype = scanner.quoted();
    } else if (key == "fortran_order") {
      fortran_order = scanner.boolean();
    } else if (key == "shape") {
      shape = scanner.sizes();
    } else {
      Scanner::reject();
    }
  }
  if (!dtype || !fortran_order || !shape) Scanner::reject();
  return {*dtype, *fortran_order, *shape, 0, scanner.comment()};
}

Error truncated() { return error(Code::invalid, "is truncated inside its header"); }

// The text follows its length, which takes two bytes in version 1 and four later.
Bytes text_offset(std::string_view start) { return start[6] == 1 ? 10 : 12; }

}  // namespace

Result<Bytes> npy_data_offset(std::string_view start) {
  if (!start.starts_with(kNpyMagic))
    return error(Code::invalid, "is not a .npy file; write it with numpy.save");
  if (std::ssize(start) < kShortestNpyStart) return truncated();
  const int version = start[6];
  if (version < 1 || version > 3) return error(Code::invalid, "has the unknown .npy version {}", version);
  Bytes length = 0;
  std::memcpy(&length, start.data() + 8, text_offset(start) - 8);
  const Bytes data_offset = text_offset(start) + length;
  if (data_offset > kMaxNpyHeaderBytes) return error(Code::invalid, "has a header of {} bytes", length);
  return data_offset;
}

Result<NpyHeader> parse_npy_header(std::string_view start) {
  return capture([&] {
    const Bytes data_offset = npy_data_offset(start).value();
    if (data_offset > std::ssize(start)) throw Failure(truncated());
    NpyHeader header = parse_dictionary(start.substr(0, data_offset).substr(text_offset(start)));
    header.data_offset = data_offset;
    return header;
  });
}

std::string npy_header_for(const std::vector<Index>& shape, Dtype dtype, std::string_view note) {
  constexpr Bytes kTextOffset = 10, kAlignment = 128;  // of the numbers
  auto text = fmt::format("{{'descr': '{}', 'fortran_order': False, 'shape': ({}{}), }}",
                          dtype == pb::COMPLEX128 ? "<c16" : "<f8", fmt::join(shape, ", "),
                          shape.size() == 1 ? "," : "");
  if (!note.empty()) text += fmt::format(" # {}", note);
  const Bytes length = ceil_div(kTextOffset + std::ssize(text) + 1, kAlignment) * kAlignment - kTextOffset;
  const std::string version_and_length{1, 0, char(length % 256), char(length / 256)};
  return fmt::format("{}{}{:<{}}\n", kNpyMagic, version_and_length, text, length - 1);
}

}  // namespace farsolve::client
