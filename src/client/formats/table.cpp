#include "client/formats/table.hpp"

#include <algorithm>
#include <array>
#include <cmath>

#include "client/formats/cells.hpp"
#include "client/formats/flat_array.hpp"
#include "client/formats/records.hpp"
#include "client/formats/scratch.hpp"
#include "client/formats/table_doubts.hpp"

namespace farsolve::client {
namespace {

constexpr std::size_t kMostQuoted = 40, kNumbersAtOnce = 1 << 17;

constexpr Index kFewestToTell = 3;  // that numbers are labels

// 0, 1, 2 and so on, as pandas heads columns that have no names.
bool are_positions(std::span<const std::string_view> cells) {
  Index position = 0;
  for (const std::string_view cell : cells) {
    if (cell != std::to_string(position++)) return false;
  }
  return true;
}

bool is_integer(std::string_view cell) { return cell.find_first_not_of("0123456789") == cell.npos; }

// One way to read the file.
class Reading {
 public:
  Reading(const ByteSource& file, const ArrayName& name, Mark delimiter, Mark decimal)
      : file_(&file), columns_(name.columns), skip_(name.skip), delimiter_(delimiter), decimal_(decimal) {}

  // It also tries the finer splits that the name leaves open.
  Reading afresh(const ArrayName& name) const {
    Reading fresh(*file_, name, delimiter_, decimal_);
    for (const Mark finer : kDelimiters) {
      const bool is_in_numbers = finer.sign == ' ' || (finer.sign == ',' && name.decimal != ',');
      if (is_in_numbers && !name.delimiter && finer.sign != delimiter_.sign)
        fresh.finer_splits_.emplace_back(finer, name.is_list());
    }
    return fresh;
  }

