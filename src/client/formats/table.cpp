#include "client/formats/table.hpp"

#include <algorithm>
#include <array>
#include <cmath>

#include "client/formats/cells.hpp"
#include "client/formats/digits.hpp"
#include "client/formats/flat_array.hpp"
#include "client/formats/scratch.hpp"
#include "client/formats/table_doubts.hpp"
#include "client/formats/text.hpp"

namespace farsolve::client {
namespace {

constexpr std::size_t kLongestLine = 16 * kMiB, kMostQuoted = 40, kNumbersAtOnce = 1 << 17;

constexpr Index kFewestToTell = 3, kAmpleToTell = 1 << 21;  // that numbers are labels

bool is_comment_or_blank(std::string_view line) {
  return line.find_first_not_of(" \t,;\"") == line.npos ||
         (line.find_first_of("#%!") == line.find_first_not_of(" \t") && !begins_with_missing_value(line));
}

// 0, 1, 2 and so on, as pandas heads columns that have no names.
bool are_positions(std::span<const std::string_view> cells) {
  Index position = 0;
  for (const std::string_view cell : cells) {
    if (cell != std::to_string(position++)) return false;
  }
  return true;
}

// Whether the values of a column may be the numbers of its rows, however they are written.
class Numbering {
 public:
  void add(const CellValue& value) {
    is_whole_ &= value.real >= 0 && value.real == std::floor(value.real) && value.imaginary.value_or(0) == 0;
    if (is_whole_ && std::ssize(numbers_) < kAmpleToTell) numbers_.push_back(value.real);
  }
  bool counts() const { return is_whole_ && is_count(numbers_); }
  bool is_likely() const {
    if (!is_whole_ || std::ssize(numbers_) < kFewestToTell) return false;
    if (std::ranges::adjacent_find(numbers_, std::greater_equal()) == numbers_.end()) return true;
    std::vector<double> sorted = numbers_;
    std::ranges::sort(sorted);
    return is_count(sorted) || (are_issued_once(sorted) && !std::ranges::is_sorted(numbers_, std::greater()));
  }

 private:
  // So many loads in so narrow a range would repeat, in all but one table of a thousand.
  static bool are_issued_once(const std::vector<double>& sorted) {
    constexpr double kRepeatsDue = 7;
    const double count = double(sorted.size()), pairs = count * (count - 1) / 2;
    return std::ranges::adjacent_find(sorted) == sorted.end() &&
           pairs > kRepeatsDue * (sorted.back() - sorted.front() + 1);
  }

  static bool is_count(const std::vector<double>& numbers) {
    const auto skips = [](double one, double next) { return next != one + 1; };
    return numbers.front() <= 1 && std::ranges::adjacent_find(numbers, skips) == numbers.end();
  }

  bool is_whole_ = true;
  std::vector<double> numbers_;
};

// One way to read the file.
class Reading {
 public:
  Reading(const ByteSource& file, std::optional<Counted> columns, Mark delimiter, Mark decimal)
      : file_(&file), columns_(columns), delimiter_(delimiter), decimal_(decimal) {}

  // It also tries the finer splits that the name leaves open.
  Reading afresh(const ArrayName& name) const {
    Reading fresh(*file_, columns_, delimiter_, decimal_);
    for (const Mark finer : kDelimiters) {
      const bool is_in_numbers = finer.sign == ' ' || (finer.sign == ',' && name.decimal != ',');
      if (is_in_numbers && !name.delimiter && finer.sign != delimiter_.sign)
        fresh.finer_splits_.emplace_back(finer, name.is_list);
    }
    return fresh;
  }

