#include "numeric/low_rank/skeleton/group_factors.hpp"

#include "numeric/low_rank/compression/joined_buffers.hpp"
#include "numeric/low_rank/compression/packed_products.hpp"
#include "numeric/low_rank/skeleton/term.hpp"
#include "numeric/low_rank/skeleton/wire.hpp"

namespace farsolve::numeric::low_rank::skeleton {
namespace {

// The tiles are T, and then a lower and an upper one for the skeleton and for each part of the halo.
constexpr Index kInterpolation = 0;

// The tile that takes the redundant unknowns to near ones, in the forward sweep, and the one that takes
// them back. Part 0 is the skeleton.
Index outwards(Op op, Index part) { return 2 * part + (op == Op::plain ? 1 : 2); }
Index inwards(Op op, Index part) { return 2 * part + (op == Op::plain ? 2 : 1); }

template <Scalar T>
void conjugate(const Matrix<T>& a) {
  if constexpr (!std::floating_point<T>) {
    for (T& entry : a.buffer().template as<T>()) entry = std::conj(entry);
  }
}

// C −= op(T̄)·B, so the adjoint gives Tᵀ.
template <Scalar T>
void subtract_conjugate_product(const Matrix<T>& c, Op op, const PackedTiles& tiles, const Matrix<T>& b) {
  conjugate(c), conjugate(b);
  subtract_product<T>(c, op, tiles, kInterpolation, b);
  conjugate(c), conjugate(b);
}

template <Scalar T>
void scatter_rows(In<T> from, std::span<const Index> rows, View<T> to) {
  for (Index j = 0; j < to.cols; ++j) {
    for (Index i = 0; i < from.rows; ++i) to(rows[i], j) = from(i, j);
  }
}

// Sixteen bits serve if what they lose of each column is within the tolerance.
template <Scalar T>
Index bits_for(View<const T> inverse, const Options& options) {
  const double error = max_abs<T>(inverse) * 0x1p-15 * std::sqrt(double(inverse.rows) / 12);
  return error <= options.tolerance ? options.tiles.bits : kAllBits<T>;
}

}  // namespace

GroupFactors::GroupFactors(const Level& level, Buffer bytes)
    : bytes_(std::move(bytes)), tiles_(split_buffers(bytes_, 2)[0]), inverse_(split_buffers(bytes_, 2)[1]) {
  Note note = Note::decode(level, tiles_.note());
  survivors_ = std::move(note.survivors), halo_ = std::move(note.parts);
  redundant_ = complement_of(survivors_.rows, level.width(group()));
  const Index r = std::ssize(redundant_);
  validate(std::ranges::count(halo_, group(), &Part::group) == 0 &&
               tiles_.size() == 2 * std::ssize(halo_) + 3 && inverse_.size() == 1,
           "a group's factors have the tiles of its halo");
  check_shape(inverse_, 0, r, r);
  check_shape(tiles_, kInterpolation, survivors_.size(), r);
  for (Index part = 0; part <= std::ssize(halo_); ++part) {
    const Index size = part == 0 ? survivors_.size() : halo_[part - 1].size();
    check_shape(tiles_, outwards(Op::plain, part), size, r);
    check_shape(tiles_, inwards(Op::plain, part), r, size);
  }
}

template <Scalar T>
GroupFactors GroupFactors::pack(const Level& level, const Survivors& survivors, std::span<const Part> halo,
                                const Blocks<T>& blocks) {
  std::vector<Tile<T>> tiles{{{}, blocks.interpolation}};
  for (std::size_t part = 0; part < blocks.lower.size(); ++part)
    tiles.push_back(blocks.lower[part]), tiles.push_back(blocks.upper[part]);
  const Note note{survivors, {halo.begin(), halo.end()}, survivors.group};
  const Tile<T> inverse{{}, blocks.inverse};
  return {level,
          join_buffers(std::array{
              PackedTiles::pack<T>(tiles, level.options.tiles, note.encode()).bytes(),
              PackedTiles::pack<T>({&inverse, 1}, bits_for<T>(blocks.inverse, level.options)).bytes()})};
}

// Plain:   y_r −= Tᵀ·y_s,                     and y_n −= lower·y_r
// Adjoint: y_r ← X_rr⁻ᴴ·(y_r − Tᴴ·y_s),       and y_n −= upperᴴ·y_r
template <Scalar T>
std::vector<Matrix<T>> GroupFactors::forward(Op op, View<T> y) const {
  validate(y.rows == survivors_.size() + std::ssize(redundant_), "a sweep has the group's rows");
  const Matrix<T> s = gather_rows<T>(y, survivors_.rows);
  Matrix<T> r = gather_rows<T>(y, redundant_);
  if (op == Op::plain) {
    subtract_conjugate_product<T>(r, Op::adjoint, tiles_, s);
  } else {
    subtract_product<T>(r, op, tiles_, kInterpolation, s);
    r = product<T>(op, inverse_, 0, r);
  }
  subtract_product<T>(s, op, tiles_, outwards(op, 0), r);
  std::vector<Matrix<T>> changes;
  for (const Part& part : halo_) {
    changes.push_back(Matrix<T>::zeros(part.size(), y.cols));
    subtract_product<T>(changes.back(), op, tiles_, outwards(op, std::ssize(changes)), r);
  }
  scatter_rows<T>(s, survivors_.rows, y), scatter_rows<T>(r, redundant_, y);
  return changes;
}

// Plain:   y_r ← X_rr⁻¹·(y_r − upper·y_n),    and y_s −= T·y_r
// Adjoint: y_r −= lowerᴴ·y_n,                 and y_s −= T̄·y_r
template <Scalar T>
void GroupFactors::backward(Op op, View<T> y, std::span<const Matrix<T>> of_halo) const {
  const auto fits = [&](const Matrix<T>& rows, const Part& part) {
    return rows.rows == part.size() && rows.cols == y.cols;
  };
  validate(y.rows == survivors_.size() + std::ssize(redundant_) && std::ranges::equal(of_halo, halo_, fits),
           "a sweep has the rows of the group and of its halo");
  const Matrix<T> s = gather_rows<T>(y, survivors_.rows);
  Matrix<T> r = gather_rows<T>(y, redundant_);
  for (Index part = 0; part <= std::ssize(halo_); ++part)
    subtract_product<T>(r, op, tiles_, inwards(op, part), part == 0 ? s : of_halo[part - 1]);
  if (op == Op::plain) {
    r = product<T>(op, inverse_, 0, r);
    subtract_product<T>(s, op, tiles_, kInterpolation, r);
  } else {
    subtract_conjugate_product<T>(s, Op::plain, tiles_, r);
  }
  scatter_rows<T>(s, survivors_.rows, y), scatter_rows<T>(r, redundant_, y);
}

#define INSTANTIATE(T)                                                                               \
  template GroupFactors GroupFactors::pack<T>(const Level&, const Survivors&, std::span<const Part>, \
                                              const Blocks<T>&);                                     \
  template std::vector<Matrix<T>> GroupFactors::forward<T>(Op, View<T>) const;                       \
  template void GroupFactors::backward<T>(Op, View<T>, std::span<const Matrix<T>>) const;
FARSOLVE_FOR_EACH_SCALAR(INSTANTIATE)

}  // namespace farsolve::numeric::low_rank::skeleton
