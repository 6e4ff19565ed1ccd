#include "matrix/part_scales.hpp"

namespace farsolve::matrix {

using numeric::Equilibration;

void Equilibrator::add(const Part& part, const Options& options) {
  const auto add_entries = [&]<class E>(E) {
    rows_.shape().is_coded() ? add_by_tiles<E>(part, options) : add_whole<E>(part, options);
  };
  rows_.shape().dtype == pb::FLOAT64 ? add_entries(double()) : add_entries(numeric::Complex());
}

template <numeric::Entry E>
void Equilibrator::add_whole(const Part& part, const Options& options) {
  rows_.scan_tiles(part, [&](const Tile& tile) {
    std::unique_lock lock(adding_);
    const std::vector<int> exponents =
        Equilibration::add_to_each<E>(all_, tile.first_row, entries_of<E>(tile), options.count);
    lock.unlock();
    if (options.visit) options.visit(tile, exponents);
  });
}

template <numeric::Entry E>
void Equilibrator::add_by_tiles(const Part& part, const Options& options) {
  const Shape& shape = rows_.shape();
  auto magnitudes =
      options.magnitudes ? *options.magnitudes : numeric::RowMagnitudes(shape.rows_in(part.index));
  if (!options.magnitudes)
    rows_.scan_tiles(part, [&](const Tile& tile) { magnitudes.add(entries_of<E>(tile)); });
  std::vector<Equilibration> own;  // with the columns by their positions
  std::vector<std::vector<int>> exponents;
  offload(options.lane, [&] {
    for (const Equilibration* const to : all_)
      exponents.push_back(
          own.emplace_back(shape.n, to->row_norm()).begin(shape.rows_of(part.index), magnitudes));
  });
  const auto add_tile = [&](const Tile& tile) {
    for (Equilibration& one : own) one.add_tile(tile.first_col, entries_of<E>(tile));
    if (options.visit) options.visit(tile, exponents[0]);
  };
  rows_.scan_tiles(part, add_tile, {.between = options.between, .lane = options.lane});
  const Shield so_that_the_caller_hears_of_it;
  offload(options.lane, [&] {
    const std::vector<Index> columns = shape.cols.members();
    const std::lock_guard lock(adding_);
    for (std::size_t k = 0; k < own.size(); ++k) all_[k]->add(own[k], columns, options.count);
  });
}

}  // namespace farsolve::matrix
