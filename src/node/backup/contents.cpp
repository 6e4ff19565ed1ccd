#include "node/backup/contents.hpp"

#include "control/jobs/provisional.hpp"
#include "control/jobs/readers.hpp"
#include "control/jobs/retention.hpp"
#include "matrix/manifest/manifest.hpp"
#include "matrix/patches/chain.hpp"
#include "node/jobs/import.hpp"
#include "node/saving/slab_proof.hpp"
#include "store/coding/block_name.hpp"

namespace farsolve::node {
namespace {

constexpr Index kJobsPerPage = 500, kRecordsAtOnce = 16;

// These are the jobs that have records.
bool is_promised(const pb::Job& job) {
  return control::has_ended(job.state()) || control::is_acknowledged(job);
}

// It is read before the jobs, since their pins are made longer before the time of service moves on.
struct Moment {
  explicit Moment(control::JobTable& table) : served_at_s(table.matrices().served_at()) {}

  // From which a pin's time left counts.
  double of_pins_s() const {
    return served_at_s && time_s > *served_at_s + control::kLeastOutageS ? *served_at_s : time_s;
  }

  const double time_s = control::time_for_expiry_s();
  const std::optional<double> served_at_s;
};

// A pin that is being checked may be of a matrix that is gone. Then `status` says so too.
bool may_be_gone(control::JobTable& table, const pb::Job& job) {
  if (!job.pin().unchecked()) return false;
  const auto record = control::as_used_by(job, table.matrices().get(control::matrix_id_of(job))).record;
  return !record || record->state() != pb::Matrix::WHOLE || record->unreadable();
}

pb::SavedJobs saved(const std::vector<pb::Job>& jobs, control::JobTable& table, Records& records,
                    bool with_pinned, const Moment& moment) {
  for_each_index(std::ssize(jobs), kRecordsAtOnce, [&](Index i) { records.secure(jobs[i]).value(); }).value();
  pb::SavedJobs page;
  page.set_time_s(moment.time_s);
  for (const pb::Job& job : jobs) {
    pb::SavedJob& one = *page.add_jobs();
    pb::Job& record = *one.mutable_job() = record_of(job);
    control::remove_all_readers(record);
    if (job.has_pin()) *record.mutable_pin() = job.pin();
    one.set_format(least_format(record));
    one.set_saved_at_s(moment.of_pins_s());
    one.set_with_matrix((with_pinned || !control::has_ended(job.state())) &&
                        holds_matrix(job, moment.served_at_s) && !may_be_gone(table, job));
    for (const pb::Blob& blob : blobs_of(job)) {
      for (const store::BlockId& block : blocks_of(blob)) *one.add_blocks() = saved_block(block);
    }
  }
  return page;
}

}  // namespace

std::vector<pb::Blob> blobs_of(const pb::Job& job) {
  std::vector<pb::Blob> blobs;
  if (job.state() == pb::SOLVED) blobs.push_back(job.result());
  if (control::is_acknowledged(job) &&
      (!control::has_ended(job.state()) || control::keeps_rhs_with_result(job)))
    blobs.push_back(job.rhs());
  std::erase_if(blobs, [](const pb::Blob& blob) { return blob.digests().empty(); });
  return blobs;
}

bool holds_matrix(const pb::Job& job, std::optional<double> served_at_s) {
  if (!control::is_acknowledged(job) || job.state() == pb::DELETED) return false;
  return !control::has_ended(job.state()) ||
         (control::pins_matrix(job) &&
          control::still_holds(control::pinned_until_s(job), served_at_s, control::time_for_expiry_s()));
}

std::vector<std::string> buckets_of(const pb::StoredMatrix& matrix) {
  std::vector<std::string> buckets{matrix.bucket()};
  if (!matrix.has_computed()) buckets.push_back(matrix.manifest().bucket());
  for (const pb::MatrixPatch& patch : matrix.patched().patches())
    buckets.push_back(patch_bucket(matrix, patch.number()));
  return buckets;
}

void Stock::take(const std::vector<store::BlockId>& wanted, const std::vector<store::Holding>& inventory) {
  const std::vector<store::Holding> holdings = matrix::one_form_of_each(inventory);
  std::map<std::pair<Index, std::string_view>, const store::Holding*> by_content;
  for (const store::Holding& holding : holdings)
    by_content[{holding.id.index, store::content_of(holding.id.digest)}] = &holding;
  for (const store::BlockId& block : wanted) {
    const auto holding = by_content.find({block.index, store::content_of(block.digest)});
    holding == by_content.end() ? missing.push_back(block) : found.push_back(*holding->second);
  }
}

void Stock::take(store::Store& store, const pb::Blob& blob) {
  take(blocks_of(blob), store.inventory(blob.bucket()).value());
}

void Stock::take_matrix(store::Store& store, const pb::Job& job) {
  const pb::StoredMatrix& stored = job.matrix();
  const std::size_t missed_before = missing.size();
  take(store, stored.has_computed() ? stored.computed().file() : stored.manifest());
  if (!stored.has_computed() && missing.size() == missed_before) {
    std::vector<store::BlockId> parts;
    for (const auto manifest = matrix::Manifest::read(store, stored, root_order(job));
         const matrix::Manifest::Entry& part : manifest.parts)
      parts.push_back({stored.bucket(), std::ssize(parts), part.stored.raw_digest});
    take(parts, store.inventory(stored.bucket()).value());
  }
  if (!stored.has_patched()) return;
  const auto inventories = matrix::take_inventories(store, stored);
  for (std::size_t i = 0; const pb::MatrixPatch& patch : stored.patched().patches()) {
    const store::BlockId listing = matrix::listing_block(stored, patch);
    const std::vector<store::Holding>& inventory = inventories[i++];
    std::vector<store::BlockId> blocks;
    if (std::ranges::count(inventory, listing, &store::Holding::id) > 0) {
      for (const auto parts = matrix::read_listing(store, stored, patch);
           const Digest& part : parts.digests())
        blocks.push_back({listing.bucket, std::ssize(blocks), part});
    }
    blocks.push_back(listing);
    take(blocks, inventory);
  }
}

pb::SavedBlock saved_block(const store::BlockId& block) {
  pb::SavedBlock saved;
  saved.set_bucket(block.bucket), saved.set_index(block.index), saved.set_name(block.digest);
  return saved;
}

pb::SavedJobs save_jobs_after(control::JobTable& table, Records& records, const std::string& id,
                              bool with_pinned) {
  const Moment moment(table);
  const std::vector<pb::Job> jobs = table.list_after(id, kJobsPerPage, is_promised).value();
  pb::SavedJobs page = saved(jobs, table, records, with_pinned, moment);
  if (std::ssize(jobs) == kJobsPerPage) page.set_next(jobs.back().id());
  return page;
}

pb::SavedJobs save_job(control::JobTable& table, Records& records, const std::string& id, bool with_pinned) {
  const Moment moment(table);
  std::vector<pb::Job> jobs{table.get(id).value()};
  std::erase_if(jobs, std::not_fn(is_promised));
  return saved(jobs, table, records, with_pinned, moment);
}

// A matrix that the backup lacks can be sent again, by the job that brought it.
pb::SavedJobs with_proofs(store::Store& store, pb::SavedJobs page) {
  std::vector<pb::SavedJob*> jobs;
  std::vector<std::string> buckets;
  for (pb::SavedJob& saved : *page.mutable_jobs()) {
    const pb::Job& job = saved.job();
    if (job.matrix().has_coding() && job.state() != pb::DELETED &&
        (job.matrix_of().empty() || saved.with_matrix()))
      jobs.push_back(&saved), buckets.push_back(proof_bucket(job.matrix()));
  }
  if (jobs.empty()) return page;
  const auto inventories = store.quorum_inventories(buckets, {}).value();
  for (std::size_t i = 0; i < jobs.size(); ++i) {
    for (const store::Holding& holding : inventories[i])
      *jobs[i]->add_proof() = *jobs[i]->add_blocks() = saved_block(holding.id);
  }
  return page;
}

pb::SavedBlocks save_matrix(store::Store& store, const pb::Job& job) {
  Stock stock;
  stock.take_matrix(store, job);
  if (!stock.missing.empty())
    throw Failure(
        error(Code::not_found, "{} blocks of its matrix are on no live worker", stock.missing.size()));
  pb::SavedBlocks saved;
  for (const store::Holding& holding : stock.found) *saved.add_blocks() = saved_block(holding.id);
  return saved;
}

}  // namespace farsolve::node
