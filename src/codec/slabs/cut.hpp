#pragma once

#include "codec/base/tile.hpp"
#include "codec/order/ordering.hpp"
#include "core/api/dtype.hpp"

// How a coded matrix is cut into the units in which it travels and is stored.
//
// A *strip* is a cluster of rows, and a *band* is a run of clusters of columns. A *slab* is where a strip and
// a band meet. The cut is the same whether its sender holds A by rows, and so makes a strip's slabs together,
// or by columns, and so makes a band's. No slab takes more than kMaxPartBytes, however badly it is coded.
//
//   u8 version = 1 | u8 numbers in an entry | u32 n | field: key | field: rows' order | field: columns' order
namespace farsolve::codec {

// The rows as they are numbered, in strips of whole raw parts.
Order strips_of_parts(Index n, Dtype dtype);
Index rows_in_strip_of_parts(Index n, Dtype dtype);

class Cut {
 public:
  static constexpr Bytes kLongestKey = 1024;

  // The orders are of equal size. `key` is that of the matrix's Identity.
  Cut(std::string key, Dtype dtype, Ordering ordering);

  const std::string& key() const { return key_; }
  Dtype dtype() const { return dtype_; }
  Index n() const { return rows().size(); }
  const Order& rows() const { return ordering_.rows; }
  const Order& cols() const { return ordering_.cols; }

  Index strips() const { return rows().clusters(); }
  Index bands() const { return std::ssize(first_clusters_) - 1; }
  Index slabs() const { return strips() * bands(); }
  Index slab_at(Index strip, Index band) const { return strip * bands() + band; }
  Index strip_of(Index slab) const { return slab / bands(); }
  Index band_of(Index slab) const { return slab % bands(); }
  // A band has the clusters of columns from this one up to the next band's first.
  Index first_cluster(Index band) const { return first_clusters_[band]; }

  // Whether each strip is a run of raw parts, so that a sender needs only a run of rows to make it.
  bool has_strips_of_parts() const;

  Shape tile_shape(Index strip, Index cluster) const;
  Bytes raw_size(Index slab) const;
  // Of its bytes, in any form.
  Bytes largest_size(Index slab) const;

  std::string encode() const;
  // The bytes are not trusted. They give a cut of an n x n matrix of that dtype, or Code::corrupt.
  static Result<Cut> decode(std::string_view bytes, Index n, Dtype dtype);

 private:
  std::string key_;
  Dtype dtype_;
  Ordering ordering_;
  std::vector<Index> first_clusters_ = {0};
};

}  // namespace farsolve::codec
