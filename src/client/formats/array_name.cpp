#include "client/formats/array_name.hpp"

#include <algorithm>
#include <charconv>
#include <span>

namespace farsolve::client {
namespace {

constexpr std::string_view kForeignEndings[] = {".gz",  ".jld2", ".json", ".nc",   ".parquet", ".pkl",
                                                ".vtk", ".vtu",  ".xls",  ".xlsx", ".xml",     ".zip"};

// Returns what precedes the separator, and leaves what follows it.
std::string_view take_until(std::string_view& text, char separator) {
  const std::string_view first = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(text.size(), first.size() + 1));
  return first;
}

Index count_in(std::string_view text, std::string_view item) {
  Index count = 0;
  const auto [end, problem] = std::from_chars(text.begin(), text.end(), count);
  if (problem == std::errc() && end == text.end() && count >= 0) return count;
  throw Failure(error(Code::invalid, "'{}' needs whole numbers, as in shape=500x3 or offset=16", item));
}

Counted counted_in(std::string_view text, std::string_view item) {
  const bool is_one = text.find('-') == text.npos;
  const Index first = count_in(take_until(text, '-'), item), last = is_one ? first : count_in(text, item);
  if (first >= 1 && first <= last) return {first, last};
  throw Failure(error(Code::invalid, "'{}' needs a number from 1, or a range such as 2-4", item));
}

char mark_in(std::string_view word, std::span<const Mark> marks, std::string_view item) {
  std::vector<std::string_view> words;
  for (const Mark& mark : marks) {
    if (words.emplace_back(mark.word) == word) return mark.sign;
  }
  throw Failure(error(Code::invalid, "'{}' needs one of {}", item, fmt::join(words, ", ")));
}

void apply(std::string_view item, ArrayName& name) {
  std::string_view value = item;
  const std::string_view key = take_until(value, '=');
  if ((key == item || item.find('/') != item.npos) && name.dataset.empty()) {
    name.dataset = item;
  } else if (key == "order" && (value == "C" || value == "F")) {
    name.by_columns = value == "F";
  } else if (key == "dtype") {
    name.dtype = value;
  } else if (key == "offset" || key == "skip") {
    (key == "offset" ? name.offset : name.skip) = count_in(value, item);
  } else if (key == "records" || key == "columns") {
    (key == "records" ? name.records : name.columns) = counted_in(value, item);
  } else if (key == "delimiter") {
    name.delimiter = mark_in(value, kDelimiters, item);
  } else if (key == "decimal") {
    name.decimal = mark_in(value, kDecimalMarks, item);
  } else if (key == "shape") {
    name.shape = {count_in(take_until(value, 'x'), item)};
    if (!value.empty()) name.shape.push_back(count_in(value, item));
  } else {
    throw Failure(
        error(Code::invalid,
              "'{}' is not understood; after a file's name and a colon come one dataset's name, "
              "order=C or order=F, dtype=, shape=, offset=, records=, delimiter=, decimal=, "
              "columns= or skip=, with commas between them. Put / before a dataset's name that has =",
              item));
  }
}

}  // namespace

Format format_by_ending(const std::filesystem::path& path) {
  std::string ending = path.extension();
  for (char& c : ending) c = char(std::tolower(static_cast<unsigned char>(c)));
  if (ending == ".h5" || ending == ".hdf5") return Format::hdf5;
  if (ending == ".bin" || ending == ".raw") return Format::raw;
  if (ending == ".npz") return Format::npz;
  if (ending == ".csv") return Format::csv;
  if (ending == ".tsv" || ending == ".txt") return Format::tab_separated;
  if (std::ranges::count(kForeignEndings, ending) > 0) return Format::foreign;
  return ending == ".mat" ? Format::matlab : ending == ".mtx" ? Format::matrix_market : Format::npy;
}

bool is_pipe(const std::filesystem::path& path) {
  std::error_code as_absent;
  return path == "-" || is_fifo(path, as_absent) || is_socket(path, as_absent);
}

Result<ArrayName> ArrayName::parse(const std::string& text) {
  const auto is_file = [](const std::filesystem::path& path) {
    std::error_code as_absent;
    return is_regular_file(path, as_absent) || is_pipe(path);
  };
  const auto has_ending = [](const std::filesystem::path& path) {
    return format_by_ending(path) != Format::npy;
  };
  for (const auto is_path : {+is_file, +has_ending}) {
    for (std::size_t end = text.size(); end != text.npos && end > 0; end = text.rfind(':', end - 1)) {
      if (!is_path(text.substr(0, end))) continue;
      auto name = parse_items(std::string_view(text).substr(std::min(end + 1, text.size())));
      if (name) name->path = text.substr(0, end);
      return name;
    }
  }
  return ArrayName{text};
}

void ArrayName::check_order(const std::string& file, Wanted wanted, Index rows, Index cols,
                            std::string_view c_if, std::string_view f_if) const {
  if (by_columns || rows == 1 || cols == 1 || (wanted == Wanted::rhs && rows != cols)) return;
  throw Failure(
      error(Code::invalid,
            "{0} needs its order, which cannot be told from the numbers: add order=C if {1}, or order=F if "
            "{2}. It comes after a colon, and after a comma if there is more, as in {0}:{3}{4}order=...",
            file, c_if, f_if, dataset, dataset.empty() ? "" : ","));
}

std::string_view ArrayName::sought(Index length) const {
  if (role == Wanted::matrix) return length > 0 ? "" : "A";
  if (role == Wanted::patch_cols && length > 1) return "";
  return role == Wanted::rhs ? "b" : role == Wanted::rhs_apart ? "b apart" : "any";
}

Result<ArrayName> ArrayName::parse_items(std::string_view items) {
  return capture([&] {
    ArrayName name;
    while (!items.empty()) apply(take_until(items, ','), name);
    return name;
  });
}

}  // namespace farsolve::client
