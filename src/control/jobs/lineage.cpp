#include "control/jobs/lineage.hpp"

#include <algorithm>

#include "control/jobs/matrix_use.hpp"
#include "core/api/job_id.hpp"

namespace farsolve::control {
namespace {

// The buckets of data format 2 have no number, so the manifest counts too.
bool has_same_root(const pb::StoredMatrix& one, const pb::StoredMatrix& other) {
  return name_of_entries(one) == name_of_entries(other) &&
         std::ranges::equal(one.manifest().digests(), other.manifest().digests());
}

bool lists(const pb::Job& job, std::uint64_t patch) { return std::ranges::count(patches_of(job), patch) > 0; }

// It has kept only the names of the buckets. Those of the earliest releases have not even that.
bool had_matrix_lent_to(const pb::Job& tombstone, const pb::Job& job) {
  if (tombstone.matrix().bucket().empty()) return true;
  if (tombstone.matrix().bucket() != job.matrix().bucket()) return false;
  if (tombstone.has_entries() && tombstone.entries().checksum_key() != job.matrix().computed().checksum_key())
    return false;
  std::vector<std::uint64_t> lent = patches_of(job);
  if (!job.has_patch() || lent.empty()) return lent == patches_of(tombstone);
  // Its own patch may have overwritten some.
  lent.pop_back();
  const bool was_patched = job.matrix().patched().patches().rbegin()->depth() > 1;
  return was_patched != patches_of(tombstone).empty() &&
         std::ranges::all_of(lent, [&](std::uint64_t patch) { return lists(tombstone, patch); });
}

bool descends_from(const pb::Job& job, const pb::Job& earlier) {
  if (!has_same_root(job.matrix(), earlier.matrix())) return false;
  const pb::PatchedMatrix &chain = job.matrix().patched(), &start = earlier.matrix().patched();
  if (start.patches().empty()) return true;
  const Index depth = start.patches().rbegin()->depth();
  const auto was_there = [&](const pb::MatrixPatch& patch) {
    return patch.depth() > depth || lists(earlier, patch.number());
  };
  const auto agrees = [&](const pb::Ancestor& ancestor) {
    return ancestor.depth() != depth || ancestor.identity() == start.identity();
  };
  return !chain.patches().empty() && chain.patches().rbegin()->depth() >= depth &&
         std::ranges::all_of(chain.patches(), was_there) && std::ranges::all_of(chain.ancestors(), agrees);
}

}  // namespace

bool has_matrix_lent_to(const pb::Job& lender, const pb::Job& job) {
  if (lender.input_digest().empty()) return false;
  if (lender.state() == pb::DELETED) return had_matrix_lent_to(lender, job);
  return has_same_root(lender.matrix(), job.matrix()) &&
         lender.matrix().patched().identity() == patches_lent_to(job);
}

bool has_its_owners_part_of(const pb::Job& lender, const pb::Job& job) {
  if (lender.input_digest().empty() || !descends_from(job, lender)) return false;
  // Or its owner has patched the matrix since.
  return std::ranges::all_of(lenders_of(lender), [&, needed = lenders_of(job)](const std::string& id) {
    return owner_of(id) != owner_of(lender.id()) || std::ranges::count(needed, id) > 0;
  });
}

Digest patches_lent_to(const pb::Job& job) {
  const pb::PatchedMatrix& patched = job.matrix().patched();
  return job.has_patch() && !patched.ancestors().empty() ? patched.ancestors().rbegin()->identity()
                                                         : patched.identity();
}

}  // namespace farsolve::control