  // Shows every row to `take`, or throws. Call it once.
  void read(const std::function<void(std::span<const CellValue>)>& take) {
    std::string line;
    std::vector<std::string_view> cells;
    std::vector<CellValue> row;
    for (Text text(*file_); !text.at_end();) {
      line_ = text.line();
      for (line.clear(); !text.at_end() && text.peek() != '\n'; line += text.take()) {
        if (line.size() == kLongestLine) refuse(*file_, "has more than 16 MiB on line {}", line_);
      }
      const bool is_ended = !text.at_end();
      if (is_ended) text.take();
      const bool is_empty_cell = cols == 1 && line == "\"\"";
      if (is_comment_or_blank(line) && !is_empty_cell) {
        const bool has_cells = line.find_first_of(cols > 1 ? ",;\t" : ",;") != line.npos &&
                               line.find_first_of("#%!") == line.npos;
        if (has_cells && empty_row_ == 0) empty_row_ = line_;
        continue;
      }
      if (rows == 0 && is_common_factor(line))
        refuse(*file_,
               "has a common factor on line {}; write the array with save or writematrix, or put # before a "
               "heading",
               line_);
      has_gap_ = empty_row_ > 0;
      split_into_cells(line, delimiter_.sign, cells);
      // It would look like a row once columns= has left the index out.
      const bool heads_an_index = cells.size() > 1 && cells[0].empty() && !text.at_end() &&
                                  text.peek() != delimiter_.sign &&
                                  are_positions(std::span(cells).subspan(1));
      const Index all_cells = std::ssize(cells);
      keep_chosen(cells);
      if (rows == 0 && (is_heading(cells) || heads_an_index)) {
        for (FinerSplit& finer : finer_splits_) finer.add_heading(line);
        empty_row_ = 0;
        if (!heads_an_index && !cells.empty()) note_skipped({cells[0].data(), line.data() + line.size()});
        continue;
      }
      if (rows++ == 0) begin_with(line, cells);
      parse(cells, row);
      for (FinerSplit& finer : finer_splits_) finer.add_row(line, line_, all_cells);
      // A single line has only its own numbers to show their format.
      for (const std::string_view cell : std::span(cells).last(rows == 1 && !is_ended ? cells.size() : 1))
        lengths_.add(cell, decimal_.sign);
      ends_in_a_number_ = !is_ended && cells.back().end() == line.data() + line.size();
      take(row);
    }
    if (rows > 0) return;
    refuse(*file_,
           "is text without a line of plain numbers; if some columns are empty or hold labels, say which "
           "hold the numbers, as in {}:columns=2-4",
           file_->name());
  }

  // Of two that fail, the one that gets further has the better message.
  std::pair<Index, Index> progress() const { return {numbers_, cols}; }
  bool agrees_with(const Reading& other) const {
    return rows == other.rows && cols == other.cols && hash_ == other.hash_;
  }
  std::string options() const {
    return fmt::format("delimiter={},decimal={}", delimiter_.word, decimal_.word);
  }

  // A leading column that may number the rows is never taken for a load case unasked. It is left out if it
  // has no heading and counts, as in files from pandas and R. If all columns are needed, none holds labels.
  Index columns_of_labels(Index needed) const {
    if (columns_ || cols == 1) return 0;
    const Index labels = first_is_unnamed_ && leading_[0].counts();
    if (cols - labels == 1 || cols - labels == needed) return labels;
    if (!(first_is_unnamed_ && labels == 0) && !leading_[labels].is_likely()) {
      check_no_later_column_counts(labels);
      return labels;
    }
    refuse(*file_,
           "has a {0} column that may only number its rows; add columns={1}-{3} to its name to leave that "
           "out, or columns={2}-{3} to keep it",
           labels == 0 ? "first" : "second", labels + 2, labels + 1, cols);
  }

  // For a table whose length would not show that there is a line too many or too few.
  void check_first_line_is_certain() const {
    const Index line = heading_or_row_.cells == std::size_t(cols) ? heading_or_row_.line
                       : numbers_skipped_ >= cols                 ? skipped_line_
                                                                  : 0;
    if (line == 0) return;
    refuse(
        *file_,
        "has numbers on line {} that may be a heading or a load case, or other data; put # before a heading, "
        "or else mend the line, and put a heading of words above it",
        line);
  }

  void check_no_row_is_empty() const {
    if (has_gap_)
      refuse(*file_, "has only empty cells on line {}; write 0 in them, or remove the line", empty_row_);
  }

  // pandas heads a column with 0, and many programs begin a list with its length.
  void check_list_begins_with_a_value() const {
    const double first = first_row_[0].real;
    const double step = second_ - first;
    if (std::abs(last_ - first - step * double(rows - 1)) < 0.01 * std::abs(step)) return;  // it is in step
    if (cols != 1 || !first_is_integer_ || headings_ > 0 || rows < kFewestToTell || fractions_ < rows - 1 ||
        (first != 0 && first != double(rows - 1)))
      return;
    refuse(*file_,
           "has {}, which may be a heading or a count; put # before it, or if it is a value, write {}.0",
           first_line, first);
  }

