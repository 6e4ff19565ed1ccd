#pragma once

#include <iconv.h>

#include <optional>
#include <string>

#include "client/rows/files.hpp"

// What the formats of text share. Every problem is a thrown Failure.
namespace farsolve::client {

// A file's characters, with '\n' for any ending of a line. UTF-16 is known by its byte order mark, and
// becomes UTF-8.
class Text {
 public:
  explicit Text(const ByteSource& file, Bytes offset = 0);

  bool at_end() { return at_ == text_.size() && !refill(); }
  // Unless at_end().
  char peek() const { return text_[at_]; }
  char take() { return line_ += peek() == '\n', text_[at_++]; }
  // Of the next character, from 1.
  Index line() const { return line_; }

 private:
  bool refill();
  void decode();

  const ByteSource& file_;
  Bytes offset_;
  std::unique_ptr<void, int (*)(iconv_t)> from_utf16_{nullptr, ::iconv_close};
  std::string text_;
  std::size_t at_ = 0;
  Index line_ = 1;
  bool after_return_ = false;
};

// How the text from `offset` on begins, unless that has bytes which no text has.
std::optional<std::string> start_of_text(const ByteSource& file, Bytes offset = 0);

// Also with Fortran's exponents, as in 1.5D+03 and 1.5-100. What is too small for float64 is zero.
std::optional<double> parse_real(std::string_view word);

}  // namespace farsolve::client
