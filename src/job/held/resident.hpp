#pragma once

#include "job/coordinator/epoch/held_system.hpp"
#include "job/held/factor_image.hpp"

// A *resident* is a small matrix that one worker keeps whole in its memory, with dense factors of its own.
// One core multiplies by it in about the time of a round trip between sites, and a solve makes none
// (journal/1600).
namespace farsolve::job {

Bytes resident_size(const pb::Job& job, pb::Precision precision);
bool is_served_by_fp32(const pb::Job& job);
// Whether a worker with so many threads would factor it, and solve with it, quickly enough.
bool is_worth_residence(const pb::Job& job, pb::Precision precision, Index threads);

// Fetches the job's matrix, and fetches or fills the image of its factors. The result fails with `corrupt` if
// its copy of the matrix has changed since. Waits in a fiber, and throws Failure.
HeldSystem make_resident(const Services& services, const pb::Job& job, pb::Precision precision,
                         FactorImage& image);

}  // namespace farsolve::job