  void check_no_finer_split_is_plausible() const {
    for (const FinerSplit& finer : finer_splits_) {
      if (!finer.is_plausible()) continue;
      refuse(*file_,
             "has numbers that can be read in several ways, beginning with line {0}. If a {1} is part of a "
             "number, "
             "name it as {2}:{3}. If not, give all lines equally many numbers, with 0 in an empty cell, and "
             "name "
             "it as {2}:delimiter={1}",
             finer.first_line, finer.delimiter.word, file_->name(), options());
    }
  }

  void check_pairs_are_complex(bool point_is_stated) const {
    if (has_whole_part_ && has_bare_cell_ && cols > 1) {
      refuse(*file_,
             "has {} beside plain numbers; if it is a label, leave it out with columns=, or else write a "
             "point in each part",
             first_pair_);
    }
    if (first_pair_.empty() || has_sure_pair_ || (point_is_stated && has_ungrouped_pair_)) return;
    refuse(*file_, "has {}, which may be a complex number or a negative one; {}", first_pair_,
           has_ungrouped_pair_ ? "write a minus, or if it is complex, add decimal=point to the file's name"
                               : "write a minus, or if it is complex, a point in each part");
  }

  void check_last_number_is_whole() const {
    if (!ends_in_a_number_ || !lengths_.last_is_a_stump()) return;
    refuse(*file_,
           "may be truncated: its last number, on line {}, is shorter than the others. If it is whole, end "
           "that line",
           line_);
  }

  // Empty cells at the end of a line are dropped, and no length shows that a load case is missing.
  void check_each_heading_has_numbers() const {
    if (!has_empty_column_) return;
    refuse(*file_,
           "has a heading for column {0}, and no numbers under it; write 0 in its cells, or leave it out, as "
           "in {1}:columns={2}-{3}",
           cols + 1, file_->name(), 1 + (first_is_unnamed_ && cols > 1), cols);
  }

  // Above too few values, such a line would make up for the one that is missing.
  void check_first_line_is_no_count() const {
    if (columns_ || cols != 1 || rows < kFewestToTell || first_row_[0].real != double(rows) ||
        !first_is_integer_ || fractions_ == 0)
      return;
    refuse(*file_,
           "begins with {0}, which may be a count, and has only {1} more numbers; if it is a value, write it "
           "as {0}.0",
           rows, rows - 1);
  }

  Index rows = 0, cols = 0;
  bool is_complex = false;
  std::string first_line;

 private:
  void check_no_later_column_counts(Index labels) const {
    const auto counting = std::find(counts_.begin() + labels, counts_.end(), true);
    if (rows < kFewestToTell || counting == counts_.end()) return;
    refuse(*file_,
           "has a column {} that may only number its rows; name those that hold the numbers, as in "
           "{}:columns={}-{}, which keeps it",
           counting - counts_.begin() + 1, file_->name(), labels + 1, cols);
  }

  void note_pair(std::string_view cell) {
    if (first_pair_.empty()) first_pair_ = fmt::format("{:?} on line {}", cell.substr(0, kMostQuoted), line_);
    const std::size_t comma = cell.find(',');
    has_whole_part_ |=
        decimal_.sign == '.' && comma != cell.npos && (cell.find('.') > comma || cell.rfind('.') < comma);
    if (has_sure_pair_) return;
    has_ungrouped_pair_ |= !may_be_a_debit(cell, '.');
    has_sure_pair_ = !may_be_a_debit(cell, '.') && !may_be_a_debit(cell, ',');
  }

  void note_skipped(std::string_view heading) {
    if (numbers_at_start_of(heading) > numbers_skipped_)
      numbers_skipped_ = numbers_at_start_of(heading), skipped_line_ = line_;
  }

  void keep_chosen(std::vector<std::string_view>& cells) const {
    if (!columns_) return;
    cells.resize(std::min(std::ssize(cells), columns_->last));
    cells.erase(cells.begin(), cells.begin() + std::min(std::ssize(cells), columns_->first - 1));
  }

  void begin_with(std::string_view line, const std::vector<std::string_view>& cells) {
    cols = std::ssize(cells);
    has_empty_column_ = headings_ > cols && delimiter_.sign != ' ' && line.find(delimiter_.sign) != line.npos;
    first_is_integer_ = cols > 0 && cells[0].find_first_not_of("0123456789") == cells[0].npos;
    first_line = fmt::format("{:?} on line {}", line.substr(0, kMostQuoted), line_);
    if (doubtful_heading_.line == 0 && cols >= kFewestToTell && are_positions(cells))
      heading_or_row_ = {line_, cells.size()};
  }

