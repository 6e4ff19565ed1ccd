#include "matrix/manifest/stored_parts.hpp"

#include <boost/endian/conversion.hpp>

#include "core/validation.hpp"
#include "store/coding/block_name.hpp"
#include "store/coding/piece.hpp"

namespace farsolve::matrix {
namespace {

// A coded block's name has its form, and then its size, between the two digests.
constexpr std::size_t kFormAt = store::kDigestSize, kSizeAt = kFormAt + 1;
constexpr std::size_t kOwnDigestAt = kSizeAt + sizeof(std::uint32_t);

auto safety_of(const store::Holding& holding) {
  return std::tuple(holding.protected_fully, holding.has_its_copies, holding.holders.size(),
                    holding.tolerance);
}

}  // namespace

std::optional<StoredPart> StoredPart::named(const Digest& block, Bytes raw_size) {
  if (block.size() == store::kDigestSize) return StoredPart{block, block, raw_size};
  if (block.size() != kOwnDigestAt + store::kDigestSize) return std::nullopt;
  const auto* const name = reinterpret_cast<const unsigned char*>(block.data());
  const StoredPart part{raw_digest_of(block), block, boost::endian::load_big_u32(name + kSizeAt),
                        Form(name[kFormAt])};
  return part.form == Form::slab && part.size <= raw_size ? std::optional(part) : std::nullopt;
}

StoredPart StoredPart::slab(const Digest& sum, Bytes size, const Digest& own_digest) {
  require(sum.size() == store::kDigestSize && size <= kMaxPartBytes, "a slab is one block");
  Digest block = sum;
  block.resize(kOwnDigestAt);
  block[kFormAt] = char(Form::slab);
  boost::endian::store_big_u32(reinterpret_cast<unsigned char*>(&block[kSizeAt]), std::uint32_t(size));
  return {sum, block + own_digest, size, Form::slab};
}

StoredPart StoredPart::coded(const Digest& raw_digest, Form form, const Buffer& bytes) {
  require(form == Form::slab, "slabs are the only coded form");
  return slab(raw_digest, bytes.size(), store::digest_of(bytes));
}

Digest raw_digest_of(const Digest& block) { return Digest(store::content_of(block)); }

std::vector<store::Holding> one_form_of_each(std::vector<store::Holding> holdings) {
  std::vector<store::Holding> safest;
  for (store::Holding& holding : holdings) {
    if (safest.empty() || safest.back().id.index != holding.id.index ||
        store::content_of(safest.back().id.digest) != store::content_of(holding.id.digest)) {
      safest.push_back(std::move(holding));
    } else if (safety_of(holding) > safety_of(safest.back())) {
      safest.back() = std::move(holding);
    }
  }
  return safest;
}

Index count_slabs(const pb::Coding& coding) {
  validate(is_below(coding.strips() - 1, kMaxOrder) && is_below(coding.bands() - 1, kMaxOrder),
           "a coded matrix has slabs");
  return coding.strips() * coding.bands();
}

StoredLayout::StoredLayout(Index n, Dtype dtype, Index rows_per_part) : n_(n), rows_per_part_(rows_per_part) {
  validate(is_below(n - 1, kMaxOrder) && is_below(rows_per_part - 1, kMaxOrder), "a matrix has parts");
  row_size_ = n * entry_bytes(dtype);
}

StoredLayout::StoredLayout(const MatrixParts& rows, const pb::Coding& coding) : StoredLayout(rows) {
  slabs_ = count_slabs(coding), cut_size_ = coding.cut_size();
}

StoredLayout::StoredLayout(const pb::StoredMatrix& matrix, Index n)
    : StoredLayout(n, matrix.dtype(), matrix.rows_per_part()) {
  if (matrix.has_coding()) slabs_ = count_slabs(matrix.coding()), cut_size_ = matrix.coding().cut_size();
}

Bytes StoredLayout::raw_size(Index part) const {
  if (is_coded()) return is_slab(part) ? ceil_div(n_ * row_size_, slabs_) : cut_size_;
  return std::min(rows_per_part_, n_ - part * rows_per_part_) * row_size_;
}

std::optional<StoredPart> StoredLayout::part_in(const store::Holding& holding) const {
  const Index index = holding.id.index;
  if (!is_below(index, count())) return std::nullopt;
  const auto part = StoredPart::named(holding.id.digest, is_slab(index) ? kMaxPartBytes : raw_size(index));
  if (!part || (part->form == Form::slab) != is_slab(index)) return std::nullopt;
  return holding.holders.empty() || holding.size == part->size ? part : std::nullopt;
}

}  // namespace farsolve::matrix
