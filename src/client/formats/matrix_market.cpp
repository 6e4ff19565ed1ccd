#include "client/formats/matrix_market.hpp"

#include <algorithm>
#include <cctype>
#include <charconv>
#include <cmath>
#include <vector>

#include "client/formats/flat_array.hpp"
#include "client/formats/scratch.hpp"
#include "client/formats/sparse_rows.hpp"
#include "client/formats/stored_array.hpp"
#include "client/formats/text.hpp"
#include "core/api/parts.hpp"
#include "hdf5/protocol.hpp"

namespace farsolve::client {
namespace {

constexpr std::size_t kLongestWord = 1024, kNumbersAtOnce = 1 << 17;
constexpr std::string_view kBanner = "matrixmarket", kBeforeBanner = "% \t\n";

std::string in_lower_case(std::string_view text) {
  std::string word(text);
  for (char& c : word) c = c >= 'A' && c <= 'Z' ? char(c - 'A' + 'a') : c;
  return word;
}

// The words of a file that follow its banner's first, without the comments.
class Words {
 public:
  explicit Words(const ByteSource& file) : file_(file), text_(file) {
    while (!text_.at_end() && kBeforeBanner.find(text_.peek()) != kBeforeBanner.npos) text_.take();
    next();
  }

  // Empty at the end.
  const std::string& next() {
    word_.clear();
    for (bool in_comment = false; !text_.at_end(); text_.take()) {
      const char c = text_.peek();
      if (c == '%' && word_.empty()) in_comment = true;
      if (!in_comment && !std::isspace(static_cast<unsigned char>(c))) {
        if (word_.size() == kLongestWord) reject("is too long");
        word_ += c;
      } else if (!word_.empty()) {
        break;
      } else if (c == '\n') {
        in_comment = false;
      }
    }
    return word_;
  }

  std::string next_in_lower_case() { return in_lower_case(next()); }
  // Of the latest word.
  Index line() const { return text_.line(); }

  Index next_integer() {
    const auto integer = next_number_as_integer();
    if (!integer) reject("is not an integer of 64 bits");
    return *integer;
  }

  double next_real(bool integers_are_exact) {
    if (const auto integer = next_number_as_integer(); integer && integers_are_exact) {
      if (__int128_t(double(*integer)) != *integer) reject("float64 cannot hold exactly");
      return double(*integer);
    }
    const auto number = parse_real(word_);
    if (!number) reject("is not a number that float64 can hold");
    if (integers_are_exact && !(*number == std::trunc(*number) && std::abs(*number) < 0x1p53))
      reject("is not an integer that float64 can hold exactly");
    return *number;
  }

  [[noreturn]] void reject(std::string_view why) const {
    refuse(file_, "has {:?} on line {}, which {}", word_.substr(0, 32), line(), why);
  }

 private:
  std::optional<Index> next_number_as_integer() {
    if (next().empty()) refuse(file_, "is truncated: it ends on line {}, before its last entry", line());
    if (text_.at_end())
      refuse(file_, "may be truncated: it ends inside a number on line {}; if it is whole, add a newline",
             line());
    const char *begin = word_.data() + (word_[0] == '+' && word_[1] != '-'),
               *end = word_.data() + word_.size();
    Index integer = 0;
    const auto [stop, problem] = std::from_chars(begin, end, integer);
    return problem == std::errc() && stop == end ? std::optional(integer) : std::nullopt;
  }

  const ByteSource& file_;
  Text text_;
  std::string word_;
};

enum class Symmetry { general, symmetric, skew, hermitian };

struct Header {
  // All but a general matrix store only what is below the diagonal, and on it unless that is zero.
  Index first_stored_row(Index col) const {
    return symmetry == Symmetry::general ? 0 : col + (symmetry == Symmetry::skew);
  }
  Index entries_before(Index col) const {
    return col * (rows - first_stored_row(0)) - (symmetry == Symmetry::general ? 0 : col * (col - 1) / 2);
  }

  // Of the real and the imaginary part, across the diagonal.
  std::array<double, 2> mirror_signs() const {
    return {symmetry == Symmetry::skew ? -1.0 : 1.0, symmetry == Symmetry::symmetric ? 1.0 : -1.0};
  }

