#include "job/coordinator/epoch/columns.hpp"

namespace farsolve::job {
namespace {

using numeric::Matrix;
using numeric::View;

constexpr auto kToRows = []<class E>(View<E> columns, View<E> rows) { numeric::transpose<E>(columns, rows); };
constexpr auto kToColumns = []<class E>(View<E> columns, View<E> rows) {
  numeric::transpose<E>(rows, columns);
};

}  // namespace

Columns::Columns(Buffer bytes, const pb::Job& job)
    : bytes_(std::move(bytes)),
      dtype_(job.matrix().dtype()),
      n_(job.n()),
      count_(job.rhs_count()),
      columns_per_rhs_(columns_per_rhs(job)) {}

template <numeric::Entry E>
View<E> Columns::view(RhsRange rhs_range) const {
  return Matrix<E>(bytes_, n_, count_ * columns_per_rhs_)
      .col_range(rhs_range.first * columns_per_rhs_, rhs_range.end() * columns_per_rhs_);
}

void Columns::pair_rows(RhsRange rhs_range, const Buffer& rows, const auto& visit) const {
  with_entry(dtype_, [&]<class E>(E) {
    const Matrix<E> turned(rows, rhs_range.count * columns_per_rhs_, n_);
    visit(view<E>(rhs_range), View<E>(turned));
  });
}

// It may begin and end within a row.
void Columns::pair_block(Index block, const Buffer& rows, const auto& visit) const {
  with_entry(dtype_, [&]<class E>(E) {
    const View<E> all = view<E>({0, count_});
    std::span<E> left = rows.slice(0, size_of_block(block)).template as<E>();
    for (Index place = block * store::kBlobBlockSize / Bytes(sizeof(E)); !left.empty();) {
      const Index first = place % all.cols, width = std::min(all.cols - first, std::ssize(left));
      const Index height = width == all.cols ? std::ssize(left) / width : 1;
      visit(all.block(place / all.cols, first, height, width), View<E>{left.data(), width, height, width});
      place += width * height, left = left.subspan(width * height);
    }
  });
}

Buffer Columns::columns(RhsRange rhs_range, RowSpan rows) const {
  return with_entry(dtype_, [&]<class E>(E) -> Buffer {
    return Matrix<E>::copy_of(view<E>(rhs_range).row_range(rows.first, rows.end)).buffer();
  });
}

void Columns::set_columns(RhsRange rhs_range, const Buffer& from) const {
  with_entry(dtype_, [&]<class E>(E) {
    numeric::copy<E>(Matrix<E>(from, n_, rhs_range.count * columns_per_rhs_), view<E>(rhs_range));
  });
}

Buffer Columns::rows(RhsRange rhs_range) const {
  const Buffer rows = Buffer::allocate(size() / count_ * rhs_range.count);
  return pair_rows(rhs_range, rows, kToRows), rows;
}

void Columns::set_rows(RhsRange rhs_range, const Buffer& from) const {
  pair_rows(rhs_range, from, kToColumns);
}

Bytes Columns::size_of_block(Index block) const {
  return std::min(store::kBlobBlockSize, size() - block * store::kBlobBlockSize);
}

Buffer Columns::block(Index block) const {
  const Buffer rows = Buffer::allocate(size_of_block(block));
  return pair_block(block, rows, kToRows), rows;
}

void Columns::set_block(Index block, const Buffer& from) const { pair_block(block, from, kToColumns); }

}  // namespace farsolve::job
