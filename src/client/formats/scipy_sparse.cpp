#include "client/formats/scipy_sparse.hpp"

#include <cmath>

#include "client/formats/archive.hpp"
#include "client/formats/encoding.hpp"
#include "client/formats/signatures.hpp"
#include "client/formats/sparse_rows.hpp"
#include "hdf5/protocol.hpp"

namespace farsolve::client {
namespace {

using hdf5::kMostSparseEntries;

void check(const InputFile& file, bool holds) {
  if (!holds) refuse(file, "is a sparse matrix of SciPy's that is damaged, or too large for b");
}

std::vector<double> numbers_in(const InputFile& file, const RowSource& list) {
  check(file, std::min(list.rows(), list.cols()) <= 1 && list.rows() * list.cols() <= kMostSparseEntries + 1);
  std::vector<double> numbers(list.rows() * list.numbers_per_row());
  list.read(0, numbers);
  return numbers;
}

// From where each line's entries begin, to the line of each entry.
std::vector<Index> lines_of_entries(const InputFile& file, const std::vector<Index>& starts, Index lines) {
  check(file, std::ssize(starts) == lines + 1 && starts[0] == 0 && std::ranges::is_sorted(starts));
  std::vector<Index> line_of;
  for (Index line = 0; line < lines; ++line) line_of.resize(starts[line + 1], line);
  return line_of;
}

}  // namespace

std::unique_ptr<RowSource> open_scipy_sparse(const InputFile& file, const ArrayName& name, Wanted wanted,
                                             OpenNpy& open_npy) {
  if (wanted == Wanted::matrix || !name.dataset.empty())
    refuse(file,
           "is a sparse matrix of SciPy's, and farsolve solves dense systems; use a sparse solver, or save "
           "its toarray()");
  const auto member = [&](const char* dataset) {
    return unpack(file, Archive::npz, {.dataset = dataset}, wanted, 0);
  };
  const auto indices = [&](const char* dataset, Index end) {
    std::vector<Index> all;
    for (const double index : numbers_in(file, *open_npy(member(dataset)))) {
      check(file, index >= 0 && index < double(end) && index == std::floor(index));
      all.push_back(Index(index));
    }
    return all;
  };
  const std::string format = start_of(*member("format"));
  const bool by_rows = format.ends_with("csr"), by_columns = format.ends_with("csc");
  if (!by_rows && !by_columns && !format.ends_with("coo"))
    refuse(file, "is a sparse matrix of SciPy's in a rare format; save its tocsc()");

  std::vector<Index> shape = indices("shape", kMostSparseEntries + 1);
  const bool is_vector = shape.size() == 1;
  if (is_vector) shape.push_back(1);
  check(file, shape.size() == 2 && shape[0] * shape[1] > 0 && shape[0] * shape[1] <= kMostSparseEntries);
  const auto stored = member("data");
  if (const auto header = parse_npy_header(start_of(*stored));
      header && header->shape == std::vector<Index>{0}) {
    if (by_rows || by_columns) indices("indptr", 1);
    return std::make_unique<SparseRows>(shape[0], shape[1],
                                        value_for(file, Encoding::named(header->dtype)).dtype,
                                        std::vector<SparseRows::Entry>(), 0, is_vector);
  }
  const auto data = open_npy(stored);
  const std::vector<double> values = numbers_in(file, *data);
  const Index count = data->rows(), width = data->numbers_per_row();
  const auto side = [&](bool is_compressed, const char* dataset, Index lines) {
    return is_compressed ? lines_of_entries(file, indices("indptr", count + 1), lines)
                         : indices(by_rows || by_columns ? "indices" : dataset, lines);
  };
  // A vector is compressed as one line.
  const std::vector<Index> rows =
                               is_vector ? side(false, "coords", shape[0]) : side(by_rows, "row", shape[0]),
                           cols = is_vector ? std::vector<Index>(count) : side(by_columns, "col", shape[1]);
  check(file, std::ssize(rows) == count && std::ssize(cols) == count);
  std::vector<SparseRows::Entry> entries;
  for (Index k = 0; k < count; ++k)
    entries.push_back({rows[k], cols[k], {values[k * width], width == 2 ? values[2 * k + 1] : 0}});
  return std::make_unique<SparseRows>(shape[0], shape[1], data->dtype(), std::move(entries), data->rounding(),
                                      is_vector);
}

}  // namespace farsolve::client
