#pragma once

#include <optional>

#include "core/api/parts.hpp"
#include "core/buffer.hpp"
#include "farsolve/job.pb.h"
#include "store/coding/block.hpp"

// The parts in which an uploaded matrix is stored. Part p is block p of the matrix's bucket.
//
//  - A raw matrix's parts are runs of rows, each named by its SHA-256.
//  - A coded matrix's are its slabs, and then its cut, which is raw. A slab's name states the Sum of its
//    entries, its form, its size and its own SHA-256.
//
// A name begins with the part's *content*: that SHA-256, or that Sum. Any block with a part's content will do
// for it, so a slab that is lost may come back in another coding.
namespace farsolve::matrix {

// A number is never used again, since it is in the names of stored blocks.
enum class Form : std::uint8_t { raw = 0, slab = 1 };

struct StoredPart {
  // What the name of a block says. `raw_size` is that of the part's numbers. None if no part has such a name.
  static std::optional<StoredPart> named(const Digest& block, Bytes raw_size);
  // `sum` is the encoded Sum of its entries, and `own_digest` the SHA-256 of its bytes.
  static StoredPart slab(const Digest& sum, Bytes size, const Digest& own_digest);
  static StoredPart coded(const Digest& raw_digest, Form form, const Buffer& bytes);

  Digest raw_digest;  // its content
  Digest block;       // its name in the store
  Bytes size = 0;
  Form form = Form::raw;
};

Digest raw_digest_of(const Digest& block);

// Of a sorted inventory, the safest block for each index and content.
std::vector<store::Holding> one_form_of_each(std::vector<store::Holding> holdings);

// A record is not trusted: these throw Failure if it is impossible.
Index count_slabs(const pb::Coding& coding);

// How many parts a matrix has, and which blocks can be them.
class StoredLayout {
 public:
  explicit StoredLayout(const MatrixParts& rows) : StoredLayout(rows.n, rows.dtype, rows.rows_per_part()) {}
  StoredLayout(const MatrixParts& rows, const pb::Coding& coding);
  // Of a matrix of order n, without its patches.
  StoredLayout(const pb::StoredMatrix& matrix, Index n);

  bool is_coded() const { return slabs_ > 0; }
  Index count() const { return is_coded() ? slabs_ + 1 : ceil_div(n_, rows_per_part_); }
  bool is_slab(Index part) const { return part < slabs_; }
  // Of its block. Only a slab's name has its size, so for a slab this is the mean of their numbers' sizes.
  Bytes raw_size(Index part) const;

  // None unless it can be the part of its index.
  std::optional<StoredPart> part_in(const store::Holding& holding) const;

 private:
  StoredLayout(Index n, Dtype dtype, Index rows_per_part);

  Index n_, rows_per_part_, slabs_ = 0;
  Bytes row_size_, cut_size_ = 0;
};

}  // namespace farsolve::matrix
