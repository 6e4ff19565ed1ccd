#include "lu/dense/tasks/arithmetic.hpp"

#include <numeric>

#include "numeric/lu/tournament.hpp"

namespace farsolve::lu {
namespace {

using numeric::Matrix;
using numeric::Proposal;
using numeric::View;

template <class T>
View<T> view(Rows rows) {
  return {reinterpret_cast<T*>(rows.tile) + rows.first, rows.count(), rows.width, rows.height};
}

template <class T>
Matrix<T> with_width(const Buffer& piece, Index width) {
  const Index rows = piece.size() / (width * Bytes(sizeof(T)));
  require(rows * width * Bytes(sizeof(T)) == piece.size(), "a piece holds whole rows");
  return {piece, rows, width};
}

template <class T>
Buffer encode(const Proposal<T>& proposal, std::span<const Index> order) {
  const Index count = std::ssize(order), width = proposal.rows.cols;
  const Buffer piece = Buffer::allocate(count * Bytes(sizeof(Index) + width * sizeof(T)));
  const auto ids = ids_of_decision(piece, count).as<Index>();
  const Matrix<T> rows(rows_of_decision(piece, count), count, width);
  for (Index i = 0; i < count; ++i) ids[i] = proposal.ids[order[i]];
  for (Index j = 0; j < width; ++j) {
    for (Index i = 0; i < count; ++i) rows(i, j) = proposal.rows(order[i], j);
  }
  return piece;
}

template <class T>
std::vector<Index> as_they_are(const Proposal<T>& proposal) {
  std::vector<Index> order(proposal.ids.size());
  std::iota(order.begin(), order.end(), 0);
  return order;
}

template <class T>
Proposal<T> merged(std::span<const Buffer> pieces, Index width) {
  std::vector<Proposal<T>> proposals;
  for (const Buffer& piece : pieces) {
    const Index count = piece.size() / Bytes(sizeof(Index) + width * sizeof(T));
    const auto ids = ids_of_decision(piece, count).as<Index>();
    proposals.push_back({{ids.begin(), ids.end()}, with_width<T>(rows_of_decision(piece, count), width)});
  }
  return proposals.size() == 1 ? proposals[0] : numeric::merge<T>(proposals);
}

template <class T>
class TrsmOf final : public Arithmetic::Trsm {
 public:
  explicit TrsmOf(View<const T> a11) : a11_(a11) {}

  Growth trsm(Rows rows) const override {
    const View<T> m = view<T>(rows);
    if (a11_.singular()) {
      // The attempt is lost; zeros keep infinities from disguising the reason as growth.
      for (Index j = 0; j < m.cols; ++j) std::fill_n(m.column(j), m.rows, T{});
    } else {
      a11_.solve_from_right(m);
    }
    return {a11_.max_abs_u(), numeric::max_abs<T>(m), a11_.singular(), a11_.first_zero_pivot()};
  }

 private:
  numeric::SquareLu<T> a11_;
};

template <class T>
class ArithmeticOf final : public Arithmetic {
 public:
  Bytes scalar_bytes() const override { return sizeof(T); }

  Buffer propose(Rows live, std::span<const Index> ids) const override {
    const Proposal<T> proposal = numeric::propose<T>(view<T>(live), ids);
    return encode(proposal, as_they_are(proposal));
  }

  Buffer merge(std::span<const Buffer> proposals, Index width) const override {
    const Proposal<T> proposal = merged<T>(proposals, width);
    return encode(proposal, as_they_are(proposal));
  }

  Buffer decide(std::span<const Buffer> proposals, Index width, const Layout& layout) const override {
    const Proposal<T> winners = merged<T>(proposals, width);
    require(std::ssize(winners.ids) == width, "a tournament yields one winner for each column");
    auto order = as_they_are(winners);
    std::ranges::sort(order, {},
                      [&](Index i) { return std::pair(layout.group_of(winners.ids[i]), winners.ids[i]); });
    return encode(winners, order);
  }

  void swap(Rows top, std::span<const Index> swaps) const override {
    for (Index j = 0; j < top.width; ++j) {
      T* column = reinterpret_cast<T*>(top.tile) + j * top.height;
      for (Index i = 0; i < top.count(); ++i) std::swap(column[top.first + i], column[swaps[i]]);
    }
  }

  double max_abs(Rows rows) const override { return numeric::max_abs<T>(view<T>(rows)); }

  Buffer allocate(Index elements) const override { return Buffer::allocate(elements * scalar_bytes()); }

  Buffer cut(Rows rows, const Buffer& header) const override {
    const Bytes size = rows.count() * rows.width * scalar_bytes();
    const Buffer piece = Buffer::allocate(header.size() + size);
    std::copy_n(header.data(), header.size(), piece.data());
    numeric::copy<T>(view<T>(rows), with_width<T>(piece.slice(header.size(), size), rows.width));
    return piece;
  }

  void paste(const Buffer& piece, Rows rows) const override {
    require(piece.size() == rows.count() * rows.width * scalar_bytes(), "a steal moves all of the live rows");
    numeric::copy<T>(with_width<T>(piece, rows.width), view<T>(rows));
  }

  Buffer stack(std::span<const Buffer> shares, Index width) const override {
    Bytes size = 0;
    for (const Buffer& share : shares) size += share.size();
    const Matrix<T> stacked = with_width<T>(Buffer::allocate(size), width);
    Index top = 0;
    for (const Buffer& share : shares) {
      const Matrix<T> rows = with_width<T>(share, width);
      numeric::copy<T>(rows, stacked.row_range(top, top + rows.rows));
      top += rows.rows;
    }
    return stacked.buffer();
  }

  Buffer join(std::span<const Buffer> pivot_rows) const override { return concatenate(pivot_rows); }

  std::unique_ptr<Trsm> prepare_trsm(const Buffer& a11, Index width) const override {
    return std::make_unique<TrsmOf<T>>(with_width<T>(a11, width));
  }

  Buffer select(const Multipliers& multipliers, Rows rows) const override {
    return multipliers.select<T>(rows.first, rows.end);
  }

  void gemm(Rows rows, const Buffer& m, const Buffer& a12, numeric::Multiplication how) const override {
    const Matrix<T> right = with_width<T>(a12, rows.width), left = with_width<T>(m, right.rows);
    require(left.rows == rows.count(), "multipliers and pivot rows are of one step");
    numeric::subtract_product<T>(view<T>(rows), how, left, right);
  }
};

}  // namespace

template <numeric::Scalar T>
const Arithmetic& Arithmetic::of() {
  static const ArithmeticOf<T> arithmetic;
  return arithmetic;
}

#define INSTANTIATE(T) template const Arithmetic& Arithmetic::of<T>();
FARSOLVE_FOR_EACH_SCALAR(INSTANTIATE)

}  // namespace farsolve::lu
