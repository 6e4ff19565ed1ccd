#pragma once

#include "control/matrices/matrix_table.hpp"

// Every load case leaves a use on its matrix, and every job reads them all. So the caches that many later
// ones outlast are folded into one use, which belongs to no job. Those later jobs can be deleted, so it keeps
// the matrix for as long as any that it stands for would have.
namespace farsolve::control {

// Folds what is outlasted. Once a fold is itself the latest, it gives way to the uses of those of its jobs
// that are left. Returns whether one has. Waits in a fiber, and throws Failure.
bool fold_outlasted_uses(KeyValue& etcd, const std::string& id, const Matrix& hint);

}  // namespace farsolve::control
