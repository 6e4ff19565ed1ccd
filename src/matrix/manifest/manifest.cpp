#include "matrix/manifest/manifest.hpp"

#include "core/validation.hpp"

namespace farsolve::matrix {

Manifest Manifest::read(store::Store& store, const pb::StoredMatrix& matrix, Index n) {
  const std::vector<Digest> contents = digests_in(store.get_blob(matrix.manifest())->view());
  Manifest manifest{StoredLayout(matrix, n)};
  validate(std::ssize(contents) == manifest.layout.count(), "the manifest lists the matrix's parts");
  for (const Digest& content : contents)
    manifest.parts.push_back({{content, content, manifest.layout.raw_size(std::ssize(manifest.parts))}});
  return manifest;
}

void Manifest::locate(std::vector<store::Holding> holdings) {
  for (store::Holding& holding : one_form_of_each(std::move(holdings))) {
    const auto stored = layout.part_in(holding);
    if (stored && stored->raw_digest == parts[holding.id.index].stored.raw_digest)
      parts[holding.id.index] = {*stored, true, std::move(holding.holders)};
  }
}

}  // namespace farsolve::matrix
