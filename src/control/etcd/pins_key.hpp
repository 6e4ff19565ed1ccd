#pragma once

namespace farsolve::control {

// Empty, and there once some matrix has been pinned. Only then need the workers' disks note the time of
// service.
inline constexpr char kPinsKey[] = "cluster/pins";

}  // namespace farsolve::control
