#pragma once

#include "cli/submit_options.hpp"
#include "here/solve.hpp"

namespace farsolve::cli {

// Whether `solve` runs in this process: if it is told to, or if no cluster is configured and it asks for
// nothing that needs one. Throws Failure if --here comes with such a thing.
bool is_solved_here(const Invocation& invocation, const SubmitOptions& options);

// Solves, writes x and reports.
void solve_here(Invocation& invocation, const SubmitOptions& options, const client::RowSource& a,
                const client::RowSource& b, client::ArrayWriter& output);

// The first option that only a cluster can honour, if there is any.
const char* option_for_cluster(const Invocation& invocation, const SubmitOptions& options);
// Those of a job's fields that mean something without one.
Json document_of(const here::Outcome& outcome, const here::Machine& machine);

void add_serve_here_command(CLI::App& app);

}  // namespace farsolve::cli
