#pragma once

#include <optional>
#include <string>

#include "core/config.hpp"
#include "farsolve/job.pb.h"

// The retry ladder: skeleton rounds, low rank without them, low rank with another tolerance or in FP64, dense
// in low precision, FP64, a smaller d, shuffled columns, the smallest d that time allows. Rungs that the last
// failure shows to be hopeless are skipped. It is a function of the job's record, so it is bounded across
// restarts too.
namespace farsolve::scheduler {

// Whether the choice of method is open, and the matrix is large enough for a sample to decide it.
bool is_worth_sampling(const pb::Job& job, const Settings& settings);
// Of a job that has made no attempt.
bool may_be_low_rank(const pb::Job& job, const Settings& settings);
// Otherwise a slow or rough low-rank attempt is still its best hope.
bool may_go_dense(const pb::Job& job);

// Of skeleton rounds, for a low-rank attempt that is about to start. Only a job's first has any.
Index skeleton_levels(const pb::Job& job, const pb::Attempt& attempt, const Settings& settings);

// What to try next, unless the ladder is exhausted. `sampled` is the tolerance that the sample found, if any.
// Low rank in FP64 is a rung only where Feature::fp64_low_rank may be written.
std::optional<pb::Attempt> next_attempt(const pb::Job& job, std::optional<double> sampled = {},
                                        bool has_fp64_rung = false);

inline bool is_fp64_rung(const pb::Attempt& attempt) {
  return attempt.method() == pb::LOW_RANK && attempt.precision() == pb::FP64;
}
// Whether the job has yet to try it.
bool has_fp64_rung_left(const pb::Job& job);

// What a job reserves room for while it waits: low rank, unless that is ruled out or has been given up.
pb::Method first_method(const pb::Job& job, const Settings& settings);

// The attempt that the job would start with by this method.
pb::Attempt first_attempt(const pb::Job& job, pb::Method method);

// Whether the job's options allow it to use factors that an earlier job made.
bool may_reuse(const pb::Job& job, const pb::Attempt& earlier);

std::string exhausted_reason(const pb::Job& job);
std::string too_large_reason(const pb::Job& job);

}  // namespace farsolve::scheduler
