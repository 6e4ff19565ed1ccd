#pragma once

#include "node/jobs/jobs.hpp"

// A client's change to the pin of a job that has ended. The job first holds the matrix, so that no eviction
// can begin, and only then is the matrix checked.
namespace farsolve::node {

// What is left out stays as it is.
struct PinOrder {
  std::optional<Digest> input = {};   // of the only job that is meant
  std::optional<double> keep_s = {};  // at least so long from now. Zero ends the holder's term
  std::optional<bool> held = {};      // see pb::Pin
  std::string holder = {};            // without one, `held` and a pin's end speak for all
  bool can_send = false;              // the client has the matrix
  std::function<void()> check_client_waits = [] {};
};

struct PinServices {
  control::JobTable& table;
  store::Store& store;
  const Directory& directory;
  Records& records;
  Jobs& jobs;
  const Settings& settings;
};

// Returns the job once the change is on record, and a pinned matrix has its parity. If that is gone and can
// be sent, the job takes its parts again, and the order must then be repeated. A job that is unfinished,
// unacknowledged or cancelled stays as it is. Waits in a fiber, and throws Failure.
pb::Job pin_matrix(const PinServices& services, const std::string& id, const PinOrder& order);

}  // namespace farsolve::node
