#pragma once

#include "cli/submit_options.hpp"

namespace farsolve::cli {

// Whether `solve` runs in this process: if it is told to, or if no cluster is configured and it asks for
// nothing that needs one. Throws Failure if --here comes with such a thing.
bool is_solved_here(const Invocation& invocation, const SubmitOptions& options);

// Solves, writes x and reports.
void solve_here(Invocation& invocation, const SubmitOptions& options, const client::RowSource& a,
                const client::RowSource& b, client::ArrayWriter& output);

}  // namespace farsolve::cli
