#pragma once

#include <string>
#include <vector>

#include "client/formats/text.hpp"

namespace farsolve::client {

// The records of a table, by RFC 4180: each is a line, or several if a cell has line breaks inside its
// quotes. A comment is always one line. Every problem is a thrown Failure.
class Records {
 public:
  static constexpr std::size_t kLongest = 16 * kMiB;

  // Begins after `skip` lines, whatever they hold.
  Records(const ByteSource& file, char delimiter, Index skip);

  // False at the end of the file.
  bool next();

  std::string_view text() const { return record_; }
  const std::vector<std::string_view>& cells() const { return cells_; }
  Index line() const { return line_; }  // on which it begins
  bool is_ended() const { return is_ended_; }
  bool is_comment() const { return is_comment_; }
  bool is_blank() const { return record_.find_first_not_of(" \t,;\"") == record_.npos; }
  bool next_begins_empty() { return text_.at_end() || text_.peek() == delimiter_; }

 private:
  void append_line();

  const ByteSource& file_;
  Text text_;
  char delimiter_;
  std::string record_;
  std::vector<std::string_view> cells_;
  Index line_ = 0;
  bool is_ended_ = false, is_comment_ = false;
};

}  // namespace farsolve::client
