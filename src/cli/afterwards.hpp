#pragma once

#include "cli/console.hpp"

// The command of `wait --then`. What it learns of the ending is in its environment and never in its text,
// since other users choose labels and ids.
namespace farsolve::cli {

// These wait for it. If it fails they say so, and an exit code of 0 becomes 2.
void run_after_job(Invocation& invocation, const std::string& command, const Json& job);
void run_after_group(Invocation& invocation, const std::string& command, const std::string& group,
                     const Json& jobs);

}  // namespace farsolve::cli
