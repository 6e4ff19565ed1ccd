#include "node/uploads/uploads.hpp"

#include <ranges>

#include "control/jobs/provisional.hpp"
#include "control/jobs/quota.hpp"
#include "control/jobs/retention.hpp"
#include "core/api/accuracy.hpp"
#include "core/api/buckets.hpp"
#include "core/api/job_id.hpp"
#include "core/api/label.hpp"
#include "core/api/parts.hpp"
#include "core/probe.hpp"
#include "core/validation.hpp"
#include "node/jobs/admission.hpp"
#include "node/jobs/promised_room.hpp"
#include "node/uploads/acknowledger.hpp"
#include "node/uploads/homes.hpp"
#include "node/uploads/stored_input.hpp"
#include "scheduler/ladder.hpp"

namespace farsolve::node {
namespace {

// See check_stored_parts().
constexpr Index kCountsPerCharge = 2;
constexpr Index kMostPerCharge = 3;
// However small, a part takes pages of disk and a place in memory. Only a small job's are under this size.
constexpr Bytes kLeastPartSize = 64 * kKiB;
constexpr Index kMostSmallParts = 100;
constexpr Bytes kDeclaredPartSize = 40;
// Many senders cut a part into many files, and a small matrix's pieces are mostly their headers.
constexpr Index kFilesPerSmallPart = 32;
constexpr Bytes kUncountedPieces = 256 * kKiB;
constexpr int kTriesToClose = 3;  // a touch may come between
constexpr Seconds kAcknowledgementPoll{1}, kLongestAcknowledgementPoll{30};

// Each piece costs the reading of its part. A run of rows has at most two.
Declaration with_few_pieces(Declaration declaration) {
  declaration.piece_headers.resize(
      std::min<Bytes>(std::ssize(declaration.piece_headers), 2 * PieceRecord::kHeaderSize));
  return declaration;
}

void refuse_if_spent(const pb::Job& job) {
  const bool in_use =
      job.state() == pb::UPLOADING || control::is_acknowledged(job) || control::awaits_acknowledgement(job);
  if (job.state() != pb::DELETED && in_use) return;
  throw Failure(error(Code::conflict,
                      "the id {} belongs to a job that was {}, and is never used again; choose another",
                      job.id(), job.state() == pb::DELETED ? "deleted" : "cancelled"));
}

Error taken(const std::string& id) {
  probe("node.id_taken");
  return error(Code::conflict, "the id {} is taken by a job with different data; choose another", id);
}

Error begun_again(const std::string& id) {
  probe("node.upload_begun_again");
  return error(Code::unavailable, "the upload of job {} was begun again during the commit", id);
}

// It has expired, or a rival that opened it has found it to be one too many.
Error withdrawn(const std::string& id) {
  return error(Code::unavailable, "the upload of job {} was closed while it was being opened; try again", id);
}

// `first` is the number of the part's first entry, in an array of `cols` columns.
void check_part(const Part& part, Bytes expected_size, std::string_view array, Index cols, Index first,
                Dtype dtype) {
  if (part.bytes.size() != expected_size) {
    throw Failure(error(Code::invalid, "part {} of {} must have {} bytes, and it has {}", part.index, array,
                        expected_size, part.bytes.size()));
  }
  offload(Lane::io, [&] {
    if (sha256(part.bytes.view()) != part.digest) {
      throw Failure(error(Code::corrupt, "part {} of {} does not have the digest given; send it again",
                          part.index, array));
    }
    check_finite(array, cols, first, part.bytes.as<const double>(), dtype).value();
  });
}

void check_scales_in(const Part& part) {
  const Shape& shape = part.shape;
  const Index first =
      part.index * store::kBlobBlockSize / entry_bytes(shape.dtype) - shape.n * shape.rhs_count;
  const auto numbers = part.bytes.as<const double>();
  const Index of_b = std::clamp<Index>(-first * numbers_per_entry(shape.dtype), 0, std::ssize(numbers));
  check_scales(numbers.subspan(of_b), std::max<Index>(first, 0), shape.dtype).value();
}

void set_shape(pb::Job& job, const Shape& shape) {
  job.set_n(shape.n);
  job.set_rhs_count(shape.rhs_count);
  job.set_dtype(shape.dtype);
  job.set_has_scales(shape.has_scales);
}

pb::Claim claim_for(const pb::Job& fresh) {
  const Shape shape = shape_of(fresh);
  pb::Claim claim;
  claim.set_state(pb::Claim::WAITING);
  claim.set_matrix_dtype(shape.matrix_dtype);
  claim.set_rhs_size(shape.rhs_size());
  claim.set_shared_bucket(fresh.matrix().bucket());
  fresh.matrix_of().empty() ? claim.set_matrix_size(shape.matrix_size())
                            : claim.set_shared_size(shape.matrix_size());
  return claim;
}

// Makes an upload the one that `fresh` describes. The parts that it has stay.
void reshape(pb::Job& job, const pb::Job& fresh) {
  const bool has_float32_rows =
      job.matrix().float32() && job.matrix_of().empty() && fresh.matrix_of().empty();
  set_shape(job, shape_of(fresh));
  job.set_matrix_of(fresh.matrix_of());
  if (!fresh.label().empty()) job.set_label(fresh.label());
  job.set_rereadable(job.rereadable() && fresh.rereadable());
  job.set_senders_stay(job.senders_stay() || fresh.senders_stay());
  *job.mutable_matrix() = fresh.matrix();
  if (has_float32_rows) job.mutable_matrix()->set_float32(true);
  pb::Claim& claim = *job.mutable_claim();
  const Bytes charged = control::charge_of(job).stored_bytes();
  if (charged > control::charge_of(fresh).stored_bytes()) claim.set_earlier_size(charged);
  if (fresh.claim().matrix_size() > claim.matrix_size()) {
    if (control::holds_room(claim)) claim.set_outgrown_at_s(this_runtime().cluster_time_s());
    claim.set_state(pb::Claim::WAITING);
  }
  claim.set_matrix_size(fresh.claim().matrix_size());
  claim.set_matrix_dtype(fresh.claim().matrix_dtype());
  claim.set_rhs_size(fresh.claim().rhs_size());
  claim.set_shared_bucket(fresh.claim().shared_bucket());
  claim.set_shared_size(fresh.claim().shared_size());
}

// A sender that stays may run beside its commit, which must not take the earlier upload meanwhile.
bool is_left_alone(const pb::Job& job, const Shape& shape, const std::string& matrix_of, Sender sender) {
  if (!sender.tentative || sender.stays || job.state() != pb::UPLOADING) return false;
  return job.matrix_of().empty() && matrix_of.empty() &&
         (job.n() != shape.n || job.matrix().dtype() != shape.matrix_dtype);
}

void enqueue(pb::Job& job, const Submission& submission, const StoredInput& input) {
  job.set_state(pb::QUEUED);
  job.clear_reason();
  job.clear_progress();
  job.set_assembled(submission.assembly == assembly_of(job));
  job.mutable_claim()->set_matrix_size(submission.matrix_of.empty() ? submission.shape.matrix_size() : 0);
  job.mutable_claim()->set_rhs_size(submission.shape.rhs_size());
  job.mutable_claim()->clear_earlier_size();
  job.mutable_claim()->clear_shared_bucket();
  if (input.has_parity) job.mutable_claim()->clear_shared_size();
  job.set_user(submission.user);
  if (!submission.label.empty()) job.set_label(submission.label);
  set_shape(job, submission.shape);
  job.set_rhs_is_vector(submission.rhs_is_vector);
  job.set_matrix_of(submission.matrix_of);
  job.set_input_digest(input_digest(submission, input.matrix.manifest()));
  *job.mutable_options() = submission.options;
  const bool float32 = submission.matrix_float32.value_or(job.matrix().float32());
  pb::StoredMatrix& matrix = *job.mutable_matrix() = input.matrix;
  if (submission.matrix_of.empty()) matrix.set_float32(float32);
  if (submission.options.has_entry_error()) matrix.set_entry_error(submission.options.entry_error());
  matrix.set_with_scales(submission.shape.has_scales);
  *job.mutable_rhs() = input.rhs;
  job.mutable_stored_at_sites()->Assign(input.sites.begin(), input.sites.end());
  job.mutable_traffic()->set_upload_wan_bytes(input.wan_bytes);
  if (input.has_parity) return control::acknowledge(job, pb::PARITY);
  job.mutable_provisional()->set_committed_at_s(this_runtime().cluster_time_s());
}

// Where no digests say which parts are meant, parts of the other dtype could pass for them by their size.
Status check_dtypes(const pb::Job& upload, const Submission& submission) {
  const Dtype stored = upload.matrix().dtype();
  if (!submission.matrix_of.empty())
    return check_shape({submission.shape.n, submission.shape.rhs_count, submission.shape.dtype, stored});
  if (submission.matrix_parts || submission.shape.matrix_dtype == stored) return {};
  return error(Code::invalid, "the matrix of job {} was uploaded as {}; commit it with that matrix_dtype",
               upload.id(), name_of(stored));
}

// Or a client could keep on the disks, just by asking, what no claim and no quota counts.
store::Pin pin_for(const pb::Job& job) {
  return control::holds_room(job.claim()) && !control::has_ended(job.state()) ? store::Pin::yes
                                                                              : store::Pin::no;
}

void check_index(Index part, Index count) {
  if (part >= 0 && part < count) return;
  throw Failure(error(Code::invalid, "there is no part {}: they are numbered 0 to {}", part, count - 1));
}

}  // namespace

Uploads::Uploads(Runtime& runtime, Rpc& rpc, Disk& disk, control::JobTable& table,
                 control::Membership& members, store::Store& store, Records& records,
                 scheduler::BackgroundMeter& meter, const Settings& settings)
    : rpc_(rpc),
      table_(table),
      members_(members),
      store_(store),
      records_(records),
      meter_(meter),
      settings_(settings),
      claims_(rpc, table, members, store, settings),
      senders_(rpc, members),
      touch_interval_(touch_interval(settings)),
      scope_(runtime),
      assembler_(runtime, rpc, disk, members, table, store,
                 [this](const UploadKey& upload, Index part, const Digest& digest, const Buffer& bytes) {
                   const Shape shape{upload.parts.n, 1, upload.parts.dtype};
                   store_matrix_part({upload.job_id, shape, part, digest, bytes}, {});
                 }) {}

Result<UploadPlan> Uploads::create(const std::string& id, const Shape& shape, const std::string& matrix_of,
                                   const std::string& user, const std::string& label, Sender sender) {
  bool was_open = false;
  const auto outcome = capture([&] {
    check_job_id(id).value();
    check_label(label).value();
    check_user(user).value();
    check_shape(shape).value();
    members_.quorum().check().value();
    const auto earlier = table_.peek(id);
    if (!earlier && earlier.error().code != Code::not_found) earlier.value();
    earlier ? claims_.check_worth_asking(earlier.value()) : limit_open_uploads(id, false);
    UploadPlan plan{.job = open(id, shape, matrix_of, user, label, sender), .resumed = earlier.ok()};
    was_open = true;
    plan.only_admitted = is_left_alone(plan.job, shape, matrix_of, sender);
    if (plan.only_admitted) return plan;
    // A rival may have given the upload another shape by now, and the plan is for this one.
    if (pb::Job latest = claims_.obtain(plan.job); latest.state() != pb::UPLOADING) plan.job = latest;
    if (plan.job.state() == pb::UPLOADING) plan.job.clear_reason();
    records_.secure(plan.job).value();
    refuse_if_spent(plan.job);
    if (plan.job.n() != shape.n) throw Failure(taken(id));
    if (plan.job.state() != pb::UPLOADING && matrix_of.empty() &&
        plan.job.matrix().dtype() != shape.matrix_dtype)
      contest(plan.job), throw Failure(taken(id));
    plan.job = reopen_if_input_is_missing(table_, store_, members_, plan.job);
    plan.endpoints = takers(members_);
    plan.homes = deal_homes(members_.workers());
    if (sender.by_homes) hold_to_first_homes(plan);
    return plan;
  });
  if (!outcome && outcome.error().code == Code::not_found && was_open) return withdrawn(id);
  return outcome;
}

// Shares by other homes would overlap, and the sum of their entries of b would count some twice.
void Uploads::hold_to_first_homes(const UploadPlan& plan) {
  std::uint64_t homes = 0;
  for (const Index home : plan.homes) homes = checksum(plan.endpoints[home].name + '/', homes) | 1;
  if (plan.job.state() != pb::UPLOADING || plan.job.homes_checksum() == homes) return;
  const auto note = [&](pb::Job& job) -> Status {
    if (job.state() != pb::UPLOADING) return {};
    if (job.homes_checksum() == 0) job.set_homes_checksum(homes);
    if (job.homes_checksum() == homes) return {};
    return error(Code::conflict,
                 "workers have come or gone since the first share of job {} was chosen by home, so this one "
                 "would not fit; upload all under another id, with --share I/N",
                 job.id());
  };
  table_.update(plan.job.id(), note).value();
}

// Every upload that asks for room reads the list of all. A hint refuses most that are too many. Those that
// are opened at the same moment count again once they are listed, so the last of them sees all the others.
void Uploads::limit_open_uploads(const std::string& id, bool opened) {
  const pb::User owner = table_.owner(id);
  if (owner.admin() || owner.max_unfinished_jobs() > 0) return;
  const auto owner_of_upload = [](const control::Upload& upload) { return owner_of(upload.id); };
  const std::vector<control::Upload> uploads =
      table_.uploads(opened ? control::Freshness::confirmed : control::Freshness::hint).value();
  if (std::ranges::count(uploads, owner_of(id), owner_of_upload) < kMostOpenUploads + opened) return;
  if (opened) {
    const auto own = std::ranges::find(uploads, id, &control::Upload::id);
    if (own == uploads.end()) return;
    table_.expire(*own).value();
  }
  probe("node.too_many_uploads");
  throw Failure(
      error(Code::over_quota,
            "{} has {} uploads open; finish or cancel some, or ask an admin for a higher --max-jobs",
            owner_of(id), kMostOpenUploads));
}

// Returns the job that holds the id. If that is still an upload, it now has this shape.
pb::Job Uploads::open(const std::string& id, Shape shape, const std::string& matrix_of,
                      const std::string& user, const std::string& label, Sender sender) {
  pb::Job fresh;
  const Status admitted = capture([&] {
    // Naming the shared matrix in the job table is what keeps it from being evicted.
    if (!matrix_of.empty()) {
      *fresh.mutable_matrix() = matrix_to_share(matrix_of, shape);
      shape = shape.with_matrix(fresh.matrix().dtype());
      check_shape(shape).value();
    }
    check_capacity(shape, members_.workers(), store_, !sender.dense && shape.n >= settings_.low_rank_from_n)
        .value();
    store_.check_enough_live(shape.parts().size(0)).value();
  });
  if (!admitted) {
    // What was acknowledged stays so, even if it would be refused today.
    const auto earlier = table_.get(id);
    if (earlier ? earlier->state() != pb::UPLOADING : earlier.error().code != Code::not_found)
      return earlier.value();
    admitted.value();
  }
  fresh.set_id(id);
  fresh.set_user(user);
  fresh.set_label(label);
  fresh.set_rereadable(sender.rereadable);
  fresh.set_senders_stay(sender.stays);
  control::begin_generation(fresh);
  set_shape(fresh, shape);
  if (shape.matrix_dtype != fresh.matrix().dtype()) fresh.mutable_matrix()->set_dtype(shape.matrix_dtype);
  if (sender.float32 && matrix_of.empty()) fresh.mutable_matrix()->set_float32(true);
  fresh.set_matrix_of(matrix_of);
  *fresh.mutable_claim() = claim_for(fresh);
  fresh.mutable_timing()->set_created_at_s(this_runtime().cluster_time_s());

  sender.check_waits();
  const pb::Job holder = table_.create(fresh).value();
  // The workers share one clock, so a rival's upload may bear the same time.
  const bool is_ours = holder.timing().created_at_s() == fresh.timing().created_at_s() &&
                       shape_of(holder) == shape && holder.matrix_of() == matrix_of &&
                       holder.rereadable() == sender.rereadable && holder.senders_stay() == sender.stays &&
                       holder.matrix().float32() == fresh.matrix().float32();
  if (holder.state() == pb::UPLOADING && is_ours) limit_open_uploads(id, true);
  if (holder.state() != pb::UPLOADING || is_ours) return holder;
  if (is_left_alone(holder, shape, matrix_of, sender)) return holder;
  touch_now_and_then(id);
  pb::Claim wanted = fresh.claim();
  wanted.set_parity_deferred(holder.rereadable() && sender.rereadable);
  claims_.check_growth(holder, wanted);
  const auto take_over = [&](pb::Job& job) -> Status {
    sender.check_waits();
    if (job.state() == pb::UPLOADING) reshape(job, fresh);
    return {};
  };
  const auto taken_over = table_.update(id, take_over);
  if (!taken_over && taken_over.error().code == Code::not_found) throw Failure(withdrawn(id));
  return taken_over.value();
}

pb::StoredMatrix Uploads::matrix_to_share(const std::string& owner, const Shape& shape) {
  const pb::Job job = table_.get(owner).value();
  if (job.state() == pb::DELETED)
    throw Failure(error(Code::not_found, "job {} was deleted, with its matrix", owner));
  if (job.input_digest().empty()) {
    throw Failure(error(Code::invalid, "job {} has no matrix to share: its upload was not finished", owner));
  }
  // Its id could still be bound to other data, whose commit would erase these parts.
  if (job.has_provisional() && !control::has_ended(job.state()))
    throw Failure(error(Code::unavailable, "job {} can share its matrix once it is acknowledged", owner));
  if (job.n() != shape.n) {
    throw Failure(error(Code::invalid, "b has the wrong length: it has {} rows, and the matrix of {} has {}",
                        shape.n, owner, job.n()));
  }
  records_.secure(job).value();  // or rebuilt voters would free its id likewise
  return job.matrix();
}

Status Uploads::put_matrix_part(const Part& part, const std::string& home_site, bool* parity_deferred) {
  return capture([&] {
    check_shape(part.shape).value();
    const MatrixParts parts = part.shape.parts();
    check_index(part.index, parts.count());
    check_part(part, parts.size(part.index), "A", parts.n, parts.first_row(part.index) * parts.n,
               parts.dtype);
    const auto redundancy = capture([&] { return store_matrix_part(part, home_site); });
    // That it was refused does not keep its sender from a commit.
    if (part.declares && (redundancy || redundancy.error().code == Code::conflict))
      declare_parts(part.job_id, parts, {.digests = {{part.index, part.digest}}}).value();
    const bool is_full = redundancy.value() == store::Redundancy::full;
    if (parity_deferred) *parity_deferred = !is_full;
  });
}

store::Redundancy Uploads::store_matrix_part(const Part& part, const std::string& home_site) {
  const std::vector<Member> workers = takers(members_);
  const std::vector<Index> homes = deal_homes(members_.workers());
  const Member& home = workers[homes[part.index % homes.size()]];
  const auto redundancy = put_part(part, "matrix", home_site.empty() ? home.site : home_site, home.name);
  meter_.note_part(part.job_id, part.bytes.size());
  return redundancy;
}

Status Uploads::put_rhs_part(const Part& part) {
  return capture([&] {
    check_shape(part.shape).value();
    const std::vector<Bytes> sizes = blob_block_sizes(part.shape.rhs_size());
    check_index(part.index, std::ssize(sizes));
    check_part(part, sizes[part.index], "b", part.shape.rhs_count,
               part.index * store::kBlobBlockSize / entry_bytes(part.shape.dtype), part.shape.dtype);
    if (part.shape.has_scales) check_scales_in(part);
    put_part(part, "rhs", {}, {});
  });
}

// Returns the job once it may store more.
pb::Job Uploads::admit_part(const std::string& id) {
  members_.quorum().check().value();
  // A hint will do to accept a part, since one too many harms nothing.
  auto job = table_.peek(id);
  if (!job || job->state() != pb::UPLOADING || !control::holds_room(job->claim())) job = table_.get(id);
  if (!takes_parts(job.value())) throw Failure(error(Code::conflict, "job {} takes no more parts", id));
  if (job->state() != pb::UPLOADING) return job.value();
  touch_now_and_then(id);
  return claims_.obtain(job.value());
}

store::Redundancy Uploads::redundancy_for(const pb::Job& job, const std::string& kind) const {
  return kind == "matrix" && control::defers_parity(job, settings_) ? store::Redundancy::two_copies
                                                                    : store::Redundancy::full;
}

store::Redundancy Uploads::put_part(const Part& part, const std::string& kind, const std::string& home_site,
                                    const std::string& home_worker) {
  const pb::Job job = admit_part(part.job_id);
  const store::BlockId block{bucket_for(job, kind), part.index, part.digest};
  if (job.state() != pb::UPLOADING && !may_be_input_of(store_, job, block)) throw Failure(taken(part.job_id));

  const store::Redundancy redundancy = redundancy_for(job, kind);
  const auto receipt = store_.put(block, part.bytes, home_site, home_worker, redundancy);
  if (!receipt && receipt.error().code == Code::no_space) throw Failure(claims_.stall(job));
  if (!receipt) throw Failure({Code::unavailable, receipt.error().message});
  check_stored_parts(job, part.bytes.size());
  claims_.resume(job);
  return redundancy;
}

Status Uploads::declare_parts(const std::string& id, const MatrixParts& parts, const Declaration& declaration,
                              std::optional<double> declared_under) {
  return capture([&] {
    check_shape({parts.n, 1, parts.dtype}).value();
    for (const auto& [index, digest] : declaration.digests) check_index(index, parts.count());
    declaration.pieces(parts);
    members_.quorum().check().value();
    const auto checked_job = [&] {
      const pb::Job job = table_.get(id).value();
      refuse_if_spent(job);
      if (job.state() == pb::UPLOADING) return job;
      const bool was_heard = declared_under == job.timing().created_at_s() && is_known_to_agree(job);
      const bool agrees =
          was_heard
              ? has_numbers(job, parts, job.contested() ? declaration : with_few_pieces(declaration), true)
              : has_numbers(job, parts, declaration, takes_parts(job) && !declared_under);
      if (!agrees) contest(job), throw Failure(taken(id));
      return job;
    };
    const pb::Job job = checked_job();
    if (!takes_parts(job) || (declared_under && job.state() != pb::UPLOADING)) return;
    const Status stored = capture([&] { declare(store_, {id, parts, job.generation()}, declaration); });
    if (!stored && stored.error().code == Code::no_space) throw Failure(claims_.stall(job));
    stored.value();
    if (job.state() != pb::UPLOADING) {
      if (!takes_parts(table_.get(id).value())) checked_job();  // the missing parts have come in between
      return;
    }
    check_stored_parts(
        job, std::ssize(declaration.digests) * kDeclaredPartSize + std::ssize(declaration.piece_headers));
    checked_job();  // a commit may have come in between
  });
}

// Of a job that has been committed. What it has lost, or the cache has dropped, cannot be compared.
bool Uploads::has_numbers(const pb::Job& job, const MatrixParts& parts, const Declaration& declaration,
                          bool if_gone) {
  if (declaration.empty()) return true;
  if (parts.n != job.n() || parts.dtype != job.matrix().dtype()) return false;
  const auto manifest = store_.get_blob(job.matrix().manifest());
  if (!manifest && manifest.error().code == Code::not_found) return if_gone;
  const std::vector<Digest> bound = digests_in(manifest->view());
  validate(std::ssize(bound) == parts.count(), "a manifest names each part");
  for (const auto& [part, digest] : declaration.digests) {
    if (bound[part] != digest) return false;
  }
  std::map<Index, std::vector<PieceRecord>> pieces;
  for (const PieceRecord& header : declaration.pieces(parts))
    pieces[header.piece().part(parts)].push_back(header);
  return std::ranges::all_of(pieces, [&](const auto& of_part) {
    const auto& [part, headers] = of_part;
    const auto agree = agree_with_part(store_, parts, {job.matrix().bucket(), part, bound[part]}, headers);
    return !agree && agree.error().code == Code::not_found ? if_gone : agree.value();
  });
}

// In the job's record, since its declarations are only a cache once it has ended.
void Uploads::contest(const pb::Job& job) {
  if (!job.contested()) probe("node.id_contested");
  const auto mark = [&](pb::Job& latest) -> Status {
    if (latest.input_digest() == job.input_digest()) latest.set_contested(true);
    return {};
  };
  records_.secure_again(job.contested() ? job : table_.update(job.id(), mark).value()).value();
}

// Parts with other digests or shapes lie side by side, so an upload can store more than it was charged for.
// Counting asks every worker, so it is done at random, a few times for each charge's worth of parts.
void Uploads::check_stored_parts(const pb::Job& job, Bytes part_size) {
  const Bytes charged = control::charge_of(job).stored_bytes();
  if (table_.owner(job.id()).max_stored_bytes() == 0 || charged == 0) return;
  const Bytes least_weight = charged / (kMostSmallParts + charged / kLeastPartSize);
  const Bytes weight = std::max(part_size, least_weight);
  if (Bytes(this_runtime().random() % charged) >= kCountsPerCharge * weight) return;
  // The smallest pieces are mostly headers. All of a user's uploads together are spared at most one quota of
  // those in their files, and one in their declarations.
  const pb::User owner = table_.owner(job.id());
  const Bytes spared =
      job.sent_in_pieces()
          ? owner.max_stored_bytes() / std::max<Index>(kMostOpenUploads, owner.max_unfinished_jobs())
          : 0;
  Bytes stored = 0;
  for (const auto kind : {"matrix", "rhs", kDeclarationsKind}) {
    const auto holdings = store_.inventory(bucket_name(kind, job.id()));
    if (!holdings) return;
    const bool declares = std::string_view(kind) == kDeclarationsKind;
    const Bytes least = declares ? std::min(least_weight, kPageSize) : least_weight;
    Bytes of_kind = 0;
    for (const store::Holding& holding : holdings.value()) of_kind += std::max(holding.size, least);
    stored += declares ? std::max<Bytes>(0, of_kind - spared) : of_kind;
  }
  // Apart from the parts, since the pieces that have made one can stay in their files beside it.
  if (job.sent_in_pieces()) {
    const Bytes staged = staged_bytes(rpc_, members_, job, least_weight / kFilesPerSmallPart);
    stored = std::max(stored, staged - std::max(kUncountedPieces, spared));
  }
  if (stored <= kMostPerCharge * charged) return;
  probe("node.excess_parts_cancelled");
  const std::string reason =
      fmt::format("the upload stored more than {} times what it counts against the quota, and was cancelled",
                  kMostPerCharge);
  const auto cancel = [&](pb::Job& latest) -> Status {
    if (latest.state() == pb::UPLOADING) latest.set_state(pb::CANCELLED), latest.set_reason(reason);
    return {};
  };
  if (table_.update(job.id(), cancel)->state() == pb::CANCELLED) throw Failure({Code::over_quota, reason});
}

void Uploads::touch_now_and_then(const std::string& id) {
  std::erase_if(touched_, [&](const auto& touch) { return now() - touch.second > touch_interval_; });
  if (!touched_.emplace(id, now()).second) return;
  scope_.spawn([this, id] {
    if (!table_.touch(id, touch_leeway(settings_))) touched_.erase(id);
  });
}

Result<StoredParts> Uploads::stored_parts(const std::string& id, std::optional<Index> if_begun,
                                          bool find_undeclared) {
  if (if_begun && !store_.has_piece_of(bucket_name("matrix", id), *if_begun)) return StoredParts{};
  return capture([&] {
    members_.quorum().check().value();
    const pb::Job job = table_.get(id).value();
    const store::Pin pin = pin_for(job);
    const auto safe_parts = [&](const std::string& kind) {
      std::vector<store::BlockId> parts;
      const store::Redundancy redundancy = redundancy_for(job, kind);
      for (const store::Holding& holding : store_.inventory(bucket_for(job, kind), redundancy, pin).value()) {
        if (holding.has(redundancy)) parts.push_back(holding.id);
      }
      return parts;
    };
    StoredParts stored{safe_parts("matrix"), safe_parts("rhs")};
    if (!find_undeclared || job.generation() == 0) return stored;
    const Declared declared = read_declarations(store_, {id, shape_of(job).parts(), job.generation()}, pin);
    for (const store::BlockId& part : stored.matrix) {
      if (!is_below(part.index, std::ssize(declared)) || !declared[part.index].has(part.digest))
        stored.undeclared.insert(part);
    }
    return stored;
  });
}

Result<pb::Job> Uploads::commit(const Submission& submission) {
  auto outcome = capture([&] {
    const std::string& id = submission.job_id;
    check_submission(submission).value();
    members_.quorum().check().value();
    pb::Job job = table_.get(id).value();
    if (job.state() == pb::UPLOADING && !submission.matrix_of.empty())
      job = open(id, submission.shape, submission.matrix_of, submission.user, submission.label,
                 {job.rereadable()});
    if (job.state() == pb::UPLOADING) {
      touch_now_and_then(id);
      job = claims_.obtain(job);
    }
    if (job.state() == pb::UPLOADING) job = bind(job, submission);
    if (job.assembled())
      scope_.spawn([this, job] { std::ignore = capture([&] { return is_known_to_agree(job); }); });
    records_.secure(job).value();
    refuse_if_spent(job);

    const pb::Blob manifest = [&] {
      if (submission.matrix_parts) return manifest_of(id, *submission.matrix_parts);
      if (submission.matrix_of.empty()) return check_meant_by_senders(job), job.matrix().manifest();
      if (submission.matrix_of == job.matrix_of()) return job.matrix().manifest();
      return matrix_to_share(submission.matrix_of, submission.shape).manifest();
    }();
    if (job.input_digest() != input_digest(submission, manifest)) throw Failure(taken(id));
    return commit_again(job, submission);
  });
  if (!outcome && outcome.error().code == Code::not_found && !submission.matrix_of.empty())
    std::ignore = capture([&] { close_load_case(submission); });
  return outcome;
}

// Its matrix is gone. It expires at once, since a cancelled id could not be submitted again with A. An upload
// that has, or had, a matrix of its own stays.
void Uploads::close_load_case(const Submission& submission) {
  for (int tries = 0; tries < kTriesToClose; ++tries) {
    // The listing comes first: if the job changes after it, so does the listing, and then nothing expires.
    const std::vector<control::Upload> uploads = table_.disk_demand()->uploads;
    const auto listing = std::ranges::find(uploads, submission.job_id, &control::Upload::id);
    if (listing == uploads.end() || listing->claim.earlier_size() > 0) return;
    if (table_.get(submission.job_id)->matrix_of() != submission.matrix_of) return;
    table_.expire(*listing).value();
  }
}

// Of a job that has been committed. Throws if a sender has declared other numbers than its own. Returns
// whether the senders have declared all of it, and all of that could still be compared.
bool Uploads::compare_declarations(const pb::Job& job) {
  const MatrixParts parts = shape_of(job).parts();
  const Declared declared = read_declarations(store_, {job.id(), parts, job.generation()}, pin_for(job));
  const auto refusal = [&] { return contest(job), taken(job.id()); };
  Declaration all;
  for (Index part = 0; part < parts.count(); ++part) {
    if (declared[part].digests.size() > 1) throw Failure(refusal());
    for (const Digest& digest : declared[part].digests) all.digests[part] = digest;
    for (const PieceRecord& header : declared[part].uncompared) all.add(header);
  }
  // With every digest at hand, the manifest need not be read. Once the job has ended, it is only a cache.
  if (std::ssize(all.digests) == parts.count()) {
    const auto digests = std::views::values(all.digests);
    const pb::Blob manifest = manifest_of(job.id(), {digests.begin(), digests.end()});
    if (!std::ranges::equal(manifest.digests(), job.matrix().manifest().digests())) throw Failure(refusal());
    all.digests.clear();
  }
  if (!has_numbers(job, parts, all, false)) {
    if (has_numbers(job, parts, all, true)) return false;
    throw Failure(refusal());
  }
  // The senders of an earlier release declared nothing.
  const bool is_older = job.assembled() && job.generation() == 0;
  if (!is_older && !std::ranges::all_of(declared, &DeclaredPart::is_finished)) return false;
  if (!job.assembled() || job.compared()) return true;
  const double age_s = this_runtime().cluster_time_s() - job.timing().ended_at_s();
  if (control::has_ended(job.state()) && age_s > control::kTimeToCompareS) return false;
  if (takes_parts(job)) return true;
  const auto note = [&](pb::Job& latest) -> Status {
    if (latest.assembled() && latest.generation() == job.generation() &&
        latest.parts_requested_at_s() == job.parts_requested_at_s() && !latest.contested())
      latest.set_compared(true);
    return {};
  };
  std::ignore = table_.update(job.id(), note);  // or the declarations stay, and are compared again
  return true;
}

// Whether every declaration that was accepted has the job's numbers. Those that came between the assembly and
// the commit are compared afterwards, by a worker that may have crashed.
bool Uploads::is_known_to_agree(const pb::Job& job) {
  if (!job.assembled() || job.compared() || job.contested()) return job.compared();
  const auto compared = capture([&] { return compare_declarations(job); });
  return (compared || compared.error().code != Code::conflict) && compared.value();
}

// Of a job that has been committed. Its own matrix may be a rival's, whose commit named its digests.
// Throws unless a commit without digests means the job's.
void Uploads::check_meant_by_senders(const pb::Job& job) {
  if (job.contested()) throw Failure(taken(job.id()));
  if (compare_declarations(job) || job.compared()) return;
  if (job.assembled() && takes_parts(job)) return;  // the commit goes on to name what is missing
  probe("node.id_taken");
  throw Failure(
      error(Code::conflict,
            "the id {} is taken by a job whose matrix may not be the rows that you uploaded; choose "
            "another, or submit the whole matrix to learn whether it is the same",
            job.id()));
}

// Whatever a job that has this very input still needs of it.
pb::Job Uploads::commit_again(pb::Job job, const Submission& submission) {
  const Digest input = job.input_digest();
  const bool is_due = !submission.rereadable || control::has_ended(job.state());
  if (!takes_parts(job) && !(is_due && job.has_provisional())) return job;
  if (takes_parts(job)) job = rescue(table_, store_, members_, job, submission);
  if (Bytes sent = 0; is_due && control::awaits_acknowledgement(job)) {
    const auto secured =
        capture([&] { return secure_and_acknowledge(table_, store_, members_, records_, job, sent); });
    if (!secured && takes_parts(reopen_if_input_is_missing(table_, store_, members_, job)))
      throw Failure({Code::corrupt, secured.error().message});
    job = secured.value();
  }
  records_.secure(job).value();
  refuse_if_spent(job);
  if (job.input_digest() != input || (is_due && job.has_provisional())) throw Failure(begun_again(job.id()));
  return job;
}

// Returns the job that holds the id now, which may be a rival's.
pb::Job Uploads::bind(const pb::Job& upload, Submission submission) {
  const bool shares = !submission.matrix_of.empty();
  // Here as well as at the write: a rival may name another matrix now, and this one again by then.
  if (shares && upload.matrix_of() != submission.matrix_of) throw Failure(begun_again(upload.id()));
  check_dtypes(upload, submission).value();
  const Shape shape = shares ? submission.shape.with_matrix(upload.matrix().dtype()) : submission.shape;
  pb::Job outline;
  outline.set_n(shape.n);
  *outline.mutable_options() = submission.options;
  const bool may_be_low_rank = scheduler::may_be_low_rank(outline, settings_);
  check_capacity(shape, members_.workers(), store_, may_be_low_rank).value();
  const bool too_large_for_dense = !fits_densely(shape, members_.workers());
  pb::Claim committed = upload.claim();
  committed.set_rhs_size(submission.shape.rhs_size());
  committed.set_parity_deferred(upload.rereadable() && submission.rereadable);
  claims_.check_growth(upload, committed);
  const auto secured = capture([&] {
    if (!shares && !submission.matrix_parts) {
      const Completion completion = complete(upload, submission.shape.parts());
      submission.matrix_parts = completion.digests, submission.assembly = completion.assembly;
    }
    const auto redundancy =
        submission.rereadable ? redundancy_for(upload, "matrix") : store::Redundancy::full;
    StoredInput stored = secure_input(store_, members_, submission, upload.matrix(), redundancy).value();
    if (stored.has_parity) check_room_to_end(shape, members_, store_).value();
    return stored;
  });
  if (!secured) {
    // A rival's commit drops the parts that it does not name.
    const pb::Job latest = table_.get(upload.id()).value();
    if (latest.state() != pb::UPLOADING) return latest;
    if (secured.error().code == Code::no_space) throw Failure(claims_.stall(latest));
  }
  const StoredInput& input = secured.value();

  const auto queue = [&](pb::Job& job) -> Status {
    if (job.state() != pb::UPLOADING) return {};
    // If it expired, lost its claim or let go of the shared matrix in between, what was checked may be gone.
    if (job.timing().created_at_s() != upload.timing().created_at_s() || !control::holds_room(job.claim()) ||
        job.claim().grants() != upload.claim().grants() ||
        (shares && job.matrix_of() != submission.matrix_of)) {
      return begun_again(job.id());
    }
    enqueue(job, submission, input);
    job.set_too_large_for_dense(too_large_for_dense);
    const bool parity_first =
        !job.rereadable() || settings_.defer_parity_s == 0 || !may_be_low_rank || control::pins_matrix(job);
    if (job.has_provisional() && parity_first) control::put_parity_first(job);
    return {};
  };
  const pb::Job job = table_.update(upload.id(), queue).value();
  if (job.has_provisional()) records_.announce(job);
  if (job.input_digest() == input_digest(submission, input.matrix.manifest()) && !input.strays.empty()) {
    scope_.spawn([this, job, strays = input.strays] { erase_once_acknowledged(job, strays); });
  }
  return job;
}

// An erasure can arrive at any later time. Until the acknowledgement is on record, the id can still come free
// and be bound to these very parts.
void Uploads::erase_once_acknowledged(const pb::Job& bound, const std::vector<store::BlockId>& strays) {
  for (Seconds pause = kAcknowledgementPoll;; pause = std::min(1.1 * pause, kLongestAcknowledgementPoll)) {
    const auto job = table_.get(bound.id());
    if (job ? job->input_digest() != bound.input_digest() : job.error().code == Code::not_found) return;
    if (job && control::is_acknowledged(job.value()) && records_.secure(job.value())) break;
    if (job && job->has_provisional() &&
        (!control::awaits_acknowledgement(job.value()) || control::is_abandoned(job.value(), settings_)))
      return;
    sleep_for(pause);
  }
  for (const store::BlockId& stray : strays) store_.erase(stray);
}

}  // namespace farsolve::node
