// A job whose matrix is a model: putting the parts of its file, and what its commit does before the seal.

#include "core/api/model.hpp"

#include "core/api/run.hpp"
#include "core/runtime/log.hpp"
#include "node/ingest/model_input.hpp"
#include "node/ingest/uploads.hpp"
#include "node/saving/stored_input.hpp"

namespace farsolve::node {
namespace {

constexpr Index kRhsBlocksAtOnce = 4;
constexpr Seconds kLookAtJob{1};

// Runs `work`, which a program that hangs can prolong for minutes, unless the job ends first.
void while_job_lives(control::JobTable& table, const std::string& id, const std::function<void()>& work) {
  const auto is_over = [](const Result<pb::Job>& job) {
    return job ? job->state() == pb::CANCELLED || job->state() == pb::DELETED
               : job.error().code == Code::not_found;
  };
  const auto watch = [&] {
    do sleep_for(kLookAtJob);
    while (!is_over(table.peek(id)) || !is_over(table.get(id)));
    throw Failure(error(Code::conflict, "job {} was cancelled or deleted while its model was run", id));
  };
  race({work, watch}).value();
}

// Returns the digests of b's blocks, or none after a fault.
std::vector<Digest> store_own_rhs(ModelInput& input, store::Store& store, const std::string& bucket) {
  const pb::ModelTrial& trial = input.trial();
  const Bytes row_size = trial.rhs_count() * entry_bytes(trial.dtype()), size = trial.n() * row_size;
  std::vector<Digest> digests;
  for (Bytes at = 0; at < size; at = std::ssize(digests) * store::kBlobBlockSize) {
    const Bytes end = std::min(size, at + kRhsBlocksAtOnce * store::kBlobBlockSize);
    const Buffer rows = input.compute_rhs(at / row_size, ceil_div(end, row_size));
    if (trial.has_fault()) return {};
    const pb::Blob blob =
        store
            .put_blob(bucket, rows.slice(at % row_size, end - at), nullptr, store::Precedence::usual,
                      store::Redundancy::full, std::ssize(digests))
            .value();
    digests.insert(digests.end(), blob.digests().begin(), blob.digests().end());
  }
  return digests;
}

}  // namespace

std::vector<Index> Uploads::missing_model_parts(const pb::Job& job) {
  const pb::Blob& file = job.matrix().computed().file();
  if (!takes_parts(job) || file.digests().empty()) return {};
  const std::vector<store::Holding> holdings = store_.glimpse(file.bucket()).holdings;
  std::vector<Index> missing;
  for (int i = 0; i < file.digests_size(); ++i) {
    if (std::ranges::count(holdings, store::BlockId{file.bucket(), i, file.digests(i)},
                           &store::Holding::id) == 0)
      missing.push_back(i);
  }
  return missing;
}

Status Uploads::put_model_part(const std::string& id, Index index, const Digest& digest,
                               const Buffer& bytes) {
  return capture([&] {
    members_.quorum().check().value();
    const pb::Job job = claims_.obtain(table_.get(id).value());
    if (!takes_parts(job)) throw Failure(error(Code::conflict, "job {} takes no more parts", id));
    const pb::Blob& file = job.matrix().computed().file();
    const bool is_named = index >= 0 && index < file.digests_size() && file.digests(int(index)) == digest;
    if (!is_named && job.state() != pb::UPLOADING) throw Failure(taken(id));
    if (!is_named)
      throw Failure(error(
          Code::corrupt, "this is not part {} of the model that job {} names now; open it again", index, id));
    if (const Bytes size = blob_block_sizes(file.size()).at(index); bytes.size() != size)
      throw Failure(error(Code::invalid, "part {} of the model must have {} bytes", index, size));
    if (digests_.digest_of(bytes) != digest)
      throw Failure(
          error(Code::corrupt, "part {} of the model does not have the digest given; send it again", index));
    touch_now_and_then(id);
    const auto receipt = store_.put({file.bucket(), index, digest}, bytes);
    if (!receipt && receipt.error().code == Code::no_space) throw Failure(claims_.stall(job));
    if (!receipt) throw Failure({Code::unavailable, receipt.error().message});
    claims_.resume(job);
  });
}

// A trial that fails may only lack the file, which the client must then be told to send.
ModelInput Uploads::try_model(const Submission& submission) {
  const pb::ComputedMatrix model = matrix_of_model(submission.job_id, *submission.model).computed();
  std::optional<ModelInput> input;
  const Status tried = capture([&] {
    while_job_lives(table_, submission.job_id,
                    [&] { input.emplace(rpc_, members_, settings_, model, submission.computes_rhs); });
  });
  if (!tried && tried.error().code == Code::unavailable) secure_model(store_, members_, submission).value();
  tried.value();
  return std::move(*input);
}

// Returns the job that holds the id now.
pb::Job Uploads::seal_model(const pb::Job& found, Submission submission) {
  const auto open_as = [&](const Shape& shape) {
    return claims_.obtain(open(found.id(), shape, {}, submission.user, submission.label.value(),
                               {.run = submission.run,
                                .model = submission.model,
                                .group = submission.group.value(),
                                .origin = submission.origin}));
  };
  // The upload that holds b keeps its own shape, since only now is the matrix's known.
  const pb::Upload upload = upload_for(found, submission.run).value();
  submission.shape.matrix_dtype = submission.computes_rhs ? pb::FLOAT64 : upload.dtype();
  const bool is_open = found.matrix_of().empty() && control::holds_room(found.claim()) &&
                       found.matrix().bucket() == matrix_of_model(found.id(), *submission.model).bucket();
  pb::Job job = is_open ? found : open_as(submission.shape);
  if (job.state() != pb::UPLOADING) return job;

  const Instant began = now();
  ModelInput input = try_model(submission);
  const Instant tried = now();
  const pb::ModelTrial& trial = input.trial();
  submission.model = input.model();
  const auto rhs_bucket = [&] {
    return bucket_name("rhs", job.id(), upload_for(job, submission.run)->number());
  };
  if (!trial.has_fault() && !submission.computes_rhs) {
    if (trial.n() != submission.shape.n) {
      throw Failure(error(Code::invalid, "b has the wrong length: it has {} rows, and the model has n = {}",
                          submission.shape.n, trial.n()));
    }
    submission.shape.matrix_dtype = trial.dtype();
  } else if (!trial.has_fault()) {
    if (trial.rhs_count() == 0)
      throw Failure(error(Code::invalid,
                          "the model computes no b, since it has no farsolve_model_rhs; give b, with n = {}",
                          trial.n()));
    // An upload of its own, or another client of this id would give it back the shape that says nothing.
    const Digest meant = input_digest(submission, manifest_of(matrix_of_model(job.id(), *submission.model)));
    submission.run = kPrivateRunMark + to_hex(meant.substr(0, 8));
    job = open_as(submission.shape = {trial.n(), trial.rhs_count(), trial.dtype()});
    if (job.state() != pb::UPLOADING) return job;
    submission.rhs_is_vector = trial.rhs_count() == 1;
    while_job_lives(table_, job.id(),
                    [&] { submission.rhs_parts = store_own_rhs(input, store_, rhs_bucket()); });
  }
  if (trial.has_fault()) submission.failure = trial.fault().reason();
  if (!trial.has_fault()) greeter_.announce(submission.shape.matrix_size());
  const Instant had_rhs = now();
  job = seal(job, submission);
  JobLog{job.id()}.info(
      "Trying the model took {:.2f} s, computing and storing b {:.2f} s, and sealing {:.2f} s",
      (tried - began).count(), (had_rhs - tried).count(), (now() - had_rhs).count());
  return job;
}

// Its client cannot send that b again.
void Uploads::restore_own_rhs(const pb::Job& job, const Submission& submission) {
  ModelInput input = try_model(submission);
  if (!input.trial().has_fault() && input.trial().n() == job.n() &&
      input.trial().rhs_count() == job.rhs_count())
    store_own_rhs(input, store_, job.rhs().bucket());
}

}  // namespace farsolve::node
