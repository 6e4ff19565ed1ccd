// Opening an upload, and aborting it.

#include "control/jobs/provisional.hpp"
#include "control/jobs/quota.hpp"
#include "control/jobs/readers.hpp"
#include "core/api/group.hpp"
#include "core/api/job_id.hpp"
#include "core/api/label.hpp"
#include "core/api/run.hpp"
#include "core/api/whole.hpp"
#include "core/probe.hpp"
#include "node/ingest/marks.hpp"
#include "node/ingest/patched_input.hpp"
#include "node/ingest/uploads.hpp"
#include "node/jobs/admission.hpp"
#include "node/pieces/homes.hpp"
#include "scheduler/ladder.hpp"

namespace farsolve::node {
namespace {

// It has expired, or a rival that opened it has found it to be one too many.
Error withdrawn(const std::string& id) {
  return error(Code::unavailable, "the upload of job {} was closed while it was being opened; try again", id);
}

Status check_run(const std::string& id, std::string_view run) {
  return run.empty() ? Status() : check_run_of(id, run.substr(is_private_run(run)));
}

constexpr Seconds kLongestWaitToOpen{120};  // well within a client's timeout

// A job that has only admitted a sender has no upload yet. Its readers wait for that sender's.
constexpr std::string_view kOnlyAdmitted = "admitted/";

// Senders that share a matrix start together, and each races to make its job and to be granted room. The
// voters bear some hundreds of them. A thousand cost them their quorum (journal/1706), so those come in turn.
Seconds spread_of_openings(Bytes matrix_size, Index workers) {
  constexpr Index kBorneAtOnce = 256;
  constexpr Bytes kLeastShare = 16 * kMiB;
  constexpr Seconds kEach{0.02};
  return kEach * double(std::max<Index>(0, std::min(workers, matrix_size / kLeastShare) - kBorneAtOnce));
}

// Small jobs that race for one id would keep taking each other's upload and room, and none would win. So one
// that has only just begun gets a few seconds. Returns the job as it is then.
pb::Job let_rival_finish(control::JobTable& table, pb::Job job, const std::string& run) {
  const auto is_held_by_rival = [&] {
    return job.state() == pb::UPLOADING && !job.uploads().empty() &&
           job.claim().matrix_size() <= kMostWholeBytes && is_private_run(job.uploads().rbegin()->run()) &&
           job.uploads().rbegin()->run() != run;
  };
  if (!is_held_by_rival()) return job;
  const Seconds patience(3 + 5 * this_runtime().random_fraction());
  for (const Instant latest = now() + patience;
       now() < latest && is_held_by_rival() && age_of(*job.uploads().rbegin()) < patience;) {
    sleep_for(Seconds(0.2));
    const auto seen = table.peek(job.id());
    if (seen) job = seen.value();
  }
  return job;
}

Status check_part_count(const MatrixParts& parts) {
  if (parts.count() <= kMostParts) return {};
  return error(Code::invalid, "the job is too large: n = {} makes {} parts, and an upload may have {}",
               parts.n, parts.count(), kMostParts);
}

pb::Claim claim_for(const pb::Job& fresh) {
  const Shape shape = shape_of(fresh);
  pb::Claim claim;
  claim.set_state(pb::Claim::WAITING);
  claim.set_matrix_dtype(shape.matrix_dtype);
  claim.set_rhs_size(shape.rhs_size());
  claim.set_patch_size(shape.patch().total_size());
  claim.set_shared_bucket(fresh.matrix().bucket());
  claim.set_shared_coded_size(fresh.matrix().coding().stored_bytes());
  fresh.matrix().bucket().empty() ? claim.set_matrix_size(shape.matrix_size())
                                  : claim.set_shared_size(shape.stored_size());
  return claim;
}

// That a job had to go dense says nothing of whether its matrix compresses.
void note_factors(const pb::Job& lender, pb::Affinity& affinity, const Settings& settings) {
  if (lender.state() != pb::SOLVED || lender.attempts().empty()) return;
  const pb::Method method = lender.attempts().rbegin()->method();
  if (method == pb::DENSE && lender.n() >= settings.low_rank_from_n &&
      !scheduler::may_be_low_rank(lender, settings))
    return;
  affinity.set_factored_by(method);
  *affinity.mutable_allocation() = lender.allocation();
  *affinity.mutable_team() = lender.affinity().team();
}

void note_lenders(const pb::Job& lender, const std::string& id, pb::Job& job) {
  for (const std::string& earlier : lender.lent_through()) {
    if (owner_of(earlier) != owner_of(id)) job.add_lent_through(earlier);
  }
  if (owner_of(lender.id()) != owner_of(id)) job.add_lent_through(lender.id());
}

// The job shows the shape of the upload that was opened last, and claims room for that.
void reshape(pb::Job& job, const pb::Job& fresh) {
  set_shape(job, shape_of(fresh));
  job.set_matrix_of(fresh.matrix_of());
  *job.mutable_lent_through() = fresh.lent_through();
  *job.mutable_matrix() = fresh.matrix();
  *job.mutable_affinity() = fresh.affinity();
  if (!fresh.has_affinity()) job.clear_affinity();
  pb::Claim& claim = *job.mutable_claim();
  const Bytes charged = control::charge_of(job).stored_bytes();
  if (charged > control::charge_of(fresh).stored_bytes()) claim.set_earlier_size(charged);
  if (fresh.claim().matrix_size() > claim.matrix_size()) ask_for_more_room(claim);
  claim.set_matrix_size(fresh.claim().matrix_size());
  claim.set_matrix_dtype(fresh.claim().matrix_dtype());
  claim.set_rhs_size(fresh.claim().rhs_size());
  claim.set_patch_size(fresh.claim().patch_size());
  claim.set_shared_bucket(fresh.claim().shared_bucket());
  claim.set_shared_size(fresh.claim().shared_size());
  claim.set_shared_coded_size(fresh.claim().shared_coded_size());
}

}  // namespace

Uploads::Uploads(Runtime& runtime, Rpc& rpc, Disk& disk, control::JobTable& table,
                 control::Membership& members, store::Store& store, Records& records,
                 scheduler::BackgroundMeter& meter, matrix::Surveys& surveys, const Settings& settings)
    : rpc_(rpc),
      table_(table),
      members_(members),
      store_(store),
      records_(records),
      meter_(meter),
      surveys_(surveys),
      settings_(settings),
      claims_(rpc, table, members, store, settings),
      earlier_runs_(table, store, settings),
      shares_(rpc, members, store),
      greeter_(runtime, rpc, members),
      warmer_(runtime, store, members),
      early_parity_(runtime, table, store, members, settings),
      cut_relay_(runtime, rpc, members, store, surveys.strips()),
      touch_interval_(touch_interval(settings)),
      scope_(runtime),
      assembler_(runtime, rpc, disk, members, table, store, digests_,
                 [this](const UploadKey& upload, Index part, const Digest& digest, const Buffer& bytes,
                        std::optional<std::uint64_t> sum) {
                   const Shape shape{upload.parts.n, 1, upload.parts.dtype};
                   store_assembled_part(upload, {upload.job_id, shape, part, digest, bytes, {}, now(), sum});
                 }),
      converter_(rpc, store,
                 {[this](const UploadKey& upload, Index part, const Digest& digest, const Buffer& bytes) {
                    const Shape shape{upload.parts.n, 1, upload.parts.dtype};
                    store_assembled_part(upload, {upload.job_id, shape, part, digest, bytes, {}, now()});
                  },
                  std::bind_front(&Uploads::store_converted_slab, this)}) {}

Error Uploads::taken(const std::string& id) {
  probe("node.id_taken");
  return error(Code::conflict, "the id {} is taken by a job with different data; choose another", id);
}

Error Uploads::begun_again(const std::string& id) {
  probe("node.upload_begun_again");
  return error(Code::unavailable, "the upload of job {} was begun again meanwhile", id);
}

Uploads::Admitted::Admitted(pb::Job reading, std::uint64_t number) : job(std::move(reading)) {
  const pb::Upload* const open = listed_upload(job, number);
  // A committed job of data format 2 lists none.
  if (!open && (job.state() == pb::UPLOADING || number != 0)) throw Failure(begun_again(job.id()));
  listed = upload_for(job, open ? open->run() : "").value();
  upload = {job.id(), parts_of(listed), number};
}

pb::Job Uploads::update_if_open(const std::string& id, std::uint64_t upload,
                                const std::function<void(pb::Job&)>& change) {
  const auto if_open = [&](pb::Job& job) {
    return job.state() == pb::UPLOADING && listed_upload(job, upload) ? capture([&] { change(job); })
                                                                      : Status();
  };
  return table_.update(id, if_open).value();
}

void Uploads::secure_readers(const std::string& id) {
  records_.secure_shares(id, [&](const pb::Job& job) { return job.id() == id; }).value();
}

void Uploads::refuse_if_spent(const pb::Job& job) {
  const bool in_use =
      job.state() == pb::UPLOADING || control::is_acknowledged(job) || control::awaits_acknowledgement(job);
  if (job.state() != pb::DELETED && in_use) return;
  throw Failure(error(Code::conflict,
                      "the id {} belongs to a job that was {}, and is never used again; choose another",
                      job.id(), job.state() == pb::DELETED ? "deleted" : "cancelled"));
}

Result<UploadPlan> Uploads::create(const std::string& id, const Shape& shape, const std::string& matrix_of,
                                   const std::string& user, const std::string& label, Sender sender) {
  bool was_open = false;
  Result<pb::Job> earlier = pb::Job();
  const auto outcome = capture([&] {
    check_job_id(id).value();
    check_run(id, sender.run).value();
    check_label(label).value();
    check_group(sender.group).value();
    check_user(user).value();
    check_shape(shape).value();
    if (shape.has_patch() && matrix_of.empty()) throw Failure({Code::invalid, "a patch needs matrix_of"});
    std::shared_ptr<void> turn;
    if (!is_private_run(sender.run) && matrix_of.empty() && !sender.model) {
      const Seconds spread = spread_of_openings(shape.matrix_size(), std::ssize(members_.workers()));
      if (spread > Seconds(0) && !touched_.contains(id)) sleep_for(this_runtime().random_fraction() * spread);
      turn = turn_to_open(id);
    }
    members_.quorum().check().value();
    // One round serves for both, and the lists are recalled below.
    const bool has_looked = sender.is_whole && !matrix_of.empty();
    side_by_side([&] { earlier = has_looked ? table_.recall(id) : table_.peek(id); },
                 [&] {
                   std::ignore = table_.disk_demand(has_looked ? control::Freshness::recalled
                                                               : control::Freshness::hint);
                 });
    if (!earlier && earlier.error().code != Code::not_found) earlier.value();
    // Most of a crowd find the job as they want it. They will write nothing, so the next need not wait.
    if (turn && earlier && earlier->state() == pb::UPLOADING) {
      pb::Job wanted = earlier.value();
      if (!sender.admit_only) set_shape(wanted, shape);
      if ((sender.admit_only || control::holds_room(wanted.claim())) &&
          capture([&] { join(wanted, shape.parts(), label, sender); }) &&
          wanted.SerializeAsString() == earlier->SerializeAsString())
        turn.reset();
    }
    if (earlier) earlier_runs_.note_use(earlier.value(), sender.run);
    earlier ? claims_.check_worth_asking(earlier.value()) : limit_open_uploads(id, false);
    UploadPlan plan{.job = open(id, shape, matrix_of, user, label, sender)};
    was_open = true;
    // A rival may have given the job another shape by now, and the plan is for this one.
    if (!sender.admit_only || plan.job.uploads().empty()) {
      if (pb::Job latest = claims_.obtain(plan.job); latest.state() != pb::UPLOADING) plan.job = latest;
    }
    if (plan.job.state() == pb::UPLOADING) plan.job.clear_reason();
    records_.secure(plan.job).value();
    refuse_if_spent(plan.job);
    if (sender.was_admitted && plan.job.state() == pb::UPLOADING &&
        !control::readers_on_record(plan.job, plan.job).empty() && (!earlier || earlier->uploads().empty()))
      secure_readers(id);
    if (plan.job.state() != pb::UPLOADING && !sender.model) {
      const bool may_be_its_patch =
          !shape.has_patch() || check_patch_dtype(shape.matrix_dtype, plan.job.matrix().dtype());
      if (plan.job.n() != shape.n || !may_be_its_patch) throw Failure(taken(id));
      if (matrix_of.empty() && plan.job.matrix().dtype() != shape.matrix_dtype)
        throw Failure(sender.admit_only ? taken(id) : refuse_other_numbers(plan.job, sender.run));
    }
    plan.job = reopen_if_input_is_missing(table_, store_, members_, settings_, plan.job);
    refuse_if_spent(plan.job);  // that is a later reading
    if (!sender.admit_only) plan.upload = upload_for(plan.job, sender.run).value();
    // The only sender of a private run says it again with its commit.
    if (plan.job.state() == pb::UPLOADING && plan.upload.rounding() > 0 && !is_private_run(sender.run))
      mark_once(Mark::rounding(id, plan.upload.number(), plan.upload.rounding()));
    plan.takes_slabs = !sender.model && matrix_of.empty() && takes_slabs(plan.job, plan.upload);
    plan.resumed = earlier && upload_for(earlier.value(), sender.run);
    if (sender.model) plan.missing_model_parts = missing_model_parts(plan.job);
    const MatrixParts parts{shape.n, matrix_of.empty() ? shape.matrix_dtype : plan.job.matrix().dtype()};
    // The homes are indices of the endpoints, so nothing may wait between the two.
    plan.endpoints = takers(members_);
    plan.homes = deal_homes(members_.workers(), parts);
    if (has_one_copy(plan.job, plan.upload) && plan.upload.homes().empty()) {
      const TeamMatrix matrix = in_raw_parts(bucket_name("matrix", id, plan.upload.number()), parts);
      const std::vector<Index> homes = deal_to_team(members_.workers(), matrix, settings_);
      if (std::set(homes.begin(), homes.end()).size() < plan.endpoints.size()) plan.whole_part_homes = homes;
      plan.room_of_sites = room_of_sites(homes, plan.endpoints, parts);
    }
    return plan;
  });
  if (!outcome && outcome.error().code == Code::not_found && was_open) return withdrawn(id);
  if (!outcome && earlier)
    return capture([&]() -> UploadPlan {
      throw Failure(earlier_runs_.wait(earlier.value(), sender.run, outcome.error()));
    });
  return outcome;
}

// Senders that open one job together all write it, and all but one must write again. On narrow links that
// alone can crowd the voters out. So a worker lets them through one by one.
std::shared_ptr<void> Uploads::turn_to_open(const std::string& id) {
  std::erase_if(openings_, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<Semaphore> line = openings_[id].lock();
  const auto take = [&] {
    return std::make_shared<std::pair<decltype(line), Semaphore::Permit>>(line, line->acquire());
  };
  if (!line) return openings_[id] = line = std::make_shared<Semaphore>(1), take();
  std::shared_ptr<void> turn;
  race({[&] { turn = take(); }, [] { sleep_for(kLongestWaitToOpen); }}).value();
  if (!turn) throw Failure(error(Code::unavailable, "many senders are opening job {}; try again", id));
  return turn;
}

// Every upload that asks for room reads the list of all. A hint refuses most that are too many. Those that
// are opened at the same moment count again once they are listed, so the last of them sees all the others.
void Uploads::limit_open_uploads(const std::string& id, bool opened) {
  const pb::User owner = table_.owner(id);
  if (owner.admin() || owner.max_unfinished_jobs() > 0) return;
  const auto owner_of_upload = [](const control::Upload& upload) { return owner_of(upload.id); };
  const std::vector<control::Upload> uploads =
      table_.uploads(opened ? control::Freshness::confirmed : control::Freshness::recalled).value();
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

// Returns the job that holds the id. If that is still uploading, it now has the sender's upload and shape.
pb::Job Uploads::open(const std::string& id, Shape shape, const std::string& matrix_of,
                      const std::string& user, const std::string& label, Sender sender) {
  pb::Job fresh;
  const Status admitted = capture([&] {
    // Naming the shared matrix in the job table is what keeps it from being evicted.
    if (!matrix_of.empty()) {
      const pb::Job lending = lender(matrix_of, shape, sender.is_whole);
      *fresh.mutable_matrix() = lending.matrix();
      note_lenders(lending, id, fresh);
      if (!shape.has_patch() && !lending.matrix().has_patched())
        note_factors(lending, *fresh.mutable_affinity(), settings_);
      const Dtype given = std::exchange(shape, shape.with_matrix(fresh.matrix().dtype())).dtype;
      if (sender.is_whole && (shape.dtype != given || fresh.matrix().with_scales() > shape.has_scales))
        throw Failure(error(Code::invalid, "b must have the dtype of that matrix, and scales if it has"));
      check_shape(shape).value();
    } else if (sender.model) {
      *fresh.mutable_matrix() = matrix_of_model(id, *sender.model);
    }
    shape.model_size = fresh.matrix().computed().file().size();
    if (fresh.matrix().has_computed()) sender.rereadable = false;  // its parity is not worth deferring
    check_capacity(shape, members_.workers(), store_, !sender.dense && shape.n >= settings_.low_rank_from_n)
        .value();
    if (sender.dense) check_exposure(shape, pb::FP32, members_.workers(), store_, settings_).value();
    if (!fresh.matrix().has_computed()) check_part_count(shape.parts()).value();
    store_.check_enough_live().value();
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
  fresh.set_rereadable(sender.rereadable);
  set_shape(fresh, shape);
  if (shape.matrix_dtype != fresh.matrix().dtype()) fresh.mutable_matrix()->set_dtype(shape.matrix_dtype);
  fresh.set_matrix_of(matrix_of);
  *fresh.mutable_claim() = claim_for(fresh);
  fresh.mutable_timing()->set_created_at_s(this_runtime().cluster_time_s());
  join(fresh, shape.parts(), label, sender);

  claims_.grant_if_slight(fresh);
  sender.check_waits();
  pb::Job holder = table_.create(fresh).value();
  if (holder.SerializeAsString() == fresh.SerializeAsString()) {
    if (!sender.is_whole) limit_open_uploads(id, true);
    return holder;
  }
  if (sender.is_whole) holder = let_rival_finish(table_, holder, sender.run);
  if (holder.state() != pb::UPLOADING) return holder;
  touch_now_and_then(id);
  if (sender.admit_only && !holder.uploads().empty()) return holder;
  const auto earlier = upload_for(holder, sender.run);
  pb::Claim wanted = fresh.claim();
  wanted.set_parity_deferred(sender.rereadable && (!earlier || earlier->rereadable()));
  const std::vector<std::string> buckets = buckets_in_room_of(holder, sender.run);
  wanted.mutable_buckets()->Assign(buckets.begin(), buckets.end());
  claims_.check_growth(holder, wanted);
  if (!earlier) hold_runs_to_quota(holder, fresh, sender.run);
  const auto take_over = [&](pb::Job& job) -> Status {
    sender.check_waits();
    if (job.state() != pb::UPLOADING || (sender.admit_only && !job.uploads().empty())) return {};
    reshape(job, fresh);
    join(job, shape.parts(), label, sender);
    return {};
  };
  const auto taken_over = table_.update(id, take_over);
  if (!taken_over && taken_over.error().code == Code::not_found) throw Failure(withdrawn(id));
  return taken_over.value();
}

// A job is charged for one matrix, and each flushed run keeps its own.
void Uploads::hold_runs_to_quota(const pb::Job& job, const pb::Job& fresh, const std::string& run) {
  const Index others = std::ssize(flushed_beside(job, run));
  if (others < 2) return;
  const Bytes quota = table_.owner(job.id()).max_stored_bytes();
  const Bytes each =
      std::max(control::charge_of(job).stored_bytes(), control::charge_of(fresh).stored_bytes());
  if (quota > 0 && (others + 1) * each > quota)
    throw Failure(error(Code::no_space, "the runs of job {} would together exceed your quota", job.id()));
}

void Uploads::join(pb::Job& job, const MatrixParts& parts, const std::string& label, const Sender& sender) {
  const bool is_only_admitted = job.uploads().empty() && job.subject().starts_with(kOnlyAdmitted);
  const auto is_shared = [&] { return !job.shared_with().empty(); };
  if (sender.admit_only) {
    if (!job.uploads().empty()) return;
    job.set_label(label), job.set_group(sender.group);
    // Hundreds may be admitted together, and need not each write the job.
    if (!is_only_admitted || is_shared())
      control::turn_to(job, fmt::format("{}{:x}", kOnlyAdmitted, this_runtime().random()));
    return;
  }
  const bool takes_readers = is_only_admitted && sender.was_admitted;
  const control::Users waiting = takes_readers ? job.shared_with() : control::Users();
  const std::uint64_t latest_before = job.latest_upload();
  open_upload(job, sender.run, parts, sender.rereadable, [&](pb::Upload& upload) {
    if (upload.number() > latest_before) upload.set_generation(members_.generation());
    set_origin(upload, {sender.origin, job.matrix_of(), sender.model});
    // Only in an issued run is an earlier sender known to be of the same attempt.
    if (!label.empty() || !is_issued_run(sender.run)) upload.set_label(label);
    if (!sender.group.empty() || !is_issued_run(sender.run)) upload.set_group(sender.group);
    upload.set_rounding(std::max(upload.rounding(), sender.rounding));
    // Once, so that the shares fit together whichever workers come and go.
    if (!sender.by_homes || !upload.homes().empty()) return;
    for (const Member& worker : takers(members_)) upload.add_workers(worker.name);
    for (const Index home : deal_homes(members_.workers(), parts)) upload.add_homes(std::uint32_t(home));
  });
  // Nothing tells this sender from the one whose numbers were shared.
  if (sender.is_anonymous && is_shared()) {
    change_upload(job, job.uploads().rbegin()->number(),
                  [](pb::Upload& upload) { upload.set_opening(this_runtime().random() | 1); });
  }
  for (const std::string& user : waiting) control::add_reader(job, user);
}

pb::Job Uploads::lender(const std::string& owner, const Shape& shape, bool was_confirmed) {
  pb::Job job = was_confirmed ? table_.recall(owner).value() : pb::Job();
  if (job.state() != pb::SOLVED) job = table_.get(owner).value();
  check_has_matrix(job, owner).value();
  // Its id could still be bound to other data, whose commit would erase these parts.
  if (job.has_provisional() && !control::has_ended(job.state()))
    throw Failure(error(Code::unavailable, "job {} can share its matrix once it is acknowledged", owner));
  check_fits_base(shape, job).value();
  records_.secure(job).value();  // or rebuilt voters would free its id likewise
  return job;
}

void Uploads::touch_now_and_then(const std::string& id) {
  std::erase_if(touched_, [&](const auto& touch) { return now() - touch.second > touch_interval_; });
  if (!touched_.emplace(id, now()).second) return;
  scope_.spawn([this, id] {
    if (!table_.touch(id, touch_leeway(settings_))) touched_.erase(id);
  });
}

Status Uploads::end_run(const std::string& id, const std::string& run) {
  return capture([&] {
    check_run_of(id, run).value();
    members_.quorum().check().value();
    earlier_runs_.end(id, run);
  });
}

Status Uploads::abort(const std::string& id, std::uint64_t number) {
  return capture([&] {
    members_.quorum().check().value();
    const pb::Job job = update_if_open(id, number, [&](pb::Job& open) { abort_upload(open, number); });
    for (const auto kind : {"matrix", "rhs"}) store_.reconsider(bucket_name(kind, id, number));
    const auto successor = std::ranges::find(job.uploads(), number, &pb::Upload::aborted);
    if (number != 0 && successor != job.uploads().end() && !is_chosen_run(successor->run()))
      Mark::aborted(id, number).put(store_);
  });
}

}  // namespace farsolve::node
