#pragma once

#include "client/upload/upload.hpp"

namespace farsolve::client {

// submit(), for a submission that has a model. Throws Failure.
Json submit_model(Failover& cluster, const Submission& submission, const UploadObserver& observer);

}  // namespace farsolve::client
