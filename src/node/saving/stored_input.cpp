#include "node/saving/stored_input.hpp"

#include <algorithm>
#include <utility>

#include "control/jobs/matrix_use.hpp"
#include "core/api/buckets.hpp"
#include "core/api/model.hpp"
#include "core/api/parts.hpp"
#include "core/probe.hpp"
#include "core/validation.hpp"
#include "job/coordinator/record/missing_input.hpp"
#include "matrix/manifest/manifest.hpp"
#include "matrix/patches/chain.hpp"

namespace farsolve::node {
namespace {

// Of a matrix's parts at one site. Then the links carry too little for its solve to gain by other sites'
// workers.
constexpr double kNearlyAll = 0.75;
constexpr Index kPatchesAtOnce = 16;

// Blocks 0, 1, ... of a bucket.
struct Array {
  std::string name;
  std::string bucket;
  std::vector<Bytes> sizes;  // both are of the raw form
  std::vector<Digest> digests;
  bool shared = false;  // the client will not send it again, as when it belongs to another job
  store::Redundancy redundancy = store::Redundancy::full;
  std::optional<matrix::StoredLayout> layout = {};  // of a matrix

  bool names(const store::Holding& holding) const {
    const Index index = holding.id.index;
    if (!is_below(index, std::ssize(sizes)) || matrix::raw_digest_of(holding.id.digest) != digests[index])
      return false;
    if (layout) return layout->part_in(holding).has_value();
    return holding.id.digest == digests[index] && (holding.holders.empty() || holding.size == sizes[index]);
  }
};

Array array_of(const std::string& name, const pb::Blob& blob, bool shared) {
  return {name,
          blob.bucket(),
          blob_block_sizes(blob.size()),
          {blob.digests().begin(), blob.digests().end()},
          shared};
}

class InputCheck {
 public:
  InputCheck(store::Store& store, const Directory& directory, const Submission& submission,
             store::Redundancy of_matrix, Bytes* wan_bytes = nullptr)
      : store_(store),
        submission_(submission),
        parts_(submission.shape.parts()),
        of_matrix_(of_matrix),
        wan_bytes_(wan_bytes) {
    for (const Member& worker : directory.workers()) {
      site_of_[worker.name] = worker.site;
      if (!worker.live) down_.push_back(worker.name);
    }
    input_.has_parity = !only_starts();
  }

  // What to do about lost parts that the client does not have.
  void advise(std::string remedy) { remedy_ = std::move(remedy); }

  void secure_own_model() {
    input_.matrix = matrix_of_model(submission_.job_id, *submission_.model);
    input_.matrix.set_dtype(parts_.dtype);
    input_.matrix.set_rows_per_part(computed_rows_per_part(parts_.n));
    secure(array_of("the model", input_.matrix.computed().file(), false));
  }

  void secure_own_matrix() {
    if (submission_.model) return secure_own_model();
    input_.matrix.set_bucket(bucket_name("matrix", submission_.job_id, submission_.upload));
    if (submission_.coding) *input_.matrix.mutable_coding() = *submission_.coding;
    input_.matrix.set_dtype(parts_.dtype);
    input_.matrix.set_rows_per_part(parts_.rows_per_part());
    const Array a = array_of_matrix(input_.matrix, *submission_.matrix_parts, false);
    const auto store_manifest = [&] {
      const Buffer manifest = Buffer::copy_of(manifest_bytes(a.digests));
      *input_.matrix.mutable_manifest() = put_manifest(bucket_name("manifest", submission_.job_id), manifest);
    };
    side_by_side([&] { secure(a); }, store_manifest);
    for (const auto& [site, parts] : homes_at_) {
      if (parts > 1 && double(parts) > kNearlyAll * double(a.sizes.size()))
        input_.matrix.set_kept_at_site(site);
    }
    if (!submission_.coding) return;
    input_.matrix.mutable_coding()->set_expects_proof(true);
    // The slabs on workers that pause are taken to be like the others.
    const double mean = double(seen_.bytes) / double(std::max<Index>(seen_.slabs, 1));
    const Index unseen = a.layout->count() - 1 - seen_.slabs;
    input_.matrix.mutable_coding()->set_stored_bytes(submission_.coding->cut_size() + seen_.bytes +
                                                     Bytes(mean * double(unseen)));
    input_.uncopied_size = std::min(input_.uncopied_size, input_.matrix.coding().stored_bytes());
  }

