#include "client/formats/delimited_text.hpp"

namespace farsolve::client {

void write_delimited_text(const RowSource& rows, char separator, const OutputFile& file) {
  constexpr Index kNumbersAtOnce = 1 << 16;
  const Index width = numbers_per_entry(rows.dtype()), per_row = rows.numbers_per_row();
  const Index height = ceil_div(kNumbersAtOnce, per_row);
  Bytes written = 0;
  for (Index first = 0; first < rows.rows(); first += height) {
    std::vector<double> numbers(std::min(height, rows.rows() - first) * per_row);
    rows.read(first, numbers);
    std::string text;
    for (Index k = 0; k < std::ssize(numbers); k += width) {
      fmt::format_to(std::back_inserter(text), "{}", numbers[k]);
      if (width == 2) fmt::format_to(std::back_inserter(text), "{:+}j", numbers[k + 1]);
      text += (k + width) % per_row == 0 ? '\n' : separator;
    }
    file.write(written, text);
    written += std::ssize(text);
  }
}

}  // namespace farsolve::client
