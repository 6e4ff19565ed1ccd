#pragma once

#include "matrix/models/process.hpp"

namespace farsolve::matrix {

// Runs the model in two processes, one after the other, which must give the same bits. Blocks.
pb::ModelTrial try_model(const ModelLauncher& launcher, const pb::TryModel& request, const Buffer& file);

}  // namespace farsolve::matrix
