#pragma once

#include "client/groups.hpp"
#include "client/upload/upload.hpp"

namespace farsolve::client {

// One model at many parameters, as one group.
struct Sweep {
  Submission each;  // with a model and a group. Its id and its parameter are filled in.
  const RowSource* parameters = nullptr;
  std::string folder = {};  // see ResultFolder. Without one, the results stay in the cluster.
};

// Called from several threads, one at a time.
struct SweepObserver {
  UploadObserver of_model = {};
  GroupObserver on_progress = [](const GroupProgress&) {};
  std::function<void(double parameter, const Json& job)> on_failure = [](double, const Json&) {};
};

// Returns once every parameter's job has ended, and its x is in the folder. Each has its `parameter` and
// `file` added, and the `file_note` in that file's header. One that the cluster does not have, since it was
// refused or has been deleted, has only those, and `id`, `state` and `reason`. A job's id comes from all that
// it is made of, so a repetition finds the jobs whose input is the same, and no others. Throws Failure.
Json run_sweep(Failover& cluster, const Sweep& sweep, const SweepObserver& observer);

}  // namespace farsolve::client