  bool is_sparse = false;
  Dtype dtype = pb::FLOAT64;
  bool integers = false;
  Symmetry symmetry = Symmetry::general;
  Index rows = 0, cols = 0;
};

Header read_header(Words& words, const ByteSource& file) {
  if (words.next_in_lower_case() != "matrix") words.reject("should be 'matrix'");
  const std::string format = words.next_in_lower_case();
  if (format != "array" && format != "coordinate") words.reject("should be 'array' or 'coordinate'");
  Header header;
  header.is_sparse = format == "coordinate";
  const std::string field = words.next_in_lower_case();
  header.integers = field == "integer" || field == "unsigned-integer";
  if (field == "complex")
    header.dtype = pb::COMPLEX128;
  else if (field != "real" && field != "double" && !header.integers)
    words.reject("should be real, integer or complex");

  constexpr std::string_view kSymmetries[] = {"general", "symmetric", "skew-symmetric", "hermitian"};
  const auto symmetry = std::ranges::find(kSymmetries, words.next_in_lower_case());
  if (symmetry == std::end(kSymmetries))
    words.reject("should be general, symmetric, skew-symmetric or hermitian");
  header.symmetry = Symmetry(symmetry - kSymmetries);

  header.rows = words.next_integer(), header.cols = words.next_integer();
  if (header.rows < 1 || header.cols < 1) refuse(file, "is empty: it is {} x {}", header.rows, header.cols);
  if (header.symmetry != Symmetry::general && header.rows != header.cols)
    refuse(file, "says that it is {}, and is not square", *symmetry);
  return header;
}

// The entries as they are listed. The format has one on each line, column after column. With several on a
// line, the writer may as well have meant rows.
std::shared_ptr<const Scratch> read_entries(const ByteSource& file, const Header& header, Words& words,
                                            const ArrayName& name) {
  // Each entry takes two characters at least, and a skew-symmetric file lists only those below the diagonal.
  if (header.rows - 1 > file.size() / header.cols || header.cols > file.size())
    refuse(file, "is truncated: {} bytes cannot hold {} x {} entries", file.size(), header.rows, header.cols);
  const auto entries =
      std::make_shared<Scratch>(file.name(), header.entries_before(header.cols) * entry_bytes(header.dtype));
  const std::size_t width = numbers_per_entry(header.dtype);
  bool shares_lines = false;
  std::vector<double> numbers;
  for (Bytes done = 0, line = 0; done < entries->size(); done += numbers.size() * kNumberBytes) {
    numbers.resize(std::min<std::size_t>(kNumbersAtOnce, (entries->size() - done) / kNumberBytes));
    for (std::size_t k = 0; k < numbers.size(); ++k, line = words.line()) {
      numbers[k] = words.next_real(header.integers);
      if (k % width != 0 || words.line() != line || std::exchange(shares_lines, true)) continue;
      name.check_order(file.name(), Wanted::matrix, header.rows, header.cols,
                       fmt::format("the entries that share line {} are of one row", line),
                       "they are of one column");
    }
    entries->write(done, bytes_of(numbers));
  }
  if (name.by_columns == false && !shares_lines) refuse(file, "states its own order; leave out order=");
  return entries;
}

std::unique_ptr<RowSource> read_sparse(const ByteSource& file, const Header& header, Words& words) {
  if (std::max(header.rows, header.cols) > kMaxOrder || header.rows * header.cols > hdf5::kMostSparseEntries)
    refuse(file, "is {} x {}, which is too large for b", header.rows, header.cols);
  const auto next_place = [&](Index count) {
    const Index place = words.next_integer();
    if (place < 1 || place > count) words.reject(fmt::format("should be from 1 to {}", count));
    return place - 1;
  };
  std::vector<SparseRows::Entry> entries;
  bool has_side[2] = {};
  for (Index left = words.next_integer(); left > 0; --left) {
    SparseRows::Entry entry{
        next_place(header.rows), next_place(header.cols), {words.next_real(header.integers)}};
    if (header.dtype == pb::COMPLEX128) entry.value[1] = words.next_real(false);
    entries.push_back(entry);
    if (header.symmetry == Symmetry::general || entry.row == entry.col) continue;
    has_side[entry.row < entry.col] = true;
    if (has_side[0] && has_side[1])
      words.reject("is in the other triangle; a file that lists both is 'general'");
    const auto signs = header.mirror_signs();
    entries.push_back({entry.col, entry.row, {signs[0] * entry.value[0], signs[1] * entry.value[1]}});
  }
  return std::make_unique<SparseRows>(header.rows, header.cols, header.dtype, std::move(entries));
}

class MatrixMarketArray final : public StoredArray {
 public:
  MatrixMarketArray(const Header& header, std::shared_ptr<const Scratch> entries)
      : StoredArray({entries->name(), header.rows, header.cols, false, header.dtype, true, kColumnGrain, 1, 0,
                     header.symmetry == Symmetry::general}),
        header_(header),
        width_(numbers_per_entry(header.dtype)),
        entries_(std::move(entries)) {}

