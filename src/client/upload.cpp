#include "client/upload.hpp"

#include <atomic>
#include <map>
#include <set>
#include <thread>

#include "client/complex_rows.hpp"
#include "client/files.hpp"
#include "client/jobs.hpp"
#include "client/parallel.hpp"
#include "core/digest.hpp"
#include "core/label.hpp"
#include "core/method.hpp"
#include "core/parts.hpp"
#include "core/probe.hpp"

namespace farsolve::client {
namespace {

// How often to send again what the cluster lost between a part's upload and the commit.
constexpr int kMaxRounds = 6;
// Learning what is stored takes a call to every worker. Smaller shares ask only if they were begun before.
constexpr Index kMostSharesThatAsk = 32;

// Consecutive entries of A or b.
struct Part {
  std::string kind;  // matrix or rhs, as in the API's paths
  Index index;
  const RowSource* source;
  Index first_row;  // of the whole array, at which `source` begins
  Index first;      // entry of the whole array
  Index count;
  Endpoint home = {};
  std::string sha256 = {};  // once it has been read

  Bytes size() const { return count * entry_bytes(source->dtype()); }
};

// Throws unless every entry is finite.
std::string_view read_part(const Part& part, std::vector<double>& scratch) {
  const Index cols = part.source->cols(), width = numbers_per_entry(part.source->dtype());
  const Index skipped = part.first % cols;  // a part of b may begin and end inside a row
  scratch.resize(ceil_div(skipped + part.count, cols) * cols * width);
  part.source->read(part.first / cols - part.first_row, scratch);
  const auto numbers = std::span(scratch).subspan(skipped * width, part.count * width);
  check_finite(part.kind == "rhs" ? "b" : "A", cols, part.first, numbers, part.source->dtype()).value();
  return bytes_of(numbers);
}

Dtype matrix_dtype_in(const Json& document) {
  return parse_dtype(document.value("matrix_dtype", name_of(pb::FLOAT64))).value();
}

bool is_plan_for(const Json& plan, const Json& shape) {
  const Json& part_bytes = plan.at("rhs_part_bytes");
  return plan.at("n") == shape.at("n") && !plan.at("homes").empty() && part_bytes.is_number_integer() &&
         part_bytes >= kPageSize && part_bytes <= kMaxPartBytes;
}

// One job's upload. Its calls throw Failure.
class Uploader {
 public:
  Uploader(Failover& cluster, const std::string& id, const UploadObserver& observer)
      : cluster_(cluster), path_(job_path(id)), observer_(observer) {}

  // Creates the job if need be.
  void open(const Json& shape) {
    plan_ = call_with_room({"PUT", path_, encode(shape)}).value();
    if (!is_plan_for(plan_, shape)) throw Failure(unexpected_reply());
    observer_.on_created(plan_.at("job"));
    rhs_count_ = shape.value("rhs_count", Index(1));
    closed_ = !plan_.value("takes_parts", plan_.at("job").at("state") == "uploading");
  }

  void learn_what_is_stored(const Part* if_begun = nullptr) {
    stored_.clear();
    if (closed_ || !plan_.at("resumed")) return;
    const std::string query = if_begun ? fmt::format("?if_begun={}", if_begun->index) : "";
    const Json stored =
        cluster_.call({"GET", path_ + "/parts" + query}, if_begun ? if_begun->home : Endpoint{}).value();
    for (const std::string kind : {"matrix", "rhs"}) {
      for (const Json& part : stored.at(kind)) stored_[{kind, part.at("part")}].insert(part.at("sha256"));
    }
  }

  Index n() const { return plan_.at("n"); }
  Dtype matrix_dtype() const { return matrix_dtype_in(plan_); }
  bool closed() const { return closed_; }
  Index sent() const { return sent_; }
  bool holds_some(const Part& part) const { return stored_.contains({part.kind, part.index}); }

  std::vector<Part> matrix_parts(const RowSource& rows, Index first_row) const {
    const MatrixParts cut{n(), rows.dtype()};
    const Json& homes = plan_.at("homes");
    std::vector<Part> parts;
    for (Index p = first_row / cut.rows_per_part(); cut.first_row(p) < first_row + rows.rows(); ++p) {
      const Json& home = plan_.at("endpoints").at(homes.at(p % homes.size()).get<std::size_t>());
      parts.push_back({"matrix", p, &rows, first_row, cut.first_row(p) * n(), cut.rows(p) * n(),
                       Endpoint{home.at("name"), home.at("site"), home.at("address")}});
    }
    return parts;
  }

