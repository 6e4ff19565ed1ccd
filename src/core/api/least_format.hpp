#pragma once

#include <algorithm>

#include "core/data_format.hpp"
#include "farsolve/job.pb.h"

// The oldest data format that can read a record. It is the record's stamp.
namespace farsolve {

inline Index least_format(const pb::StoredMatrix& matrix) {
  return matrix.has_coding() ? format_of(Feature::coded_matrices) : kPlainFormat;
}

inline Index least_format(const pb::Job& job) {
  const bool takes_slabs = std::ranges::any_of(job.uploads(), &pb::Upload::has_coding);
  const bool has_fp64_rung = std::ranges::any_of(job.attempts(), [](const pb::Attempt& attempt) {
    return attempt.method() == pb::LOW_RANK && attempt.precision() == pb::FP64;
  });
  return std::max({takes_slabs ? format_of(Feature::coded_matrices) : least_format(job.matrix()),
                   has_fp64_rung ? format_of(Feature::fp64_low_rank) : kPlainFormat,
                   job.awaits_owner() ? format_of(Feature::awaiting_owners) : kPlainFormat});
}

}  // namespace farsolve
