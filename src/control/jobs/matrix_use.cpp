#include "control/jobs/matrix_use.hpp"

#include <set>

#include "control/etcd/keys.hpp"
#include "control/etcd/pages.hpp"
#include "control/jobs/job_table.hpp"
#include "control/jobs/provisional.hpp"
#include "core/api/job_id.hpp"
#include "core/api/patched_matrix.hpp"
#include "core/probe.hpp"
#include "core/runtime/fiber.hpp"
#include "farsolve/control.pb.h"

namespace farsolve::control {
namespace {

constexpr Index kJobsPerPage = 500, kWritesAtOnce = 16;

bool is_idle(const pb::Job& job) {
  return job.claim().state() == pb::Claim::LAPSED && job.claim().leaves_cache();
}

pb::MatrixUse::Phase phase_of(const pb::Job& job) {
  if (has_given_up_room(job) ||
      (job.state() == pb::UPLOADING && (has_given_way(job.claim()) || is_idle(job))))
    return pb::MatrixUse::WITHOUT_ROOM;
  if (!has_ended(job.state())) return pb::MatrixUse::ACTIVE;
  if (awaits_acknowledgement(job) || restores_matrix(job)) return pb::MatrixUse::UNACKNOWLEDGED;
  return is_on_record(job) ? pb::MatrixUse::DONE : pb::MatrixUse::UNRECORDED;
}

// A reader's load case does not decide how long another user's numbers stay.
bool leaves_cache(const pb::Job& job) {
  if (job.options().has_keep_s() || pins_matrix(job) || job.state() == pb::DELETED) return false;
  const auto is_own = [&](const std::string& lender) { return owner_of(lender) == owner_of(job.id()); };
  return has_brought_matrix(job) || (!job.matrix_of().empty() && job.state() != pb::UPLOADING &&
                                     std::ranges::all_of(lenders_of(job), is_own));
}

// A commit, an acknowledgement, a new pin, and the end of a request for parts each follow a look at every
// part.
bool has_checked_matrix(const pb::Job& before, const pb::Job& after) {
  return before.input_digest() != after.input_digest() ||
         before.matrix().bucket() != after.matrix().bucket() ||
         is_acknowledged(before) < is_acknowledged(after) ||
         (before.pin().unchecked() > after.pin().unchecked() && pins_matrix(after)) ||
         (before.takes_parts_again() > after.takes_parts_again() && !has_given_up_room(after));
}

bool same(const std::optional<pb::MatrixUse>& one, const std::optional<pb::MatrixUse>& other) {
  return one && other ? one->SerializeAsString() == other->SerializeAsString() : !one && !other;
}

// A running job changes too often for a write that depends on it. So this writes, and looks again.
void mend_use(KeyValue& etcd, const std::string& id, const std::string& job_id, Revision turn) {
  const std::string key = use_key(id, job_id);
  const std::vector<Read> reads{{KeyRange::only(kMatricesAgreeKey)},
                                {KeyRange::only(kJobs.key(job_id))},
                                {KeyRange::only(key)},
                                {KeyRange::only(record_key(id))}};
  for (Transaction next{.reads = reads};;) {
    const Outcome seen = etcd.commit(next).value();
    if (seen.single(0).modified != turn)
      throw Failure(error(Code::fenced, "Another worker is making the matrices agree with the jobs."));
    const pb::Job job = decode<pb::JobRecord>(seen.single(1)).job();
    const Entry use = seen.single(2), record = seen.single(3);
    const auto wanted = matrix_id_of(job) == id ? use_of(job) : std::nullopt;
    next = {.conditions = {{kMatricesAgreeKey, turn}, {key, use.modified}, {record_key(id), record.modified}},
            .reads = reads};
    if (!wanted && use.modified != 0) next.erasures.push_back(KeyRange::only(key));
    if (wanted && use.value != encode(*wanted)) put_use(id, job_id, *wanted, next);
    const auto listed = decode<pb::Matrix>(record);
    if (wanted && record_by(job) && listed.stored().bucket() != job.matrix().bucket()) {
      // An import brings a second upload of the id. Neither becomes whole by that.
      const std::string evicted = eviction_key(id, upload_of(job.matrix()));
      pb::Matrix own = *record_by(job);
      if (record.modified != 0 &&
          etcd.commit({.reads = {{KeyRange::only(evicted)}}})->single(0).modified != 0)
        own.set_state(pb::Matrix::EVICTED);
      next.puts.push_back({record_key(id), encode(own)});
      if (listed.state() != pb::Matrix::WHOLE)
        next.puts.push_back({eviction_key(id, upload_of(listed.stored())), ""});
    }
    if (next.puts.empty() && next.erasures.empty()) return;
    probe("control.matrix_use_mended");
  }
}

// Pairs of a matrix's id and a job's.
std::vector<std::pair<std::string, std::string>> uses_in_doubt(KeyValue& etcd) {
  std::map<std::string, SeenMatrix> matrices = MatrixTable(etcd).list();
  std::set<std::pair<std::string, std::string>> doubted;
  for (const auto& [id, matrix] : matrices) {
    for (const auto& [job_id, use] : matrix.uses) doubted.emplace(id, job_id);
  }
  for (const Entry& entry : read_in_pages(etcd, kJobs.all(), kJobsPerPage)) {
    const pb::Job job = decode<pb::JobRecord>(entry).job();
    if (!use_of(job)) continue;
    const std::pair pair(matrix_id_of(job), job.id());
    const SeenMatrix& matrix = matrices[pair.first];
    const bool agrees = matrix.record && matrix.record->stored().bucket() == job.matrix().bucket() &&
                        matrix.uses.contains(job.id()) && same(matrix.uses.at(job.id()), use_of(job));
    agrees ? void(doubted.erase(pair)) : void(doubted.insert(pair));
  }
  return {doubted.begin(), doubted.end()};
}

}  // namespace

std::string matrix_id_of(const pb::Job& job) {
  const auto name = parse_bucket_name(job.matrix().bucket());
  return name ? name->job_id : "";
}

std::vector<std::uint64_t> patches_of(const pb::Job& job) {
  std::vector<std::uint64_t> numbers;
  for (const pb::MatrixPatch& patch : job.matrix().patched().patches()) numbers.push_back(patch.number());
  return numbers;
}

std::vector<std::string> lenders_of(const pb::Job& job) {
  const auto& lenders = job.matrix().patched().lenders();
  return lenders.empty() ? std::vector{matrix_id_of(job)} : std::vector(lenders.begin(), lenders.end());
}

bool has_brought_matrix(const pb::Job& job) {
  if (job.has_patch()) return job.state() != pb::UPLOADING;
  // An import may have given the job another id than its matrix has.
  return matrix_id_of(job) == job.id() || (job.matrix_of().empty() && !matrix_id_of(job).empty());
}

bool restores_matrix(const pb::Job& job) {
  const pb::Timing& timing = job.timing();
  return is_done(job) && job.takes_parts_again() &&
         job.parts_requested_at_s() > std::max(timing.ended_at_s(), timing.acknowledged_at_s());
}

bool pins_matrix(const pb::Job& job) {
  const bool asks = job.has_pin() ? job.pin().until_s() > 0 : job.options().keep_s() > 0;
  return asks && (is_acknowledged(job) || awaits_acknowledgement(job));
}

double pinned_until_s(const pb::Job& job) {
  return job.has_pin() ? job.pin().until_s() : job.timing().ended_at_s() + job.options().keep_s();
}

pb::Durability durability_to_be_saved(const pb::Job& job) {
  return has_ended(job.state()) && !pins_matrix(job) && !job.has_patch() ? pb::TWO_SITES : pb::PARITY;
}

std::optional<pb::MatrixUse> use_of(const pb::Job& job) {
  const bool uploading = job.state() == pb::UPLOADING;
  if (matrix_id_of(job).empty() ||
      (uploading ? job.claim().state() == pb::Claim::LAPSED && !is_idle(job) : job.input_digest().empty()))
    return std::nullopt;
  pb::MatrixUse use;
  use.set_phase(phase_of(job));
  use.set_upload(upload_of(job.matrix()));
  use.set_needs((uploading ? job.rereadable() : job.has_provisional()) ? pb::TWO_SITES : pb::PARITY);
  // Or a repair scan between an acknowledgement by the outcome and its record would make parity for all of A.
  if (job.acknowledgement_unrecorded()) use.set_needs(durability_to_be_saved(job));
  use.set_since_s(has_ended(job.state()) ? job.timing().ended_at_s() : job.timing().created_at_s());
  if (use.phase() == pb::MatrixUse::UNACKNOWLEDGED)
    use.set_awaited_since_s(std::max(use.since_s(), job.parts_requested_at_s()));
  if (pins_matrix(job))
    use.set_pinned_for_s(job.has_pin() ? pinned_until_s(job) - use.since_s() : job.options().keep_s());
  use.set_held(job.pin().held());
  for (const std::uint64_t patch : patches_of(job)) use.add_patches(patch);
  for (const pb::Upload& upload : job.uploads()) {
    if (uploading && job.has_patch()) use.add_patches(patch_number(job.id(), upload.number()));
  }
  use.set_caches(leaves_cache(job));
  if (use.phase() == pb::MatrixUse::DONE && !use.caches() && !use.held() && !pins_matrix(job))
    return std::nullopt;
  return use;
}

// Only a job that was committed has checked its matrix, and a tombstone no longer describes it.
std::optional<pb::Matrix> record_by(const pb::Job& job) {
  if (job.input_digest().empty() || job.state() == pb::DELETED || !use_of(job)) return std::nullopt;
  pb::Matrix record;
  record.set_id(matrix_id_of(job));
  record.set_owner(owner_of(record.id()));
  record.set_n(root_order(job));
  record.set_dtype(job.matrix().dtype());
  *record.mutable_stored() = job.matrix();
  record.mutable_stored()->clear_patched();
  // A load case has no sender for A, so its commit has seen to two copies.
  record.set_durability(is_acknowledged(job)      ? durability_to_be_saved(job)
                        : job.matrix_of().empty() ? pb::ONE_COPY
                                                  : pb::TWO_SITES);
  return record;
}

Matrix as_used_by(const pb::Job& job, Matrix matrix) {
  if (!matrix.record && !job.pin().unchecked()) matrix.record = record_by(job);
  matrix.uses.erase(job.id());
  if (const auto use = use_of(job)) matrix.uses[job.id()] = *use;
  return with_patches(in_upload(std::move(matrix), upload_of(job.matrix())), patches_of(job));
}

void keep_matrix_in_step(const std::optional<pb::Job>& listed, const pb::Job& after, Transaction& transaction,
                         bool has_seen_matrix) {
  const pb::Job& before = listed ? *listed : pb::Job::default_instance();
  const std::string id = matrix_id_of(after);
  const bool moved = matrix_id_of(before) != id;
  const auto was = use_of(before), is = use_of(after);
  if (was && (moved || !is))
    transaction.erasures.push_back(KeyRange::only(use_key(matrix_id_of(before), after.id())));
  if (is && (moved || !same(was, is))) put_use(id, after.id(), *is, transaction);
  if (!has_seen_matrix || !has_checked_matrix(before, after)) return;
  const auto record = record_by(after);
  if (record) transaction.puts.push_back({record_key(id), encode(*record)});
  // A job that comes from its record has not just looked.
  if (record && listed) {
    for (const auto& key_of : {eviction_key, gap_key})
      transaction.erasures.push_back(KeyRange::only(key_of(id, upload_of(after.matrix()))));
  }
  // Its own patch is the only one that can have been sent again, and a job that is done does not look at it.
  if (after.has_patch() && record && !patches_of(after).empty() && !restores_matrix(before))
    transaction.erasures.push_back(KeyRange::only(eviction_key(id, patches_of(after).back())));
}

bool make_matrices_agree(KeyValue& etcd) {
  const std::vector<Read> reads{{KeyRange::only(kMatricesAgreeKey)}};
  if (etcd.glance(reads)->single(0).value == kMatricesAgree) return false;
  const Entry mark = etcd.commit({.reads = reads})->single(0);
  if (mark.value == kMatricesAgree) return false;
  // Every write depends on this one, so none counts after another restore, or beside another worker's.
  const Outcome begun = etcd.commit({.conditions = {{kMatricesAgreeKey, mark.modified}},
                                     .puts = {{kMatricesAgreeKey, ""}},
                                     .reads = reads})
                            .value();
  const Revision turn = begun.single(0).modified;
  if (turn == 0 || begun.single(0).value == kMatricesAgree) return false;
  const auto doubted = uses_in_doubt(etcd);
  for_each_index(std::ssize(doubted), kWritesAtOnce, [&](Index i) {
    mend_use(etcd, doubted[i].first, doubted[i].second, turn);
  }).value();
  return etcd
      .commit({.conditions = {{kMatricesAgreeKey, turn}}, .puts = {{kMatricesAgreeKey, kMatricesAgree}}})
      ->held;
}

}  // namespace farsolve::control
