#include "matrix/models/evaluator.hpp"

#include <cmath>
#include <numeric>

#include "core/api/model.hpp"
#include "core/api/parts.hpp"
#include "core/probe.hpp"

namespace farsolve::matrix {
namespace {

// It stays in the second cache from the kernel to the product, and is worth a call to the process.
constexpr Bytes kTileBytes = 576 * kKiB;
constexpr Index kTriesOnOneMachine = 3;

std::vector<Index> run_of(Index first, Index count) {
  std::vector<Index> indices(count);
  std::iota(indices.begin(), indices.end(), first);
  return indices;
}

void insist(const std::function<void()>& action) {
  for (Index tries = 1;; ++tries) {
    try {
      return action();
    } catch (const ModelFailure& failure) {
      if (failure.fault.blame() != pb::ModelFault::MACHINE || tries == kTriesOnOneMachine) throw;
      probe("model.started_again");
    }
  }
}

}  // namespace

std::vector<Tile> tiles_of(Index n, Dtype dtype, Index part) {
  const Index height = computed_rows_per_part(n), first_row = part * height;
  const Index width = kTileBytes / entry_bytes(dtype) / height;
  std::vector<Tile> tiles;
  for (Index first_col = 0; first_col < n; first_col += width)
    tiles.push_back({first_row, std::min(height, n - first_row), first_col, std::min(width, n - first_col)});
  return tiles;
}

Evaluator::Evaluator(const ModelLauncher& launcher, const pb::ComputedMatrix& model, Buffer file, Index n,
                     Dtype dtype)
    : launcher_(launcher),
      program_(file.slice(0, model.program_size())),
      data_(file.slice(program_.size(), file.size() - program_.size())),
      parameter_(model.parameter()),
      checksum_(model.checksum_key()),
      n_(n),
      dtype_(dtype) {}

void Evaluator::start() {
  if (process_) return;
  auto process = launcher_.start(program_, data_, parameter_);
  const Index n = process->n(), most = kMaxOrder / numbers_per_entry(process->dtype());
  if (n < 1 || n > most)
    throw fault_of_program(
        fmt::format("gave n = {}, which must be from 1 to {}.{}", n, most, process->last_output()));
  if (n_ == 0) n_ = n, dtype_ = process->dtype();
  if (n != n_ || process->dtype() != dtype_) {
    throw fault_of_program(
        fmt::format("described a {} matrix with n = {} in one run, and a {} one with n = {} in another.{}",
                    name_of(dtype_), n_, name_of(process->dtype()), n, process->last_output()));
  }
  process_ = std::move(process);
}

ModelProcess& Evaluator::process() {
  insist([this] { start(); });
  return *process_;
}

void Evaluator::fill_unchecked(std::span<const Index> rows, std::span<const Index> cols,
                               std::span<double> out) {
  insist([&] {
    start();
    auto process = std::move(process_);  // one that fails is not used again
    process->fill(rows, cols, out);
    process_ = std::move(process);
  });
}

void Evaluator::check_finite(std::span<const Index> rows, std::span<const Index> cols,
                             std::span<const double> out) {
  const std::optional<Index> bad = first_not_finite(out);
  if (!bad) return;
  const std::size_t entry = *bad / numbers_per_entry(dtype_);
  throw fault_of_program(fmt::format(
      "gave {} at row {}, column {} (counting from 0). Every entry must be finite.",
      std::isnan(out[*bad]) ? "a NaN" : "an infinity", rows[entry / cols.size()], cols[entry % cols.size()]));
}

void Evaluator::fill(std::span<const Index> rows, std::span<const Index> cols, std::span<double> out) {
  if (out.empty()) return;
  fill_unchecked(rows, cols, out);
  check_finite(rows, cols, out);
}

std::uint64_t Evaluator::evaluate(std::span<const Tile> tiles, const TileVisitor& visit) {
  if (tile_.empty()) tile_ = Buffer::allocate(kTileBytes);
  std::optional<std::uint64_t> sum = 0;
  for (Tile tile : tiles) {
    const std::vector<Index> rows = run_of(tile.first_row, tile.rows),
                             cols = run_of(tile.first_col, tile.cols);
    const std::span<double> out = tile_.as<double>().first(tile.rows * tile.cols * numbers_per_entry(dtype_));
    fill_unchecked(rows, cols, out);
    sum = checksum_.add(sum.value(), tile.numbers = out);
    if (!sum) check_finite(rows, cols, out);
    if (visit) visit(tile);
  }
  return sum.value();
}

std::optional<std::uint64_t> Evaluator::checksum_of(std::span<const Tile> tiles) const {
  std::optional<std::uint64_t> sum = 0;
  for (const Tile& tile : tiles) {
    if (sum) sum = checksum_.add(*sum, tile.numbers);
  }
  return sum;
}

ModelFailure Evaluator::fault_of_program(std::string_view deed) {
  return {pb::ModelFault::PROGRAM,
          fmt::format("The model's program {}{}", deed, process_ ? process_->last_output() : "")};
}

ModelFailure Evaluator::other_bits(const Tile& tile) {
  return fault_of_program(fmt::format(
      "is not deterministic: it gave different bits for rows {} to {} the second time. An entry must "
      "depend only on its row, its column, the data and the parameter.",
      tile.first_row, tile.first_row + tile.rows - 1));
}

}  // namespace farsolve::matrix
