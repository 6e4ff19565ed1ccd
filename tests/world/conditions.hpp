#pragma once

#include "core/units.hpp"

namespace farsolve::world {

// How fast and how reliable the simulated world is. A test may change these at any time.
struct Conditions {
  Seconds site_round_trip{0.0004};
  // Each pair of sites has a fixed round trip between these two.
  Seconds least_wan_round_trip{0.025};
  Seconds most_wan_round_trip{0.040};
  double jitter = 0.2;             // a packet takes up to this fraction longer
  double straggler_chance = 0.02;  // of a packet taking up to `straggler_delay` longer still
  Seconds straggler_delay{0.02};
  double reset_chance = 0;  // of a packet being lost to a broken connection, which both ends notice
  // Between two nodes that have not talked for `path_forgotten_after`, packets wait up to this long.
  Seconds first_packet_delay{0};
  Seconds path_forgotten_after{30};
  double node_bytes_per_s = 120e6;
  Seconds silence_noticed_after{8};  // when on_loss reports packets that vanished

  bool routed = false;  // each process that starts has a router, as a real worker does

  Seconds work_time{0.001};  // an offloaded piece takes up to this long
  Seconds disk_time{0.0005};
  Seconds sync_time{0.005};
  double disk_bytes_per_s = 450e6;
};

}  // namespace farsolve::world
