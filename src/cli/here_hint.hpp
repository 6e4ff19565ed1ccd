#pragma once

#include <thread>

#include "cli/submit_options.hpp"

namespace farsolve::cli {

// While it lives, it watches the first seconds of an upload. It says so once if the line will take far longer
// than `solve --here` would (journal/4142).
class HereHint {
 public:
  // It does nothing without a matrix, or with options that need a cluster. The cluster must outlive it.
  HereHint(client::Failover& cluster, const Invocation& invocation, const SubmitOptions& options,
           const client::RowSource* a);

 private:
  std::vector<std::jthread> thread_;  // if one can be had
};

}  // namespace farsolve::cli
