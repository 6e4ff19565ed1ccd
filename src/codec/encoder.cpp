#include "codec/encoder.hpp"

#include <cmath>

#include "codec/base/default_arithmetic.hpp"
#include "codec/low_rank/factor_code.hpp"

namespace farsolve::codec {
namespace {

constexpr Index kSmallestQuarter = 32;
// For each number: factors are not worth it above the first, and hardly ever get under the second.
constexpr double kHopelessBits = 60;
constexpr Index kUnbeatableBits = 3;

// Near the diagonal, a tile's quarters may have far lower ranks than it has.
bool may_gain_by_quarters(const Approximation& whole) {
  const Shape shape = whole.factors.shape;
  return std::min(shape.rows, shape.cols) >= 2 * kSmallestQuarter &&
         (whole.factor_bits > 16 || whole.factors.rank > 150 || whole.residual_bits > 24);
}

// Complex factors predict both parts to the same error, which is too coarse for a part that is much the
// smaller.
bool has_unequal_parts(ConstTile tile) {
  double sums[2] = {};
  for (Index i = 0; i < tile.shape.rows; i += ceil_div(tile.shape.rows, 4)) {
    for (Index j = 0; j < tile.shape.cols; ++j)
      sums[0] += std::abs(tile[i][2 * j]), sums[1] += std::abs(tile[i][2 * j + 1]);
  }
  return std::max(sums[0], sums[1]) > 2 * std::min(sums[0], sums[1]);
}

}  // namespace

Encoder::Encoder(const Kernels& kernels)
    : kernels_(kernels), approximator_(kernels), polisher_(kernels), residual_(kernels), integers_(kernels) {}

std::string_view Encoder::encode(ConstTile tile, Effort effort) {
  require(tile.shape.is_valid() && tile.stride >= tile.shape.row_numbers(), "a tile has a valid shape");
  const DefaultArithmetic arithmetic;
  effort_ = effort;
  go_back({});
  effort == Effort::none ? write_unpredicted(tile, false) : write_tile(tile);
  coded_.clear();
  append_header(coded_, tile.shape), append_field(coded_, factors_), coded_.append(rest_);
  return coded_;
}

// The tree, unless a plain form of the whole tile is shorter.
void Encoder::write_tile(ConstTile tile) {
  rival_.clear();
  if (repeats_itself(tile)) plain_.write(tile, true, rival_);
  if (rival_.empty() || 8 * std::ssize(rival_) > kUnbeatableBits * tile.shape.numbers()) {
    write_tree(tile);
    const bool is_plain = Node(factors_.front()) == Node::unpredicted;
    if (rival_.empty() && !is_plain && bytes_since({}) > least_compact_bytes(tile, bytes_since({})))
      plain_.write(tile, false, rival_);
    if (rival_.empty() || std::ssize(rival_) >= bytes_since({})) return;
    go_back({});
  }
  append(factors_, Node::unpredicted), rest_.swap(rival_);
}

// Only a polished tile is tried both whole and in its parts, since that doubles the time.
void Encoder::write_tree(ConstTile tile) {
  const bool is_complex = tile.shape.parts == 2, tries_both = is_complex && effort_ == Effort::polished;
  if (is_complex && !tries_both && has_unequal_parts(tile) && write_apart(tile, kHopelessBits)) return;
  Approximation whole = approximator_.approximate(tile);
  if (!tries_both || !write_apart(tile, whole.cost)) write_node(tile, std::move(whole));
}

void Encoder::write_node(ConstTile tile, Approximation approximation) {
  if (!write_quarters(tile, approximation) && !write_predicted(tile, approximation))
    write_unpredicted(tile, true);
}

bool Encoder::write_apart(ConstTile tile, double cost_together) {
  const Shape shape{tile.shape.rows, tile.shape.cols, 1};
  double* const numbers = parts_.reserve(tile.shape.numbers());
  const Tile real{numbers, shape, shape.cols}, imaginary{numbers + shape.numbers(), shape, shape.cols};
  for (Index i = 0; i < shape.rows; ++i) {
    for (Index j = 0; j < shape.cols; ++j) real[i][j] = tile[i][2 * j], imaginary[i][j] = tile[i][2 * j + 1];
  }
  Approximation of_real = approximator_.approximate(real),
                of_imaginary = approximator_.approximate(imaginary);
  if ((of_real.cost + of_imaginary.cost) / 2 >= cost_together) return false;
  append(factors_, Node::apart);
  write_node(real, std::move(of_real)), write_node(imaginary, std::move(of_imaginary));
  return true;
}

bool Encoder::write_quarters(ConstTile tile, const Approximation& whole) {
  if (!may_gain_by_quarters(whole)) return false;
  std::vector<std::pair<ConstTile, Approximation>> quarters;
  double cost = 0;
  for (const Piece& piece : Piece{.shape = tile.shape}.quarters()) {
    const ConstTile quarter = tile.block(piece.row, piece.col, piece.shape.rows, piece.shape.cols);
    cost += quarters.emplace_back(quarter, approximator_.approximate(quarter)).second.cost / 4;
  }
  // Small pieces take longer, and have more headers, which the cost leaves out.
  const double least_gain =
      (effort_ == Effort::polished ? 64.0 : 256.0) / double(std::min(tile.shape.rows, tile.shape.cols));
  if (cost + least_gain >= std::min(whole.cost, kHopelessBits)) return false;
  append(factors_, Node::quarters);
  for (auto& [quarter, approximation] : quarters) write_node(quarter, std::move(approximation));
  return true;
}

bool Encoder::write_predicted(ConstTile tile, Approximation& approximation) {
  if (approximation.factors.rank == 0 || approximation.cost >= kHopelessBits) return false;
  if (effort_ == Effort::polished) polisher_.polish(tile, approximation);
  const Mark start = mark();
  const Bytes budget = tile.shape.raw_bytes();
  append(factors_, Node::measured);
  integers_.start(budget);
  if (write_factors(approximation.factors, approximation.noise, kernels_, integers_)) {
    integers_.finish(factors_);
    integers_.start(budget);
    if (residual_.write(tile, approximation.factors, approximation.noise, approximation.has_zeros,
                        integers_)) {
      append(factors_, residual_.log_error()), integers_.finish(rest_);
      if (bytes_since(start) < budget) return true;
    }
  }
  go_back(start);
  return false;
}

void Encoder::write_unpredicted(ConstTile tile, bool may_compress) {
  append(factors_, Node::unpredicted);
  plain_.write(tile, may_compress, rest_);
}

}  // namespace farsolve::codec
