// The commit, which seals one upload as the job's input, and what may be asked of a sealed one.

#include <ranges>

#include "control/jobs/awaiting_owner.hpp"
#include "control/jobs/binding.hpp"
#include "control/jobs/flushed_rows.hpp"
#include "control/jobs/lineage.hpp"
#include "control/jobs/provisional.hpp"
#include "control/jobs/readers.hpp"
#include "control/jobs/retention.hpp"
#include "core/api/accuracy.hpp"
#include "core/api/job_id.hpp"
#include "core/api/run.hpp"
#include "core/probe.hpp"
#include "core/repeated_field.hpp"
#include "core/validation.hpp"
#include "matrix/manifest/stored_parts.hpp"
#include "matrix/patches/chain.hpp"
#include "node/ingest/marks.hpp"
#include "node/ingest/patched_input.hpp"
#include "node/ingest/same_matrix.hpp"
#include "node/ingest/uploads.hpp"
#include "node/jobs/admission.hpp"
#include "node/jobs/lasting_keys.hpp"
#include "node/jobs/promised_room.hpp"
#include "node/jobs/upload_expiry.hpp"
#include "node/pieces/homes.hpp"
#include "node/saving/acknowledger.hpp"
#include "node/saving/head_start.hpp"
#include "node/saving/stored_input.hpp"
#include "scheduler/ladder.hpp"

