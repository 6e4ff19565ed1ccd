#include "client/upload/model_upload.hpp"

#include "client/jobs.hpp"
#include "client/rows/complex_rows.hpp"
#include "client/rows/rows_in_memory.hpp"
#include "client/upload/job_options.hpp"
#include "client/upload/model_file.hpp"
#include "client/upload/scales.hpp"
#include "client/upload/uploader.hpp"
#include "core/api/run.hpp"

namespace farsolve::client {
namespace {

// How often to send again what the cluster has lost before the commit.
constexpr int kMostRounds = 6;

// Returns the scales.
std::vector<double> check_loads(const Submission& submission) {
  const RowSource* const b = submission.rhs;
  if (b) check_rhs_is_finite(*b);
  if (!submission.scales) return {};
  if (!b) throw Failure(error(Code::invalid, "scales can be stated only together with b"));
  std::vector<double> scales = read_scales(*submission.scales);
  if (std::ssize(scales) == b->rows()) return scales;
  throw Failure(error(Code::invalid, "there are {} scales, and b has {} rows", scales.size(), b->rows()));
}

Json opening_of(const Submission& submission) {
  Json document = {{"model", submission.model->document(submission.parameter)}, {"run", ""}};
  if (const RowSource* const b = submission.rhs) {
    document.update({{"n", b->rows()},
                     {"rhs_count", b->cols()},
                     {"dtype", name_of(b->dtype())},
                     {"scales", submission.scales != nullptr}});
    document["run"] = kPrivateRunMark + to_hex(sha256(encode(document)).substr(0, 8));
  }
  document.update(names_of(submission));
  return document;
}

Json send_and_commit(Uploader& uploader, const Submission& submission, std::span<const double> scales) {
  Json document = opening_of(submission);
  document.update(options_of(submission));
  uploader.send_model(*submission.model);
  if (const RowSource* const b = submission.rhs) {
    const RhsAndScales with_scales(*b, scales);
    std::vector<Part> parts = uploader.rhs_parts(scales.empty() ? *b : with_scales);
    uploader.send(parts, submission.least_memory);
    b->check_unchanged();
    for (const Part& part : parts) document["rhs_parts"].push_back(part.sha256);
  }
  return uploader.commit(document).value();
}

// Of a model that was sent without b, if it may need one. Only the cluster runs it. Otherwise zero.
Index order_if_it_needs_loads(const Error& problem, const Json& job) {
  if (problem.code == Code::conflict && job.at("state") != "uploading") return job.at("n");
  if (problem.code != Code::invalid || !problem.message.starts_with("the model computes no b")) return 0;
  return std::atoll(problem.message.c_str() + problem.message.rfind(' '));
}

}  // namespace

Json submit_model(Failover& cluster, const Submission& given, const UploadObserver& observer) {
  check_options(given);
  Submission submission = given;
  std::optional<RowsInMemory> zeros;
  if (given.only_factors && given.scales && !given.rhs)
    submission.rhs = &zeros.emplace(std::ssize(read_scales(*given.scales)), 1, true);
  const std::vector<double> scales = check_loads(submission);
  // A complex matrix needs a complex b, and only the cluster runs the model.
  std::optional<ComplexRows> complex_rhs;
  const auto widen_rhs = [&] {
    const bool is_real = submission.rhs && submission.rhs->dtype() == pb::FLOAT64;
    if (is_real) submission.rhs = &complex_rhs.emplace(*submission.rhs);
    return is_real;
  };
  Uploader uploader(cluster, submission.id, observer);
  for (int round = 1;; ++round) {
    uploader.open(opening_of(submission));
    const bool was_committed = uploader.job().at("state") != "uploading";
    if (was_committed && uploader.matrix_dtype() == pb::COMPLEX128 && widen_rhs()) continue;
    const auto job = capture([&] { return send_and_commit(uploader, submission, scales); });
    if (job) return job.value();
    const Error& problem = job.error();
    if (problem.code == Code::invalid && problem.message.starts_with("b must be complex128") && widen_rhs())
      continue;
    if (const Index n = order_if_it_needs_loads(problem, uploader.job());
        n > 0 && given.only_factors && !submission.rhs) {
      submission.rhs = &zeros.emplace(n, 1, true);
      continue;
    }
    if (problem.code == Code::invalid && submission.id_is_generated && !was_committed)
      std::ignore = erase(cluster, submission.id);
    if (problem.code != Code::corrupt && !is_unknown(problem)) throw Failure(problem);
    if (round >= kMostRounds) throw Failure({Code::unavailable, problem.message});
  }
}

}  // namespace farsolve::client