  void read(const Window& window, std::span<double> out) const override {
    std::ranges::fill(out, 0);
    const Index end_row = window.first_row + window.rows, end_col = window.first_col + window.cols;
    const auto at = [&](Index row, Index col) {
      return &out[((col - window.first_col) * window.rows + row - window.first_row) * width_];
    };
    for (Index col = window.first_col; col < end_col; ++col) {
      const Index first = std::max(window.first_row, header_.first_stored_row(col));
      if (first < end_row) read_column(col, first, end_row, at(first, col));
    }
    if (header_.symmetry == Symmetry::general) return;

    const auto signs = header_.mirror_signs();
    std::vector<double> mirror(window.cols * width_);
    for (Index row = window.first_row; row < std::min(end_row, end_col - 1); ++row) {
      const Index first = std::max(window.first_col, row + 1);
      read_column(row, first, end_col, mirror.data());
      for (Index col = first; col < end_col; ++col) {
        // Adding zero turns -0 into 0, so that the job is the same as from a file with all the entries.
        for (Index k = 0; k < width_; ++k)
          at(row, col)[k] = signs[k] * mirror[(col - first) * width_ + k] + 0.0;
      }
    }
  }

 private:
  void read_column(Index col, Index first_row, Index end_row, double* out) const {
    const Index first = header_.entries_before(col) + first_row - header_.first_stored_row(col);
    entries_->read(first * width_ * kNumberBytes, (end_row - first_row) * width_ * kNumberBytes, out);
  }

  const Header header_;
  const Index width_;  // numbers in an entry
  const std::shared_ptr<const Scratch> entries_;
};

std::unique_ptr<RowSource> read_array(const ByteSource& file, const Header& header, Words& words,
                                      const ArrayName& name) {
  if (name.by_columns == false && header.symmetry != Symmetry::general)
    refuse(file, "lists a triangle, which is read only column after column");
  const auto entries = read_entries(file, header, words, name);
  const Encoding encoding = Encoding::named(name_of(header.dtype)).value();
  if (name.by_columns == false) return open_flat(entries, {encoding, {header.rows, header.cols}});
  return rows_of(std::make_unique<MatrixMarketArray>(header, entries));
}

}  // namespace

bool is_matrix_market(std::string_view start) {
  start.remove_prefix(std::min(start.find_first_not_of(kBeforeBanner), start.size()));
  return in_lower_case(start.substr(0, kBanner.size())) == kBanner;
}

std::unique_ptr<RowSource> open_matrix_market(const ByteSource& file, const ArrayName& name, Wanted wanted) {
  Words words(file);
  const Header header = read_header(words, file);
  if (header.is_sparse && wanted == Wanted::matrix) {
    refuse(file,
           "is a sparse Matrix Market file, and farsolve solves dense systems; use a sparse solver, or "
           "save scipy.io.mmread(file).toarray()");
  }
  auto rows = header.is_sparse ? read_sparse(file, header, words) : read_array(file, header, words, name);
  if (!words.next().empty()) words.reject("comes after the last entry");
  return rows;
}

void write_matrix_market(const RowSource& columns, const OutputFile& file) {
  const Index width = numbers_per_entry(columns.dtype());
  std::string text = fmt::format("%%MatrixMarket matrix array {} general\n{} {}\n",
                                 width == 2 ? "complex" : "real", columns.cols(), columns.rows());
  std::vector<double> column(columns.numbers_per_row());
  Bytes written = 0;
  for (Index j = 0; j < columns.rows(); ++j) {
    columns.read(j, column);
    for (Index k = 0; k < std::ssize(column); ++k)
      fmt::format_to(std::back_inserter(text), "{}{}", column[k], (k + 1) % width == 0 ? '\n' : ' ');
    file.write(written, text);
    written += std::ssize(text);
    text.clear();
  }
}

}  // namespace farsolve::client
