#pragma once

#include "core/units.hpp"
#include "farsolve/job.pb.h"

namespace farsolve {

inline Bytes number_bytes(pb::Precision precision) {
  return precision == pb::FP32 ? sizeof(float) : sizeof(double);
}

}  // namespace farsolve