  void secure_shared_matrix(const pb::StoredMatrix& shared) {
    shared_bucket_ = shared.bucket();
    const auto secure_parts = [&] {
      const auto manifest = store_.get_blob(shared.manifest());
      if (!manifest && manifest.error().code == Code::not_found) throw Failure(why_unreadable());
      secure(array_of_matrix(shared, digests_in(manifest->view()), true));
    };
    shared.has_computed()
        ? secure(array_of("the model", shared.computed().file(), true))
        : side_by_side([&] { secure(array_of("the manifest", shared.manifest(), true)); }, secure_parts);
    input_.matrix = shared;
  }

  void secure_matrix_again(const pb::StoredMatrix& stored) {
    if (stored.has_computed()) return secure(array_of("the model", stored.computed().file(), false));
    const pb::Blob& listing = stored.manifest();
    const auto manifest = submission_.matrix_parts
                              ? Buffer::copy_of(manifest_bytes(*submission_.matrix_parts))
                              : store_.get_blob(listing);
    const auto secure_all = [&] {
      secure(array_of_matrix(stored, digests_in(manifest->view()), false));
      put_manifest(listing.bucket(), manifest.value());
    };
    const Status secured = capture(secure_all);
    if (secured || submission_.matrix_parts || secured.error().code == Code::unavailable)
      return secured.value();
    // Its client has sent no matrix, so it cannot send the parts again either. But they may only be away.
    const bool may_pass = !down_.empty() || secured.error().code == Code::no_space;
    throw Failure(error(may_pass ? Code::unavailable : Code::invalid, "job {} needs its matrix again: {}; {}",
                        submission_.job_id, secured.error().message,
                        remedy_.value_or("submit it with A.npy")));
  }

  // One look finds them all safe, as a rule. Only the job's own can be sent again.
  void secure_patches(const pb::StoredMatrix& matrix) {
    if (!matrix.has_patched()) return;
    shared_bucket_ = matrix.bucket();
    const auto& patches = matrix.patched().patches();
    const auto inventories = matrix::take_inventories(store_, matrix);
    for_each_index(patches.size(), kPatchesAtOnce, [&](Index i) {
      const bool is_own = submission_.shape.has_patch() && i == patches.size() - 1;
      const Array array = array_of_patch(matrix, patches[int(i)], is_own);
      if (!unprotected(array, inventories[i]).empty()) return secure(array);
      for (const store::Holding& holding : inventories[i]) account_for(array, holding);
    }).value();
  }

  void secure_rhs() {
    input_.rhs.set_bucket(bucket_name("rhs", submission_.job_id, submission_.upload));
    if (submission_.rhs_parts.empty()) return;  // the model has failed before it gave one
    input_.rhs.set_size(submission_.shape.rhs_size());
    for (const Digest& digest : submission_.rhs_parts) input_.rhs.add_digests(digest);
    secure(array_of("b", input_.rhs, false));
  }

  const StoredInput& input() const { return input_; }

 private:
  std::string site_of(const std::string& worker) const {
    return site_of_.contains(worker) ? site_of_.at(worker) : "";
  }
  std::string remedy() const { return remedy_.value_or("submit it again with A.npy"); }
  bool only_starts() const { return of_matrix_ == store::Redundancy::one_copy; }

  Array array_of_matrix(const pb::StoredMatrix& matrix, std::vector<Digest> digests, bool shared) const {
    const Index n = matrix.has_patched() ? matrix.patched().root_n() : parts_.n;
    validate(is_below(n - 1, parts_.n), "patches make no matrix smaller");
    Array array{
        "A", matrix.bucket(), {}, std::move(digests), shared, of_matrix_, matrix::StoredLayout(matrix, n)};
    validate(std::ssize(array.digests) == array.layout->count(), "the manifest lists the matrix's parts");
    for (Index part = 0; part < array.layout->count(); ++part)
      array.sizes.push_back(array.layout->raw_size(part));
    return array;
  }

