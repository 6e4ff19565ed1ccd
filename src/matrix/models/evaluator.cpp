#include "matrix/models/evaluator.hpp"

#include <numeric>

#include "core/api/model.hpp"
#include "core/api/parts.hpp"
#include "core/probe.hpp"

namespace farsolve::matrix {
namespace {

// It stays in the second cache from the kernel to the product, and is worth a call to the process.
constexpr Bytes kTileBytes = 576 * kKiB;
constexpr Index kTriesOnOneMachine = 3;
constexpr Seconds kGrace{1};

std::vector<Index> run_of(Index first, Index count) {
  std::vector<Index> indices(count);
  std::iota(indices.begin(), indices.end(), first);
  return indices;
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

std::string not_deterministic(Index n, Index part) {
  const Index height = computed_rows_per_part(n);
  return fmt::format(
      "the model is not deterministic: it gave different bits for rows {} to {} the second time. An entry "
      "must "
      "depend only on its row, its column, the data and the parameter",
      part * height, std::min(n, (part + 1) * height) - 1);
}

Evaluator::Evaluator(const ModelLauncher& launcher, const pb::ComputedMatrix& model, Buffer file, Index n,
                     Dtype dtype)
    : launcher_(launcher),
      program_(file.slice(0, model.program_size())),
      data_(file.slice(program_.size(), file.size() - program_.size())),
      parameter_(model.parameter()),
      checksum_(model.checksum_key()),
      tile_(Buffer::allocate(kTileBytes)),
      n_(n),
      dtype_(dtype),
      allowance_{model.process_bytes()} {}

void Evaluator::start() {
  auto process = launcher_.start(program_, data_, parameter_, allowance_, is_interrupted_);
  const Description said = process->description();
  const auto refuse = [](const std::string& reason) { throw ModelFailure(pb::ModelFault::PROGRAM, reason); };
  if (const Index most = kMaxOrder / numbers_per_entry(said.dtype); said.n > most)
    refuse(fmt::format("the model has n = {}, and no cluster takes n above {}", said.n, most));
  if (n_ == 0) n_ = said.n, dtype_ = said.dtype;
  if (said.n != n_ || said.dtype != dtype_) {
    refuse(fmt::format(
        "the model is not deterministic: it was {} with n = {} in one run, and {} with n = {} in another",
        name_of(dtype_), n_, name_of(said.dtype), said.n));
  }
  const std::lock_guard lock(mutex_);
  if (is_interrupted_) throw ModelFailure(pb::ModelFault::MACHINE, "the model was stopped");
  process_ = std::move(process);
}

void Evaluator::end_process() {
  const std::lock_guard lock(mutex_);
  process_.reset();
}

void Evaluator::interrupt() {
  const std::lock_guard lock(mutex_);
  is_interrupted_ = true;
  if (process_) process_->stop();
}

void Evaluator::with_process(const std::function<void(ModelProcess&)>& use) {
  for (Index tries = 1;; ++tries) {
    try {
      if (!process_) start();
      return use(*process_);
    } catch (const ModelFailure& failure) {
      end_process();
      const std::lock_guard lock(mutex_);
      const pb::ModelFault::Blame blame = failure.fault.blame();
      const bool may_pass =
          blame == pb::ModelFault::MACHINE || (blame == pb::ModelFault::MEMORY && !allowance_.is_enforced);
      if (!may_pass || tries == kTriesOnOneMachine || is_interrupted_) throw;
      probe("model.started_again");
    }
  }
}

void Evaluator::fill(Indices rows, Indices cols, std::span<double> out) {
  with_process([&](ModelProcess& process) { process.fill(rows, cols, out); });
}

Buffer Evaluator::rhs(Index first_row, Index rows, Index columns) {
  Buffer b;
  with_process([&](ModelProcess& process) {
    if (process.description().rhs_count != columns)
      throw fault_of_program("the model is not deterministic: its rhs_count differs between runs");
    b = Buffer::allocate(rows * columns * entry_bytes(dtype_));
    const Buffer again = Buffer::allocate(b.size());
    for (const Buffer& each : {b, again}) process.rhs(run_of(first_row, rows), each.as<double>());
    if (b.view() != again.view()) {
      throw fault_of_program(
          fmt::format("the model is not deterministic: it gave different bits for rows {} to {} of b",
                      first_row, first_row + rows - 1));
    }
  });
  return b;
}

// The copy is what counts: the program could still change the original.
std::uint64_t Evaluator::evaluate(std::span<const Tile> tiles, const TileVisitor& visit) {
  std::uint64_t sum = 0;
  for (Tile tile : tiles) {
    const std::vector<Index> rows = run_of(tile.first_row, tile.rows),
                             cols = run_of(tile.first_col, tile.cols);
    with_process([&](ModelProcess& process) {
      const std::span<double> copy =
          tile_.as<double>().first(tile.rows * tile.cols * numbers_per_entry(dtype_));
      const auto next = checksum_.add(sum, process.peek(rows, cols), copy);
      if (!next) {
        process.fill(rows, cols, copy);  // which says where it is not finite
        throw fault_of_program(not_deterministic(n_, tile.first_row / computed_rows_per_part(n_)));
      }
      sum = *next, tile.numbers = copy;
    });
    if (visit) visit(tile);
  }
  return sum;
}

std::optional<std::uint64_t> Evaluator::checksum_of(std::span<const Tile> tiles) const {
  std::optional<std::uint64_t> sum = 0;
  for (const Tile& tile : tiles) {
    if (sum) sum = checksum_.add(*sum, tile.numbers);
  }
  return sum;
}

ModelFailure Evaluator::fault_of_program(const std::string& reason) const {
  const std::string output = process_ ? process_->output() : "";
  return {pb::ModelFault::PROGRAM, output.empty() ? reason : reason + ". Its last output: " + output};
}

void offload_interruptibly(Lane lane, Evaluator& evaluator, const std::function<void(Evaluator&)>& work) {
  std::exception_ptr thrown;
  bool is_done = false;
  Signal done;
  Scope running;
  running.spawn([&] {
    offload(lane, [&] {
      try {
        work(evaluator);
      } catch (...) {
        thrown = std::current_exception();
      }
    });
    is_done = true, done.notify();
  });
  const std::shared_ptr<void> end_it(nullptr, [&](void*) {
    const Shield shield;
    if (done.wait_for(kGrace, [&] { return is_done; })) return;
    evaluator.interrupt();
    done.wait([&] { return is_done; });
  });
  done.wait([&] { return is_done; });
  if (thrown) std::rethrow_exception(thrown);
}

}  // namespace farsolve::matrix
