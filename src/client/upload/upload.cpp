#include "client/upload/upload.hpp"

#include <random>
#include <ranges>
#include <thread>

#include "client/jobs.hpp"
#include "client/rows/complex_rows.hpp"
#include "client/rows/parallel.hpp"
#include "client/rows/steady_rows.hpp"
#include "client/upload/coded_upload.hpp"
#include "client/upload/job_options.hpp"
#include "client/upload/model_upload.hpp"
#include "client/upload/part_reader.hpp"
#include "client/upload/scales.hpp"
#include "client/upload/uploader.hpp"
#include "core/api/compact.hpp"
#include "core/api/parts.hpp"
#include "core/api/run.hpp"
#include "core/api/whole.hpp"
#include "core/probe.hpp"

namespace farsolve::client {
namespace {

// How often to send again what the cluster lost between a part's upload and the commit.
constexpr int kMaxRounds = 6;
// More than a job has uploads.
constexpr int kMostRunNames = 16;

constexpr Index kSmallRhs = 1 << 20;      // entries
constexpr Bytes kWorthCompacting = kMiB;  // saved, for which a small matrix goes in parts
constexpr Seconds kShortestPause{0.03};
// For senders that have stayed to close a gap, or to get on with it.
constexpr Seconds kTimeoutWithSenders{60}, kTimeToSend{3};

// Of a job that has been committed, the job itself: only the commit can tell whether the run is its own.
Json upload_of_run(const Json& job, const std::string& run) {
  if (job.at("state") != "uploading") return job;
  std::vector<std::string> named;
  for (const Json& upload : job.at("uploads")) {
    if (upload.at("run") == run) return upload;
    if (const std::string other = upload.at("run"); !other.empty() && !is_private_run(other))
      named.push_back(other);
  }
  throw Failure(
      error(Code::incomplete,
            "all rows of A are missing: job {} has none {}. Its senders and its commit must name the "
            "same run{}",
            job.at("id").get<std::string>(),
            run.empty() ? "from senders that stay, and the commit has no --run" : "of the run " + run,
            named.empty() ? "" : fmt::format("; it has rows of {}", fmt::join(named, ", "))));
}

// A repetition finds its upload by this name, and most other matrices have another. The rest find out from
// the parts that are stored, and go on to the next name.
std::string private_run_of(const Submission& submission, int tried) {
  const RowSource* const a = submission.matrix;
  std::vector<double> first_row(a && a->access() == RowSource::Access::any_order ? a->numbers_per_row() : 0);
  if (!first_row.empty()) read_together(*a, std::array{RowsTo{0, first_row}});
  RunningDigest digest;
  digest.add(fmt::format("{} {} {} {} ", tried, submission.rhs->rows(), a ? name_of(a->dtype()) : "",
                         submission.matrix_of));
  digest.add({reinterpret_cast<const char*>(first_row.data()), first_row.size() * sizeof(double)});
  if (const Patch* patch = submission.patch)
    digest.add(fmt::format("{} by {}", fmt::join(patch->indices().rows, " "),
                           fmt::join(patch->indices().cols, " ")));
  return kPrivateRunMark + to_hex(digest.finish().substr(0, 8));
}

// A matrix that is shared is taken to be real and to fit b. The service knows better.
MatrixParts describe_matrix(Failover& cluster, const Submission& submission) {
  if (submission.matrix) return parts_of(*submission.matrix);
  if (const Patch* patch = submission.patch) {
    patch->check(cluster, submission.matrix_of, submission.rhs->rows());
    return {submission.rhs->rows(), patch->dtype()};
  }
  if (!submission.matrix_of.empty()) return {submission.rhs->rows()};
  if (submission.own_shape) return *submission.own_shape;
  if (!submission.run.empty()) check_run_of(submission.id, submission.run).value();
  const Json upload = upload_of_run(status(cluster, submission.id).value(), submission.run);
  return {upload.at("n"), matrix_dtype_in(upload)};
}

// Finds what is wrong with the input before the job exists, short of reading all of A. Returns A's dtype.
Dtype check_input(Failover& cluster, const Submission& submission) {
  check_options(submission);
  const auto [n, matrix_dtype] = describe_matrix(cluster, submission);
  check_beside_matrix(submission, n);
  return matrix_dtype;
}

bool is_rereadable(const Submission& submission) {
  return !submission.matrix || submission.matrix->access() != RowSource::Access::once;
}

bool pins_matrix(const Submission& submission) {
  return !submission.keep.empty() && submission.keep != "none";
}

Json shape_of(const Submission& submission, Dtype matrix_dtype, bool has_scales) {
  // It will wait for its parity anyway, which is ready sooner if each part gets it as it arrives.
  const bool is_dense =
      submission.matrix && (submission.fp64_only || submission.method == "dense" || submission.looks_dense);
  Json shape = {{"n", submission.rhs->rows()},
                {"rhs_count", submission.rhs->cols()},
                {"dtype", name_of(common_dtype(submission.rhs->dtype(), matrix_dtype))},
                {"matrix_dtype", name_of(matrix_dtype)},
                {"rereadable", !is_dense && is_rereadable(submission)},
                {"run", submission.run}};
  shape.update(names_of(submission));
  if (is_dense) shape["dense"] = true;
  if (submission.was_admitted) shape["admitted"] = true;
  if (has_scales) shape["scales"] = true;
  if (submission.matrix) shape["matrix_rounding"] = submission.matrix->rounding();
  if (!submission.matrix_of.empty()) shape["matrix_of"] = submission.matrix_of;
  if (const Patch* patch = submission.patch) {
    shape["patch_rows"] = patch->indices().rows.size(), shape["patch_cols"] = patch->indices().cols.size();
    shape["matrix_rounding"] = patch->rounding();
  }
  return shape;
}

Json commit_document(const Submission& submission, Dtype matrix_dtype, bool has_scales,
                     const std::vector<Part>& parts) {
  Json document = shape_of(submission, matrix_dtype, has_scales);
  document.erase("dense"), document.erase("admitted");
  document["rereadable"] = is_rereadable(submission);
  document.update(options_of(submission));
  if (const Patch* patch = submission.patch)
    document["rows"] = patch->indices().rows, document["cols"] = patch->indices().cols;
  for (const Part& part : parts) document[part.kind + "_parts"].push_back(part.sha256);
  return document;
}

bool has_all(const std::vector<std::string>& matrix, const PartDigests& own) {
  return std::ranges::all_of(own, [&](const auto& part) {
    return part.first < std::ssize(matrix) && matrix[part.first] == part.second;
  });
}

// Returns what the commit says of the matrix, besides the digests in `parts`.
// If it is `coded`, its slabs take the place of its parts.
Json send_and_assemble(Uploader& uploader, const Submission& submission, std::vector<Part>& parts,
                       CodedUpload* coded) {
  Json matrix = Json::object();
  const RowSource* const a = submission.matrix;
  Bytes size = a ? a->rows() * a->numbers_per_row() * kNumberBytes : 0;
  for (const Part& part : parts) size += part.kind == "patch" ? part.size() : 0;
  const Bytes memory = upload_memory(size, submission.least_memory);
  if (coded) {
    matrix = coded->send(memory);
    const auto is_of_b = [](const Part& part) { return part.kind == "rhs"; };
    const auto first = std::ranges::find_if(parts, is_of_b);
    uploader.send({first, std::find_if_not(first, parts.end(), is_of_b)}, memory, nullptr, size);
    return matrix;
  }
  if (submission.matrix || !submission.matrix_of.empty()) {
    Fingerprint fingerprint(submission.id, uploader.cut());
    uploader.send(parts, memory, &fingerprint);
    for (const Part& part : parts) fingerprint.add(part.terms);
    if (submission.matrix) matrix["fingerprint"] = fingerprint.hex();
    return matrix;
  }
  std::vector<std::string> assembled;
  in_parallel(2, 2, [&](Index i) {
    i == 0 ? uploader.send(parts, memory) : void(assembled = uploader.await_assembly());
  });
  // While the job is open, the workers look for gaps, which this caller can then fill.
  if (!submission.own_slabs.is_null() && uploader.job().at("state") != "uploading")
    return submission.own_slabs;
  if (!submission.own_fingerprint.empty()) matrix["fingerprint"] = submission.own_fingerprint;
  if (!assembled.empty()) {
    if (!has_all(assembled, submission.own_parts)) {
      throw Failure(error(Code::conflict, "the senders of this run of job {} have sent different numbers",
                          submission.id));
    }
    matrix["matrix_parts"] = assembled, matrix["assembled"] = true;
  } else if (std::ssize(submission.own_parts) == uploader.cut().count()) {
    for (const auto& [part, digest] : submission.own_parts) matrix["matrix_parts"].push_back(digest);
  }
  return matrix;
}

// `job` is the load case's own. Once that is committed, a repetition does without a lender that is gone.
std::vector<double> inherited_scales(Failover& cluster, const Submission& submission, const Json& job) {
  if (submission.matrix_of.empty() || !job.value("scales", false)) return {};
  const auto lent =
      capture([&] { return scales_of_job(cluster, submission.matrix_of, submission.transpose); });
  if (lent || job.value("takes_parts", true)) return lent.value();
  return scales_of_job(cluster, submission.id, submission.transpose);
}

Index entries_beside_matrix(const Submission& submission) {
  Index lines = submission.rhs->cols();
  if (const Patch* patch = submission.patch)
    lines += std::ssize(patch->indices().rows) + std::ssize(patch->indices().cols);
  return lines * submission.rhs->rows();
}

Error taken_meanwhile(const std::string& id) {
  return error(Code::conflict,
               "job {} lost its input before it was acknowledged, and another submission has taken the id; "
               "choose another",
               id);
}

// A commit without an issued run means the rows of the senders that are there now, and may be ahead of them.
Error committed_earlier(const std::string& id) {
  return error(Code::conflict,
               "job {} had been committed already, and without a --run from `farsolve begin` nothing shows "
               "that it has the rows that "
               "this commit means; if it is a repetition, wait for the job, and otherwise choose another id",
               id);
}

// Fails with corrupt if the job has lost some of its input. No outage is a reason to give up.
Json await_acknowledgement(Failover& cluster, const Submission& submission, Json job,
                           const UploadObserver& observer) {
  const std::string& id = submission.id;
  const Json input = job.value("input_sha256", Json());
  for (Seconds pause = kShortestPause; !job.value("acknowledged", false);) {
    observer.on_provisional(job);
    if (job.at("state") == "cancelled") throw Failure(cancelled_early(id));
    if (has_ended(job) && submission.only_needs_result && !pins_matrix(submission)) break;
    if (job.value("takes_parts", false))
      throw Failure(error(Code::corrupt, "job {} has lost some of its input", id));
    if (has_ended(job) || job.at("state") == "paused")
      std::this_thread::sleep_for(std::exchange(pause, std::min(1.5 * pause, Seconds(0.5))));
    const auto latest = status(cluster, id, observer.poll_interval);
    if (latest || latest.error().code != Code::unavailable) job = latest.value();
    // While this client was away, the input may have been lost, and the id have come free.
    if (const Json bound = job.value("input_sha256", Json()); !bound.is_null() && bound != input)
      throw Failure(taken_meanwhile(id));
  }
  return job;
}

// What a submission remembers from one try to the next.
struct Tries {
  Json input;                // of its first commit
  Json assembled;            // the matrix that this commit named, if senders had put it together
  bool has_aborted = false;  // a chosen run's upload that held two matrices
  bool has_seen_it_uploading = false;
};

Json see_through(Failover& cluster, const Submission& submission, const Json& committed,
                 const UploadObserver& observer, Tries& tries) {
  const Json bound = committed.value("input_sha256", Json());
  if (const Json before = std::exchange(tries.input, bound); !before.is_null() && before != bound)
    throw Failure(taken_meanwhile(submission.id));
  return await_acknowledgement(cluster, submission, committed, observer);
}

// Parts were lost, the upload has expired, or the voters were rebuilt. If it is the owner of a shared matrix
// that is gone, the next round says so.
bool calls_for_sending_again(const Error& problem, const Submission& submission) {
  return problem.code == Code::corrupt || is_unknown(problem) ||
         (problem.code == Code::not_found && submission.matrix);
}

// Returns the committed job, or nothing if one request will not do. The longer way also waits for room,
// inherits scales, sends again what is lost, and tidies up after a refusal.
std::optional<Json> submit_whole(Failover& cluster, Submission submission, Dtype matrix_dtype,
                                 const UploadObserver& observer) {
  const RowSource *const a = submission.matrix, &b = *submission.rhs;
  if ((!a && submission.matrix_of.empty()) || submission.patch || submission.scales ||
      (a && (a->access() != RowSource::Access::any_order || submission.coding == Coding::coded)) ||
      b.dtype() != common_dtype(b.dtype(), matrix_dtype))
    return std::nullopt;
  const MatrixParts cut{b.rows(), matrix_dtype};
  const Part rhs{"rhs", 0, b.dtype(), &b, 0, 0, b.rows() * b.cols()};
  if (rhs.size() == 0 || rhs.size() > kMostWholeBytes ||
      rhs.size() + (a ? cut.n * cut.row_size() : 0) > kMostWholeBytes)
    return std::nullopt;

  submission.run = private_run_of(submission, 0);
  std::vector<Part> parts;
  for (Index p = 0; a && p < cut.count(); ++p)
    parts.push_back({"matrix", p, cut.dtype, a, 0, cut.first_row(p) * cut.n, cut.rows(p) * cut.n});
  parts.push_back(rhs);
  Fingerprint fingerprint(submission.id, cut);
  PartReader reader({parts, kLeastUploadMemory, [](const Part&) { return true; }, &fingerprint});
  std::string body;
  Bytes compact_size = 0;
  for (Index i = 0; i < std::ssize(parts); ++i) {
    const Body part = reader.take(i);
    compact_size += part.bytes.size();
    body += (part.expands_to > 0 ? expand(part.bytes.view(), part.expands_to).value() : part.bytes).view();
  }
  reader.finish();
  if (a) a->check_unchanged();
  b.check_unchanged();
  const Bytes size = std::ssize(body);
  if (size - compact_size > kWorthCompacting) return std::nullopt;

  Json document = commit_document(submission, matrix_dtype, false, parts);
  for (const Part& part : parts) fingerprint.add(part.terms);
  if (a) document["fingerprint"] = fingerprint.hex();
  body += encode(document);
  const std::string target =
      fmt::format("{}/submit?document_bytes={}", job_path(submission.id), std::ssize(body) - size);
  observer.on_progress(0, size);
  const auto job = cluster.call({"POST", target, body, "application/octet-stream"});
  if (!job && job.error().code != Code::unavailable && !is_refusal(job.error().code)) return std::nullopt;
  observer.on_created(job.value()), observer.on_progress(size, size);
  return job.value();
}

Result<Json> submit_once(Failover& cluster, Submission submission, const UploadObserver& observer,
                         Tries& tries) {
  const auto checked = capture([&] { return check_input(cluster, submission); });
  if (!checked) return checked.error();
  Dtype matrix_dtype = checked.value();
  if (const auto queued = submit_whole(cluster, submission, matrix_dtype, observer)) {
    const auto job = capture([&] { return see_through(cluster, submission, *queued, observer, tries); });
    if (job || !calls_for_sending_again(job.error(), submission)) return job;
  }
  const ComplexRows complex_rhs(*submission.rhs);
  Uploader uploader(cluster, submission.id, observer);
  std::optional<CodedUpload> coded;
  if (submission.matrix) coded.emplace(cluster, uploader, submission);
  std::vector<double> scales;
  std::optional<RhsAndScales> rhs_and_scales;
  std::vector<Part> parts;
  // The corrected input will come under another id. Until it expired, this upload would hold disk and quota.
  const auto drop_if_invalid = [&](const Error& problem) {
    if (problem.code == Code::invalid && submission.id_is_generated)
      std::ignore = cluster.call({"DELETE", job_path(submission.id)});
  };
  const bool is_only_sender = submission.matrix || !submission.matrix_of.empty();
  uploader.stop_at_other_numbers(is_rereadable(submission));
  for (int round = 1, names_tried = 0;;) {
    bool knows_the_loss = false, is_coded = false;
    const Status opened = capture([&] {
      if (is_only_sender) submission.run = private_run_of(submission, names_tried);
      const bool is_first = parts.empty();
      if (is_first && submission.scales) scales = read_scales(*submission.scales);
      uploader.open(shape_of(submission, matrix_dtype, !scales.empty()));
      if (is_first && scales.empty()) {
        scales = inherited_scales(cluster, submission, uploader.job());
        if (!scales.empty() && std::ssize(scales) != submission.rhs->rows()) {
          throw Failure(error(Code::invalid, "job {} has scales for {} unknowns; state all {} with --scales",
                              submission.matrix_of, scales.size(), submission.rhs->rows()));
        }
        if (!scales.empty()) uploader.open(shape_of(submission, matrix_dtype, true));
      }
      is_coded = coded && coded->settle_form();
      knows_the_loss = submission.matrix && !is_first && uploader.learn_what_is_wanted();
      // Asking waits for every worker, which takes longer than sending a small b again.
      if (submission.matrix ? !knows_the_loss : entries_beside_matrix(submission) > kSmallRhs)
        uploader.learn_what_is_stored();
    });
    if (!opened && is_unknown(opened.error()) && coded && round++ < kMaxRounds)
      continue;  // before its cut came
    if (!opened) return drop_if_invalid(opened.error()), opened.error();
    tries.has_seen_it_uploading |= uploader.job().at("state") == "uploading";
    if (parts.empty()) {
      if (!submission.matrix_of.empty()) matrix_dtype = uploader.matrix_dtype();
      const RowSource& b = matrix_dtype == pb::COMPLEX128 ? complex_rhs : *submission.rhs;
      parts = uploader.rhs_parts(scales.empty() ? b : rhs_and_scales.emplace(b, scales));
      const auto of_a = submission.matrix ? uploader.matrix_parts(coded->rows(), 0) : std::vector<Part>();
      parts.insert(submission.rhs_comes_with_rows ? parts.begin() : parts.end(), of_a.begin(), of_a.end());
      if (const Patch* patch = submission.patch) {
        if (const auto warning = observer.on_warning ? patch->find_disagreement() : std::nullopt)
          observer.on_warning(*warning);
        std::ranges::copy(patch->parts(b.rows(), matrix_dtype), std::back_inserter(parts));
      }
    }
    const auto job = capture([&] {
      Json matrix = send_and_assemble(uploader, submission, parts, is_coded ? &*coded : nullptr);
      // Another client may have sent what was lost, in a run of its own.
      if (!tries.assembled.is_null() && !matrix.contains("matrix_parts") &&
          status(cluster, submission.id)->at("takes_parts") == false)
        matrix = tries.assembled;
      Json document = commit_document(submission, matrix_dtype, !scales.empty(), parts);
      document.update(matrix);
      if (submission.matrix) submission.matrix->check_unchanged();
      if (submission.patch) submission.patch->check_unchanged();
      submission.rhs->check_unchanged();
      const Json committed = uploader.commit(document).value();
      if (matrix.contains("assembled")) tries.assembled = matrix;
      return see_through(cluster, submission, committed, observer, tries);
    });
    if (job) return job;
    const Code code = job.error().code;
    if (uploader.met_other_numbers() && ++names_tried < kMostRunNames) continue;
    // The senders that are still there send their rows again, and the others' are gone.
    if (code == Code::conflict && is_chosen_run(submission.run) && !uploader.closed() &&
        !std::exchange(tries.has_aborted, true)) {
      if (const Status aborted = capture([&] { uploader.abort(); }); !aborted) return aborted.error();
      continue;
    }
    drop_if_invalid(job.error());
    if (!calls_for_sending_again(job.error(), submission)) return job;
    if (!knows_the_loss && round++ == kMaxRounds) return Error{Code::unavailable, job.error().message};
    probe("client.sent_parts_again");
  }
}

bool has_senders_that_stay(Failover& cluster, const Submission& submission) {
  if (submission.own_shape) return false;
  const Json job = status(cluster, submission.id).value();
  const auto upload = capture([&] { return upload_of_run(job, submission.run); });
  return upload && upload->value("rereadable", false);
}

bool has_node_down(Failover& cluster) {
  const Json nodes = cluster.call({"GET", "/v1/cluster"})->at("nodes");
  return std::ranges::any_of(nodes, [](const Json& node) { return node.at("live") == false; });
}

}  // namespace

std::string unique_name() {
  std::random_device random;
  return fmt::format("{:08x}{:08x}{:08x}", random(), random(), random());
}

Result<Json> submit(Failover& cluster, const Submission& given, const UploadObserver& observer) {
  return capture([&] {
    Submission submission = given;
    const bool has_rows_at_stake = !submission.matrix && submission.matrix_of.empty() && !submission.model;
    if (submission.origin.empty()) submission.origin = unique_name();
    if (has_rows_at_stake) submission.origin.clear();  // their senders have told it
    if (submission.model) return submit_model(cluster, submission, observer);
    // A submission that has nothing at stake yet is refused promptly.
    const auto patience = has_rows_at_stake ? cluster.ride_out_outages() : nullptr;
    Tries tries;
    std::string missing;
    bool saw_fault = false;  // which may hold up a sender, since the gaps last changed
    for (Instant changed_at;; std::this_thread::sleep_for(kTimeToSend)) {
      const Instant asked_at = std::chrono::steady_clock::now();
      const auto job = submit_once(cluster, submission, observer, tries);
      if (job && has_rows_at_stake && is_chosen_run(submission.run) && !tries.has_seen_it_uploading)
        throw Failure(committed_earlier(submission.id));
      if (job || job.error().code != Code::incomplete || !has_senders_that_stay(cluster, submission))
        return job.value();
      if (std::exchange(missing, job.error().message) != job.error().message)
        changed_at = std::chrono::steady_clock::now(), saw_fault = false;
      saw_fault = saw_fault || has_node_down(cluster);
      if (asked_at - changed_at > kTimeoutWithSenders)  // the reply is old if this process was suspended
        throw Failure({saw_fault ? Code::unavailable : Code::incomplete, missing});
      observer.on_waiting("the senders of some rows have yet to send them");
    }
  });
}

}  // namespace farsolve::client
