#include "client/formats/matrix_market.hpp"

#include <algorithm>
#include <cctype>
#include <charconv>
#include <vector>

#include "client/formats/scratch.hpp"
#include "client/formats/stored_array.hpp"

namespace farsolve::client {
namespace {

constexpr Bytes kTextAtOnce = kMiB;
constexpr std::size_t kLongestWord = 1024, kNumbersAtOnce = 1 << 17;

// The words of a file that follow its banner's first, without the comments.
class Words {
 public:
  explicit Words(const ByteSource& file) : file_(file), offset_(kMatrixMarketBanner.size()) {}

  // Empty at the end.
  const std::string& next() {
    word_.clear();
    for (bool in_comment = false; at_ < text_.size() || refill(); ++at_) {
      const char c = text_[at_];
      if (c == '%' && word_.empty()) in_comment = true;
      if (!in_comment && !std::isspace(static_cast<unsigned char>(c))) {
        if (word_.size() == kLongestWord) reject("is too long");
        word_ += c;
      } else if (!word_.empty()) {
        break;
      } else if (c == '\n') {
        in_comment = false, ++line_;
      }
    }
    return word_;
  }

  std::string next_in_lower_case() {
    std::string word = next();
    for (char& c : word) c = char(std::tolower(static_cast<unsigned char>(c)));
    return word;
  }

  template <class Number>
  Number next_number() {
    if (next().empty()) refuse(file_, "is truncated: it ends on line {}, before its last entry", line_);
    if (text_.empty())
      refuse(file_, "may be truncated: it ends inside a number on line {}; if it is whole, add a newline",
             line_);
    for (char& c : word_) c = c == 'D' || c == 'd' ? 'e' : c;  // Fortran's exponents
    const char *begin = word_.data() + (word_[0] == '+' && word_[1] != '-'),
               *end = word_.data() + word_.size();
    Number number{};
    const auto [stop, problem] = std::from_chars(begin, end, number);
    if (problem == std::errc() && stop == end) return number;
    reject(problem == std::errc::result_out_of_range ? "is out of range"
           : std::is_integral_v<Number>              ? "is not an integer"
                                                     : "is not a number");
  }

  [[noreturn]] void reject(std::string_view why) const {
    refuse(file_, "has {:?} on line {}, which {}", word_.substr(0, 32), line_, why);
  }

 private:
  bool refill() {
    text_.resize(std::clamp<Bytes>(file_.size() - offset_, 0, kTextAtOnce));
    if (!text_.empty()) file_.read(offset_, std::ssize(text_), text_.data());
    offset_ += std::ssize(text_), at_ = 0;
    return !text_.empty();
  }

  const ByteSource& file_;
  Bytes offset_;
  std::string text_, word_;
  std::size_t at_ = 0;
  Index line_ = 1;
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

  Dtype dtype = pb::FLOAT64;
  bool integers = false;
  Symmetry symmetry = Symmetry::general;
  Index rows = 0, cols = 0;
};

Header read_header(Words& words, const ByteSource& file) {
  if (words.next_in_lower_case() != "matrix") words.reject("should be 'matrix'");
  const std::string format = words.next_in_lower_case();
  if (format == "coordinate") {
    refuse(file,
           "is a sparse Matrix Market file, and farsolve solves dense systems; use a sparse solver, or "
           "save scipy.io.mmread(file).toarray()");
  }
  if (format != "array") words.reject("should be 'array'");
  Header header;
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

  header.rows = words.next_number<Index>(), header.cols = words.next_number<Index>();
  if (header.rows < 1 || header.cols < 1) refuse(file, "is empty: it is {} x {}", header.rows, header.cols);
  if (header.symmetry != Symmetry::general && header.rows != header.cols)
    refuse(file, "says that it is {}, and is not square", *symmetry);
  // Each entry takes two characters at least, and a skew-symmetric file lists only those below the diagonal.
  if (header.rows - 1 > file.size() / header.cols)
    refuse(file, "is truncated: {} bytes cannot hold {} x {} entries", file.size(), header.rows, header.cols);
  return header;
}

class MatrixMarketArray final : public StoredArray {
 public:
  MatrixMarketArray(const ByteSource& file, const Header& header, Words& words)
      : StoredArray({file.name(), header.rows, header.cols, false, header.dtype, true, kColumnGrain}),
        header_(header),
        width_(numbers_per_entry(header.dtype)),
        entries_(file.name(), header.entries_before(header.cols) * entry_bytes(header.dtype)) {
    std::vector<double> numbers;
    for (Bytes done = 0; done < entries_.size(); done += numbers.size() * kNumberBytes) {
      numbers.resize(std::min<std::size_t>(kNumbersAtOnce, (entries_.size() - done) / kNumberBytes));
      for (double& number : numbers)
        number = header.integers ? next_integer(words) : words.next_number<double>();
      entries_.write(done, bytes_of(numbers));
    }
    if (!words.next().empty()) words.reject("comes after the last entry");
  }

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

    const double real_sign = header_.symmetry == Symmetry::skew ? -1 : 1;
    const double signs[] = {real_sign, header_.symmetry == Symmetry::hermitian ? -1 : real_sign};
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
  static double next_integer(Words& words) {
    const auto integer = words.next_number<std::int64_t>();
    if (__int128_t(double(integer)) != integer) words.reject("float64 cannot hold exactly");
    return double(integer);
  }

  void read_column(Index col, Index first_row, Index end_row, double* out) const {
    const Index first = header_.entries_before(col) + first_row - header_.first_stored_row(col);
    entries_.read(first * width_ * kNumberBytes, (end_row - first_row) * width_ * kNumberBytes, out);
  }

  const Header header_;
  const Index width_;  // numbers in an entry
  const Scratch entries_;
};

}  // namespace

std::unique_ptr<RowSource> open_matrix_market(const ByteSource& file) {
  Words words(file);
  const Header header = read_header(words, file);
  return rows_of(std::make_unique<MatrixMarketArray>(file, header, words));
}

void write_matrix_market(const RowSource& columns, const OutputFile& file) {
  const Index width = numbers_per_entry(columns.dtype());
  std::string text = fmt::format("{} matrix array {} general\n{} {}\n", kMatrixMarketBanner,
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
