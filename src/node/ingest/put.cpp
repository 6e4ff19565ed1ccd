// Putting parts and pieces into an upload, and saying what it holds.

#include "control/jobs/flushed_rows.hpp"
#include "control/jobs/provisional.hpp"
#include "control/jobs/quota.hpp"
#include "control/jobs/retention.hpp"
#include "core/api/accuracy.hpp"
#include "core/api/run.hpp"
#include "core/digest_lanes.hpp"
#include "core/probe.hpp"
#include "matrix/manifest/stored_parts.hpp"
#include "node/ingest/upload_class.hpp"
#include "node/ingest/uploads.hpp"
#include "node/jobs/admission.hpp"
#include "node/pieces/homes.hpp"
#include "node/saving/spare_forms.hpp"
#include "numeric/last_digits.hpp"

namespace farsolve::node {
namespace {

constexpr Bytes kCachedStretch = 16 * kKiB;
// See hold_to_quota().
constexpr Index kCountsPerCharge = 2;
constexpr Index kMostPerCharge = 3;
// However small, a part takes pages of disk and a place in memory. Only a small job's are under this size.
constexpr Bytes kLeastPartSize = 64 * kKiB;
constexpr Index kMostSmallParts = 100;
// Many senders cut a part into many files, and a small matrix's pieces are mostly their headers.
constexpr Index kFilesPerSmallPart = 32;
constexpr Bytes kUncountedPieces = 256 * kKiB;
// By then the caches have been evicted for a part that did not fit.
constexpr Seconds kPatienceWithFullDisks{20};
constexpr Seconds kRemembered{60};
// How many workers may be asked about one upload's progress in a second.
constexpr double kArrivalQuestionsPerSecond = 256;

void check_scales_in(const Part& part) {
  const Shape& shape = part.shape;
  const Index first =
      part.index * store::kBlobBlockSize / entry_bytes(shape.dtype) - shape.n * shape.rhs_count;
  const auto numbers = part.bytes.as<const double>();
  const Index of_b = std::clamp<Index>(-first * numbers_per_entry(shape.dtype), 0, std::ssize(numbers));
  check_scales(numbers.subspan(of_b), std::max<Index>(first, 0), shape.dtype).value();
}

// Or a client could keep on the disks, just by asking, what no claim and no quota counts.
store::Pin pin_for(const pb::Job& job) {
  return control::holds_room(job.claim()) && !control::has_ended(job.state()) ? store::Pin::yes
                                                                              : store::Pin::no;
}

// A committed job's matrix may be another job's.
std::string bucket_of(const pb::Job& job, const std::string& kind, std::uint64_t upload) {
  if (kind == "cut") return bucket_of(job, "matrix", upload);
  if (kind == "patch") return patch_bucket(job.matrix(), patch_number(job.id(), upload));
  if (job.input_digest().empty()) return bucket_name(kind, job.id(), upload);
  return kind == "matrix" ? job.matrix().bucket() : job.rhs().bucket();
}

Result<pb::Upload> upload_or_latest(const pb::Job& job, const std::optional<std::string>& run) {
  return upload_for(job, run.value_or(job.uploads().empty() ? "" : job.uploads().rbegin()->run()));
}

bool has_two_versions_of_a_part(store::Store& store, const std::string& bucket) {
  const auto sorted = matrix::one_form_of_each(
      store.inventory(bucket, store::Redundancy::two_copies, store::Pin::no).value());
  const auto part_of = [](const store::Holding& holding) { return holding.id.index; };
  return std::ranges::adjacent_find(sorted, {}, part_of) != sorted.end();
}

// They count apart from the parts, since the pieces that have made one can stay in their files beside it. The
// smallest are mostly headers. All of a user's jobs together are spared at most one quota of those.
Bytes counted_pieces(Rpc& rpc, const Directory& directory, const pb::Job& job, const pb::User& owner,
                     Bytes least_weight) {
  if (!job.sent_in_pieces()) return 0;
  const Index jobs = std::max<Index>(Uploads::kMostOpenUploads, owner.max_unfinished_jobs());
  Bytes staged = 0;
  for (const pb::Upload& upload : job.uploads())
    staged += staged_bytes(rpc, directory, job.id(), upload.number(), least_weight / kFilesPerSmallPart);
  return staged - std::max(kUncountedPieces, owner.max_stored_bytes() / jobs);
}

}  // namespace

void Uploads::check_index(Index part, Index count) {
  if (part >= 0 && part < count) return;
  throw Failure(error(Code::invalid, "there is no part {}: they are numbered 0 to {}", part, count - 1));
}

std::string Uploads::Admitted::bucket(const std::string& kind) const {
  return bucket_of(job, kind, upload.number);
}

Uploads::Home Uploads::Home::of(const Member& worker, const std::string& wanted_site) {
  return wanted_site.empty() || wanted_site == worker.site ? Home{worker.site, worker.name}
                                                           : Home{wanted_site};
}

// The checksum is made before the digest, so a bit that flips in memory at any moment fails one of them.
// `see` is shown each stretch of the bytes while it is in the cache.
void Uploads::check_bytes(Part& part, std::string_view array, const std::function<void(const Buffer&)>& see) {
  std::uint64_t sum = 0;
  bool is_proven = false;
  offload(Lane::io, [&] {
    for (Bytes at = 0; at < part.bytes.size(); at += kCachedStretch) {
      const Buffer stretch = part.bytes.slice(at, std::min(kCachedStretch, part.bytes.size() - at));
      sum = checksum(stretch.view(), sum);
      if (see) see(stretch);
    }
    is_proven = waypoints_prove(part.bytes.view(), {part.digest, part.waypoints});
  });
  if (!is_proven && digests_.digest_of(part.bytes) != part.digest) {
    throw Failure(error(Code::corrupt, "part {} of {} does not have the digest given; send it again",
                        part.index, array));
  }
  part.checksum = sum;
}

// `first` is the number of the part's first entry, in an array of `cols` columns.
void Uploads::check_part(Part& part, Bytes expected_size, std::string_view array, Index cols, Index first) {
  if (part.bytes.size() != expected_size) {
    throw Failure(error(Code::invalid, "part {} of {} must have {} bytes, and it has {}", part.index, array,
                        expected_size, part.bytes.size()));
  }
  bool is_finite = true;
  check_bytes(part, array, [&](const Buffer& stretch) {
    is_finite = is_finite && !first_not_finite(stretch.as<const double>());
  });
  if (!is_finite) check_finite(array, cols, first, part.bytes.as<const double>(), part.shape.dtype).value();
}

void Uploads::check_matrix_part(Part& part) {
  check_shape(part.shape).value();
  const MatrixParts parts = part.shape.parts();
  check_index(part.index, parts.count());
  const InClass in_class(class_of_upload(parts));
  check_part(part, parts.size(part.index), "A", parts.n, parts.first_row(part.index) * parts.n);
}

void Uploads::check_rhs_part(Part& part) {
  check_shape(part.shape).value();
  const std::vector<Bytes> sizes = blob_block_sizes(part.shape.rhs_size());
  check_index(part.index, std::ssize(sizes));
  check_part(part, sizes[part.index], "b", part.shape.rhs_count,
             part.index * store::kBlobBlockSize / entry_bytes(part.shape.dtype));
  if (part.shape.has_scales) check_scales_in(part);
}

void Uploads::expect_part(const std::string& id, Instant asked_at) {
  if (members_.quorum().check()) scope_.spawn([=, this] { std::ignore = hints_.peek(id, asked_at); });
}

Status Uploads::put_matrix_part(Part part, const std::string& home_site, bool* parity_deferred) {
  return capture([&] {
    check_matrix_part(part);
    const MatrixParts parts = part.shape.parts();
    const auto admitted = capture(
        [&] { return admit(part.job_id, part.run, parts.n, parts.dtype, part.asked_at, part.may_leave); });
    if (!admitted && admitted.error().code == Code::conflict) {
      pb::Share late;
      late.add_parts(part.index);
      late.set_digest(sha256(part.digest));
      note_refused({part.job_id, parts, part.run}, late);
    }
    const store::Redundancy redundancy = store_matrix_part(admitted.value(), part, home_site);
    if (parity_deferred) *parity_deferred = redundancy != store::Redundancy::full;
  });
}

Status Uploads::put_rhs_part(Part part) {
  return capture([&] {
    check_rhs_part(part);
    store_part(admit(part.job_id, part.run, part.shape.n, {}, part.asked_at), part, "rhs", {});
  });
}

Status Uploads::put_patch_part(Part part) {
  return capture([&] {
    check_shape(part.shape).value();
    const PatchParts parts = part.shape.patch();
    check_index(part.index, parts.count());
    const PatchParts::Side side = parts.side_of(part.index);
    check_part(part, parts.size(part.index), side.name, side.width, side.first_row(part.index) * side.width);
    Admitted to = admit(part.job_id, part.run, parts.n, {}, part.asked_at);
    if (!to.job.has_patch()) to.job = table_.get(part.job_id).value();
    if (!to.job.has_patch() && to.job.state() != pb::UPLOADING) throw Failure(taken(part.job_id));
    if (!to.job.has_patch())
      throw Failure(error(Code::not_found, "There is no upload of a patch in job {}.", part.job_id));
    note_rounding(to, part);
    store_part(to, part, "patch", {.worker = members_.self().name});
    warmer_.note_patch(to.job.matrix().bucket());
    meter_.note_part(part.job_id, part.bytes.size());
  });
}

Uploads::Admitted Uploads::admit(const std::string& id, const std::string& run, Index n,
                                 std::optional<Dtype> matrix_dtype, Instant asked_at, bool may_leave,
                                 const std::function<bool(const pb::Upload&)>& hint_will_do) {
  members_.quorum().check().value();
  const auto find = [&](const pb::Job& job) {
    if (!takes_parts(job)) throw Failure(error(Code::conflict, "job {} takes no more parts", id));
    const pb::Upload upload = upload_for(job, run).value();
    const Status fits = check_fits(job, upload, {n, matrix_dtype.value_or(upload.dtype())});
    if (!fits) throw Failure(job.state() == pb::UPLOADING ? fits.error() : taken(id));
    return Admitted(job, upload.number());
  };
  // A hint will do to accept a part, since one too many harms nothing. But one from before its sender
  // joined the run would give it a single copy.
  auto to = capture([&] { return find(hints_.peek(id, asked_at).value()); });
  if (!to || to->job.state() != pb::UPLOADING || !control::holds_room(to->job.claim()) ||
      (may_leave && to->listed.rereadable()) || (hint_will_do && !hint_will_do(to->listed)))
    to = find(table_.get(id).value());
  if (to->job.state() != pb::UPLOADING) return to.value();
  // Its creation counts as a touch, or all the workers would make one with their first parts.
  const Seconds age(this_runtime().cluster_time_s() - to->job.timing().created_at_s());
  if (std::chrono::abs(age) > touch_interval_) touch_now_and_then(id);
  earlier_runs_.note_use(to->job, run);
  const auto granted = capture([&] { return claims_.obtain(to->job); });
  if (!granted) throw Failure(earlier_runs_.wait(to->job, run, granted.error()));
  return find(granted.value());
}

// Its sender may die, or go on to commit, without asking for the comparison.
void Uploads::note_refused(const RunOfJob& of, const pb::Share& share) {
  if (!is_issued_run(of.run)) return;
  const auto compared = compare(of, share);
  if (!compared && compared.error().code == Code::unavailable) throw Failure(compared.error());
}

store::Redundancy Uploads::store_matrix_part(const Admitted& to, const Part& part,
                                             const std::string& home_site) {
  const InClass in_class(class_of_upload(to.upload.parts, to.job));
  const std::vector<Member> workers = takers(members_);
  greeter_.note_part(workers, members_.self().name, to.upload.parts.n * to.upload.parts.row_size());
  auto home = std::ranges::find(workers, part.home, &Member::name);
  if (home == workers.end()) {
    const std::vector<Index> homes = deal_homes(members_.workers(), to.upload.parts);
    home = workers.begin() + homes[part.index % homes.size()];
  }
  note_rounding(to, part);
  // Before, since a part that is stored is not sent again, and after, since two may come together.
  note_other_version(to, part);
  const auto storing = assembler_.note_storing(to.upload, part.index);
  const auto redundancy = store_part(to, part, "matrix", Home::of(*home, home_site));
  note_other_version(to, part);
  if (const MatrixParts& parts = to.upload.parts; home->name == members_.self().name) {
    const std::string bucket = bucket_of(to.job, "matrix", to.upload.number);
    surveys_.note({bucket, parts.n, parts.rows_per_part(), parts.dtype}, part.index, part.digest, part.bytes);
    if (redundancy != store::Redundancy::full)
      warmer_.note_part({bucket, part.index, part.digest}, parts.n * parts.row_size() / std::ssize(workers));
  }
  meter_.note_part(part.job_id, part.bytes.size());
  return redundancy;
}

// Numbers with all their digits cost nothing, here or in the verdict.
void Uploads::note_rounding(const Admitted& to, const Part& part) {
  if (!to.listed.looks_rounded() && numeric::looks_rounded(part.bytes.as<const double>())) note_rounding(to);
}

// Before the part is stored, since then it is not sent again.
void Uploads::note_rounding(const Admitted& to) {
  if (to.listed.looks_rounded() || to.job.state() != pb::UPLOADING) return;
  update_if_open(to.job.id(), to.upload.number, [&](pb::Job& job) {
    change_upload(job, to.upload.number, [](pb::Upload& upload) { upload.set_looks_rounded(true); });
  });
}

// Its pieces belong to one upload. If that has been aborted, the run's next must not get the part.
void Uploads::store_assembled_part(const UploadKey& upload, const Part& part) {
  auto job = hints_.peek(upload.job_id, part.asked_at);
  if (!job || !listed_upload(job.value(), upload.number)) job = table_.get(upload.job_id);
  const pb::Upload* const listed = listed_upload(job.value(), upload.number);
  const Admitted to(admit(upload.job_id, listed ? listed->run() : "", upload.parts.n, upload.parts.dtype,
                          part.asked_at, assembler_.has_backed_up(upload, part.index))
                        .job,
                    upload.number);
  store_matrix_part(to, part, {});
}

store::Redundancy Uploads::redundancy_for(const pb::Job& job, const std::string& kind,
                                          std::uint64_t upload) const {
  if (kind != "matrix" || !control::defers_parity(job, settings_)) return store::Redundancy::full;
  const pb::Upload* const listed = listed_upload(job, upload);
  // The job goes by its latest upload, whose senders say nothing for another's.
  if (listed && job.state() == pb::UPLOADING && !listed->rereadable()) return store::Redundancy::full;
  return listed && has_one_copy(job, *listed) ? store::Redundancy::one_copy : store::Redundancy::two_copies;
}

store::Redundancy Uploads::store_part(const Admitted& to, const Part& part, const std::string& kind,
                                      const Home& home) {
  const pb::Job& job = to.job;
  const store::BlockId block{bucket_of(job, kind, to.upload.number), part.index, part.digest};
  if (job.state() != pb::UPLOADING && !known_input_.may_have(job, block)) throw Failure(taken(part.job_id));
  if (overfull_.contains(job.id())) count_again(job);

  const store::Redundancy redundancy = redundancy_for(job, kind, to.upload.number);
  const auto receipt = store_.put(block, part.bytes, home.site, home.worker, redundancy,
                                  store::Precedence::usual, part.checksum);
  if (!receipt && receipt.error().code == Code::no_space) throw Failure(stall(job, to.upload.number));
  if (!receipt) throw Failure({Code::unavailable, receipt.error().message});
  hold_to_quota(to, part.bytes.size());
  claims_.resume(job);
  return redundancy;
}

// The commit looks for pieces only if the job says that there may be some.
Uploads::Admitted Uploads::admit_pieces(const RunOfJob& to) {
  check_shape({to.parts.n, 1, to.parts.dtype}).value();
  Admitted admitted = admit(to.job_id, to.run, to.parts.n, to.parts.dtype, to.asked_at, to.may_leave);
  pb::Job& job = admitted.job;
  if (job.state() != pb::UPLOADING && !job.matrix_of().empty())
    throw Failure(
        error(Code::invalid, "job {} has another job's matrix, and takes only whole parts", job.id()));
  if (job.sent_in_pieces()) return admitted;
  if (job.state() == pb::UPLOADING)
    check_capacity_for_pieces({to.parts.n, job.rhs_count(), to.parts.dtype}, members_.workers(), store_)
        .value();
  const auto mark = [&](pb::Job& latest) -> Status {
    if (!takes_parts(latest)) return error(Code::conflict, "job {} takes no more parts", latest.id());
    latest.set_sent_in_pieces(true);
    return {};
  };
  table_.update(to.job_id, mark).value();
  job.set_sent_in_pieces(true);
  return admitted;
}

Status Uploads::put_pieces(const RunOfJob& to, const Buffer& body, bool* parity_deferred) {
  return capture([&] {
    const auto admission = capture([&] { return admit_pieces(to); });
    if (!admission && admission.error().code == Code::conflict) {
      pb::Share late;
      for (const PieceRecord& record : PieceRecord::split(body, to.parts))
        late.mutable_piece_headers()->append(record.copy_of_header().bytes().view());
      note_refused(to, late);
    }
    const Admitted admitted = admission.value();
    std::vector<PieceRecord> records;
    offload(Lane::io, [&] {
      records = PieceRecord::split(body, to.parts);
      std::vector<std::string_view> contents;
      for (const PieceRecord& record : records)
        contents.push_back(record.bytes().view().substr(PieceRecord::kDigestSize));
      const std::vector<Digest> digests = sha256_of_each(contents);
      for (auto digest = digests.begin(); const PieceRecord& record : records) {
        if (*digest++ != record.digest())
          throw Failure(error(Code::corrupt, "a piece does not have the digest given; send it again"));
        check_finite(record.piece(), record.numbers(), to.parts.dtype).value();
      }
    });
    if (overfull_.contains(to.job_id)) count_again(admitted.job);
    hold_to_quota(admitted, body.size());  // first, since a request that fails can leave most of its pieces
    const store::Redundancy redundancy = redundancy_for(admitted.job, "matrix", admitted.upload.number);
    if (parity_deferred) *parity_deferred = redundancy != store::Redundancy::full;
    const Status held = capture([&] { assembler_.distribute(admitted.upload, records, redundancy); });
    if (!held && held.error().code == Code::no_space)
      throw Failure(stall(admitted.job, admitted.upload.number));
    held.value();
    claims_.resume(admitted.job);
  });
}

Result<std::vector<Index>> Uploads::missing_pieces(const RunOfJob& of, const Buffer& headers) {
  return capture([&] {
    const Admitted to = admit_pieces(of);
    const store::Redundancy redundancy = redundancy_for(to.job, "matrix", to.upload.number);
    const auto records = PieceRecord::split(headers, of.parts, PieceRecord::Form::header_only);
    std::vector<Index> missing;
    for (Index i = 0; i < std::ssize(records); ++i) {
      if (!assembler_.knows(to.upload, records[i], redundancy)) missing.push_back(i);
    }
    return missing;
  });
}

// The disks are full in spite of the grant. A job claims room for one matrix, so its other uploads give way,
// unless they are flushed. So does one that has met two matrices for want of a name, and its senders begin
// again.
Error Uploads::stall(const pb::Job& job, std::uint64_t upload) {
  std::erase_if(stalled_since_, [](const auto& stall) { return now() - stall.second > 10 * kRemembered; });
  const pb::Upload* const own = listed_upload(job, upload);
  if (job.state() != pb::UPLOADING || !own) return claims_.stall(job);
  if (now() - stalled_since_.try_emplace(job.id(), now()).first->second > kPatienceWithFullDisks) {
    const Shield since_a_sender_that_fails_drops_its_other_requests;
    stalled_since_.erase(job.id());
    if (!drop_other_uploads(job, upload) && !is_issued_run(own->run()) &&
        has_two_versions_of_a_part(store_, bucket_name("matrix", job.id(), upload)))
      abort(job.id(), upload).value();
  }
  return earlier_runs_.wait(job, own->run(), claims_.stall(job));
}

// Returns whether there were any that are not flushed.
bool Uploads::drop_other_uploads(const pb::Job& job, std::uint64_t upload) {
  const auto stays = [&](const pb::Upload& one) {
    return one.number() == upload || control::is_flushed(one);
  };
  if (std::ranges::all_of(job.uploads(), stays)) return false;
  probe("node.other_uploads_dropped");
  update_if_open(job.id(), upload, [&](pb::Job& latest) { drop_unflushed_beside(latest, upload); });
  for (const std::string& bucket : control::input_buckets(job)) store_.reconsider(bucket);
  return true;
}

// It can be sent many codings of a slab, and any parts at all while its manifest is lost. Its next commit
// erases the latter.
void Uploads::count_again(const pb::Job& job) {
  overfull_.erase(job.id());
  if (job.state() == pb::UPLOADING || job.matrix().has_computed()) return;
  const Shape shape = shape_of(job);
  const Bytes charged = std::max(kLeastPartSize, shape.matrix_size() + shape.patch().total_size());
  const Bytes least_weight = charged / (kMostSmallParts + charged / kLeastPartSize);
  std::vector<std::string> buckets{job.matrix().bucket()};
  if (job.has_patch() && !job.uploads().empty())
    buckets.push_back(bucket_of(job, "patch", job.uploads(0).number()));
  Bytes stored = 0;
  for (const std::string& bucket : buckets) {
    const auto holdings = store_.inventory(bucket, store::Redundancy::full, store::Pin::no);
    if (!holdings) return;
    for (const store::Holding& holding : shed_spare_forms(store_, holdings.value(), charged))
      stored += std::max(holding.size, least_weight);
  }
  stored = std::max(stored, counted_pieces(rpc_, members_, job, table_.owner(job.id()), least_weight));
  // A cut may have a few hundred slabs, however small the matrix is.
  const Index slabs = job.matrix().has_coding() ? matrix::count_slabs(job.matrix().coding()) : 0;
  if (stored <= kMostPerCharge * charged + slabs * least_weight) return;
  overfull_.insert(job.id());
  probe("node.excess_parts_refused");
  throw Failure(error(Code::over_quota, "job {} has been sent over {} times its matrix, and takes no more",
                      job.id(), kMostPerCharge));
}

// A job is charged for one matrix, and can store more: in several uploads, or as versions of one part.
// Counting asks every worker, so it is done at random, a few times for each charge's worth of parts.
void Uploads::hold_to_quota(const Admitted& to, Bytes part_size) {
  const pb::Job& job = to.job;
  const bool is_open = job.state() == pb::UPLOADING;
  const Bytes charged = is_open ? control::charge_of(job).stored_bytes() : shape_of(job).matrix_size();
  const pb::User owner = table_.owner(job.id());
  if (owner.max_stored_bytes() == 0 || charged == 0) return;
  const Bytes least_weight = charged / (kMostSmallParts + charged / kLeastPartSize);
  const Bytes weight = std::max(part_size, least_weight);
  if (Bytes(this_runtime().random() % charged) >= kCountsPerCharge * weight) return;
  if (!is_open) return count_again(job);
  Bytes stored = 0;
  for (const std::string& bucket : control::input_buckets(job)) {
    const auto holdings = store_.inventory(bucket);
    if (!holdings) return;
    for (const store::Holding& holding : holdings.value()) stored += std::max(holding.size, least_weight);
  }
  stored = std::max(stored, counted_pieces(rpc_, members_, job, owner, least_weight));
  const Index allowed = kMostPerCharge + std::ssize(flushed_beside(job, to.listed.run()));
  if (stored <= allowed * charged || drop_other_uploads(job, to.upload.number)) return;
  probe("node.excess_parts_cancelled");
  const std::string reason = fmt::format(
      "the upload stored more than {} times what it counts against the quota, and was cancelled", allowed);
  const pb::Job latest = update_if_open(job.id(), to.upload.number, [&](pb::Job& open) {
    open.set_state(pb::CANCELLED), open.set_reason(reason);
  });
  if (latest.state() != pb::CANCELLED) return;
  records_.secure(latest).value();
  throw Failure({Code::over_quota, reason});
}

Result<StoredParts> Uploads::stored_parts(const std::string& id, const std::optional<std::string>& run,
                                          std::optional<Index> if_begun, const Digest& cut) {
  return capture([&] {
    members_.quorum().check().value();
    if (if_begun) {
      const auto is_begun = capture([&] {
        const pb::Job hint = table_.peek(id).value();
        return store_.has_piece_of(bucket_of(hint, "matrix", upload_or_latest(hint, run)->number()),
                                   *if_begun);
      });
      if (!is_begun || !is_begun.value()) return StoredParts{};
    }
    const pb::Job job = table_.get(id).value();
    const auto upload = upload_or_latest(job, run);
    if (!upload || job.state() == pb::DELETED) return StoredParts{};
    const MatrixParts rows = parts_of(upload.value());
    const auto layout = cut.empty() ? matrix::StoredLayout(rows)
                        : cut == upload->coding().cut_sha256()
                            ? std::optional(matrix::StoredLayout(rows, upload->coding()))
                            : std::nullopt;
    const auto safe_parts = [&](const std::string& kind) {
      std::vector<store::BlockId> parts;
      const store::Redundancy redundancy = redundancy_for(job, kind, upload->number());
      const std::string bucket = bucket_of(job, kind, upload->number());
      for (const store::Holding& holding :
           matrix::one_form_of_each(store_.inventory(bucket, redundancy, pin_for(job)).value())) {
        if (holding.has(redundancy) && (kind != "matrix" || (layout && layout->part_in(holding))))
          parts.push_back({bucket, holding.id.index, matrix::raw_digest_of(holding.id.digest)});
      }
      return parts;
    };
    StoredParts stored;
    side_by_side(
        [&] { stored.rhs = safe_parts("rhs"); },
        [&] { job.has_patch() ? stored.patch = safe_parts("patch") : stored.matrix = safe_parts("matrix"); });
    return stored;
  });
}

double Uploads::fraction_uploaded(const pb::Job& job) {
  const auto upload = upload_or_latest(job, {});
  if (!job.matrix_of().empty() || !upload) return 0;
  const Seconds lifetime(double(members_.workers().size()) / kArrivalQuestionsPerSecond);
  std::erase_if(fractions_, [&](const auto& entry) { return now() - entry.second.asked_at > kRemembered; });
  if (!fractions_.contains(job.id()) || now() - fractions_[job.id()].asked_at > lifetime) {
    fractions_[job.id()].asked_at = now();
    const Arrivals arrivals =
        ask_arrivals(rpc_, members_, {job.id(), parts_of(upload.value()), upload->number()});
    const double fraction = std::max(
        arrivals.raw_fraction, upload->has_coding() ? fraction_of_slabs(job, upload.value(), arrivals) : 0);
    fractions_[job.id()].fraction = fraction;
  }
  return fractions_[job.id()].fraction;
}

}  // namespace farsolve::node
