#pragma once

#include <cstring>
#include <string>
#include <string_view>

#include "core/error.hpp"
#include "core/units.hpp"

// Writing whole bytes, and reading those that anybody may have written.
namespace farsolve::codec {

// Throws Failure, with corrupt.
inline void expect(bool holds, const char* claim) {
  if (!holds) [[unlikely]]
    throw Failure(error(Code::corrupt, "coded bytes are malformed: it should hold that {}", claim));
}

template <class T>
void append(std::string& to, T value) {
  to.append(reinterpret_cast<const char*>(&value), sizeof value);
}

// A field is a 32-bit length and so many bytes.
inline void append_field(std::string& to, std::string_view bytes) {
  append(to, std::uint32_t(bytes.size()));
  to.append(bytes);
}

class ByteReader {
 public:
  explicit ByteReader(std::string_view bytes) : rest_(bytes) {}

  std::string_view take(Bytes count) {
    expect(count <= std::ssize(rest_), "it is not cut short");
    const std::string_view taken = rest_.substr(0, count);
    rest_.remove_prefix(count);
    return taken;
  }
  template <class T>
  T read() {
    T value;
    std::memcpy(&value, take(sizeof value).data(), sizeof value);
    return value;
  }
  std::string_view field() { return take(read<std::uint32_t>()); }
  std::string_view rest() const { return rest_; }
  void expect_end() const { expect(rest_.empty(), "no bytes are left over"); }

 private:
  std::string_view rest_;
};

}  // namespace farsolve::codec
