// A small job that comes in one request: its upload is opened, filled and sealed here.
#include "core/api/put_off.hpp"
#include "core/probe.hpp"
#include "node/ingest/uploads.hpp"

namespace farsolve::node {
namespace {

std::vector<Part> cut(const Submission& submission, const std::vector<Digest>& digests,
                      const std::function<Bytes(Index)>& size_of, const Buffer& numbers, Bytes& offset) {
  std::vector<Part> parts;
  for (Index i = 0; i < std::ssize(digests); offset += size_of(i++))
    parts.push_back({submission.job_id, submission.shape, i, digests[i], numbers.slice(offset, size_of(i))});
  return parts;
}

}  // namespace

Result<pb::Job> Uploads::submit(const Submission& submission, const Buffer& numbers, Sender sender) {
  return capture([&] {
    check_submission(submission).value();
    const Shape& shape = submission.shape;
    const Bytes size = shape.rhs_size() + (submission.matrix_parts ? shape.matrix_size() : 0);
    if ((!submission.matrix_parts && submission.matrix_of.empty()) || shape.has_patch() ||
        submission.computes_rhs || submission.coding)
      throw Failure(error(Code::invalid, "give matrix_parts or matrix_of, a b, and no patch or cut"));
    if (numbers.size() != size)
      throw Failure(
          error(Code::invalid, "the numbers must have {} bytes, and they have {}", size, numbers.size()));

    if (submission.matrix_parts && sender.rereadable && shape.n >= settings_.defer_parity_from_n)
      throw Failure(error(Code::invalid, "a matrix whose parity is deferred must come in parts"));

    Bytes offset = 0;
    const std::vector<Bytes> rhs_sizes = blob_block_sizes(shape.rhs_size());
    std::vector<Part> of_a = cut(
        submission, submission.matrix_parts.value_or(std::vector<Digest>()),
        [&](Index i) { return shape.parts().size(i); }, numbers, offset);
    std::vector<Part> of_b = cut(
        submission, submission.rhs_parts, [&](Index i) { return rhs_sizes[i]; }, numbers, offset);
    const Index count = std::ssize(of_a) + std::ssize(of_b);
    const auto for_each_part = [&](const auto& of_matrix, const auto& of_rhs) {
      for_each_index(count, count, [&](Index i) {
        i < std::ssize(of_a) ? void(of_matrix(of_a[i])) : void(of_rhs(of_b[i - of_a.size()]));
      }).value();
    };
    for_each_part([&](Part& part) { check_matrix_part(part), part.home = members_.self().name; },
                  [&](Part& part) { check_rhs_part(part); });

    sender.is_whole = true;
    const UploadPlan plan = create(submission.job_id, shape, submission.matrix_of, submission.user,
                                   submission.label.value_or(""), sender)
                                .value();
    if (plan.job.state() != pb::UPLOADING) return commit(submission).value();

    const pb::Job open_job = claims_.obtain(plan.job);
    if (open_job.state() != pb::UPLOADING) return commit(submission).value();
    const Admitted to(open_job, plan.upload.number());
    for_each_part([&](Part& part) { store_matrix_part(to, part, {}); },
                  [&](Part& part) { store_part(to, part, "rhs", {.worker = members_.self().name}); });
    probe("node.submitted_whole");
    const auto job = commit(submission, &open_job);
    return job ? job.value() : throw Failure(as_put_off(job.error()));
  });
}

}  // namespace farsolve::node
