#include "cli/example_patch.hpp"

#include <numeric>

#include "client/formats/array_files.hpp"
#include "client/rows/rows_in_memory.hpp"
#include "core/api/patch.hpp"

namespace farsolve::cli {
namespace {

using client::RowRange;

RowRange in_the_middle(Index count, Index n) { return {(n - count) / 2, (n - count) / 2 + count}; }

double sign_of(Index index, RowRange reversed) {
  return reversed.first <= index && index < reversed.end ? -1 : 1;
}

void write_indices(RowRange range, const std::filesystem::path& file) {
  client::RowsInMemory indices(range.end - range.first, 1, true);
  std::iota(indices.numbers().begin(), indices.numbers().end(), range.first);
  client::write_array(indices, {0, indices.rows()}, file, kExampleNote);
}

}  // namespace

void check_is_an_example(const std::filesystem::path& file) {
  if (!is_regular_file(file) || file_size(file) == 0 || client::note_in(file).starts_with("farsolve")) return;
  throw Failure(error(Code::invalid,
                      "{} would be replaced, and it is no example; move it, or choose another folder",
                      file.string()));
}

void write_example_patch(const client::RowSource& a, Index rows, Index cols,
                         const std::filesystem::path& folder) {
  const Index n = a.rows(), numbers = numbers_per_entry(a.dtype());
  check_patch_counts(rows, cols, n, n).value();
  if (rows > 0) check_is_an_example(folder / "I.npy"), check_is_an_example(folder / "R.npy");
  if (cols > 0) check_is_an_example(folder / "J.npy"), check_is_an_example(folder / "C.npy");
  const RowRange all{0, n}, of_rows = in_the_middle(rows, n), of_cols = in_the_middle(cols, n);
  const auto write_block = [&](RowRange down, RowRange across, const char* name) {
    const Index width = across.end - across.first;
    client::ArrayWriter file(folder / name);
    file.set_shape({down.end - down.first, width}, a.dtype(), kExampleNote);
    client::scan_rows(a, down, [&](Index first_row, std::span<const double> whole) {
      std::vector<double> block;
      for (Index i = 0; i * n * numbers < std::ssize(whole); ++i) {
        for (Index k = across.first * numbers; k < across.end * numbers; ++k)
          block.push_back(whole[i * n * numbers + k] * sign_of(first_row + i, of_rows) *
                          sign_of(k / numbers, of_cols));
      }
      file.write((first_row - down.first) * width * entry_bytes(a.dtype()), client::bytes_of(block));
    });
    file.publish();
  };
  if (rows > 0) write_indices(of_rows, folder / "I.npy"), write_block(of_rows, all, "R.npy");
  if (cols > 0) write_indices(of_cols, folder / "J.npy"), write_block(all, of_cols, "C.npy");
}

}  // namespace farsolve::cli
