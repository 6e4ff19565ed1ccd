#pragma once

#include "core/api/parts.hpp"
#include "core/runtime/traffic_class.hpp"
#include "farsolve/job.pb.h"

namespace farsolve::node {

// In which a matrix's parts are checked and stored. A small job is as short as a step of a large one's solve,
// and would spend most of its time behind the large uploads.
inline TrafficClass class_of_upload(const MatrixParts& parts) {
  return parts.n * parts.row_size() <= kMaxPartBytes ? TrafficClass::solve : TrafficClass::upload;
}

// A part that comes after the commit is one that the solve or the acknowledgement waits for.
inline TrafficClass class_of_upload(const MatrixParts& parts, const pb::Job& job) {
  return job.state() == pb::UPLOADING ? class_of_upload(parts) : TrafficClass::solve;
}

}  // namespace farsolve::node