  std::vector<Part> rhs_parts(const RowSource& rhs) const {
    const Index each = plan_.at("rhs_part_bytes").get<Bytes>() / entry_bytes(rhs.dtype());
    const Index all = rhs.rows() * rhs.cols();
    std::vector<Part> parts;
    for (Index p = 0; p * each < all; ++p)
      parts.push_back({"rhs", p, &rhs, 0, p * each, std::min(each, all - p * each)});
    return parts;
  }

  // Fills in every part's digest, and sends those that are needed.
  void send(std::vector<Part>& parts) {
    Bytes total = 0, done = 0, largest = 1;
    for (const Part& part : parts) total += part.size(), largest = std::max(largest, part.size());
    in_parallel(std::ssize(parts), threads_within_memory(largest), [&](Index i) {
      send_one(parts[i]);
      const std::lock_guard lock(observer_mutex_);
      observer_.on_progress(done += parts[i].size(), total);
    });
  }

  Result<Json> commit(const Json& submission) {
    return call_with_room({"POST", path_ + "/commit", encode(submission)});
  }

 private:
  bool needed(const Part& part) const {
    const auto digests = stored_.find({part.kind, part.index});
    return !closed_ && (digests == stored_.end() || !digests->second.contains(part.sha256));
  }

  void send_one(Part& part) {
    if (!part.sha256.empty() && !needed(part)) return;
    thread_local std::vector<double> scratch;
    const std::string_view bytes = read_part(part, scratch);
    part.sha256 = to_hex(sha256(bytes));
    if (!needed(part)) return;

    const auto detail = part.kind == "rhs" ? fmt::format("rhs_count={}", rhs_count_)
                                           : fmt::format("home_site={}", escape(part.home.site));
    const auto target = fmt::format("{}/{}/{}?n={}&dtype={}&{}&sha256={}", path_, part.kind, part.index, n(),
                                    name_of(part.source->dtype()), detail, part.sha256);
    const auto reply = call_with_room({"PUT", target, bytes, "application/octet-stream"}, part.home);
    if (!reply && reply.error().code == Code::conflict) {
      closed_ = true;  // somebody else has committed; our commit will tell whether with the same data
      return;
    }
    reply.value();
    ++sent_;
  }

  // Waits for as long as the disks are short.
  Result<Json> call_with_room(const Request& request, const Endpoint& preferred = {}) {
    for (;; std::this_thread::sleep_for(Seconds(2))) {
      auto reply = cluster_.call(request, preferred);
      if (reply || reply.error().code != Code::no_space) return reply;
      const std::lock_guard lock(observer_mutex_);
      observer_.on_waiting(reply.error().message);
    }
  }

  Failover& cluster_;
  const std::string path_;
  const UploadObserver& observer_;
  std::mutex observer_mutex_;
  Json plan_;
  Index rhs_count_ = 1;
  std::map<std::pair<std::string, Index>, std::set<std::string>> stored_;
  std::atomic<bool> closed_ = false;  // the job takes no more parts
  std::atomic<Index> sent_ = 0;
};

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
  return {upload.at("n"), matrix_dtype_in(upload)};
}

// Finds what is wrong with the input before the job exists, short of reading all of A. Returns A's dtype.
Dtype check_input(Failover& cluster, const Submission& submission) {
  check_label(submission.label).value();
  parse_method(submission.method, submission.fp64_only).value();
  const RowSource& b = *submission.rhs;
  const auto [n, matrix_dtype] = describe_matrix(cluster, submission);
  if (b.rows() != n) {
    throw Failure(error(Code::invalid, "b has the wrong length: it has {} rows, and A has {}", b.rows(), n));
  }
  scan_rows(b, {0, n}, [&](Index first_row, std::span<const double> rows) {
    check_finite("b", b.cols(), first_row * b.cols(), rows, b.dtype()).value();
  });
  return matrix_dtype;
}

Json shape_of(const Submission& submission, Dtype matrix_dtype) {
  Json shape = {{"n", submission.rhs->rows()},
                {"rhs_count", submission.rhs->cols()},
                {"dtype", name_of(common_dtype(submission.rhs->dtype(), matrix_dtype))},
                {"matrix_dtype", name_of(matrix_dtype)},
                {"user", submission.user},
                {"label", submission.label}};
  if (!submission.matrix_of.empty()) shape["matrix_of"] = submission.matrix_of;
  return shape;
}

Json commit_document(const Submission& submission, Dtype matrix_dtype, const std::vector<Part>& parts) {
  Json document = shape_of(submission, matrix_dtype);
  document["rhs_is_vector"] = submission.rhs->is_vector();
  document["method"] = submission.method;
  document["precision"] = submission.fp64_only ? "fp64" : "auto";
  document["panel_width"] = submission.panel_width;
  document["transpose"] = submission.transpose;
  document["conjugate"] = submission.conjugate;
  for (const Part& part : parts) document[part.kind + "_parts"].push_back(part.sha256);
  return document;
}

}  // namespace

