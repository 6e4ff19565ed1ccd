#include "matrix/manifest/manifest.hpp"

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
  return part.form != Form::raw && part.size <= raw_size ? std::optional(part) : std::nullopt;
}

StoredPart StoredPart::coded(const Digest& raw_digest, Form form, const Buffer& bytes) {
  require(form != Form::raw && raw_digest.size() == store::kDigestSize && bytes.size() <= kMaxPartBytes,
          "a coded block stands for one part");
  Digest block = raw_digest;
  block.resize(kOwnDigestAt);
  block[kFormAt] = char(form);
  boost::endian::store_big_u32(reinterpret_cast<unsigned char*>(&block[kSizeAt]),
                               std::uint32_t(bytes.size()));
  return {raw_digest, block + store::digest_of(bytes), bytes.size(), form};
}

Digest raw_digest_of(const Digest& block) { return Digest(store::content_of(block)); }

bool may_be_part(const store::Holding& holding, Bytes raw_size) {
  const auto part = StoredPart::named(holding.id.digest, raw_size);
  return part && (holding.holders.empty() || holding.size == part->size);
}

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

Manifest Manifest::read(store::Store& store, const pb::StoredMatrix& matrix, Index n) {
  const std::vector<Digest> digests = digests_in(store.get_blob(matrix.manifest())->view());
  const Index rows = matrix.rows_per_part();
  validate(
      is_below(n - 1, kMaxOrder) && is_below(rows - 1, kMaxOrder) && std::ssize(digests) == ceil_div(n, rows),
      "the manifest lists the matrix's parts");
  Manifest manifest;
  for (Index first = 0; const Digest& digest : digests) {
    manifest.raw_sizes.push_back(std::min(rows, n - first) * n * entry_bytes(matrix.dtype()));
    manifest.parts.push_back({{digest, digest, manifest.raw_sizes.back()}});
    first += rows;
  }
  return manifest;
}

void Manifest::locate(std::vector<store::Holding> holdings) {
  for (store::Holding& holding : one_form_of_each(std::move(holdings))) {
    const Index part = holding.id.index;
    if (!is_below(part, std::ssize(parts))) continue;
    const auto stored = StoredPart::named(holding.id.digest, raw_sizes[part]);
    if (stored && stored->raw_digest == parts[part].stored.raw_digest)
      parts[part] = {*stored, true, std::move(holding.holders)};
  }
}

}  // namespace farsolve::matrix
