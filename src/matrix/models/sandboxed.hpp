#pragma once

#include "core/config.hpp"
#include "matrix/models/process.hpp"

namespace farsolve::matrix {

// Runs models in this machine's sandbox, or none if that cannot be set up. `memory` is the worker's.
std::unique_ptr<ModelLauncher> sandboxed_launcher(const Settings& settings, Bytes memory);

// What the models that this process has started take of memory, at their last measurement. From any thread.
Bytes sandboxed_memory();

}  // namespace farsolve::matrix