  Array array_of_patch(const pb::StoredMatrix& matrix, const pb::MatrixPatch& patch, bool is_own) const {
    const PatchParts parts = parts_of(patch, matrix.dtype());
    Array array{
        is_own ? "the patch" : "an earlier patch", patch_bucket(matrix, patch.number()), {}, {}, !is_own};
    if (!is_own) array.redundancy = of_matrix_;
    const auto listing = capture([&] { return matrix::read_listing(store_, matrix, patch); });
    if (!listing && listing.error().code == Code::not_found)
      throw Failure(is_own ? not_stored(array, {parts.count()}) : why_unreadable());
    for (Index p = 0; p < parts.count(); ++p)
      array.sizes.push_back(parts.size(p)), array.digests.push_back(listing->digests(int(p)));
    array.sizes.push_back(patch.listing_size()), array.digests.push_back(patch.listing_digest());
    return array;
  }

  // With parity from the start, as b: or its loss could end a job whose parts are all there.
  pb::Blob put_manifest(const std::string& bucket, const Buffer& bytes) {
    return store_.put_blob(bucket, bytes).value();
  }

  // Whether the silent workers, with twice as many parts each as any other, would hold so many.
  static bool may_be_on_the_silent(Index parts, const store::Glimpse& glimpse) {
    std::map<std::string_view, Index> counts;
    Index most = 0;
    for (const store::Holding& holding : glimpse.holdings) {
      if (!holding.holders.empty()) most = std::max(most, ++counts[holding.holders.front()]);
    }
    return parts <= glimpse.silent * 2 * most;
  }

  void find(Array array) {
    const bool may_be_unseen = std::exchange(array.redundancy, store::Redundancy::one_copy) == of_matrix_;
    store::Glimpse glimpse = store_.glimpse(
        array.bucket, [&](const auto& holdings) { return unprotected(array, holdings).empty(); });
    std::vector<Index> unseen = unprotected(array, glimpse.holdings);
    if (!unseen.empty() && !(may_be_unseen && may_be_on_the_silent(std::ssize(unseen), glimpse))) {
      store_.quorum_inventory(array.bucket, {}).value();  // or it is this worker that is cut off
      glimpse.holdings = store_.inventory(array.bucket, array.redundancy).value();
      if (unseen = unprotected(array, glimpse.holdings); !unseen.empty())
        throw Failure(not_stored(array, unseen));
    }
    if (!unseen.empty()) probe("node.parts_taken_on_trust");
    for (const Index part : unseen) input_.uncopied_size += array.sizes[part];
    for (const store::Holding& holding : matrix::one_form_of_each(glimpse.holdings))
      account_for(array, holding);
  }

  static Error not_stored(const Array& array, const std::vector<Index>& parts) {
    return error(array.shared ? Code::unavailable : Code::corrupt, "parts {} of {} are not safely stored",
                 as_ranges(parts), array.name);
  }

  // It waits for a silent worker only if the others do not show enough. A shared array was whole once, so its
  // parity may stand in for a copy that is out of sight, and one copy does for a job that only starts.
  std::vector<store::Holding> look_at(const Array& array) {
    const bool only_to_start = array.redundancy != store::Redundancy::full && !wan_bytes_;
    const auto with_silent = [&](std::vector<store::Holding> holdings) {
      for (store::Holding& holding : holdings) {
        holding.protected_fully |= array.shared && holding.outlives_faults;
        holding.has_its_copies |=
            holding.protected_fully || (array.shared && only_to_start && !holding.holders.empty());
      }
      return holdings;
    };
    const auto suffice = [&](const auto& holdings) {
      return unprotected(array, with_silent(holdings)).empty();
    };
    store::Glimpse found = store_.inventory_until(array.bucket, suffice);
    return found.silent > 0 ? with_silent(std::move(found.holdings)) : std::move(found.holdings);
  }

