// What Uploads does for a matrix that comes in pieces, or from several senders.

#include "control/jobs/provisional.hpp"
#include "node/jobs/admission.hpp"
#include "node/uploads/rescue.hpp"
#include "node/uploads/uploads.hpp"

namespace farsolve::node {
namespace {

// So that a reply comes well within a client's timeout.
constexpr Seconds kLongestAssembly{10};
// How many workers may be asked about one upload's progress in a second.
constexpr double kArrivalQuestionsPerSecond = 256;

Error without_sender(const std::vector<Index>& rows) {
  return error(
      Code::invalid,
      "rows {} of A (counting from 0) have no sender that stays, and may be left from another upload; "
      "once one sender stays all must, so upload them again with --stay, or use another id",
      as_ranges(rows));
}

}  // namespace

// The commit looks for pieces only if the job says that there may be some. Fills in the generation.
pb::Job Uploads::admit_pieces(UploadKey& upload) {
  check_shape({upload.parts.n, 1, upload.parts.dtype}).value();
  const auto fits = [&](const pb::Job& job) {
    return job.n() == upload.parts.n && job.matrix().dtype() == upload.parts.dtype && job.matrix_of().empty();
  };
  pb::Job job = admit_part(upload.job_id);
  if (job.state() == pb::UPLOADING && !job.sent_in_pieces() && fits(job))
    check_capacity_for_pieces(shape_of(job), members_.workers(), store_).value();
  const auto mark = [&](pb::Job& latest) -> Status {
    if (!takes_parts(latest)) return error(Code::conflict, "job {} takes no more parts", latest.id());
    if (!fits(latest)) {
      return error(
          Code::invalid,
          "these entries are of a {} matrix with n = {}, and job {} was last opened for another ({}, "
          "n = {}); every process must give the same, and opening it again keeps what was sent",
          name_of(upload.parts.dtype), upload.parts.n, latest.id(), name_of(latest.matrix().dtype()),
          latest.n());
    }
    latest.set_sent_in_pieces(true);
    return {};
  };
  if (!job.sent_in_pieces() || !fits(job)) job = table_.update(upload.job_id, mark).value();
  upload.generation = job.generation();
  return job;
}

Status Uploads::put_pieces(UploadKey upload, const Buffer& body, bool declares) {
  return capture([&] {
    const auto admitted = capture([&] { return admit_pieces(upload); });
    if (!admitted && (admitted.error().code != Code::conflict || !declares)) admitted.value();
    std::vector<PieceRecord> records;
    offload(Lane::io, [&] {
      records = PieceRecord::split(body, upload.parts);
      for (const PieceRecord& record : records) {
        if (!record.is_intact())
          throw Failure(error(Code::corrupt, "a piece does not have the digest given; send it again"));
        check_finite(record.piece(), record.numbers(), upload.parts.dtype).value();
      }
    });
    Declaration declaration;
    for (const PieceRecord& record : records) declaration.add(record);
    // That they were refused does not keep their sender from a commit.
    if (!admitted) declare_parts(upload.job_id, upload.parts, declaration).value();
    const pb::Job& job = admitted.value();
    // First, since a request that fails can leave most of its pieces.
    if (job.state() == pb::UPLOADING) check_stored_parts(job, body.size());
    const Status held = capture([&] { assembler_.distribute(upload, records); });
    if (!held && held.error().code == Code::no_space) throw Failure(claims_.stall(job));
    held.value();
    if (declares) declare_parts(upload.job_id, upload.parts, declaration).value();
    claims_.resume(job);
  });
}

Result<std::vector<Index>> Uploads::missing_pieces(UploadKey upload, const Buffer& headers) {
  return capture([&] {
    admit_pieces(upload);
    const auto records = PieceRecord::split(headers, upload.parts, PieceRecord::Form::header_only);
    std::vector<Index> missing;
    for (Index i = 0; i < std::ssize(records); ++i) {
      if (!assembler_.knows(upload, records[i])) missing.push_back(i);
    }
    return missing;
  });
}

Completion Uploads::complete(const pb::Job& job, const MatrixParts& parts, Instant deadline) {
  // This comes first, so that the parts which are then found include all that those senders have sent.
  const bool needs_senders = job.senders_stay() && job.state() == pb::UPLOADING;
  const auto abandoned =
      needs_senders ? senders_.rows_without_sender(job.id(), parts.n) : std::vector<Index>();
  const auto completion =
      capture([&] { return complete_matrix(rpc_, members_, store_, job, parts, deadline); });
  if (!completion && completion.error().code == Code::invalid && job.rereadable()) {
    std::ignore = table_.update(job.id(), [](pb::Job& latest) -> Status {
      if (takes_parts(latest)) control::request_parts(latest);
      return {};
    });
  }
  if (!completion && completion.error().code == Code::invalid && !abandoned.empty())
    throw Failure(
        error(Code::invalid, "{}. Also, {}", completion.error().message, without_sender(abandoned).message));
  if (completion->parts_left == 0 && !abandoned.empty()) throw Failure(without_sender(abandoned));
  if (job.rereadable() && !job.senders_stay() && table_.get(job.id())->senders_stay())
    throw Failure(error(Code::unavailable, "the senders of job {} began during the commit", job.id()));
  return completion.value();
}

Result<Completion> Uploads::assemble(const std::string& id) {
  return capture([&] {
    members_.quorum().check().value();
    const pb::Job job = table_.get(id).value();
    if (!takes_parts(job) || !job.matrix_of().empty()) return Completion();
    touch_now_and_then(id);
    const auto completion =
        capture([&] { return complete(job, shape_of(job).parts(), now() + kLongestAssembly); });
    // A rival's commit ends the assembly, and drops the parts that it does not name.
    if (!completion && !takes_parts(table_.get(id).value())) return Completion();
    return completion.value();
  });
}

Result<std::map<Index, Digest>> Uploads::assemble_named(UploadKey upload, const Declaration& pieces) {
  return capture([&] {
    const pb::Job job = admit_pieces(upload);
    return complete_of_named_pieces(rpc_, members_, store_, job, upload.parts, pieces.pieces(upload.parts),
                                    now() + kLongestAssembly);
  });
}

double Uploads::fraction_uploaded(const pb::Job& job) {
  if (!job.matrix_of().empty() || !check_shape(shape_of(job))) return 0;
  const Seconds lifetime(double(members_.workers().size()) / kArrivalQuestionsPerSecond);
  std::erase_if(fractions_, [&](const auto& entry) { return now() - entry.second.asked_at > Seconds(60); });
  if (!fractions_.contains(job.id()) || now() - fractions_[job.id()].asked_at > lifetime) {
    fractions_[job.id()].asked_at = now();
    const double fraction =
        arrived_fraction(rpc_, members_, {job.id(), shape_of(job).parts(), job.generation()});
    fractions_[job.id()].fraction = fraction;
  }
  return fractions_[job.id()].fraction;
}

}  // namespace farsolve::node
