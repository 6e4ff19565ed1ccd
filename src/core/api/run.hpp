#pragma once

#include <string>
#include <string_view>

#include "core/error.hpp"
#include "core/units.hpp"

// A run is one attempt of a program, on one machine or many, to hand over one matrix. A name can recur, so it
// cannot tell two attempts apart. There are three kinds:
//
//   issued    The service has drawn it for one job. Its senders may leave before the commit.
//   private   A client that sends everything itself has made it up. No user can give one.
//   chosen    Any other name, or none. Its rows may be left from anybody, so they count only if the commit
//             names their digests, or a sender that is still there does.
namespace farsolve {

inline constexpr char kPrivateRunMark = '~';
inline constexpr std::size_t kLongestRunName = 64;

// A commit names every part in one document, and so may a sender's share.
inline constexpr Index kMostParts = 240'000;

// "run-", 24 hexadecimal digits that follow from `entropy`, and 8 that tie those to the job.
std::string issue_run(const std::string& job_id, std::string_view entropy);

// By its form.
bool is_issued_run(std::string_view run);
constexpr bool is_private_run(std::string_view run) { return run.starts_with(kPrivateRunMark); }
inline bool is_chosen_run(std::string_view run) { return !is_issued_run(run) && !is_private_run(run); }

// Of what a user has given.
Status check_run_name(std::string_view name);
// The same, and it must not have been issued for another job.
Status check_run_of(const std::string& job_id, std::string_view name);

// Completes a refusal.
std::string how_to_get_a_run(const std::string& job_id);

}  // namespace farsolve
