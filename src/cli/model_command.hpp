#pragma once

#include "client/upload/model_file.hpp"
#include "sandbox/checkup.hpp"

namespace farsolve::cli {

// Runs it in the workers' sandbox, on this machine. Throws Failure.
sandbox::Checkup check_model_here(const client::ModelFile& file, double parameter);

}  // namespace farsolve::cli
