#pragma once

#include "job/protocol/services.hpp"

namespace farsolve::job {

// Queues the paused jobs again whose input is back or whose retry is due, and brings the others' reasons up
// to date. Throws Failure.
void review_paused_jobs(const Services& services);

}  // namespace farsolve::job
