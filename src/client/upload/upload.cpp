#include "client/upload/upload.hpp"

#include <ranges>
#include <thread>

#include "client/jobs.hpp"
#include "client/rows/complex_rows.hpp"
#include "client/rows/parallel.hpp"
#include "client/upload/scales.hpp"
#include "client/upload/uploader.hpp"
#include "core/api/accuracy.hpp"
#include "core/api/label.hpp"
#include "core/api/method.hpp"
#include "core/api/parts.hpp"
#include "core/probe.hpp"

namespace farsolve::client {
namespace {

// How often to send again what the cluster lost between a part's upload and the commit.
constexpr int kMaxRounds = 6;
// Learning what is stored takes a call to every worker. Smaller shares ask only if they were begun before.
constexpr Index kMostSharesThatAsk = 32;

constexpr Index kSmallRhs = 1 << 20;  // entries
constexpr Seconds kShortestPause{0.03}, kSendersPoll{2}, kLongestRest{20};

// A matrix that is shared is taken to be real and to fit b. The service knows better.
MatrixParts describe_matrix(Failover& cluster, const Submission& submission) {
  if (const RowSource* a = submission.matrix) {
    if (a->is_vector())
      throw Failure(error(Code::invalid, "A must be square, and it is a vector of {}", a->rows()));
    if (a->rows() == a->cols()) return {a->rows(), a->dtype()};
    throw Failure(error(Code::invalid, "A must be square, and it is {} x {}", a->rows(), a->cols()));
  }
  if (!submission.matrix_of.empty()) return {submission.rhs->rows()};
  const Json upload = status(cluster, submission.id).value();
  return submission.own_shape.value_or(MatrixParts{upload.at("n"), matrix_dtype_in(upload)});
}

// Finds what is wrong with the input before the job exists, short of reading all of A. Returns A's dtype.
Dtype check_input(Failover& cluster, const Submission& submission) {
  check_label(submission.label).value();
  parse_method(submission.method, submission.fp64_only).value();
  check_entry_error(submission.entry_error.value_or(0)).value();
  const RowSource& b = *submission.rhs;
  const auto [n, matrix_dtype] = describe_matrix(cluster, submission);
  if (b.rows() != n) {
    throw Failure(error(Code::invalid, "b has the wrong length: it has {} rows, and A has {}", b.rows(), n));
  }
  if (const Index count = submission.scales ? std::ssize(read_scales(*submission.scales)) : n; count != n)
    throw Failure(error(Code::invalid, "there are {} scales, and A has {} unknowns", count, n));
  scan_rows(b, {0, n}, [&](Index first_row, std::span<const double> rows) {
    check_finite("b", b.cols(), first_row * b.cols(), rows, b.dtype()).value();
  });
  return matrix_dtype;
}

Json shape_of(const Submission& submission, Dtype matrix_dtype, bool has_scales) {
  // It will wait for its parity anyway, which is ready sooner if each part gets it as it arrives.
  const bool is_dense =
      submission.matrix && (submission.fp64_only || submission.method == "dense" || submission.looks_dense);
  Json shape = {{"n", submission.rhs->rows()},
                {"rhs_count", submission.rhs->cols()},
                {"dtype", name_of(common_dtype(submission.rhs->dtype(), matrix_dtype))},
                {"matrix_dtype", name_of(matrix_dtype)},
                {"rereadable", !is_dense && (submission.keep.empty() || submission.keep == "none")},
                {"user", submission.user},
                {"label", submission.label}};
  if (is_dense) shape["dense"] = true;
  if (has_scales) shape["scales"] = true;
  if (submission.matrix) shape["matrix_float32"] = submission.matrix->is_float32();
  if (!submission.matrix_of.empty()) shape["matrix_of"] = submission.matrix_of;
  return shape;
}

Json commit_document(const Submission& submission, Dtype matrix_dtype, bool has_scales,
                     const std::vector<Part>& parts) {
  Json document = shape_of(submission, matrix_dtype, has_scales);
  document.erase("dense");
  document["rereadable"] = true;
  document["rhs_is_vector"] = submission.rhs->is_vector();
  if (!submission.keep.empty()) document["keep"] = submission.keep;
  document["rhs_float32"] = submission.rhs->is_float32();
  if (submission.entry_error) document["entry_error"] = *submission.entry_error;
  document["method"] = submission.method;
  document["precision"] = submission.fp64_only ? "fp64" : "auto";
  document["panel_width"] = submission.panel_width;
  document["transpose"] = submission.transpose;
  document["conjugate"] = submission.conjugate;
  for (const Part& part : parts) document[part.kind + "_parts"].push_back(part.sha256);
  return document;
}

PartDigests digests_of(const std::vector<Part>& parts) {
  PartDigests digests;
  for (const Part& part : parts) {
    if (!part.sha256.empty()) digests[part.index] = part.sha256;
  }
  return digests;
}

bool has_all(const std::vector<std::string>& matrix, const PartDigests& own) {
  return std::ranges::all_of(own, [&](const auto& part) {
    return part.first < std::ssize(matrix) && matrix[part.first] == part.second;
  });
}

// Returns the matrix that the commit is to name, unless it is among `parts` or shared. If the job has been
// committed, the caller may never have seen it. The service then asks what the senders have declared.
Assembly send_and_assemble(Uploader& uploader, const Submission& submission, std::vector<Part>& parts) {
  Assembly assembly;
  if (submission.owns_all_parts)
    std::ranges::copy(std::views::values(submission.own_parts), back_inserter(assembly.digests));
  if (submission.matrix || !submission.matrix_of.empty() || submission.owns_all_parts)
    return uploader.send(parts, submission.memory), assembly;
  in_parallel(2, 2, [&](Index i) {
    i == 0 ? uploader.send(parts, submission.memory) : void(assembly = uploader.await_assembly());
  });
  Assembly& seen = *submission.seen;
  if (assembly.digests.empty()) assembly = seen;
  const bool has_changed = !seen.digests.empty() && seen.digests != assembly.digests;
  if (has_changed || (!assembly.digests.empty() && !has_all(assembly.digests, submission.own_parts))) {
    throw Failure(error(Code::conflict, "the id {} is taken by an upload of other numbers; choose another",
                        submission.id));
  }
  return seen = assembly;
}

// Only the caller can send them again.
void refuse_if_own_parts_are_lost(Uploader& uploader, const Submission& submission) {
  uploader.resume();
  uploader.learn_what_is_stored();
  const MatrixParts cut = uploader.cut();
  std::vector<Index> lost, rows;
  for (const auto& [index, digest] : submission.own_parts) {
    if (uploader.closed() ||
        uploader.holds({.kind = "matrix", .index = index, .dtype = cut.dtype, .sha256 = digest}))
      continue;
    lost.push_back(index);
    for (Index row = cut.first_row(index); row < cut.first_row(index + 1); ++row) rows.push_back(row);
  }
  if (lost.empty()) return;
  throw Failure(error(Code::incomplete,
                      "parts {} of A are missing rows {} (counting from 0); upload them and commit again",
                      as_ranges(lost), as_ranges(rows)));
}

// `job` is the load case's own. Once that is committed, a repetition does not need the lender.
std::vector<double> inherited_scales(Failover& cluster, const Submission& submission, const Json& job) {
  if (submission.matrix_of.empty() || !job.value("scales", false)) return {};
  const bool has_its_own = !job.value("takes_parts", true);
  const auto own = capture([&] {
    return scales_of_job(cluster, has_its_own ? submission.id : submission.matrix_of, submission.transpose);
  });
  return own || !has_its_own ? own.value()
                             : scales_of_job(cluster, submission.matrix_of, submission.transpose);
}

bool is_unknown(const Error& problem) {
  return problem.code == Code::not_found && problem.message.starts_with("There is no job");
}

Error cancelled_early(const std::string& id) {
  return error(Code::failed, "job {} was cancelled before it was acknowledged", id);
}

Error taken_meanwhile(const std::string& id) {
  return error(Code::conflict,
               "job {} lost its input before it was acknowledged, and another submission has taken the id; "
               "choose another",
               id);
}

// Fails with corrupt if the job has lost some of its input. No outage is a reason to give up.
Json await_acknowledgement(Failover& cluster, const Submission& submission, Json job,
                           const UploadObserver& observer) {
  const std::string& id = submission.id;
  // An earlier release acknowledges at the commit, and says nothing of it.
  if (!job.contains("acknowledged")) return job;
  const Json input = job.value("input_sha256", Json());
  for (Seconds pause = kShortestPause; !job.value("acknowledged", false);) {
    observer.on_provisional(job);
    if (job.at("state") == "cancelled") throw Failure(cancelled_early(id));
    const bool takes_parts = job.value("takes_parts", false);
    if (takes_parts && has_ended(job) && submission.only_needs_result) break;
    if (takes_parts) throw Failure(error(Code::corrupt, "job {} has lost some of its input", id));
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

void send_missing(Failover& cluster, const std::string& id, const Json& shape, std::vector<Part> parts) {
  const UploadObserver nobody;
  Uploader uploader(cluster, id, nobody);
  uploader.open(shape);
  uploader.learn_what_is_declared();
  std::erase_if(parts,
                [&](const Part& part) { return uploader.closed() || uploader.holds_declared(part.index); });
  if (parts.empty()) return;
  uploader.send(parts, kUploadMemory);
  parts.front().source->check_unchanged();
  uploader.declare(digests_of(parts));
}

// A submission that names its own parts can take an id from under the senders of other rows.
void check_parts(const std::string& id, const Json& acknowledged, const PartDigests& sent) {
  if (acknowledged.contains("matrix_parts") && !has_all(acknowledged.at("matrix_parts"), sent))
    throw Failure(error(Code::conflict, "job {} was acknowledged with other rows than these", id));
}

Json row_ranges(const std::vector<Part>& parts) {
  Json ranges = Json::array();
  for (const Part& part : parts) {
    const Index first = part.first / part.source->cols(), end = first + part.count / part.source->cols();
    if (ranges.empty() || ranges.back()[1] != first) ranges.push_back({first, end});
    ranges.back()[1] = end;
  }
  return ranges;
}

// For a sender that begins again. The entries of b that it has written are those of its first share.
RowUpload with_same_share(const RowUpload& upload, const Uploader& first) {
  RowUpload again = upload;
  if (!upload.by_homes) return again;
  again.wanted = [&](Index part, const Endpoint& home) {
    if (home.name == first.home_of(part).name) return upload.wanted(part, home);
    throw Failure(error(Code::conflict,
                        "the upload of job {} has begun again, and workers have come or gone since this "
                        "share was chosen by home; upload all under another id, with --share I/N",
                        upload.id));
  };
  return again;
}

// Returns false if the id has come free and is an upload again, which knows nothing of this sender's rows.
bool stay(Failover& cluster, const std::string& id, const Json& sender, const std::function<void()>& confirm,
          const std::function<void()>& send_again) {
  const std::string body = encode(sender);
  Instant rested_at;
  for (double requested_at_s = 0;; std::this_thread::sleep_for(kSendersPoll)) {
    const auto job = cluster.call({"POST", job_path(id) + "/senders", body});
    if (!job && job.error().code == Code::unavailable) continue;
    if (job->at("created_at_s") != sender.at("created_at_s")) {
      if (job->at("state") == "uploading") return false;
      throw Failure(taken_meanwhile(id));
    }
    if (job->at("acknowledged") == true) {
      const Status confirmed = capture(confirm);
      if (!confirmed && confirmed.error().code == Code::unavailable) continue;
      return confirmed.value(), true;
    }
    if (job->at("state") == "cancelled") throw Failure(cancelled_early(id));
    const Instant began = std::chrono::steady_clock::now();
    if (job->at("parts_requested_at_s") == requested_at_s || began < rested_at) continue;
    probe("client.sent_parts_again");
    const Status resent = capture(send_again);
    // Each round asks every worker, and a commit that waits for slower senders keeps calling for more.
    const Instant ended = std::chrono::steady_clock::now();
    rested_at = ended + std::min<Seconds>(3 * (ended - began), kLongestRest);
    if (resent) requested_at_s = job->at("parts_requested_at_s");
    if (!resent && resent.error().code != Code::unavailable) resent.value();
  }
}

}  // namespace

Result<Json> submit(Failover& cluster, const Submission& submission, const UploadObserver& observer) {
  const auto checked = capture([&] { return check_input(cluster, submission); });
  if (!checked) return checked.error();
  Dtype matrix_dtype = checked.value();
  const ComplexRows complex_rhs(*submission.rhs);
  Uploader uploader(cluster, submission.id, observer);
  std::vector<double> scales;
  std::optional<RhsAndScales> rhs_and_scales;
  std::vector<Part> parts;
  Json input;  // of the first commit
  // The corrected input will come under another id. Until it expired, this upload would hold disk and quota.
  const auto drop_if_invalid = [&](const Error& problem) {
    if (problem.code == Code::invalid && submission.id_is_generated)
      std::ignore = cluster.call({"DELETE", job_path(submission.id)});
  };
  for (int round = 1;; ++round) {
    const Status opened = capture([&] {
      if (round == 1 && submission.scales) scales = read_scales(*submission.scales);
      uploader.open(shape_of(submission, matrix_dtype, !scales.empty()),
                    round == 1 ? submission.first_pass : nullptr);
      if (round == 1 && scales.empty()) {
        scales = inherited_scales(cluster, submission, uploader.job());
        if (!scales.empty()) uploader.open(shape_of(submission, matrix_dtype, true));
      }
      // Asking waits for every worker, which takes longer than sending a small b again.
      if (submission.matrix || submission.rhs->rows() * submission.rhs->cols() > kSmallRhs)
        uploader.learn_what_is_stored();
    });
    if (!opened) return drop_if_invalid(opened.error()), opened.error();
    if (parts.empty()) {
      if (!submission.matrix_of.empty()) matrix_dtype = uploader.matrix_dtype();
      const RowSource& b = matrix_dtype == pb::COMPLEX128 ? complex_rhs : *submission.rhs;
      parts = uploader.rhs_parts(scales.empty() ? b : rhs_and_scales.emplace(b, scales));
      if (submission.matrix)
        std::ranges::copy(uploader.matrix_parts(*submission.matrix, 0), back_inserter(parts));
    }
    const auto job = capture([&] {
      const Assembly assembly = send_and_assemble(uploader, submission, parts);
      Json document = commit_document(submission, matrix_dtype, !scales.empty(), parts);
      if (!assembly.digests.empty())
        document["matrix_parts"] = assembly.digests, document["assembly"] = assembly.number;
      if (submission.matrix) submission.matrix->check_unchanged();
      submission.rhs->check_unchanged();
      const auto committed = uploader.commit(document);
      if (!committed && committed.error().code == Code::corrupt && submission.owns_all_parts)
        refuse_if_own_parts_are_lost(uploader, submission);
      const Json queued = committed.value();
      const Json bound = queued.value("input_sha256", Json());
      if (const Json before = std::exchange(input, bound); !before.is_null() && before != bound)
        throw Failure(taken_meanwhile(submission.id));
      if (submission.transpose && !queued.contains("transpose"))
        throw Failure(error(Code::invalid, "this cluster cannot solve transposed systems; upgrade it"));
      const Json acknowledged = await_acknowledgement(cluster, submission, queued, observer);
      if (assembly.digests.empty() && !submission.own_parts.empty()) {
        const auto reply = cluster.call({"GET", job_path(submission.id) + "/acknowledgement?parts=1"});
        check_parts(submission.id, reply.value(), submission.own_parts);
      }
      return acknowledged;
    });
    if (!job) drop_if_invalid(job.error());
    // Or the voters were rebuilt. If it is the owner of a shared matrix that is gone, the next round says so.
    const bool expired = !job && job.error().code == Code::not_found &&
                         (submission.matrix || (!submission.matrix_of.empty() && is_unknown(job.error())));
    if (job || (job.error().code != Code::corrupt && !expired)) return job;
    if (round == kMaxRounds) return Error{Code::unavailable, job.error().message};
    probe("client.sent_parts_again");
  }
}

Result<UploadCounts> upload_rows(Failover& cluster, const RowUpload& upload, const UploadObserver& observer) {
  const MatrixParts cut{upload.rows->cols(), upload.rows->dtype()};
  const Index end_row = upload.first_row + upload.rows->rows();
  if (end_row > cut.n) return error(Code::invalid, "the rows end at {}, past n = {}", end_row, cut.n);
  bool opened = false;
  const auto counts = capture([&] {
    Uploader uploader(cluster, upload.id, observer);
    const Json shape = {{"n", cut.n},
                        {"dtype", name_of(cut.dtype)},
                        {"matrix_float32", upload.rows->is_float32()},
                        {"user", upload.user},
                        {"rereadable", bool(upload.stay)},
                        {"stays", bool(upload.stay)}};
    Json first_shape = shape;
    if (upload.by_homes) first_shape["by_homes"] = true;
    uploader.open(first_shape, upload.first_pass);
    opened = true;
    std::vector<Part> parts = uploader.matrix_parts(*upload.rows, upload.first_row);
    std::erase_if(parts,
                  [&](const Part& part) { return !upload.wanted(part.index, uploader.home_of(part.index)); });
    const bool always_asks = kMostSharesThatAsk * std::ssize(parts) >= cut.count();
    const auto first_whole = std::ranges::find_if(parts, [](const Part& part) { return !part.is_piece; });
    if (upload.only_missing)
      uploader.learn_what_is_declared();
    else if (always_asks || first_whole != parts.end())
      uploader.learn_what_is_stored(always_asks ? std::nullopt : std::optional(first_whole->index));
    std::vector<Part> all = parts;
    if (upload.only_missing)
      std::erase_if(parts, [&](const Part& part) { return uploader.holds_declared(part.index); });
    uploader.send(parts, kUploadMemory);
    upload.rows->check_unchanged();
    uploader.declare(digests_of(parts));
    if (uploader.closed()) throw Failure(takes_no_more(upload.id));
    if (upload.stay) {
      Failover& workers = upload.stay();
      const Json sender = {{"created_at_s", uploader.job().at("created_at_s")}, {"rows", row_ranges(all)}};
      const auto confirm = [&] { uploader.confirm(workers, digests_of(parts)); };
      if (!stay(workers, upload.id, sender, confirm, [&] { send_missing(workers, upload.id, shape, all); }))
        return upload_rows(workers, with_same_share(upload, uploader), observer).value();
    }
    return UploadCounts{std::ssize(parts), uploader.sent()};
  });
  // It has expired, or the voters were rebuilt. A job that was deleted says so.
  if (opened && !counts && is_unknown(counts.error()))
    return error(Code::unavailable, "the upload of job {} is lost; upload its rows again", upload.id);
  return counts;
}

}  // namespace farsolve::client
