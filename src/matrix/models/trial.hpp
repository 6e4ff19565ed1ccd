#pragma once

#include "core/runtime/runtime.hpp"
#include "matrix/models/process.hpp"

namespace farsolve::matrix {

// Runs the model in two processes, one after the other, which must give the same bits. Waits in a fiber,
// for a thread of the lane. A process that takes more than `memory` is a fault.
pb::ModelTrial try_model(const ModelLauncher& launcher, const pb::TryModel& request, const Buffer& file,
                         Lane lane, std::optional<Bytes> memory);

}  // namespace farsolve::matrix
