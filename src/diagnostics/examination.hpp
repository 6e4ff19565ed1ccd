#pragma once

#include <optional>
#include <string>
#include <vector>

#include "control/membership/membership.hpp"
#include "control/voter/voter_certificates.hpp"
#include "diagnostics/releases.hpp"
#include "farsolve/diagnostics.pb.h"
#include "job/protocol/services.hpp"

namespace farsolve::diagnostics {

// A rate is zero if it was not measured.
struct WorkerReadings {
  Member member;
  std::optional<wire::Facts> facts = {};  // none if it did not answer
  double clock_offset_s = 0;              // from the examining worker's
  double clock_doubt_s = 0;
  wire::KernelRates kernels = {};
  wire::DiskRates disk = {};
  double network_bytes_per_s = 0;  // to its neighbours
  std::vector<std::string> sites_out_of_reach = {};
};

struct LinkReadings {
  std::string from, to;
  double round_trip_s = 0;  // zero if nothing came back
  double bytes_per_s = 0;
  bool stalled = false;  // small messages pass, and bulk did not
};

struct Examination {
  bool thorough = false;  // or else no rate was measured
  control::Quorum quorum;
  store::Protection protection;
  std::vector<WorkerReadings> workers;
  std::vector<LinkReadings> links;
  control::VoterExpiries voter_expiries = {};
  double unix_time_s = 0;
  std::vector<std::string> renamed_jobs = {};  // by an import
  std::vector<NodeRelease> releases = {};
  Index active_format = 0;  // or unknown
};

// Each worker talks to a few others, and a bounded number are busy at once. Unless it is `thorough`, it costs
// each worker a self-test and a few small messages and writes. Needs no quorum. Waits in a fiber.
Examination examine(job::Services services, const std::vector<Member>& workers, control::Quorum quorum,
                    store::Protection protection, bool thorough);

}  // namespace farsolve::diagnostics
