#include "cli/share.hpp"

#include <sstream>

namespace farsolve::cli {

Result<Share> Share::parse(const std::string& text) {
  Share share;
  if (text.empty()) return share;
  std::istringstream in(text);
  char slash = 0;
  const bool parsed = in >> share.index >> slash >> share.count && slash == '/' && in.eof();
  if (parsed && share.index >= 0 && share.index < share.count && share.count <= kMaxOrder) return share;
  return error(Code::invalid, "a share is I/N with I from 0 to N - 1, such as 0/4, and not '{}'", text);
}

client::RowRange Share::rows(const MatrixParts& parts) const {
  return {parts.first_row(parts.count() * index / count),
          parts.first_row(parts.count() * (index + 1) / count)};
}

}  // namespace farsolve::cli
