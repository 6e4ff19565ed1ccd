#include "node/saving/slab_proof.hpp"

#include "core/probe.hpp"
#include "core/validation.hpp"
#include "farsolve/slab_proof.pb.h"
#include "matrix/manifest/cuts.hpp"
#include "matrix/manifest/manifest.hpp"
#include "node/pieces/assembler.hpp"
#include "node/saving/spare_forms.hpp"
#include "store/coding/block_name.hpp"

namespace farsolve::node {
namespace {

constexpr Index kListingIndex = 0;
constexpr int kSlabsInARequest = 256;
constexpr Seconds kTimeToDecode{240};
// The worker that got a slab answers from memory. Any other has to decode it.
constexpr Seconds kPatienceWithHome{2};
// Of a matrix whose holders know no proofs.
constexpr Bytes kMostDecodedHere = 4 * kGiB;
constexpr Seconds kAbsenceRemembered{5};
constexpr std::size_t kMostRemembered = 4;

// A listing begins with it, since commits that failed may have left others.
Digest name_of_manifest(const pb::StoredMatrix& matrix) {
  return sha256(fmt::to_string(fmt::join(matrix.manifest().digests(), "")));
}

// Asks each in turn, without giving up on those before. This worker comes last.
Result<pb::SlabDigests> ask_holders(Rpc& rpc, const Directory& directory, const pb::AskSlabDigests& request) {
  std::vector<std::string> asked(request.slabs(0).holders().begin(), request.slabs(0).holders().end());
  const Index holders = std::ssize(asked);
  asked.push_back(directory.self().name);
  const bool is_large = request.n() * request.n() * entry_bytes(request.dtype()) > kMostDecodedHere;
  std::optional<Result<pb::SlabDigests>> outcome;
  Index failed = 0;
  Signal changed;
  const auto ask = [&](Index k) {
    const auto is_its_turn = [&] { return failed >= k; };
    // One that sets slabs aside would take them from under another.
    k < holders && !request.sets_false_ones_aside()
        ? void(changed.wait_for(k * kPatienceWithHome, is_its_turn))
        : changed.wait(is_its_turn);
    if (outcome) return;
    const auto reply = call_while_live<pb::SlabDigests>(rpc, directory, asked[k], request, kTimeToDecode);
    const bool is_final = reply || k == holders || (is_large && is_not_served(reply.error()));
    if (is_final && !outcome) outcome = reply ? Result(reply->message) : reply.error();
    ++failed, changed.notify();
  };
  race({[&] { for_each_index(std::ssize(asked), std::ssize(asked), ask).value(); },
        [&] { changed.wait([&] { return outcome.has_value(); }); }})
      .value();
  validate(!*outcome || outcome->value().digests_size() == request.slabs_size(), "each slab has a digest");
  return outcome.value();
}

// For every form of every slab, in groups that have the same holders.
std::vector<pb::AskSlabDigests> requests_for(const pb::StoredMatrix& matrix, Index n,
                                             const matrix::Manifest& manifest,
                                             const std::vector<store::Holding>& holdings) {
  std::vector<pb::AskSlabDigests> requests;
  std::map<std::vector<std::string>, std::size_t> latest;
  for (const store::Holding& holding : holdings) {
    const auto part = manifest.layout.part_in(holding);
    if (!part || part->form != matrix::Form::slab ||
        part->raw_digest != manifest.parts[holding.id.index].stored.raw_digest)
      continue;
    const auto [known, is_new] = latest.try_emplace(holding.holders);
    if (is_new || requests[known->second].slabs_size() == kSlabsInARequest) {
      known->second = requests.size();
      pb::AskSlabDigests& request = requests.emplace_back();
      request.set_bucket(matrix.bucket()), request.set_n(n), request.set_dtype(matrix.dtype());
      *request.mutable_coding() = matrix.coding();
    }
    pb::AskSlabDigests::Slab& slab = *requests[known->second].add_slabs();
    slab.set_index(holding.id.index), slab.set_name(holding.id.digest);
    slab.mutable_holders()->Assign(holding.holders.begin(), holding.holders.end());
  }
  return requests;
}

bool covers_all(const std::vector<pb::AskSlabDigests>& requests, Index slabs) {
  std::vector<bool> is_seen(slabs);
  for (const pb::AskSlabDigests& request : requests) {
    for (const auto& slab : request.slabs()) is_seen[slab.index()] = true;
  }
  return std::ranges::count(is_seen, false) == 0;
}

// Nothing if a holder knows no proofs.
std::optional<std::vector<Digest>> gather(Rpc& rpc, const Directory& directory,
                                          const std::vector<pb::AskSlabDigests>& requests, Index slabs) {
  std::vector<Digest> digests(slabs);
  const Status asked = for_each_index(std::ssize(requests), std::ssize(directory.workers()), [&](Index i) {
    const pb::SlabDigests reply = ask_holders(rpc, directory, requests[i]).value();
    for (int k = 0; k < reply.digests_size(); ++k) {
      const Index slab = requests[i].slabs(k).index();
      validate(reply.digests(k).size() == store::kDigestSize, "a slab's digest is a SHA-256");
      if (!digests[slab].empty() && digests[slab] != reply.digests(k))
        throw Failure(error(Code::invalid, "slab {} of A was sent with different entries and one sum", slab));
      digests[slab] = reply.digests(k);
    }
  });
  if (!asked && is_not_served(asked.error())) return std::nullopt;
  return asked.value(), digests;
}

}  // namespace

void store_proof(Rpc& rpc, const Directory& directory, store::Store& store, const pb::StoredMatrix& matrix,
                 Index n) {
  const matrix::Manifest manifest = matrix::Manifest::read(store, matrix, n);
  const Index slabs = matrix::count_slabs(matrix.coding());
  const auto shows_all = [&](const std::vector<store::Holding>& holdings) {
    return covers_all(requests_for(matrix, n, manifest, holdings), slabs);
  };
  std::vector<store::Holding> holdings = store.glimpse(matrix.bucket()).holdings;
  if (!shows_all(holdings)) holdings = store.inventory_until(matrix.bucket(), shows_all).holdings;
  const auto requests = requests_for(matrix, n, manifest, holdings);
  if (!covers_all(requests, slabs)) throw Failure({Code::unavailable, "some slabs of A are out of reach"});
  const auto digests = gather(rpc, directory, requests, slabs);
  if (!digests) return probe("node.matrix_left_unproved");

  const std::string bucket = proof_bucket(matrix);
  const Buffer listing =
      Buffer::copy_of(fmt::format("{}{}", name_of_manifest(matrix), fmt::join(*digests, "")));
  const Buffer cut = matrix::read_cut_bytes(store, matrix.bucket(), matrix.coding(), n, matrix.dtype());
  const auto put_both = [&] {
    side_by_side(
        [&] {
          store.put({bucket, kListingIndex, sha256(listing.view())}, listing).value();
        },
        [&] { store.put(matrix::cut_block(bucket, matrix.coding()), cut).value(); });
  };
  store.for_whole_cluster(put_both).value();
  probe("node.proof_stored");
  shed_spare_forms(store, holdings, n * n * entry_bytes(matrix.dtype()));
}

bool has_proof(store::Store& store, const pb::StoredMatrix& matrix) {
  const std::string bucket = proof_bucket(matrix);
  const auto is_listing = [](const store::Holding& holding) { return holding.id.index == kListingIndex; };
  return store.has_piece_of(bucket, kListingIndex) ||
         std::ranges::any_of(store.quorum_inventory(bucket, {}).value(), is_listing);
}

std::vector<store::BlockId> sift_slabs(Rpc& rpc, const Directory& directory, store::Store& store,
                                       const pb::StoredMatrix& matrix, Index n) {
  auto requests = requests_for(matrix, n, matrix::Manifest::read(store, matrix, n),
                               store.inventory(matrix.bucket()).value());
  std::vector<store::BlockId> found;
  for_each_index(std::ssize(requests), std::ssize(directory.workers()), [&](Index i) {
    requests[i].set_sets_false_ones_aside(true);
    const pb::SlabDigests reply = ask_holders(rpc, directory, requests[i]).value();
    for (int k = 0; const pb::AskSlabDigests::Slab& slab : requests[i].slabs()) {
      if (reply.digests(k++).empty()) found.push_back({matrix.bucket(), slab.index(), slab.name()});
    }
  }).value();
  return found;
}

KnownProofs::Known KnownProofs::read(const pb::StoredMatrix& matrix) {
  Known known{proof_bucket(matrix), name_of_manifest(matrix)};
  const Bytes size = (matrix::count_slabs(matrix.coding()) + 1) * Bytes(store::kDigestSize);
  const auto holdings = store_.quorum_inventory(known.bucket, {}).value();
  for (const store::Holding& holding : holdings) {
    if (holding.id.index != kListingIndex) continue;
    const Result<Buffer> listing = store_.get(holding.id, holding.holders);
    if (!listing) throw Failure({Code::unavailable, listing.error().message});
    if (listing->size() == size && listing->view().starts_with(known.manifest))
      known.listings.push_back(listing.value());
  }
  if (known.listings.empty() && store_.has_piece_of(known.bucket, kListingIndex) &&
      !std::ranges::all_of(directory_.workers(), &Member::live))
    throw Failure({Code::unavailable, "the digests of the slabs are on workers that are down"});
  return known.read_at = now(), known;
}

std::optional<bool> KnownProofs::has(const pb::StoredMatrix& matrix, Index slab, const Digest& entries) {
  const auto turn = reading_.acquire();
  known_.remove_if(
      [](const Known& one) { return one.listings.empty() && now() - one.read_at > kAbsenceRemembered; });
  auto known = std::ranges::find_if(known_, [&](const Known& one) {
    return one.bucket == proof_bucket(matrix) && one.manifest == name_of_manifest(matrix);
  });
  if (known == known_.end()) known = known_.insert(known_.begin(), read(matrix));
  if (known_.size() > kMostRemembered) known_.pop_back();
  if (known->listings.empty()) return std::nullopt;
  return std::ranges::all_of(known->listings, [&](const Buffer& listing) {
    return listing.view().substr((slab + 1) * store::kDigestSize, store::kDigestSize) == entries;
  });
}

}  // namespace farsolve::node
