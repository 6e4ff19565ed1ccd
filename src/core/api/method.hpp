#pragma once

#include <optional>
#include <string>

#include "core/error.hpp"
#include "farsolve/job.pb.h"

// The methods of factorising, by the names that users know.
namespace farsolve {

inline std::string name_of(pb::Method method) { return method == pb::LOW_RANK ? "low-rank" : "dense"; }

// None for "auto".
inline Result<std::optional<pb::Method>> parse_method(const std::string& name, bool fp64_only) {
  if (name == "auto") return std::optional<pb::Method>();
  if (name == name_of(pb::DENSE)) return std::optional(pb::DENSE);
  if (name != name_of(pb::LOW_RANK)) return error(Code::invalid, "method is auto, low-rank or dense");
  if (fp64_only)
    return error(Code::invalid, "precision fp64 implies the dense method, so it cannot go with low-rank");
  return std::optional(pb::LOW_RANK);
}

}  // namespace farsolve
