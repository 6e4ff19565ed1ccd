#include "client/formats/records.hpp"

#include "client/formats/cells.hpp"
#include "client/formats/table_doubts.hpp"

namespace farsolve::client {

Records::Records(const ByteSource& file, char delimiter, Index skip)
    : file_(file), text_(file), delimiter_(delimiter) {
  while (!text_.at_end() && text_.line() <= skip) text_.take();
}

bool Records::next() {
  constexpr Index kMostLines = 256;  // a spreadsheet's cell has fewer
  if (text_.at_end()) return false;
  record_.clear(), line_ = text_.line();
  append_line();
  const std::size_t start = record_.find_first_not_of(" \t");
  is_comment_ = start != record_.npos && std::string_view("#%!").find(record_[start]) != record_.npos &&
                !begins_with_missing_value(record_);
  for (Quotes quotes;
       (quotes = split_into_cells(record_, delimiter_, cells_)) != Quotes::closed && !is_comment_;) {
    // Two ditto marks would otherwise hide the line between them in one cell.
    const std::size_t last = record_.rfind('"');
    const bool is_ditto = record_.find('\n') == record_.npos && last + 1 < record_.size() &&
                          record_[last + 1] == delimiter_ && (last == 0 || record_[last - 1] == delimiter_);
    if (quotes == Quotes::stray || is_ditto || text_.at_end() || text_.line() - line_ >= kMostLines)
      refuse(file_, "has a quote on line {} that is not closed at the end of its cell; close or remove it",
             line_);
    record_ += '\n';
    append_line();
  }
  return true;
}

void Records::append_line() {
  for (; !text_.at_end() && text_.peek() != '\n'; record_ += text_.take()) {
    if (record_.size() >= kLongest) refuse(file_, "has more than 16 MiB on line {}", line_);
  }
  if ((is_ended_ = !text_.at_end())) text_.take();
}

}  // namespace farsolve::client