  void secure(const Array& array) {
    if (only_starts()) return find(array);
    const bool has_parity = of_matrix_ == store::Redundancy::full && !wan_bytes_;
    std::vector<store::Holding> holdings;
    if (has_parity || array.shared) holdings = look_at(array);
    if (!unprotected(array, holdings).empty()) {
      // A worker has failed since the parts arrived, or they have been only a cache for a while.
      if (has_parity) probe("node.input_protected_again");
      const auto repaired = store_.protect(array.bucket, array.digests, array.redundancy, wan_bytes_);
      if (!repaired && repaired.error().code != Code::not_found &&
          !is_worth_sending_again(array, repaired.error()))
        throw Failure(with_advice(array, repaired.error()));
      if (!repaired && array.shared) throw Failure(why_unreadable());
      holdings = repaired ? repaired.value() : store_.inventory(array.bucket, array.redundancy).value();
    }
    if (const auto wanting = unprotected(array, holdings); !wanting.empty())
      throw Failure(not_stored(array, wanting));
    for (const store::Holding& holding : matrix::one_form_of_each(holdings)) account_for(array, holding);
  }

  // Two holders can be out of reach for good and still be listed as live.
  bool is_worth_sending_again(const Array& array, const Error& failure) const {
    return failure.code == Code::unavailable && !array.shared &&
           array.redundancy == store::Redundancy::two_copies && store_.quorum_inventory(array.bucket, {});
  }

  // While one worker is out of reach, nobody can say that a borrowed part is lost, and waiting may not help.
  Error with_advice(const Array& array, Error failure) const {
    if (failure.code == Code::unavailable && array.shared && submission_.matrix_of != submission_.job_id &&
        array.redundancy == store::Redundancy::two_copies)
      failure.message += "; try again, or " + remedy();
    return failure;
  }

  static std::vector<Index> unprotected(const Array& array, const std::vector<store::Holding>& holdings) {
    std::vector<bool> safe(array.sizes.size());
    for (const store::Holding& holding : holdings) {
      if (holding.has(array.redundancy) && array.names(holding)) safe[holding.id.index] = true;
    }
    std::vector<Index> parts;
    for (Index p = 0; p < std::ssize(safe); ++p) {
      if (!safe[p]) parts.push_back(p);
    }
    return parts;
  }

  void account_for(const Array& array, const store::Holding& holding) {
    if (!array.names(holding)) {
      if (!array.shared) input_.strays.push_back(holding.id);
      return;
    }
    input_.has_parity &= holding.protected_fully;
    if (!holding.has_its_copies && array.redundancy == of_matrix_) input_.uncopied_size += holding.size;
    const bool is_own_matrix = array.bucket == bucket_name("matrix", submission_.job_id, submission_.upload);
    if (!array.shared || is_own_matrix) input_.wan_bytes += holding.wan_bytes;
    if (is_own_matrix && array.layout && array.layout->is_slab(holding.id.index))
      ++seen_.slabs, seen_.bytes += array.layout->part_in(holding)->size;
    if (is_own_matrix && only_starts() && !holding.holders.empty())
      ++homes_at_[site_of(holding.holders.front())];
    for (const std::string& holder : holding.holders) {
      if (is_own_matrix || array.bucket == shared_bucket_) ++input_.whole_parts[holder];
      if (site_of_.contains(holder)) input_.sites.insert(site_of_.at(holder));
    }
  }

  // When disks are half full, a cache keeps only its home copies, so every worker that is down takes some
  // parts along. They are out of reach, and not gone.
  Error why_unreadable() const {
    const bool all_gone = parts_.count() > std::ssize(down_) && store_.inventory(shared_bucket_)->empty();
    if (!down_.empty() && !all_gone) {
      probe("node.shared_matrix_out_of_reach");
      return error(
          Code::unavailable,
          "parts of the matrix of job {} are on none of the live workers, and {} are down, {} among them; "
          "try again when they are back, or {}",
          submission_.matrix_of, down_.size(), down_.front(), remedy());
    }
    if (submission_.matrix_of == submission_.job_id)
      return error(Code::not_found, "all copies of some parts of A are lost; submit the same A and b again");
    probe("node.shared_matrix_evicted");
    return error(Code::not_found, "the matrix of job {} has been evicted from the store; {}",
                 submission_.matrix_of, remedy());
  }

