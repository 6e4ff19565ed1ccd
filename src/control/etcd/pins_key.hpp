#pragma once

#include <charconv>
#include <optional>

#include "control/etcd/key_value.hpp"

namespace farsolve::control {

// Empty, and there once some matrix has been pinned. Only then need the workers' disks note the time of
// service.
inline constexpr char kPinsKey[] = "cluster/pins";

// When the cluster was last seen to serve, in decimal. After an outage the matrices' time stands still there,
// until every pin has been made longer by it.
inline constexpr char kServedAtKey[] = "served-at";

inline std::optional<double> served_at_in(const Entry& entry) {
  double time_s = 0;
  std::from_chars(entry.value.data(), entry.value.data() + entry.value.size(), time_s);
  return time_s > 0 ? std::optional(time_s) : std::nullopt;
}

}  // namespace farsolve::control
