// The service's own turns and ledger, for `bench/run predict`. Each line of standard input is a moment of a
// day in JSON, and is answered with the number of the job that gets room next, or null.
#include "store/space/ledger.hpp"

#include <iostream>
#include <nlohmann/json.hpp>

#include "control/etcd/keys.hpp"
#include "control/jobs/fair_queue.hpp"
#include "farsolve/control.pb.h"
#include "node/jobs/promised_room.hpp"

namespace farsolve::bench {
namespace {

using Json = nlohmann::json;

constexpr Index kWorkers = 256, kSites = 4;

store::Disks small_machines() {
  std::vector<Member> machines;
  for (Index i = 0; i < kWorkers; ++i)
    machines.push_back(
        {.name = fmt::format("{:03}", i), .site = std::to_string(i % kSites), .memory = 4 * kGiB * 5 / 6});
  return node::disks_of(machines);
}

// Its sender stays. A job is on the matrix of the job with that number, which may be its own.
pb::Claim claim_of(const Json& job) {
  pb::Claim claim;
  claim.set_state(job.at("state") == "waiting" ? pb::Claim::WAITING : pb::Claim::GRANTED);
  claim.set_matrix_dtype(job.at("complex") ? pb::COMPLEX128 : pb::FLOAT64);
  claim.set_rhs_size(job.at("rhs_bytes"));
  claim.set_patch_size(job.at("patch_bytes"));
  claim.set_parity_deferred(true);
  claim.set_parity_granted(job.at("needs_parity") && job.at("state") == "committed");
  if (job.at("matrix") == job.at("number")) return claim.set_matrix_size(job.at("matrix_bytes")), claim;
  claim.set_shared_bucket(job.at("matrix").dump());
  claim.set_shared_size(job.at("matrix_bytes"));
  return claim;
}

// Caches count as free, and what an upload has stored as still to come.
Json next_to_get_room(const Json& moment, const store::Disks& disks) {
  std::vector<control::Entry> uploads, served;
  std::vector<pb::Claim> committed;
  std::map<std::string, Bytes> held;  // by matrix
  for (const auto& user : moment.at("served").items())
    served.push_back({control::kServed.key(user.key()), "", user.value(), user.value()});
  for (const Json& job : moment.at("jobs")) {
    if (job.at("state") == "waiting" || job.at("state") == "sending") {
      pb::JobSummary summary;
      summary.set_user(job.at("user").get<std::string>());
      *summary.mutable_claim() = claim_of(job);
      uploads.push_back({control::kUploads.key(job.at("number").dump()), summary.SerializeAsString(),
                         job.at("opened"), job.at("opened")});
      continue;
    }
    if (job.at("state") == "committed") committed.push_back(claim_of(job));
    const bool has_parity = job.at("needs_parity") && job.at("state") == "ended";
    Bytes& size = held[job.at("matrix").dump()];
    size = std::max(
        size, disks.on_all(store::matrix_on_disk(store::DenseBytes(job.at("matrix_bytes").get<Bytes>())),
                           has_parity ? store::Redundancy::full : store::Redundancy::two_copies));
  }
  const std::vector<OpenClaim> line = control::fair_uploads(uploads, served);
  const auto first = std::ranges::find_if_not(line, holds_room, &OpenClaim::claim);
  if (first == line.end()) return {};
  const Settings settings;
  const store::Ledger ledger{disks, settings, store::Line::of(first->id, line, committed)};
  Bytes free = kWorkers * moment.at("disk_bytes").get<Bytes>();
  for (const std::string& bucket : ledger.buckets(first->claim)) held.erase(bucket);
  for (const auto& [matrix, size] : held) free -= size;
  return ledger.needed(first->claim) <= free ? Json::parse(first->id) : Json();
}

}  // namespace
}  // namespace farsolve::bench

int main() {
  const auto disks = farsolve::bench::small_machines();
  for (std::string line; std::getline(std::cin, line);)
    std::cout << farsolve::bench::next_to_get_room(nlohmann::json::parse(line), disks) << std::endl;
}