  store::Store& store_;
  const Submission& submission_;
  const MatrixParts parts_;
  const store::Redundancy of_matrix_;
  Bytes* const wan_bytes_;  // only if parity has been deferred
  std::map<std::string, std::string> site_of_;
  std::map<std::string, Index> homes_at_;  // of A's parts, by site
  struct {
    Index slabs = 0;
    Bytes bytes = 0;
  } seen_;  // of the matrix that the submission brings
  std::vector<std::string> down_;
  std::string shared_bucket_;
  std::optional<std::string> remedy_;
  StoredInput input_;
};

}  // namespace

Result<StoredInput> secure_input(store::Store& store, const Directory& directory,
                                 const Submission& submission, const pb::StoredMatrix& shared,
                                 store::Redundancy redundancy) {
  if (!submission.matrix_of.empty())
    store.reconsider(shared.bucket()), store.reconsider(shared.manifest().bucket());
  StoredInput input;
  const Status secured = store.for_whole_cluster([&] {
    store.check_enough_live().value();
    InputCheck check(store, directory, submission, redundancy);
    const auto secure_matrix = [&] {
      submission.matrix_of.empty() ? check.secure_own_matrix() : check.secure_shared_matrix(shared);
    };
    const auto secure_the_rest = [&] {
      check.secure_rhs();
      if (!submission.matrix_of.empty()) check.secure_patches(shared);
    };
    side_by_side(secure_the_rest, secure_matrix);
    input = check.input();
  });
  if (!secured) return secured.error();
  return input;
}

Result<StoredInput> secure_rhs(store::Store& store, const Directory& directory,
                               const Submission& submission) {
  StoredInput input;
  const Status secured = store.for_whole_cluster([&] {
    store.check_enough_live().value();
    InputCheck check(store, directory, submission, store::Redundancy::two_copies);
    check.secure_rhs();
    input = check.input();
  });
  if (!secured) return secured.error();
  return input;
}

Status secure_model(store::Store& store, const Directory& directory, const Submission& submission) {
  return capture(
      [&] { InputCheck(store, directory, submission, store::Redundancy::full).secure_own_model(); });
}

Status secure_matrix_of(store::Store& store, const Directory& directory, const pb::Job& job) {
  const Submission without_b{.job_id = job.id(), .shape = shape_of(job), .matrix_of = job.id()};
  return capture(
      [&] { secure_input(store, directory, without_b, job.matrix(), store::Redundancy::full).value(); });
}

Result<StoredInput> secure_again(store::Store& store, const Directory& directory, const pb::Job& job,
                                 const std::optional<std::vector<Digest>>& matrix_parts,
                                 store::Redundancy redundancy, Bytes* wan_bytes) {
  const Submission submission{.job_id = job.id(),
                              .shape = shape_of(job),
                              .matrix_parts = matrix_parts,
                              .matrix_of = job.matrix_of().empty() ? job.id() : job.matrix_of(),
                              .rhs_parts = {job.rhs().digests().begin(), job.rhs().digests().end()},
                              .upload = job.uploads().empty() ? 0 : job.uploads(0).number()};
  StoredInput input;
  const Status secured = store.for_whole_cluster([&] {
    InputCheck check(store, directory, submission, redundancy, wan_bytes);
    if (job.matrix().has_patched()) check.advise(job::remedy_for_lost_base(job));
    const auto secure_matrix = [&] {
      job.has_provisional() && !matrix_parts ? check.secure_shared_matrix(job.matrix())
                                             : check.secure_matrix_again(job.matrix());
    };
    const auto secure_the_rest = [&] {
      if (!control::restores_matrix(job)) check.secure_rhs();
      check.secure_patches(job.matrix());
    };
    side_by_side(secure_the_rest, secure_matrix);
    input = check.input();
  });
  if (!secured) return secured.error();
  return input;
}

}  // namespace farsolve::node