  // A row that is wrongly taken for a heading leaves too few for A. But if the last heading looks like a row
  // with a mistake, it is better to name that.
  bool is_heading(const std::vector<std::string_view>& cells) {
    if (!cells.empty() && !cells[0].empty() && cells[0] != "-" && std::ranges::none_of(cells, is_word)) {
      if (doubtful_heading_.cells != cells.size()) return false;
      refuse(*file_,
             "has numbers beside words or empty cells on line {}; mend it, or if it is a heading, put # "
             "before it",
             doubtful_heading_.line);
    }
    const auto is_fraction = [&](std::string_view cell) {
      return cell.find(decimal_.sign) != cell.npos && parse_cell(cell, decimal_.sign);
    };
    doubtful_heading_ = {line_, std::ranges::any_of(cells, is_fraction) ? cells.size() : 0};
    numbers_ += doubtful_heading_.cells > 0;
    headings_ = std::ssize(cells);
    first_is_unnamed_ = !cells.empty() && cells[0].empty();
    const auto is_number = [&](std::string_view cell) { return parse_cell(cell, decimal_.sign).has_value(); };
    heading_or_row_ = {line_, std::ranges::any_of(cells, is_number) ? cells.size() : 0};
    return true;
  }

  void parse(const std::vector<std::string_view>& cells, std::vector<CellValue>& row) {
    row.clear();
    for (const std::string_view cell : cells) {
      if (cell.empty()) refuse(*file_, "has an empty cell on line {}; write 0 if that is meant", line_);
      const auto value = parse_cell(cell, decimal_.sign);
      if (!value)
        refuse(*file_, "has {:?} on line {}, which is not a number", cell.substr(0, kMostQuoted), line_);
      row.push_back(*value);
      fractions_ += cell.find(decimal_.sign) != cell.npos;
      is_complex |= value->imaginary.has_value();
      cell.starts_with('(') ? note_pair(cell) : void(has_bare_cell_ = true);
      const double parts[] = {value->real, value->imaginary.value_or(0)};
      hash_ = 31 * hash_ + std::hash<std::string_view>()(bytes_of(parts));
      ++numbers_;
    }
    if (const Index due = columns_ ? columns_->last - columns_->first + 1 : cols; std::ssize(row) != due)
      refuse(*file_, "has {} numbers on line {}, where {} are due; write 0 in an empty cell", row.size(),
             line_, due);
    for (std::size_t k = 0; k < leading_.size() && k + 1 < row.size(); ++k) leading_[k].add(row[k]);
    last_ = row[0].real;
    if (rows == 2) second_ = last_;
    if (rows == 1) first_row_ = row, counts_.assign(row.size(), true);
    for (std::size_t k = 0; k < row.size(); ++k) {
      const double first = first_row_[k].real;
      if ((first != 0 && first != 1) || row[k].real != first + double(rows - 1) || row[k].imaginary)
        counts_[k] = false;
    }
  }

