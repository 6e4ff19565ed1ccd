#pragma once

#include "core/api/patched_matrix.hpp"
#include "farsolve/patch.pb.h"
#include "store/store.hpp"

// The patches of a matrix, as the store holds them. Each has a bucket with its parts and its listing. Calls
// that take the store wait in a fiber. All throw Failure.
namespace farsolve::matrix {

store::BlockId listing_block(const pb::StoredMatrix& matrix, const pb::MatrixPatch& patch);
pb::PatchListing read_listing(store::Store& store, const pb::StoredMatrix& matrix,
                              const pb::MatrixPatch& patch, const std::vector<std::string>& holders = {});
// The holders of each block of a patch, as far as they are known. Its listing comes last.
using PatchPlaces = std::vector<std::vector<std::string>>;
// Those of all its patches.
std::vector<pb::PatchListing> read_listings(store::Store& store, const pb::StoredMatrix& matrix,
                                            std::span<const PatchPlaces> places = {});

// What can be read of each patch. All the small ones take one round of questions between them.
std::vector<std::vector<store::Holding>> take_inventories(store::Store& store,
                                                          const pb::StoredMatrix& matrix);
pb::PatchHolders locate_patches(store::Store& store, const pb::StoredMatrix& matrix);
// What that has found, for each patch.
std::vector<PatchPlaces> places_of_patches(const pb::StoredMatrix& matrix, const pb::PatchHolders& located);

// Of a patch's rows and columns, counted in the order of its listing, those that no later patch names.
struct Surviving {
  std::vector<Index> rows, cols;
};
std::vector<Surviving> find_surviving(std::span<const pb::PatchListing> listings);

// A patch that is to be laid over a matrix.
struct NewPatch {
  PatchParts parts;
  pb::PatchListing listing;

  NewPatch(Index n, Dtype dtype, const PatchIndices& indices, const std::vector<Digest>& digests);
  // Of the matrix that it makes. See pb::PatchedMatrix.
  Digest identity_on(const Digest& of_base) const;
  // That matrix, without its lenders. `listings` are the base's.
  pb::StoredMatrix laid_over(pb::StoredMatrix base, Index base_n, std::vector<pb::PatchListing> listings,
                             std::uint64_t number) const;
};

}  // namespace farsolve::matrix