  // Shows every row to `take`, or throws. Call it once.
  void read(const std::function<void(std::span<const CellValue>)>& take) {
    std::vector<std::string_view> cells;
    std::vector<CellValue> row;
    for (Records records(*file_, delimiter_.sign, skip_.value_or(0)); records.next();) {
      const std::string_view line = records.text();
      const bool is_ended = records.is_ended();
      line_ = records.line();
      if (records.is_comment()) {
        note_comment(line, records.cells());
        if (rows == 0 && headings_ == 0) note_line_above(line.substr(line.find_first_of("#%!") + 1));
        continue;
      }
      if (records.is_blank() && !(cols == 1 && line == "\"\"")) {
        if (line.find_first_of(cols > 1 ? ",;\t" : ",;") != line.npos && empty_row_ == 0) empty_row_ = line_;
        continue;
      }
      if (rows == 0 && is_common_factor(line))
        refuse(*file_,
               "has a common factor on line {}; write the array with save or writematrix, or put # before a "
               "heading",
               line_);
      has_gap_ = empty_row_ > 0;
      cells = records.cells();
      // It would look like a row once columns= has left the index out.
      const bool heads_an_index = cells.size() > 1 && cells[0].empty() && !records.next_begins_empty() &&
                                  are_positions(std::span(cells).subspan(1));
      const Index all_cells = std::ssize(cells);
      keep_chosen(cells);
      if (rows == 0 && !skip_ && (is_heading(cells) || heads_an_index)) {
        for (FinerSplit& finer : finer_splits_) finer.add_heading(line);
        empty_row_ = 0, note_line_above(line);
        if (!heads_an_index) note_skipped(line, cells);
        continue;
      }
      if (rows++ == 0) begin_with(line, cells);
      parse(cells, row);
      total_line_ = is_label_of_a_total(records.cells()[0]) ? line_ : 0;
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
  bool has_a_heading() const { return headings_ > 0; }
  bool is_split_at(std::string_view signs) const { return signs.find(delimiter_.sign) != signs.npos; }
  std::string options() const {
    return fmt::format("delimiter={},decimal={}", delimiter_.word, decimal_.word);
  }

  // The index that pandas and R write has no heading, and counts.
  bool has_an_index() const { return !columns_ && cols > 1 && first_is_unnamed_ && leading_[0].counts(); }

  // Rule 3, across the lines.
  void check_no_column_may_be_labels() const {
    const Index first = has_an_index();
    if (columns_ || cols - first == 1) return;
    if ((first_is_unnamed_ && first == 0) || leading_[first].is_possible() || is_headed_as_labels(first)) {
      refuse(*file_,
             "has a {0} column that may only number its rows, or hold labels; add columns={1}-{3} to its "
             "name to leave that "
             "out, or columns={2}-{3} to keep it",
             first == 0 ? "first" : "second", first + 2, first + 1, cols);
    }
    for (Index k = first + 1; k < cols; ++k) {
      if (!is_headed_as_labels(k) && !(counts_[k] && rows >= kFewestToTell) && !stands_out_as_numbering(k))
        continue;
      refuse(*file_,
             "has a column {} that may only number its rows; name those that hold the numbers, as in "
             "{}:columns={}-{}, which keeps it",
             k + 1, file_->name(), first + 1, cols);
    }
    check_no_column_may_be_coordinates();
    if (std::ranges::none_of(lines_above_,
                             [&](const std::string& line) { return heads_complex_parts(cells_of(line)); }))
      return;
    refuse(
        *file_,
        "has columns that are headed as the parts of complex numbers; write each as one, such as 1.5-2j, or "
        "if they are cases of their own, add columns={}-{} to its name",
        first + 1, cols);
  }

  // Rule 3, across the lines: where a cell ends.
  void check_each_cell_is_one_number(bool delimiter_is_stated) const {
    if (const std::string& cell = touching_.example(); !cell.empty()) {
      refuse(*file_,
             "has {:?}, which may be two numbers that touch; put a space between them, or an E before the "
             "exponent",
             cell.substr(0, kMostQuoted));
    }
    if (const auto column = split_numbers_.column(); column && !delimiter_is_stated) {
      refuse(
          *file_,
          "has a real number and then an imaginary one in columns {} and {}, which may be one; write it as "
          "1.5-2j, or if they are two, add delimiter={} to its name",
          *column + 1, *column + 2, delimiter_.word);
    }
  }
  bool first_column_counts() const { return rows >= kFewestToTell && counts_[0]; }

  // Rule 3, down the lines: what was passed over.
  void check_no_skipped_line_may_be_data() const {
    if (labelled_comment_ > 0) {
      refuse(
          *file_,
          "has a comment or a label on line {}; double the mark of a comment, or put quotes around a label",
          labelled_comment_);
    }
    std::vector<std::string_view> cells;
    for (const Skipped& each : skipped_) {
      const bool is_last = &each == &skipped_.back();
      if (is_last && has_an_index()) break;
      split_into_cells(each.text, delimiter_.sign, cells);
      if (!each.may_be_data && !may_be_a_row(each.text, cells, delimiter_.sign, cols) &&
          !(is_last && fractions_in(each.text) >= cols))
        continue;
      refuse(
          *file_,
          "has {:?} on line {}, which may be a heading or a load case, or other data; mend it, or if it is "
          "a heading, add skip={} to the file's name",
          each.text.substr(0, kMostQuoted), each.line, first_row_line_ - 1);
    }
  }

  // Rule 3, down the lines: what was read. A heading of words for each column leaves no doubt.
  void check_first_row_is_no_heading(Wanted role) const {
    if (skip_ || rows == 1 || headings_ >= cols || !first_row_may_be_a_heading(role)) return;
    refuse(*file_,
           "has {}, which may be a heading or a count; add skip={} to its name to leave that out, or skip={} "
           "to keep it",
           first_line, first_row_line_, first_row_line_ - 1);
  }

  // A square matrix has no room for it, so it is pandas' heading.
  std::optional<Index> line_of_positions_above_a_square() const {
    return !skip_ && first_is_positions_ && cols > 1 && rows == cols + 1 ? std::optional(first_row_line_)
                                                                         : std::nullopt;
  }

  void check_no_row_is_empty_or_a_total() const {
    if (total_line_ > 0)
      refuse(*file_, "ends in a total on line {}; put ## before it, or if it is data, rename it",
             total_line_);
    if (!has_gap_) return;
    refuse(*file_, "has only empty cells on line {}; write 0 in them, or {}", empty_row_,
           empty_row_ < first_row_line_ ? fmt::format("add skip={} to the file's name", first_row_line_ - 1)
                                        : "remove the line");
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
    if (columns_ || skip_ || cols != 1 || rows < kFewestToTell || first_row_[0].real != double(rows) ||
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
  // A line of units or a rule may stand between the headings and the numbers.
  void note_line_above(std::string_view line) {
    constexpr std::size_t kMostLines = 4;
    if (lines_above_.size() == kMostLines) lines_above_.erase(lines_above_.begin());
    lines_above_.emplace_back(line);
  }

  // Without the units that stand apart.
  std::vector<std::string_view> cells_of(std::string_view heading) const {
    std::vector<std::string_view> cells;
    split_into_cells(heading, delimiter_.sign, cells);
    std::erase_if(cells,
                  [](std::string_view cell) { return cell.starts_with('[') || cell.starts_with('('); });
    return cells;
  }

  void check_no_column_may_be_coordinates() const {
    const auto doubt = [&](const std::string& column) {
      refuse(*file_,
             "has a column {}, which may hold coordinates; name those that hold the numbers, as in "
             "{}:columns={}-{}, which keeps it",
             column, file_->name(), 1 + has_an_index(), cols);
    };
    for (const std::string& line : lines_above_) {
      const std::vector<std::string_view> cells = cells_of(line);
      const auto found = std::ranges::find_if(cells, is_heading_of_coordinates);
      // Between spaces, each word of a title is a cell.
      const bool are_headings =
          (delimiter_.sign != ' ' && &line == &lines_above_.back()) || std::ssize(cells) == cols;
      if (found != cells.end() && are_headings && !are_numbered_cases(cells))
        doubt(fmt::format("headed {:?}", *found));
    }
    const auto loads = std::span(nodal_).subspan(has_an_index());
    const auto nodal = std::ranges::find_if(loads, &NodalValues::are_possible);
    if (nodal != loads.end() && std::ranges::any_of(loads, &NodalValues::differ_within_a_node))
      doubt(
          fmt::format("{} whose numbers repeat as a node's do", nodal - loads.begin() + 1 + has_an_index()));
  }

  // Between spaces, a comment or an earlier line may be a title, such as "node forces". So there the numbers
  // must fit too.
  bool is_headed_as_labels(Index column) const {
    if (column < std::ssize(heads_labels_) && heads_labels_[column]) return true;
    return (delimiter_.sign != ' ' || is_whole_[column] || ascends_[column]) &&
           std::ranges::any_of(lines_above_, [&](const std::string& line) {
             const std::vector<std::string_view> cells = cells_of(line);
             return std::ssize(cells) == cols && is_heading_of_labels(cells[column]);
           });
  }

  // Labels seldom follow numbers, so that takes more rows, and fractions in another column.
  bool stands_out_as_numbering(Index column) const {
    return column < std::ssize(leading_) && leading_[column].is_possible() && rows >= 2 * kFewestToTell &&
           std::ranges::count(is_whole_, false) > 0;
  }

  bool first_row_may_be_a_heading(Wanted role) const {
    if (cols > 1) {
      Numbering numbering;
      for (const CellValue& value : first_row_) numbering.add(value);
      return first_is_positions_ ||
             (numbering.is_possible() && (first_is_integer_ || role != Wanted::matrix));
    }
    // pandas heads a column with 0, and many programs begin a list with its length. A patch's entries tell
    // how many indices it has.
    const double first = first_row_[0].real;
    const bool is_in_step = last_ - first == (second_ - first) * double(rows - 1);
    return role == Wanted::parameters &&
           (first_is_positions_ ||
            (first_is_integer_ && rows >= kFewestToTell && first == double(rows - 1) && !is_in_step));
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

  void note_skipped(std::string_view line, std::span<const std::string_view> chosen) {
    constexpr std::size_t kMostHeadings = 10'000;
    if (skipped_.size() == kMostHeadings || (skipped_bytes_ += line.size()) > Records::kLongest) {
      skipped_.back().may_be_data = true;
      return;
    }
    // Under the heading, a label may have lost its numbers. A chosen one may have a unit or a remark.
    const bool lacks_numbers = chosen.empty() && has_skipped_cells_;
    const bool begins_with_numbers =
        columns_ && !chosen.empty() &&
        numbers_at_start_of({chosen[0].data(), line.data() + line.size()}) > columns_->last - columns_->first;
    has_skipped_cells_ |= !chosen.empty();
    skipped_.push_back({line_, std::string(line), lacks_numbers || begins_with_numbers});
  }

  // As in "#4 bar,2.5" or "% load,80", where the first column holds labels.
  void note_comment(std::string_view line, std::vector<std::string_view> cells) {
    if (labelled_comment_ > 0 || !columns_ || columns_->first == 1) return;
    const std::size_t mark = line.find_first_of("#%!");
    const std::string_view after_mark = line.substr(mark + 1);
    if (after_mark.starts_with(line[mark]) || (delimiter_.sign == ' ' && after_mark.starts_with(' '))) return;
    keep_chosen(cells);
    const auto is_number = [&](std::string_view cell) { return parse_cell(cell, decimal_.sign).has_value(); };
    if (!cells.empty() && std::ranges::all_of(cells, is_number)) labelled_comment_ = line_;
  }

  void keep_chosen(std::vector<std::string_view>& cells) const {
    if (!columns_) return;
    cells.resize(std::min(std::ssize(cells), columns_->last));
    cells.erase(cells.begin(), cells.begin() + std::min(std::ssize(cells), columns_->first - 1));
  }

  void begin_with(std::string_view line, const std::vector<std::string_view>& cells) {
    cols = std::ssize(cells);
    has_empty_column_ = headings_ > cols && delimiter_.sign != ' ' && line.find(delimiter_.sign) != line.npos;
    first_is_integer_ = cols > 0 && std::ranges::all_of(cells, is_integer);
    first_is_positions_ = are_positions(cells);
    first_row_line_ = line_;
    first_line = fmt::format("{:?} on line {}", line.substr(0, kMostQuoted), line_);
    // R's write.table has no cell above its quoted index.
    if (headings_ == cols - 1 && line.starts_with("\"1\"") && !skipped_.empty() &&
        skipped_.back().text.starts_with('"'))
      first_is_unnamed_ = true, heads_labels_.insert(heads_labels_.begin(), false);
  }

  // A row that is wrongly taken for a heading leaves too few for A. But if the last heading looks like a row
  // with a mistake, it is better to name that.
  bool is_heading(const std::vector<std::string_view>& cells) {
    if (!cells.empty() && !cells[0].empty() && cells[0] != "-" && std::ranges::none_of(cells, is_word)) {
      if (doubtful_heading_.cells != cells.size()) return false;
      refuse(*file_,
             "has numbers beside words or empty cells on line {}; mend it, or if it is a heading, add "
             "skip={} to the file's name",
             doubtful_heading_.line, line_ - 1);
    }
    const auto is_fraction = [&](std::string_view cell) {
      return cell.find(decimal_.sign) != cell.npos && parse_cell(cell, decimal_.sign);
    };
    doubtful_heading_ = {line_, std::ranges::any_of(cells, is_fraction) ? cells.size() : 0};
    numbers_ += doubtful_heading_.cells > 0;
    headings_ = std::ssize(cells);
    first_is_unnamed_ = !cells.empty() && cells[0].empty();
    heads_labels_.clear();
    for (const std::string_view cell : cells) heads_labels_.push_back(is_heading_of_labels(cell));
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
      touching_.add(cell);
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
    for (std::size_t k = 0; k < leading_.size() && k < row.size(); ++k)
      leading_[k].add(row[k]), nodal_[k].add(row[k]);
    split_numbers_.add(row, delimiter_.sign == ' ');
    last_ = row[0].real;
    if (rows == 2) second_ = last_;
    if (rows == 1)
      first_row_ = row, counts_.assign(row.size(), true), is_whole_ = ascends_ = counts_,
      latest_.assign(row.size(), 0);
    for (std::size_t k = 0; k < row.size(); ++k) {
      const double first = first_row_[k].real;
      if ((first != 0 && first != 1) || row[k].real != first + double(rows - 1) || row[k].imaginary)
        counts_[k] = false;
      if (row[k].real != std::floor(row[k].real) || row[k].imaginary) is_whole_[k] = false;
      if (row[k].real <= std::exchange(latest_[k], row[k].real)) ascends_[k] = false;
    }
  }

  const ByteSource* file_;
  std::optional<Counted> columns_;
  std::optional<Index> skip_;
  Mark delimiter_, decimal_;
  Index line_ = 0, first_row_line_ = 0, numbers_ = 0;
  Index headings_ = 0;  // in the last line above the numbers
  std::vector<std::string>
      lines_above_;  // the last headings, and the comments before them, where numpy writes its header
  bool has_empty_column_ = false;
  std::size_t hash_ = 0;
  struct {
    Index line = 0;
    std::size_t cells = 0;
  } doubtful_heading_;
  struct Skipped {
    Index line;
    std::string text;
    bool may_be_data;  // whatever the rows are like
  };
  std::vector<Skipped> skipped_;
  std::size_t skipped_bytes_ = 0;
  bool has_skipped_cells_ = false;
  Index labelled_comment_ = 0, total_line_ = 0;                 // their lines
  bool first_is_unnamed_ = false;                               // of the columns
  bool first_is_integer_ = false, first_is_positions_ = false;  // of the rows, as it is written
  Index fractions_ = 0;
  Index empty_row_ = 0;   // its line
  bool has_gap_ = false;  // since rows follow that
  std::vector<FinerSplit> finer_splits_;
  std::string first_pair_;  // in brackets, with its line
  bool has_ungrouped_pair_ = false, has_sure_pair_ = false, has_whole_part_ = false, has_bare_cell_ = false;
  NumberLengths lengths_;
  SplitNumbers split_numbers_;
  TouchingFields touching_;
  bool ends_in_a_number_ = false;
  std::array<Numbering, 16> leading_;
  std::array<NodalValues, 16> nodal_;
  std::vector<CellValue> first_row_;
  double second_ = 0, last_ = 0;                                  // in the first column
  std::vector<bool> counts_, is_whole_, ascends_, heads_labels_;  // for each column
  std::vector<double> latest_;                                    // likewise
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
      Reading reading(file, name, delimiter, decimal);
      const Status outcome = capture([&] { reading.read([](auto) {}); });
      if (!outcome && reading.progress() > furthest) furthest = reading.progress(), failure = outcome;
      if (outcome &&
          std::ranges::none_of(sound, [&](const Reading& other) { return reading.agrees_with(other); }))
        sound.push_back(reading);
    }
  }
  if (sound.empty()) throw Failure(failure.error());
  // Under "mode;f", the comma in "sway;2,5" begins no second column.
  const auto is_headed = [](const Reading& each) { return each.has_a_heading() && each.is_split_at(";\t"); };
  if (name.columns && std::ranges::any_of(sound, is_headed))
    std::erase_if(sound, [](const Reading& each) { return !each.has_a_heading() && each.is_split_at(","); });
  if (sound.size() == 1) return sound[0];
  std::vector<std::string> names;
  for (const Reading& each : sound)
    names.push_back(fmt::format("{}:{} for {} on a line", file.name(), each.options(), each.cols));
  refuse(file, "has numbers that can be read in several ways, beginning with {}; name it as {}",
         sound[0].first_line, fmt::join(names, ", or as "));
}

// Rule 3. In A, n fixes both sides. In b, scales and a patch's columns it fixes the height, in other rows the
// width, and in a list neither.
void check_open_sides(const Reading& table, const ArrayName& name, Index columns) {
  const Index width = table.cols - table.has_an_index();
  const bool is_matrix = name.role == Wanted::matrix;
  if (is_matrix && columns == 0) {
    if (width != table.rows) table.check_no_column_may_be_labels();  // for the better message
    return;
  }
  const bool lines_have_n_cells =
      table.rows == 1 || (width > 1 && name.by_columns.value_or(false) != is_matrix);
  if (name.is_list() || lines_have_n_cells) {
    table.check_no_skipped_line_may_be_data();
    table.check_first_row_is_no_heading(name.role);
    if (table.rows > 1) table.check_no_row_is_empty_or_a_total();
  }
  // The other file of a patch tells how many it has, but may have gained a heading as this has an index.
  const bool has_due_width = columns > 0 && !name.by_columns.value_or(false) && width == columns;
  const bool is_open = name.is_list() || (!lines_have_n_cells && !has_due_width);
  if (is_open || (table.first_column_counts() && !(is_matrix && has_due_width)))
    table.check_no_column_may_be_labels();
  if (is_open) table.check_each_cell_is_one_number(name.delimiter.has_value());
}

}  // namespace

std::unique_ptr<RowSource> open_table(const ByteSource& file, const ArrayName& name, Wanted wanted,
                                      Index columns) {
  const Reading table = only_reading(file, name);
  if (const auto line = table.line_of_positions_above_a_square();
      line && name.role == Wanted::matrix && columns == 0) {
    ArrayName without = name;
    without.skip = line;
    return open_table(file, without, wanted, columns);
  }
  const Index labels = table.has_an_index();
  check_open_sides(table, name, columns);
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
  const auto flush = [&] {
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
  return open_flat(scratch, array);
}

}  // namespace farsolve::client