namespace farsolve::node {
namespace {

constexpr int kTriesToClose = 3;  // a touch may come between
// So that a reply comes well within a client's timeout.
constexpr Seconds kLongestAssembly{10};
constexpr Seconds kBetweenLooks{0.2};

Error contradicted(const std::string& id, const pb::Upload& upload) {
  probe("node.contradicted_run_refused");
  return error(
      Code::conflict,
      "the run {} of job {} has uploaded some rows twice, with different numbers; a run has one matrix, "
      "so upload all of it in a new one: {}",
      upload.run(), id, how_to_get_a_run(id));
}

bool may_have_both_forms(const pb::Upload& upload) {
  return upload.has_coding() && control::is_flushed(upload);
}

// Of a load case: the matrix is gone, or it may not be pinned.
bool is_refusal_of_matrix(const Error& problem) {
  return problem.code == Code::not_found || problem.code == Code::denied || problem.code == Code::over_quota;
}

void enqueue(pb::Job& job, const Submission& submission, const StoredInput& input) {
  keep_only_upload(job, submission.upload);
  // A rival may have opened the same upload since.
  change_upload(job, submission.upload, [&](pb::Upload& upload) {
    upload.set_label(submission.label.value());
    upload.set_group(submission.group.value());
    set_origin(upload, {submission.origin, submission.matrix_of, submission.model});
    // Nothing else shows that this name has been used for other numbers.
    if (upload.origin().empty() && !is_issued_run(upload.run()) && !input.strays.empty())
      upload.set_origin("one of several");
  });
  pb::Upload& sealed = *job.mutable_uploads(0);
  require(input.rhs.bucket() == bucket_name("rhs", job.id(), sealed.number()) &&
              (input.matrix.bucket() == bucket_name("matrix", job.id(), sealed.number()) ||
               !submission.matrix_of.empty() || submission.model),
          "a job's input lies in the upload that its commit seals");
  sealed.clear_workers();
  sealed.clear_homes();
  sealed.clear_team();
  sealed.clear_coding();
  sealed.set_used_at_s(submission.arrived_at_s);
  job.set_state(pb::QUEUED);
  job.clear_reason();
  job.clear_progress();
  job.set_assembled(submission.assembled);
  job.mutable_claim()->set_matrix_size(
      submission.matrix_of.empty() && !submission.model ? submission.shape.matrix_size() : 0);
  job.mutable_claim()->set_coded_size(submission.coding ? input.matrix.coding().stored_bytes() : 0);
  job.mutable_claim()->set_rhs_size(submission.shape.rhs_size());
  if (!submission.shape.has_patch()) job.mutable_claim()->clear_patch_size();
  job.mutable_claim()->clear_earlier_size();
  job.mutable_claim()->clear_shared_bucket();
  if (input.has_parity) job.mutable_claim()->clear_shared_size();
  job.set_user(submission.user);
  set_shape(job, submission.shape);
  job.set_rhs_is_vector(submission.rhs_is_vector);
  job.set_matrix_of(submission.matrix_of);
  job.set_input_digest(
      input_digest(submission, manifest_of(input.matrix), input.matrix.patched().identity()));
  *job.mutable_options() = submission.options;
  pb::StoredMatrix& matrix = *job.mutable_matrix() = input.matrix;
  if (submission.matrix_of.empty()) {
    // A commit speaks only for the parts that it names.
    const bool is_its_own = submission.matrix_rounding && !submission.assembled;
    matrix.set_rounding(
        std::max(submission.matrix_rounding.value_or(0), is_its_own ? 0 : rounding_of(sealed)));
    matrix.set_fingerprint(submission.fingerprint);
  }
  if (submission.matrix_parts && !submission.fingerprint.empty()) {
    pb::Blob numbers;
    numbers.add_digests(fmt::format("{} {}", name_of(matrix.dtype()), submission.fingerprint));
    job.set_input_in_any_form(input_digest(submission, numbers));
  }
  if (submission.coding && submission.assembled)
    matrix.mutable_coding()->set_sent_bytes(matrix.coding().stored_bytes());
  const bool brings_numbers = submission.matrix_parts || submission.shape.has_patch();
  // It only makes the verdict look at the digits, which are stored. A record that went back may lack it.
  if (sealed.looks_rounded() || (sealed.was_recalled() && brings_numbers)) matrix.set_looks_rounded(true);
  if (submission.options.has_entry_error()) matrix.set_entry_error(submission.options.entry_error());
  matrix.set_with_scales(submission.shape.has_scales);
  *job.mutable_rhs() = input.rhs;
  for (const auto& [worker, parts] : input.whole_parts) {
    if (control::is_small(job) && !matrix.has_computed() && !matrix.has_patched() &&
        parts == matrix::StoredLayout(matrix, job.n()).count())
      job.mutable_affinity()->add_holders(worker);
  }
  job.mutable_stored_at_sites()->Assign(input.sites.begin(), input.sites.end());
  job.mutable_traffic()->set_upload_wan_bytes(input.wan_bytes);
  if (input.has_parity) return control::acknowledge(job, pb::PARITY);
  job.mutable_claim()->set_uncopied_size(input.uncopied_size);
  // It may end before it has its parity, and an ended job can claim nothing.
  if (submission.options.keep_s() > 0 || job.has_patch()) job.mutable_claim()->set_parity_granted(true);
  job.mutable_provisional()->set_committed_at_s(this_runtime().cluster_time_s());
}

// Fails with corrupt if the upload has lost that cut, so that the sender begins again.
void complete_coding(Submission& submission, const pb::Upload& upload) {
  pb::Coding& coding = *submission.coding;
  if (coding.cut_sha256() != upload.coding().cut_sha256())
    throw Failure(error(Code::corrupt, "the upload of job {} does not have that cut", submission.job_id));
  coding.MergeFrom(upload.coding());
  if (const Index parts = matrix::count_slabs(coding) + 1; std::ssize(*submission.matrix_parts) != parts) {
    throw Failure(error(Code::invalid, "matrix_parts must have {} digests, and it has {}", parts,
                        submission.matrix_parts->size()));
  }
}

// Whether the id of the job's lender names no other matrix. That job may be gone, or no longer store its own.
bool still_names_its_lender(control::JobTable& table, const pb::Job& job) {
  const auto hint = table.recall(job.matrix_of());  // an id that has lent never gets another matrix
  if (hint && control::has_matrix_lent_to(hint.value(), job)) return true;
  const auto found = table.get(job.matrix_of());
  return (!found && found.error().code == Code::not_found) || control::has_matrix_lent_to(found.value(), job);
}

// A stated error is in the input's digest, and one that comes from the `lent` matrix is not.
bool inherits_the_same_error(const pb::Job& job, const Submission& again, const pb::StoredMatrix& lent) {
  if (again.options.has_entry_error()) return true;
  const pb::StoredMatrix& own = job.matrix();
  if (job.has_patch()) return lent.entry_error() <= std::max(own.entry_error(), rounding_of(own));
  return lent.has_entry_error() == own.has_entry_error() && lent.entry_error() == own.entry_error();
}

void fail_at_once(pb::Job& job, const std::string& reason) {
  job.set_state(pb::FAILED);
  job.set_reason(reason);
  job.mutable_timing()->set_ended_at_s(this_runtime().cluster_time_s());
}

// Or the commands for that group would pass over a job that was submitted with it.
void check_is_in_group(const pb::Job& job, const std::string& group) {
  if (group.empty() || group == job.group()) return;
  throw Failure(error(Code::conflict,
                      "job {} was submitted {}, and cannot join the group {}; choose another id", job.id(),
                      job.group().empty() ? "without a group" : "with the group " + job.group(), group));
}

// Such a job has no record yet. One that an earlier release committed has no binding either.
void make_binding_last(control::Membership& members, store::Store& store, const pb::Job& job) {
  const auto is_its_own = [&, generation = members.generation()](const control::Entry& binding) {
    return binding.modified == 0 ? members.generation() == generation
                                 : binding.value == to_hex(job.input_digest());
  };
  make_key_last(members, store, control::binding_key(job.id()), is_its_own).value();
}

// Whether a commit that names no digests means the matrix of a job that has been committed.
bool means_matrix_of(const pb::Job& job, const Submission& submission) {
  const pb::Upload sealed = upload_for(job, submission.run).value();
  if (!submission.fingerprint.empty() && submission.fingerprint == job.matrix().fingerprint()) return true;
  return job.assembled() && submission.run == sealed.run() && !job.contested();
}

}  // namespace

Status Uploads::hear_sender(const pb::Job& job, const RunOfJob& of, const pb::Share& share, Seconds wait) {
  return capture([&] {
    check_share(share, of.parts);
    const auto upload = upload_for(job, of.run);
    if (!upload || job.state() != pb::UPLOADING) return;
    check_fits(job, upload.value(), of.parts).value();
    shares_.hear({job.id(), of.parts, upload->number()}, share, wait);
  });
}

// Only while somebody can send each part again.
bool Uploads::has_one_copy(const pb::Job& job, const pb::Upload& upload) const {
  const bool is_own = job.state() == pb::UPLOADING || job.matrix_of().empty();
  return is_own && upload.rereadable() && control::defers_parity(job, settings_);
}

// A commit would find both versions, but only if both last until then, and it has not looked already.
void Uploads::note_other_version(const Admitted& to, const Part& part) {
  const pb::Upload& upload = to.listed;
  if (to.job.state() != pb::UPLOADING || !is_issued_run(upload.run()) || upload.contradicted()) return;
  const pb::Coding& coding = upload.coding();
  if (upload.has_coding() && part.index == coding.strips() * coding.bands()) return;  // the cut's place
  // The size tells a part from a cut that the record does not name yet.
  if (!store_.has_other_version({to.upload.bucket(), part.index, part.digest}, part.bytes.size())) return;
  Mark::contradicted(part.job_id, upload.number()).put(store_);
  const pb::Job job = update_if_open(part.job_id, upload.number(), [&](pb::Job& latest) {
    change_upload(latest, upload.number(), [](pb::Upload& same) { same.set_contradicted(true); });
  });
  if (job.state() != pb::UPLOADING && listed_upload(job, upload.number()))
    throw Failure(refuse_other_numbers(job, upload.run()));
}

// No worker can see that a slab contradicts a raw part, as it does two versions of one form. Only a commit's
// look at all parts can. So that says in the record when it begins, and a sender that finishes spoils it.
// Returns what the record must still say when the commit is written.
std::optional<Index> Uploads::begin_look(const std::string& id, const pb::Upload& upload) {
  if (!may_have_both_forms(upload)) return std::nullopt;
  const auto begin = [](pb::Upload& same) { same.set_looks(same.looks() | 1); };
  const pb::Job job = update_if_open(id, upload.number(),
                                     [&](pb::Job& open) { change_upload(open, upload.number(), begin); });
  return Admitted(job, upload.number()).listed.looks();
}

pb::Job Uploads::spoil_look(const pb::Job& job, const std::string& run) {
  const auto upload = upload_for(job, run);
  if (job.state() != pb::UPLOADING || !upload || upload->looks() % 2 == 0) return job;
  probe("node.look_spoiled");
  const auto spoil = [](pb::Upload& same) { same.set_looks(same.looks() + same.looks() % 2); };
  return update_if_open(job.id(), upload->number(),
                        [&](pb::Job& open) { change_upload(open, upload->number(), spoil); });
}

// Each of the three waits for the workers that pause, so they wait together.
Completion Uploads::complete(const pb::Job& job, const pb::Upload& upload, Instant deadline) {
  const UploadKey key{job.id(), parts_of(upload), upload.number()};
  const bool is_open = job.state() == pb::UPLOADING, needs_senders = is_open && is_chosen_run(upload.run());
  // Senders that stay say what they have sent in raw parts, and send those again.
  std::optional<SharedCut> cut;
  if (is_open && !needs_senders && !upload.rereadable() && upload.has_coding()) {
    cut = {upload.coding(), cut_in({job, upload.number()})};
    if (!cut->cut->has_strips_of_parts()) cut.reset();
  }
  Result<Shares::Heard> heard = Shares::Heard();
  Scope roll_call;
  if (needs_senders) roll_call.spawn([&] { heard = capture([&] { return shares_.call_roll(key); }); });
  Result<Completion> completion = Completion();
  Marks marks;
  side_by_side(
      [&] {
        completion =
            capture([&] { return complete_matrix(rpc_, members_, store_, job, key, deadline, cut); });
      },
      [&] {
        if (is_open && !needs_senders) marks = find_marks(store_, job.id(), upload.number());
      });
  if (marks.aborted) {
    abort(job.id(), upload.number()).value();
    throw Failure(begun_again(job.id()));
  }
  // A conflict that the look at the parts finds names the rows.
  const bool has_found_none =
      completion ? completion->parts_left == 0 : completion.error().code == Code::invalid;
  if (is_open && has_found_none && (upload.contradicted() || marks.contradicted))
    throw Failure(contradicted(job.id(), upload));
  if (!completion && completion.error().code == Code::invalid) {
    std::ignore = table_.update(job.id(), [](pb::Job& latest) -> Status {
      if (takes_parts(latest))
        control::request_parts(latest, {latest.wanted_parts().begin(), latest.wanted_parts().end()});
      return {};
    });
  }
  if (completion->parts_left > 0 || !needs_senders) return completion.value();

  // Senders are heard only once they have sent all, which may have been late in this roll call.
  const bool was_over = roll_call.size() == 0;
  roll_call.join();
  if (was_over && !heard->rows_without_sender.empty()) heard = shares_.call_roll(key);
  if (heard->rows_without_sender.empty())
    return shares_.hold_to(heard->shares, key, completion->digests), completion.value();
  throw Failure(
      error(Code::invalid,
            "rows {} of A (counting from 0) have no sender that stays, and may be left from another "
            "run; upload them again with --stay, or {}",
            as_ranges(heard->rows_without_sender), how_to_get_a_run(job.id())));
}

Result<Completion> Uploads::assemble(const std::string& id, const std::string& run) {
  return capture([&] {
    members_.quorum().check().value();
    const pb::Job job = recall(table_.get(id).value(), run);
    const bool is_open = job.state() == pb::UPLOADING;
    if (!takes_parts(job) || (!is_open && (!job.matrix_of().empty() || job.matrix().has_coding())))
      return Completion();
    touch_now_and_then(id);
    const pb::Upload upload = upload_for(job, run).value();
    const auto completion = capture([&] { return complete(job, upload, now() + kLongestAssembly); });
    // A commit ends the assembly, and drops the other uploads.
    if (!completion && !takes_parts(table_.get(id).value())) return Completion();
    return is_open && !completion->coding ? completion.value() : Completion{completion->parts_left};
  });
}

Result<pb::Job> Uploads::commit(const Submission& submission, const pb::Job* just_opened) {
  auto outcome = capture([&] {
    const std::string& id = submission.job_id;
    check_submission(submission).value();
    members_.quorum().check().value();
    pb::Job job = just_opened ? *just_opened : table_.get(id).value();
    if (job.state() == pb::UPLOADING) job = seal_any(job, submission, just_opened);
    records_.secure(job).value();
    refuse_if_spent(job);

    Submission named = submission;
    if (!named.matrix_parts && named.matrix_of.empty() && !named.model) {
      if (!means_matrix_of(job, named)) {
        probe("node.id_taken");
        throw Failure(
            error(Code::conflict,
                  "the id {} is taken by a job whose matrix may not be the rows of this run; choose "
                  "another, or submit the whole matrix to learn whether it is the same",
                  id));
      }
      if (takes_parts(job) && !job.matrix().has_coding())
        named.matrix_parts = parts_sent_again(job, named.run);
    }
    const bool has_other_parts = named.matrix_parts && (named.coding || job.matrix().has_coding());
    if (has_other_parts && !restate_for(job, named, store_)) throw Failure(taken(id));
    Digest patches;  // of the matrix that it shares
    pb::StoredMatrix lent;
    const bool has_same_lender = named.matrix_of == job.matrix_of() &&
                                 (named.matrix_of.empty() || still_names_its_lender(table_, job));
    const pb::Blob manifest = [&] {
      if (named.model) return manifest_of(matrix_of_model(id, *named.model));
      if (named.matrix_parts && !named.coding) return manifest_of(id, *named.matrix_parts);
      if (named.matrix_of.empty()) return manifest_of(job.matrix());
      if (has_same_lender) return patches = control::patches_lent_to(job), manifest_of(job.matrix());
      const auto found = capture([&] { return lender(named.matrix_of, named.shape); });
      // The caller may have no right to hear of the job that has that id now.
      if (!found && found.error().code != Code::unavailable && named.matrix_of == job.matrix_of())
        throw Failure(taken(id));
      const pb::Job& lending = found.value();
      lent = lending.matrix(), patches = lent.patched().identity();
      const pb::Blob own = manifest_of(job.matrix());
      const bool must_be_read =
          (lent.has_coding() || job.matrix().has_coding()) && lent.bucket() != job.matrix().bucket() &&
          job.input_digest() == input_digest(named, own, patches_meant_by(named, patches));
      return must_be_read && has_same_root(job, lending, store_) ? own : manifest_of(lent);
    }();
    if (job.input_digest() != input_digest(named, manifest, patches_meant_by(named, patches)) ||
        !(has_same_lender || inherits_the_same_error(job, named, lent)))
      throw Failure(taken(id));
    check_is_in_group(job, named.group.value_or(""));
    if (job.has_provisional() && !control::has_ended(job.state())) make_binding_last(members_, store_, job);
    if (named.computes_rhs && takes_parts(job)) restore_own_rhs(job, named);
    return commit_again(job, named);
  });
  if (!outcome) close_if_refused(submission.job_id, submission.matrix_of, outcome.error());
  if (!outcome && submission.model && outcome.error().code == Code::invalid) {
    close_if(submission.job_id, [&](const pb::Job& job) {
      return job.matrix().bucket() == matrix_of_model(job.id(), *submission.model).bucket() &&
             job.matrix_of().empty() && !control::has_any_reader(job);
    });
  }
  return outcome;
}

// The matrix was whole once. While its senders stay, a gap is a loss that they make good, and no bad input.
std::vector<Digest> Uploads::parts_sent_again(const pb::Job& job, const std::string& run) {
  const auto completion = capture([&] { return complete(job, upload_for(job, run).value()); });
  if (!completion && completion.error().code == Code::invalid && job.has_provisional())
    throw Failure({Code::corrupt, completion.error().message});
  return completion->digests;
}

// These two return the job that holds the id now, which may be another run's.
pb::Job Uploads::seal_any(pb::Job job, Submission submission, bool just_opened) {
  const std::string& id = submission.job_id;
  const pb::Upload upload = upload_for(job, submission.run).value();
  submission.arrived_at_s = this_runtime().cluster_time_s();
  submission.label = submission.label.value_or(upload.label());
  submission.group = submission.group.value_or(upload.group());
  const bool had_readers = control::has_any_reader(job);
  if (!submission.matrix_of.empty() && !just_opened) {
    job = open(id, submission.shape, submission.matrix_of, submission.user, *submission.label,
               {.rereadable = upload.rereadable(),
                .run = submission.run,
                .group = *submission.group,
                .origin = submission.origin});
  }
  if (job.state() == pb::UPLOADING && !just_opened) {
    touch_now_and_then(id);
    job = claims_.obtain(job);
  }
  Scope while_it_commits;
  claims_.holds().keep_renewing(job, while_it_commits);
  if (job.state() == pb::UPLOADING)
    job = submission.model ? seal_model(job, submission) : seal(job, submission);
  // Their record may be from before the id last came free.
  if (had_readers) secure_readers(id);
  return job;
}

pb::Job Uploads::seal(const pb::Job& found, Submission submission) {
  const pb::Job open_job = recall(found, submission.run);
  if (open_job.state() != pb::UPLOADING) return open_job;
  const std::string& id = open_job.id();
  const bool shares = !submission.matrix_of.empty();
  // Here as well as at the write: a rival may name another matrix now, and this one again by then.
  if (shares && open_job.matrix_of() != submission.matrix_of) throw Failure(begun_again(id));
  const pb::Upload upload = upload_for(open_job, submission.run).value();
  submission.upload = upload.number();
  if (submission.coding) complete_coding(submission, upload);
  Shape shape = submission.shape;
  if (shares) shape.matrix_dtype = open_job.matrix().dtype();
  check_shape(shape).value();
  if (shares || submission.model) shape.model_size = shape_of(open_job).model_size;
  check_fits(open_job, upload, {shape.n, submission.model ? upload.dtype() : shape.matrix_dtype}).value();
  pb::Job outline;
  outline.set_n(shape.n);
  *outline.mutable_options() = submission.options;
  const bool may_be_low_rank = scheduler::may_be_low_rank(outline, settings_);
  // It fitted when it was opened. A refusal is final, and the workers' figures may be a heartbeat old.
  const auto fits = [&](bool low_rank) {
    return check_capacity(shape, members_.workers(), store_, low_rank);
  };
  const Instant news_due_at = now() + Seconds(settings_.failure_timeout_s);
  while (!fits(true) && shape.rhs_count <= open_job.rhs_count() && now() < news_due_at)
    sleep_for(kBetweenLooks);
  fits(may_be_low_rank).value();
  const pb::Precision first = scheduler::first_attempt(outline, pb::DENSE).precision();
  // A load case factors nothing as a rule. If it has to, its coordinator makes this check.
  if (!may_be_low_rank && !shares)
    check_exposure(shape, first, members_.workers(), store_, settings_).value();
  const bool too_large_for_dense = !fits_densely(shape, members_.workers());
  pb::Claim committed = open_job.claim();
  committed.set_rhs_size(submission.shape.rhs_size());
  committed.set_parity_deferred(open_job.rereadable() && submission.rereadable);
  committed.set_parity_granted(submission.options.keep_s() > 0);
  committed.set_pins(submission.options.keep_s() > 0);
  claims_.check_growth(open_job, committed);
  std::optional<Index> look;
  std::optional<StoredInput> unchecked;
  const auto secured = capture([&] {
    // An earlier request has looked, and slabs may have come since.
    if (submission.assembled && !submission.coding && may_have_both_forms(upload))
      submission.matrix_parts.reset();
    if (!shares && !submission.matrix_parts && !submission.model) {
      look = begin_look(id, upload);
      const Completion whole = complete(open_job, upload);
      submission.matrix_parts = whole.digests, submission.coding = whole.coding, submission.assembled = true;
    }
    if (submission.coding) check_has_one_cut(id, upload.number(), *submission.coding);
    // Its job has given back room that raw parts need. It asks again.
    if (!submission.coding && upload.coding().stored_bytes() > 0) {
      update_if_open(id, upload.number(), [&](pb::Job& job) {
        change_upload(job, upload.number(),
                      [](pb::Upload& same) { same.mutable_coding()->clear_stored_bytes(); });
      });
      throw Failure(begun_again(id));
    }
    auto redundancy = submission.rereadable && upload.rereadable()
                          ? redundancy_for(open_job, "matrix", upload.number())
                          : store::Redundancy::full;
    if (shares)
      redundancy = std::max(redundancy, store::Redundancy::two_copies);  // nobody would send it again
    if (redundancy == store::Redundancy::two_copies && may_be_low_rank &&
        (unchecked = input_for_head_start(table_, store_, members_, settings_, open_job, submission)))
      return *unchecked;
    const pb::StoredMatrix shared = shape.has_patch() ? apply_patch(open_job, submission) : open_job.matrix();
    StoredInput stored = secure_input(store_, members_, submission, shared, redundancy).value();
    // Strays cannot be erased before the acknowledgement, and might leave a deferred parity no room.
    if (!stored.has_parity &&
        std::ranges::count(stored.strays, stored.matrix.bucket(), &store::BlockId::bucket) > 0) {
      if (store::lacks_room_to_run(committed, members_.workers(), settings_))
        committed.clear_parity_deferred(), claims_.check_growth(open_job, committed);
      stored = secure_input(store_, members_, submission, shared, store::Redundancy::full).value();
    }
    if (stored.has_parity) check_room_to_end(shape, members_, store_).value();
    if (stored.has_parity && submission.coding) store_proof(rpc_, members_, store_, stored.matrix, shape.n);
    if (shape.has_patch() && (upload.looks_rounded() || upload.was_recalled()))
      count_digits_of_patch(store_, submission, stored.matrix);
    return stored;
  });
  if (!secured) {
    // Another run's commit drops this upload.
    const pb::Job latest = table_.get(id).value();
    if (latest.state() != pb::UPLOADING) return latest;
    if (secured.error().code == Code::no_space) throw Failure(stall(latest, upload.number()));
  }
  const StoredInput& input = secured.value();
  const std::vector<std::string> team =
      may_be_low_rank && !input.matrix.has_computed()
          ? team_holding(input.matrix.bucket(), input.whole_parts, members_.workers())
          : std::vector<std::string>();

  const auto queue = [&](pb::Job& job) {
    // If it lost its claim or let go of the shared matrix in between, what was checked may be gone.
    if (!control::holds_room(job.claim()) || job.claim().grants() != open_job.claim().grants() ||
        (shares && job.matrix_of() != submission.matrix_of) || (shape.has_patch() && !job.has_patch()) ||
        (submission.model && job.matrix().bucket() != input.matrix.bucket()) ||
        may_have_gone_back(upload_for(job, submission.run).value())) {
      throw Failure(begun_again(id));
    }
    if (const pb::Upload latest = upload_for(job, submission.run).value(); submission.assembled) {
      if (latest.contradicted()) throw Failure(contradicted(id, upload));
      if (may_have_both_forms(latest) && look != latest.looks())
        throw Failure(error(Code::unavailable, "a sender of job {} has finished during its commit", id));
    }
    enqueue(job, submission, input);
    if (!unchecked && (job.has_affinity() || !team.empty()))
      assign(job.mutable_affinity()->mutable_team(), team);
    job.set_too_large_for_dense(too_large_for_dense);
    if (job.affinity().factored_by() == pb::LOW_RANK && !may_be_low_rank &&
        job.n() >= settings_.low_rank_from_n)
      job.mutable_affinity()->clear_factored_by();  // its options rule those factors out
    const bool parity_first = !job.rereadable() || settings_.defer_parity_s == 0 || !may_be_low_rank;
    if (job.has_provisional() && parity_first) control::put_parity_first(job);
    if (!submission.failure.empty()) fail_at_once(job, submission.failure);
  };
  pb::Job job = update_if_open(id, upload.number(), queue);
  if (job.state() == pb::UPLOADING) throw Failure(begun_again(id));
  if (job.has_provisional()) records_.announce(job);
  if (open_job.uploads_size() > 1) {
    for (const std::string& bucket : control::input_buckets(open_job)) store_.reconsider(bucket);
  }
  if (unchecked) job = check_behind_head_start(table_, store_, members_, job, submission, *unchecked);
  // An erasure can arrive at any later time. Until the acknowledgement is on record, the id can still come
  // free and be bound to these very parts.
  if (!input.strays.empty() && control::is_acknowledged(job) &&
      job.input_digest() ==
          input_digest(submission, manifest_of(input.matrix), input.matrix.patched().identity())) {
    scope_.spawn([this, job, strays = input.strays] {
      if (!records_.secure(job)) return;
      for (const store::BlockId& stray : strays) store_.erase(stray);
    });
  }
  return job;
}

pb::StoredMatrix Uploads::apply_patch(const pb::Job& open_job, const Submission& submission) {
  const pb::Job base = lender(submission.matrix_of, submission.shape);
  // Only what the open job names is kept for it.
  if (base.matrix().SerializeAsString() != open_job.matrix().SerializeAsString())
    throw Failure(begun_again(open_job.id()));
  const pb::StoredMatrix patched = patched_matrix(store_, submission, base);
  put_listing(patched, submission);
  return patched;
}

void Uploads::put_listing(const pb::StoredMatrix& patched, const Submission& submission) {
  validate(!patched.patched().patches().empty(), "a job's patch is the last of its matrix's");
  const store::BlockId block = matrix::listing_block(patched, *patched.patched().patches().rbegin());
  const Buffer bytes = listing_of(submission);
  validate(sha256(bytes.view()) == block.digest, "a patch has the listing of its commit");
  store_.put(block, bytes).value();
}

// Whatever a job that has this very input still needs of it.
pb::Job Uploads::commit_again(pb::Job job, const Submission& submission) {
  const Digest input = job.input_digest();
  if (job.awaits_owner() && !control::has_ended(job.state())) {
    job = table_.update(job.id(), control::stop_awaiting_owner).value();
    records_.secure_again(job).value();
    refuse_if_spent(job);
  }
  const bool is_due = !submission.rereadable || control::has_ended(job.state());
  if (!takes_parts(job) && !(is_due && job.has_provisional())) return job;
  if (takes_parts(job) && job.has_patch() && submission.shape.has_patch())
    put_listing(job.matrix(), submission);
  if (takes_parts(job)) job = rescue(table_, store_, members_, job, submission);
  if (Bytes sent = 0; is_due && control::awaits_acknowledgement(job)) {
    if (!control::has_ended(job.state())) claims_.check_room_to_run(job);
    const auto secured =
        capture([&] { return secure_and_acknowledge(rpc_, table_, store_, members_, records_, job, sent); });
    if (!secured && takes_parts(reopen_if_input_is_missing(table_, store_, members_, settings_, job)))
      throw Failure({Code::corrupt, secured.error().message});
    job = secured.value();
  }
  records_.secure(job).value();
  refuse_if_spent(job);
  if (job.input_digest() != input || (is_due && job.has_provisional())) throw Failure(begun_again(job.id()));
  return job;
}

void Uploads::close_if_refused(const std::string& id, const std::string& matrix_of, const Error& problem) {
  if (!matrix_of.empty() && is_refusal_of_matrix(problem))
    close_if(id, [&](const pb::Job& job) { return job.matrix_of() == matrix_of; });
}

// It expires at once, since a cancelled id could not be submitted again. An upload that has, or had, a matrix
// of its own stays.
void Uploads::close_if(const std::string& id, const std::function<bool(const pb::Job&)>& is_refused) {
  std::ignore = capture([&] {
    for (int tries = 0; tries < kTriesToClose; ++tries) {
      // The listing comes first: if the job changes after it, so does the listing, and then nothing expires.
      const std::vector<control::Upload> uploads = table_.disk_demand()->uploads;
      const auto listing = std::ranges::find(uploads, id, &control::Upload::id);
      if (listing == uploads.end() || listing->claim.earlier_size() > 0) return;
      const pb::Job job = table_.get(id).value();
      if (!is_refused(job)) return;
      if (!job.uploads().empty() && !flushed_beside(job, job.uploads().rbegin()->run()).empty()) return;
      end_shares_of_upload(table_, records_, id);
      table_.expire(*listing).value();
    }
  });
}

Result<pb::Job> Uploads::compare(const RunOfJob& of, const pb::Share& share) {
  return capture([&] {
    if (of.cut.empty()) check_share(share, of.parts);
    members_.quorum().check().value();
    const pb::Job job = spoil_look(table_.get(of.job_id).value(), of.run);
    refuse_if_spent(job);
    if (job.state() == pb::UPLOADING) return job;
    const auto agrees = capture([&] {
      return of.cut.empty() ? has_share(job, of.parts, share) : has_slabs(store_, job, of.cut, share);
    });
    if (!agrees && (agrees.error().code != Code::not_found || takes_parts(job)))
      throw Failure({Code::unavailable, agrees.error().message});
    if (!agrees || !agrees.value()) throw Failure(refuse_other_numbers(job, of.run));
    return job;
  });
}

// Fails with not_found if the cache has dropped what it takes to tell.
bool Uploads::has_share(const pb::Job& job, const MatrixParts& parts, const pb::Share& share) {
  if (share.parts().empty() && share.piece_headers().empty()) return true;
  if (parts.n != job.n() || parts.dtype != job.matrix().dtype() || job.matrix().has_computed()) return false;
  if (job.matrix().has_patched()) return false;
  // Or a load case would let its user try out single entries, even once the matrix is no longer shared.
  if (!share.piece_headers().empty() && owner_of(control::matrix_id_of(job)) != owner_of(job.id()))
    return false;
  if (job.matrix().has_coding()) return coded_matrix_has(store_, job, share);
  // The digest of a share that is the whole matrix is that of its manifest.
  const pb::Blob& manifest = job.matrix().manifest();
  if (share.piece_headers().empty() && manifest.digests_size() == 1 && manifest.digests(0) == share.digest())
    return std::ranges::equal(share.parts(), std::views::iota(Index(0), parts.count()));
  const std::vector<Digest> digests = digests_in(store_.get_blob(manifest)->view());
  validate(std::ssize(digests) == parts.count(), "a manifest names each part");
  return shares_.has({job.matrix().bucket(), parts, digests}, share);
}

// A run stands for one matrix. If that of the job has been used again for another, a later commit of that run
// may mean either, and must not pass for a repetition.
Error Uploads::refuse_other_numbers(const pb::Job& job, const std::string& run) {
  if (!job.assembled() || upload_for(job, run)->run() != run) return taken(job.id());
  const auto mark = [&](pb::Job& latest) -> Status {
    if (latest.input_digest() == job.input_digest()) latest.set_contested(true);
    return {};
  };
  records_.secure_again(job.contested() ? job : table_.update(job.id(), mark).value()).value();
  return taken(job.id());
}

}  // namespace farsolve::node
