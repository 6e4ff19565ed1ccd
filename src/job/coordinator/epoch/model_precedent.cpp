// What a solved job's record says of its model's entries, to which later solves on that matrix are held.
#include "job/coordinator/epoch/model_referee.hpp"

namespace farsolve::job {
namespace {

constexpr Index kDigitsShown = 16, kLongestChain = 8;
constexpr char kUnsteady[] = "the model is not deterministic";

// Stored records have these words, and are compared with them.
std::string from_processor(std::uint64_t processor) {
  return fmt::format(" from processor {:016x}", processor);
}

}  // namespace

void ModelReferee::hold_to(const pb::Job& solved) {
  if (!solved.attempts().empty()) precedent_ = solved.attempts().rbegin()->detail();
}

void ModelReferee::look_for_precedent(const pb::Job& job) {
  if (!job.matrix().has_computed() || !precedent_.empty()) return;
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

std::optional<std::string> ModelReferee::digest_of_entries(const pb::Job& job) const {
  if (first_claims_.empty() || std::ssize(first_claims_) != ceil_div(job.n(), job.matrix().rows_per_part()))
    return std::nullopt;
  RunningDigest digest;
  for (const auto& [part, claim] : first_claims_) digest.add(fmt::format("{:016x}", claim.checksum));
  return "entries " + to_hex(digest.finish()).substr(0, kDigitsShown);
}

std::string ModelReferee::precedent(const pb::Job& job) const {
  const auto digest = digest_of_entries(job);
  const auto processor = processor_of_all_parts();
  return precedent_.empty() && digest && processor ? *digest + from_processor(*processor) : precedent_;
}

void ModelReferee::compare_with_precedent(const pb::Job& job) {
  const auto digest = digest_of_entries(job);
  if (!digest) return;
  look_for_precedent(job);
  if (precedent_.starts_with(*digest)) return;
  std::vector<Member> alike = services_.directory.workers();
  std::erase_if(alike, [&](const Member& worker) {
    return !worker.live || !is_fit(worker, job) || !precedent_.ends_with(from_processor(worker.processor));
  });
  if (alike.empty()) return;  // a sound program may round otherwise on another processor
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
