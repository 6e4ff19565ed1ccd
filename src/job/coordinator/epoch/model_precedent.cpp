// The entries with which a computed matrix was first solved, to which all its later solves are held.
#include "control/matrices/model_entries.hpp"
#include "core/probe.hpp"
#include "job/coordinator/epoch/model_referee.hpp"

namespace farsolve::job {
namespace {

constexpr Index kLongestChain = 8;
constexpr char kUnsteady[] = "the model is not deterministic";

Index parts_of(const pb::Job& job) { return ceil_div(job.n(), job.matrix().rows_per_part()); }

}  // namespace

void ModelReferee::hold_to(const pb::Job& solved) {
  if (solved.has_entries()) return void(precedent_ = solved.entries());
  // Up to data format 3, neither the entries nor the error that the verdict judged were recorded.
  const pb::Accuracy& accuracy = solved.accuracy();
  if (!solved.matrix().has_computed() || accuracy.judged_entry_error() > 0) return;
  failure_ =
      "this model was solved by a release that kept no digest of its entries, so nothing shows that it gives "
      "the same ones now. Submit the model again, as a new job";
}

void ModelReferee::look_at_lenders(const pb::Job& job) {
  if (!job.matrix().has_computed() || precedent_) return;
  const auto has_ended_as = [&](const Result<pb::Job>& other, pb::JobState state) {
    return other && other->state() == state &&
           other->matrix().computed().checksum_key() == job.matrix().computed().checksum_key();
  };
  std::string id = job.matrix_of();
  for (Index i = 0; i < kLongestChain && !id.empty(); ++i) {
    auto lender = services_.jobs.recall(id);  // an ending is final
    if (!has_ended_as(lender, pb::SOLVED)) lender = services_.jobs.get(id);
    if (has_ended_as(lender, pb::SOLVED)) return hold_to(lender.value());
    // Rows that the workers have cached would hide that fault from this job.
    if (has_ended_as(lender, pb::FAILED) && lender->reason().starts_with(kUnsteady))
      return void(failure_ = lender->reason());
    if (!lender && lender.error().code == Code::not_found) return;
    id = lender.value().matrix_of();
  }
}

std::optional<Digest> ModelReferee::digest_of_entries(const pb::Job& job) const {
  if (first_claims_.empty() || std::ssize(first_claims_) != parts_of(job)) return std::nullopt;
  RunningDigest digest;
  for (const auto& [part, claim] : first_claims_) digest.add(fmt::format("{:016x}", claim.checksum));
  return digest.finish();
}

void ModelReferee::mark_saved_batches(pb::Job& job) const {
  if (!job.matrix().has_computed()) return;
  pb::Progress& progress = *job.mutable_progress();
  if (progress.saved_batches().empty()) return progress.clear_entries_of_batches();
  const auto digest = digest_of_entries(job);
  if (!digest) return;
  const bool are_alike = progress.entries_of_batches().empty() || progress.entries_of_batches() == *digest;
  progress.set_entries_of_batches(are_alike ? *digest : "mixed");
}

// An earlier coordinator may have made all the passes.
void ModelReferee::compare_with_saved_batches(const pb::Job& job) {
  if (job.progress().entries_of_batches().empty()) return;
  std::vector<Index> unheard;
  for (Index part = 0; part < parts_of(job); ++part) {
    if (!first_claims_.contains(part)) unheard.push_back(part);
  }
  if (!unheard.empty()) evaluate_again(job, unheard, commonest_kind(job));
  if (job.progress().entries_of_batches() == digest_of_entries(job)) return;
  probe("model.saved_batches_were_void");
  voids_attempt_ = true;
  throw Failure({Code::unavailable, "the model's entries are not those with which a part of x was saved"});
}

void ModelReferee::compare_with_precedent(const pb::Job& job) {
  const auto digest = digest_of_entries(job);
  if (!digest) return;
  if (!precedent_) {
    pb::ModelEntries own;
    own.set_checksum_key(job.matrix().computed().checksum_key());
    own.set_digest(*digest);
    own.set_processor(processor_of_all_parts().value_or(0));
    precedent_ = control::settle_entries(services_.jobs.etcd(), own).value();
  }
  if (precedent_->digest() == *digest) return;
  has_missed_precedent_ = true;
  std::vector<Member> alike = services_.directory.workers();
  std::erase_if(alike, [&](const Member& worker) {
    return !is_fit(worker, job) || worker.processor != precedent_->processor();
  });
  if (alike.empty()) {
    // A checksum cannot tell another rounding from another matrix.
    failure_ =
        "the model's entries are not those with which this matrix was solved before, and the kind of "
        "processor "
        "that gave those is gone. Submit the model again, as a new job";
    throw Failure({Code::unavailable, *failure_});
  }
  const std::string first = alike.front().name;
  std::erase_if(alike, std::not_fn(&Member::live));
  if (alike.empty()) {
    throw Failure(
        error(Code::unavailable,
              "no live worker gives the entries with which this matrix was solved before. Start {}, "
              "or submit the model again, as a new job",
              first));
  }
  // One worker with other bits must not fail the job, and shows here as a dispute.
  std::vector<Index> parts;
  for (const auto& [part, claim] : first_claims_) parts.push_back(part);
  evaluate_again(job, parts, alike);
  failure_ = fmt::format(
      "{}: its entries are not those with which this matrix was solved before. An entry must depend only on "
      "its row, its column, the data and the parameter",
      kUnsteady);
  throw Failure({Code::unavailable, *failure_});
}

}  // namespace farsolve::job
