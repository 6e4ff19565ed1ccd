#pragma once

#include <string>
#include <vector>

#include "diagnostics/examination.hpp"

// What an examination means.
namespace farsolve::diagnostics {

// A problem endangers jobs or slows them badly. With a warning they run, but not as well as they could.
enum class Severity { problem, warning };

struct Finding {
  Severity severity;
  std::string check;
  std::vector<std::string> subjects;  // nodes, links or jobs; none for the whole cluster
  std::string what;
  std::string advice;
};

// The medians over the workers that answered.
struct Norms {
  explicit Norms(const Examination& found);

  double fp64_flops_per_s, disk_bytes_per_s, sync_s, network_bytes_per_s, clock_offset_s;
};

bool computes_slowly(const WorkerReadings& worker, const Norms& norms);
bool has_slow_disk(const WorkerReadings& worker, const Norms& norms);
bool sends_slowly(const WorkerReadings& worker, const Norms& norms);
bool is_narrow(const LinkReadings& link);

// Problems first. One finding covers all the nodes that have the same trouble.
std::vector<Finding> diagnose(const Examination& found);

}  // namespace farsolve::diagnostics
