#include "matrix/patches/chain.hpp"

#include <map>
#include <unordered_set>

#include "core/repeated_field.hpp"
#include "core/validation.hpp"

namespace farsolve::matrix {
namespace {

// An inventory of one bucket need not wait for workers that pause.
constexpr int kMostAskedSingly = 4;
constexpr Index kListingsAtOnce = 16;
constexpr Index kMostPartsOfSmall = 64;
// Factors that are further back would not be worth correcting.
constexpr int kMostAncestors = 32;

std::vector<Index> places_of_new(const auto& indices, std::unordered_set<Index>& named) {
  std::vector<Index> places;
  for (int place = 0; place < indices.size(); ++place) {
    if (named.insert(indices[place]).second) places.push_back(place);
  }
  return places;
}

}  // namespace

store::BlockId listing_block(const pb::StoredMatrix& matrix, const pb::MatrixPatch& patch) {
  return {patch_bucket(matrix, patch.number()), parts_of(patch, matrix.dtype()).count(),
          patch.listing_digest()};
}

pb::PatchListing read_listing(store::Store& store, const pb::StoredMatrix& matrix,
                              const pb::MatrixPatch& patch, const std::vector<std::string>& holders) {
  const store::BlockId block = listing_block(matrix, patch);
  pb::PatchListing listing;
  validate(parse_bounded(store.get(block, holders)->view(), listing) && listing.rows_size() == patch.rows() &&
               listing.cols_size() == patch.cols() && listing.digests_size() == block.index &&
               all_below(listing.rows(), patch.n()) && all_below(listing.cols(), patch.n()),
           "a listing fits its patch");
  return listing;
}

std::vector<pb::PatchListing> read_listings(store::Store& store, const pb::StoredMatrix& matrix,
                                            std::span<const PatchPlaces> places) {
  std::vector<pb::PatchListing> listings(matrix.patched().patches_size());
  for_each_index(std::ssize(listings), kListingsAtOnce, [&](Index i) {
    listings[i] = read_listing(store, matrix, matrix.patched().patches(int(i)),
                               places.empty() ? std::vector<std::string>() : places[i].back());
  }).value();
  return listings;
}

std::vector<std::vector<store::Holding>> take_inventories(store::Store& store,
                                                          const pb::StoredMatrix& matrix) {
  std::vector<std::string> buckets, of_small;
  std::vector<Index> small, large;
  for (const pb::MatrixPatch& patch : matrix.patched().patches()) {
    const store::BlockId last = listing_block(matrix, patch);
    const bool is_long = matrix.patched().patches_size() > kMostAskedSingly;
    (is_long && last.index <= kMostPartsOfSmall ? small : large).push_back(std::ssize(buckets));
    buckets.push_back(last.bucket);
  }
  for (const Index i : small) of_small.push_back(buckets[i]);
  std::vector<std::vector<store::Holding>> all(buckets.size());
  const Index rounds = std::ssize(large) + !small.empty();
  for_each_index(rounds, kListingsAtOnce, [&](Index round) {
    if (round < std::ssize(large)) {
      const store::BlockId last = listing_block(matrix, matrix.patched().patches(int(large[round])));
      const auto has_each = [&](const std::vector<store::Holding>& holdings) {
        Index next = 0;
        for (const store::Holding& holding : holdings)
          next += holding.id.index == next && !holding.holders.empty();
        return next > last.index;
      };
      return void(all[large[round]] = store.inventory_until(last.bucket, has_each).holdings);
    }
    auto found = store.quorum_inventories(of_small, {}).value();
    for (std::size_t k = 0; k < small.size(); ++k) all[small[k]] = std::move(found[k]);
  }).value();
  return all;
}

pb::PatchHolders locate_patches(store::Store& store, const pb::StoredMatrix& matrix) {
  pb::PatchHolders located;
  std::map<std::string, std::uint32_t> numbers;
  const auto number_of = [&](const std::string& worker) {
    const auto [entry, is_new] = numbers.emplace(worker, numbers.size() + 1);
    if (is_new) located.add_workers(worker);
    return entry->second;
  };
  for (int i = 0; const std::vector<store::Holding>& holdings : take_inventories(store, matrix)) {
    const Index blocks = listing_block(matrix, matrix.patched().patches(i++)).index + 1;
    const Index first = located.holders_size();
    located.mutable_holders()->Resize(int(first + 2 * blocks), 0);
    for (const store::Holding& holding : holdings) {
      if (!is_below(holding.id.index, blocks)) continue;
      for (Index k = 0; k < std::min<Index>(2, std::ssize(holding.holders)); ++k)
        located.set_holders(int(first + 2 * holding.id.index + k), number_of(holding.holders[k]));
    }
  }
  return located;
}

std::vector<PatchPlaces> places_of_patches(const pb::StoredMatrix& matrix, const pb::PatchHolders& located) {
  std::vector<PatchPlaces> all;
  int next = 0;
  for (const pb::MatrixPatch& patch : matrix.patched().patches()) {
    for (auto& holders : all.emplace_back(parts_of(patch, matrix.dtype()).count() + 1)) {
      for (int k = 0; k < 2 && next < located.holders_size(); ++k) {
        const Index worker = Index(located.holders(next++)) - 1;
        if (is_below(worker, located.workers_size())) holders.push_back(located.workers(int(worker)));
      }
    }
  }
  return all;
}

std::vector<Surviving> find_surviving(std::span<const pb::PatchListing> listings) {
  std::vector<Surviving> all(listings.size());
  std::unordered_set<Index> rows, cols;
  for (Index i = std::ssize(listings) - 1; i >= 0; --i)
    all[i] = {places_of_new(listings[i].rows(), rows), places_of_new(listings[i].cols(), cols)};
  return all;
}

NewPatch::NewPatch(Index n, Dtype dtype, const PatchIndices& indices, const std::vector<Digest>& digests)
    : parts{n, dtype, std::ssize(indices.rows), std::ssize(indices.cols)} {
  assign(listing.mutable_rows(), indices.rows);
  assign(listing.mutable_cols(), indices.cols);
  assign(listing.mutable_digests(), digests);
}

Digest NewPatch::identity_on(const Digest& of_base) const {
  return sha256(fmt::format("{} {} rows {} cols {} parts {}", to_hex(of_base), parts.n,
                            fmt::join(listing.rows(), " "), fmt::join(listing.cols(), " "),
                            fmt::join(listing.digests(), "")));
}

pb::StoredMatrix NewPatch::laid_over(pb::StoredMatrix base, Index base_n,
                                     std::vector<pb::PatchListing> listings, std::uint64_t number) const {
  pb::PatchedMatrix& chain = *base.mutable_patched();
  if (chain.patches().empty()) chain.set_root_n(base_n);
  if (chain.ancestors_size() >= kMostAncestors) chain.mutable_ancestors()->DeleteSubrange(0, 1);
  pb::Ancestor& parent = *chain.add_ancestors();
  parent.set_depth(chain.patches().empty() ? 0 : chain.patches().rbegin()->depth());
  parent.set_n(base_n);
  parent.set_identity(chain.identity());
  chain.set_identity(identity_on(parent.identity()));

  const std::string bytes = listing.SerializeAsString();
  pb::MatrixPatch& patch = *chain.add_patches();
  patch.set_rows(parts.rows);
  patch.set_cols(parts.cols);
  patch.set_number(number);
  patch.set_n(parts.n);
  patch.set_depth(parent.depth() + 1);
  patch.set_listing_digest(sha256(bytes));
  patch.set_listing_size(std::ssize(bytes));

  listings.push_back(listing);
  const std::vector<Surviving> surviving = find_surviving(listings);
  for (int i = chain.patches_size() - 1; i >= 0; --i) {
    if (surviving[i].rows.empty() && surviving[i].cols.empty()) chain.mutable_patches()->DeleteSubrange(i, 1);
  }
  if (chain.patches_size() <= kMostPatches) return base;
  throw Failure(error(Code::invalid,
                      "the matrix is made of {} patches already, which is the most; send all of A, and patch "
                      "that from then on",
                      kMostPatches));
}

}  // namespace farsolve::matrix
