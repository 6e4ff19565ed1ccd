#pragma once

#include "cli/console.hpp"
#include "client/groups.hpp"

// wait, result, cancel and delete, with --group.
namespace farsolve::cli {

// Returns its jobs.
Json wait_for_group(Invocation& invocation, const std::string& group);
void write_results_of_group(Invocation& invocation, const std::string& group,
                            const std::filesystem::path& folder);
void cancel_group(Invocation& invocation, const std::string& group);
void erase_group(Invocation& invocation, const std::string& group);

client::GroupObserver show_group_on(ProgressBar& bar);
// Prints how its jobs stand. The command exits with 3 if some have not ended, and else with 1 unless all are
// solved.
void report_group(Invocation& invocation, const std::string& group, const Json& jobs,
                  const std::string& folder = {});

}  // namespace farsolve::cli
