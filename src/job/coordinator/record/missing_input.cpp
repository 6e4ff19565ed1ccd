#include "job/coordinator/record/missing_input.hpp"

#include <fmt/ranges.h>

#include <set>

#include "control/jobs/matrix_use.hpp"
#include "core/api/job_id.hpp"
#include "core/api/parts.hpp"
#include "core/api/patched_matrix.hpp"
#include "core/runtime/fiber.hpp"
#include "matrix/manifest/manifest.hpp"
#include "matrix/patches/chain.hpp"

namespace farsolve::job {
namespace {

constexpr std::size_t kMostNames = 20;

std::vector<Index> unreadable(store::Store& store, const std::string& bucket, const auto& digests) {
  std::set<store::BlockId> readable;
  for (const store::Holding& holding : store.inventory(bucket).value()) readable.insert(holding.id);
  std::vector<Index> blocks;
  for (Index i = 0; i < std::ssize(digests); ++i) {
    if (!readable.contains({bucket, i, digests[i]})) blocks.push_back(i);
  }
  return blocks;
}

std::vector<Index> unreadable_patches(store::Store& store, const pb::StoredMatrix& matrix) {
  std::vector<Index> depths;
  for (int i = 0; const std::vector<store::Holding>& holdings : matrix::take_inventories(store, matrix)) {
    const pb::MatrixPatch& patch = matrix.patched().patches(i++);
    store::BlockId block = matrix::listing_block(matrix, patch);
    const auto is_readable = [&] {
      return std::ranges::binary_search(holdings, block, {}, &store::Holding::id);
    };
    const auto listing = is_readable() ? capture([&] { return matrix::read_listing(store, matrix, patch); })
                                       : Error{Code::not_found, {}};
    bool is_whole = listing.ok();
    while (is_whole && block.index-- > 0)
      block.digest = listing->digests(int(block.index)), is_whole = is_readable();
    if (!is_whole) depths.push_back(patch.depth());
  }
  return depths;
}

std::string names_of_the_down(const Directory& directory) {
  std::vector<std::string> names;
  for (const Member& worker : directory.workers()) {
    if (!worker.live) names.push_back(worker.name);
  }
  const std::size_t all = names.size();
  if (all > kMostNames) names.resize(kMostNames), names.push_back(fmt::format("... ({} in all)", all));
  return fmt::format("{}", fmt::join(names, ", "));
}

}  // namespace

MissingInput find_missing_input(store::Store& store, const pb::Job& job) {
  MissingInput missing;
  const auto check_matrix = [&] {
    if (const pb::Blob& file = job.matrix().computed().file(); job.matrix().has_computed())
      return void(missing.manifest = !unreadable(store, file.bucket(), file.digests()).empty());
    auto read = capture([&] { return matrix::Manifest::read(store, job.matrix(), root_order(job)); });
    missing.manifest = !read;
    if (!read) return;
    matrix::Manifest manifest = std::move(read).value();
    manifest.locate(store.inventory(job.matrix().bucket()).value());
    for (Index part = 0; part < std::ssize(manifest.parts); ++part) {
      if (!manifest.parts[part].is_found) missing.matrix_parts.push_back(part);
    }
  };
  side_by_side(check_matrix,
               [&] { missing.rhs_parts = unreadable(store, job.rhs().bucket(), job.rhs().digests()); });
  if (job.matrix().has_patched()) missing.patches = unreadable_patches(store, job.matrix());
  return missing;
}

// Users do not learn each other's ids.
std::string remedy_for_lost_base(const pb::Job& job) {
  const std::string root = control::matrix_id_of(job);
  return fmt::format("{}, or send the whole matrix under a new id",
                     owner_of(root) == owner_of(job.id())
                         ? fmt::format("submit job {} again as it was", own_id(root))
                         : "have the owner of the unpatched matrix submit its job again as it was");
}

std::string reason_for(const MissingInput& missing, const pb::Job& job, const Directory& directory,
                       bool was_false) {
  // The reason is worded anew as workers come and go, and must go on saying this.
  constexpr std::string_view kWasFalse =
      " The stored matrix was not the one that was sent, so do not trust earlier answers from it.";
  was_false |= job.reason().ends_with(kWasFalse);
  std::vector<std::string> needs;
  if (missing.manifest) needs.push_back(job.matrix().has_computed() ? "the model" : "all parts of A");
  if (!missing.matrix_parts.empty() && job.matrix().has_coding()) {
    needs.push_back(fmt::format("parts {} of the coded A", as_ranges(missing.matrix_parts)));
  } else if (!missing.matrix_parts.empty()) {
    needs.push_back(fmt::format("parts {0} of A (part p is the {1} rows from row {1}p on)",
                                as_ranges(missing.matrix_parts), job.matrix().rows_per_part()));
  }
  if (!missing.patches.empty())
    needs.push_back(fmt::format("patches {} of A (counting from 1)", as_ranges(missing.patches)));
  if (!missing.rhs_parts.empty()) needs.push_back(fmt::format("parts {} of b", as_ranges(missing.rhs_parts)));
  const std::string down = names_of_the_down(directory);
  const bool lacks_base = job.matrix().has_patched() && (missing.manifest || !missing.matrix_parts.empty());
  std::string remedy = lacks_base ? remedy_for_lost_base(job) : "submit the same A and b again under its id";
  if (!down.empty()) remedy = fmt::format("bring back the workers that are down ({}), or {}", down, remedy);
  remedy[0] = char(std::toupper(remedy[0]));
  return fmt::format("It needs {}, which the live workers cannot read. {}.{}", fmt::join(needs, " and "),
                     remedy, was_false ? kWasFalse : "");
}

}  // namespace farsolve::job