Result<Json> submit(Failover& cluster, const Submission& submission, const UploadObserver& observer) {
  const auto checked = capture([&] { return check_input(cluster, submission); });
  if (!checked) return checked.error();
  Dtype matrix_dtype = checked.value();
  const ComplexRows complex_rhs(*submission.rhs);
  Uploader uploader(cluster, submission.id, observer);
  std::vector<Part> parts;
  for (int round = 1;; ++round) {
    const Status opened = capture([&] {
      uploader.open(shape_of(submission, matrix_dtype));
      uploader.learn_what_is_stored();
    });
    if (!opened) return opened.error();
    if (parts.empty()) {
      if (!submission.matrix_of.empty()) matrix_dtype = uploader.matrix_dtype();
      parts = uploader.rhs_parts(matrix_dtype == pb::COMPLEX128 ? complex_rhs : *submission.rhs);
      if (submission.matrix)
        std::ranges::copy(uploader.matrix_parts(*submission.matrix, 0), back_inserter(parts));
    }
    const auto job = capture([&] {
      uploader.send(parts);
      const Json queued = uploader.commit(commit_document(submission, matrix_dtype, parts)).value();
      if (submission.transpose && !queued.contains("transpose"))
        throw Failure(error(Code::invalid, "this cluster cannot solve transposed systems; upgrade it"));
      return queued;
    });
    // The corrected input will come under another id. Until it expired, this upload would hold disk and
    // quota.
    if (!job && job.error().code == Code::invalid && submission.id_is_generated)
      std::ignore = cluster.call({"DELETE", job_path(submission.id)});
    const bool expired = !job && job.error().code == Code::not_found && submission.matrix;
    if (job || (job.error().code != Code::corrupt && !expired)) return job;
    if (round == kMaxRounds) return Error{Code::unavailable, job.error().message};
    probe("client.sent_parts_again");
  }
}

Result<UploadCounts> upload_rows(Failover& cluster, const RowUpload& upload, const UploadObserver& observer) {
  const MatrixParts cut{upload.rows->cols(), upload.rows->dtype()};
  const Index end_row = upload.first_row + upload.rows->rows();
  if (end_row > cut.n) return error(Code::invalid, "the rows end at {}, past n = {}", end_row, cut.n);
  if (upload.first_row % cut.rows_per_part() != 0 ||
      (end_row % cut.rows_per_part() != 0 && end_row != cut.n)) {
    return error(Code::invalid,
                 "rows {} to {} are not whole parts: at n = {}, a machine's rows begin and end at multiples "
                 "of {} (or end at n); `farsolve rows` prints such ranges",
                 upload.first_row, end_row, cut.n, cut.rows_per_part());
  }
  return capture([&] {
    Uploader uploader(cluster, upload.id, observer);
    uploader.open({{"n", cut.n}, {"dtype", name_of(cut.dtype)}, {"user", upload.user}});
    std::vector<Part> parts = uploader.matrix_parts(*upload.rows, upload.first_row);
    std::erase_if(parts, [&](const Part& part) { return !upload.wanted(part.index, part.home); });
    const bool always_asks = upload.only_missing || kMostSharesThatAsk * std::ssize(parts) >= cut.count();
    if (!parts.empty()) uploader.learn_what_is_stored(always_asks ? nullptr : &parts.front());
    if (upload.only_missing)
      std::erase_if(parts, [&](const Part& part) { return uploader.holds_some(part); });
    if (!uploader.closed()) uploader.send(parts);
    if (uploader.closed()) throw Failure(error(Code::conflict, "job {} takes no more rows", upload.id));
    return UploadCounts{std::ssize(parts), uploader.sent()};
  });
}

}  // namespace farsolve::client
