#include "matrix/sources/tally.hpp"

#include "core/probe.hpp"
#include "core/validation.hpp"
#include "farsolve/patch_tally.pb.h"
#include "matrix/manifest/cuts.hpp"
#include "matrix/patches/chain.hpp"
#include "matrix/sources/division.hpp"

namespace farsolve::matrix {
namespace {

constexpr Index kPartsAtOnce = 4;
constexpr Seconds kLongestWait{60};

Division rows_of(store::Store& store, const pb::StoredMatrix& matrix, Index n) {
  const Index root_n = matrix.patched().root_n();
  validate(is_below(root_n - 1, n) && matrix.rows_per_part() > 0, "patches make no matrix smaller");
  return matrix.has_coding() ? Division(read_cut(store, matrix, root_n)->rows()).grown_to(n)
                             : Division(n, matrix.rows_per_part());
}

// For each row and each column, the last patch that names it, or -1.
struct LastPatches {
  LastPatches(Index n, std::span<const pb::PatchListing> listings) : of_row(n, -1), of_col(n, -1) {
    for (int k = 0; k < std::ssize(listings); ++k) {
      validate(all_below(listings[k].rows(), n) && all_below(listings[k].cols(), n),
               "a patch is in its matrix");
      for (const Index row : listings[k].rows()) of_row[row] = k;
      for (const Index col : listings[k].cols()) of_col[col] = k;
    }
  }

  std::vector<int> of_row, of_col;
};

pb::PatchTallies tally_here(PatchReader& reader, const pb::TallyPatchParts& request) {
  const pb::StoredMatrix& matrix = request.matrix();
  const auto& patches = matrix.patched().patches();
  validate(!patches.empty(), "a patched matrix has a patch");
  const Index n = parts_of(*patches.rbegin(), matrix.dtype()).n, numbers = numbers_per_entry(matrix.dtype());
  const Division rows = rows_of(reader.store(), matrix, n);
  const std::vector<PatchPlaces> places = places_of_patches(matrix, request.holders());
  const std::vector<pb::PatchListing> listings = read_listings(reader.store(), matrix, places);
  const LastPatches last(n, listings);
  pb::PatchTallies reply;
  for_each_index(request.parts_size(), kPartsAtOnce, [&](Index i) {
    const Index k = request.parts(int(i)).patch(), index = request.parts(int(i)).index();
    validate(is_below(k, patches.size()) && is_below(index, listings[k].digests_size()),
             "a patch has that part");
    const pb::PatchListing& listing = listings[k];
    const PatchParts parts = parts_of(patches[int(k)], matrix.dtype());
    const PatchParts::Side side = parts.side_of(index);
    const bool is_of_rows = index < parts.of_rows().end_part();
    const store::BlockId block{patch_bucket(matrix, patches[int(k)].number()), index,
                               listing.digests(int(index))};
    const Buffer bytes = reader.store().get(block, places[k][index]).value();
    std::map<Index, Tally> found;
    offload(Lane::io, [&] {
      if (parts.n > n || bytes.size() != parts.size(index) || sha256(bytes.view()) != block.digest)
        throw Failure(error(Code::corrupt, "part {} of a patch does not have its sender's SHA-256", index));
      const double* entry = bytes.as<const double>().data();
      for (Index place = side.first_row(index); place < side.first_row(index + 1); ++place) {
        const Index row = is_of_rows ? listing.rows(int(place)) : place;
        Tally tally = 0;
        for (Index j = 0; j < side.width; ++j, entry += numbers) {
          const Index col = is_of_rows ? j : listing.cols(int(j));
          // First A[I, :] = R, and then A[:, J] = C.
          if (last.of_row[row] <= k && last.of_col[col] <= k - is_of_rows)
            tally += tally_of(row, col, entry, numbers);
        }
        if (tally != 0) found[rows.group_at(rows.position_of(row))] += tally;
      }
    });
    for (const auto& [part, tally] : found) (*reply.mutable_tallies())[part] += tally;
  }).value();
  return reply;
}

}  // namespace

Digest with_tally(Digest content, Tally tally) {
  return tally == 0 ? content : fmt::format("{}{:016x}", content, tally);
}

Rpc::Registration serve_tallies(PatchReader& reader) {
  return reader.rpc().serve<pb::TallyPatchParts, pb::PatchTallies>(
      [&reader](const auto& request, Buffer) { return With{tally_here(reader, request)}; });
}

// Both holders are asked at once, since either may be paused. One of an earlier release serves nothing.
std::map<Index, Tally> gather_tallies(PatchReader& reader, const pb::StoredMatrix& matrix,
                                      const pb::PatchHolders& holders) {
  const std::vector<PatchPlaces> places = places_of_patches(matrix, holders);
  std::map<std::vector<std::string>, pb::TallyPatchParts> by_holders;
  for (int k = 0; k < std::ssize(places); ++k) {
    const PatchParts parts = parts_of(matrix.patched().patches(k), matrix.dtype());
    for (Index index = 0; index < parts.count(); ++index) {
      // Nearly every worker has all of a small block.
      std::vector<std::string> names =
          parts.size(index) > store::kSmallBlock ? places[k][index] : std::vector<std::string>();
      std::ranges::sort(names);
      pb::TallyPatchParts::Part& part = *by_holders[names].add_parts();
      part.set_patch(k), part.set_index(index);
    }
  }
  std::vector<decltype(by_holders)::pointer> errands;
  for (auto& errand : by_holders) errands.push_back(&errand);
  std::map<Index, Tally> tallies;
  for_each_index(std::ssize(errands), std::ssize(errands), [&](Index i) {
    pb::TallyPatchParts& request = errands[i]->second;
    *request.mutable_matrix() = matrix, *request.mutable_holders() = holders;
    std::vector<Member> asked = reader.directory().workers();
    std::erase_if(asked, [&](const Member& one) {
      return !one.live || std::ranges::count(errands[i]->first, one.name) == 0;
    });
    std::optional<pb::PatchTallies> found;
    ask_in_turn(asked, Seconds(0), [&](const Address& holder) {
      const auto reply = reader.rpc().call<pb::PatchTallies>(holder, request, kLongestWait);
      if (reply) probe("patch.tallied_by_holder"), found = reply->message;
      return reply.ok();
    });
    if (!found) found = tally_here(reader, request);
    for (const auto& part : found->tallies()) tallies[part.first] += part.second;
  }).value();
  return tallies;
}

}  // namespace farsolve::matrix
