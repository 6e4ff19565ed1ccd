#pragma once

#include "core/api/patch.hpp"
#include "farsolve/job.pb.h"

// What a job's record says of the patches of its matrix.
namespace farsolve {

// Throws Failure if the record is damaged.
PatchParts parts_of(const pb::MatrixPatch& patch, Dtype dtype);

// That of the patch which a job brings in one of its uploads.
std::uint64_t patch_number(const std::string& job_id, std::uint64_t upload);
// It is named for the root, whose uses say how long it stays.
std::string patch_bucket(const pb::StoredMatrix& matrix, std::uint64_t number);

// The order of what lies in the bucket of the job's matrix.
Index root_order(const pb::Job& job);

}  // namespace farsolve