  const ByteSource* file_;
  std::optional<Counted> columns_;
  Mark delimiter_, decimal_;
  Index line_ = 0, numbers_ = 0;
  Index headings_ = 0;  // in the last line above the numbers
  bool has_empty_column_ = false;
  std::size_t hash_ = 0;
  struct {
    Index line = 0;
    std::size_t cells = 0;
  } doubtful_heading_, heading_or_row_;
  bool first_is_unnamed_ = false;  // of the columns
  bool first_is_integer_ = false;  // of the cells, as they are written
  Index fractions_ = 0;
  Index empty_row_ = 0;                           // its line
  bool has_gap_ = false;                          // since rows follow that
  Index skipped_line_ = 0, numbers_skipped_ = 0;  // of the heading that begins with the most
  std::vector<FinerSplit> finer_splits_;
  std::string first_pair_;  // in brackets, with its line
  bool has_ungrouped_pair_ = false, has_sure_pair_ = false, has_whole_part_ = false, has_bare_cell_ = false;
  NumberLengths lengths_;
  bool ends_in_a_number_ = false;
  std::array<Numbering, 2> leading_;
  std::vector<CellValue> first_row_;
  double second_ = 0, last_ = 0;  // in the first column
  std::vector<bool> counts_;      // for each column, whether it does so in order
};

// It has read the file.
Reading only_reading(const ByteSource& file, const ArrayName& name) {
  std::vector<Reading> sound;  // no two agree
  std::pair<Index, Index> furthest{-1, 0};
  Status failure;
  for (const Mark delimiter : kDelimiters) {
    for (const Mark decimal : kDecimalMarks) {
      if (name.delimiter.value_or(delimiter.sign) != delimiter.sign ||
          name.decimal.value_or(decimal.sign) != decimal.sign)
        continue;
      Reading reading(file, name.columns, delimiter, decimal);
      const Status outcome = capture([&] { reading.read([](auto) {}); });
      if (!outcome && reading.progress() > furthest) furthest = reading.progress(), failure = outcome;
      if (outcome &&
          std::ranges::none_of(sound, [&](const Reading& other) { return reading.agrees_with(other); }))
        sound.push_back(reading);
    }
  }
  if (sound.empty()) throw Failure(failure.error());
  if (sound.size() == 1) return sound[0];
  std::vector<std::string> names;
  for (const Reading& each : sound)
    names.push_back(fmt::format("{}:{} for {} on a line", file.name(), each.options(), each.cols));
  refuse(file, "has numbers that can be read in several ways, beginning with {}; name it as {}",
         sound[0].first_line, fmt::join(names, ", or as "));
}

}  // namespace

std::unique_ptr<RowSource> open_table(const ByteSource& file, const ArrayName& name, Wanted wanted,
                                      Index columns) {
  const Reading table = only_reading(file, name);
  const Index labels = table.columns_of_labels(wanted != Wanted::matrix ? 0
                                               : columns > 0            ? columns
                                                                        : table.rows);
  // Otherwise n says how many lines there are.
  const bool may_have_any_length = wanted == Wanted::matrix
                                       ? columns > 0 && !name.by_columns.value_or(false)
                                       : name.is_list || name.by_columns.value_or(table.rows == 1);
  if (may_have_any_length && labels == 0) table.check_first_line_is_certain();
  if (may_have_any_length && table.rows > 1) table.check_no_row_is_empty();
  if (name.is_list) table.check_list_begins_with_a_value();
  if (wanted == Wanted::rhs) table.check_each_heading_has_numbers();
  table.check_first_line_is_no_count();
  table.check_pairs_are_complex(name.decimal.has_value());
  const bool is_complex = table.is_complex;
  FlatArray array{Encoding::named(is_complex ? "complex128" : "float64").value(),
                  {table.rows, table.cols - labels}};
  const Index entries = array.shape[0] * array.shape[1];
  name.check_order(file.name(), wanted, array.shape[0], array.shape[1], "each line is a row",
                   "each line is a column");
  if ((array.by_columns = name.by_columns.value_or(false))) std::ranges::reverse(array.shape);
  if (wanted == Wanted::rhs && !name.by_columns && std::ranges::min(array.shape) == 1)
    array.shape = {entries};

  const auto scratch = std::make_shared<Scratch>(file.name(), entries * array.encoding.entry_size());
  std::vector<double> numbers;
  Bytes written = 0;
  Digits digits;
  if (wanted != Wanted::matrix) {
    digits.note_exponents(file);
    digits.tell_apart(entries / std::max<Index>(1, array.shape[0]),
                      (array.by_columns ? array.shape[0] : 1) * (is_complex ? 2 : 1));
  }
  const auto flush = [&] {
    digits.add(numbers);
    scratch->write(written, bytes_of(numbers));
    written += std::ssize(numbers) * kNumberBytes;
    numbers.clear();
  };
  Reading reading = table.afresh(name);
  reading.read([&](std::span<const CellValue> row) {
    for (const CellValue& value : row.subspan(labels)) {
      numbers.push_back(value.real);
      if (is_complex) numbers.push_back(value.imaginary.value_or(0));
    }
    if (numbers.size() >= kNumbersAtOnce) flush();
  });
  flush();
  if (!reading.agrees_with(table)) refuse_as_changed(file.name());
  reading.check_no_finer_split_is_plausible();
  reading.check_last_number_is_whole();
  array.encoding.rounding = wanted == Wanted::matrix ? digits.rounding() : digits.rounding_of_loads();
  return open_flat(scratch, array);
}

}  // namespace farsolve::client
