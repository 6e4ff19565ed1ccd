#pragma once

#include <functional>

#include "numeric/low_rank/fine/patch.hpp"
#include "numeric/low_rank/fine/strip.hpp"
#include "numeric/system/remote_system.hpp"

// Compression in one process. The workers of a cluster compute the same bits.
namespace farsolve::numeric::low_rank {

// A matrix at hand. A benchmark makes the rows whenever they are needed, to try orders that no memory holds.
template <Entry E>
struct LocalMatrix {
  using Use = std::function<void(RowBlock<E>)>;
  using Work = std::function<void(Index)>;

  // In memory, which must outlive it, and for one thread.
  static LocalMatrix of(RowBlock<E> a);

  Index n;
  std::function<void(Index first_row, Index rows, const Use&)> with_rows;
  // For each number below `count`, in any order or side by side.
  std::function<void(Index count, const Work&)> for_each;
  std::vector<std::vector<Index>> strips = {};  // see Surveyor
};

template <Entry E>
class LocalCopy {
 public:
  // The matrix and the analysis must outlive it.
  LocalCopy(const LocalMatrix<E>& a, const Analysis& analysis, Accuracy accuracy);
  LocalCopy(const LocalMatrix<E>& a, const Analysis& analysis, std::vector<Strip> strips);

  // The rough tiles, by block column and then by strip. They can be taken once.
  std::vector<std::vector<PackedTiles>> take_columns() { return std::move(columns_); }
  // If one was asked for, and every strip has enough digits. This must outlive it.
  std::optional<FineCopy<E>> fine() const;
  Bytes fine_size() const;

 private:
  const LocalMatrix<E>& a_;
  const Tiling& tiling_;
  const TiledProduct product_;
  std::vector<std::vector<PackedTiles>> columns_;
  std::vector<Patch> strips_;
  double fine_tolerance_ = 0;
};

template <Entry E>
std::vector<std::vector<PackedTiles>> compress_all(const LocalMatrix<E>& a, const Analysis& analysis,
                                                   Accuracy accuracy) {
  return LocalCopy<E>(a, analysis, accuracy).take_columns();
}

}  // namespace farsolve::numeric::low_rank
