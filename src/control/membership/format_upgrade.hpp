#pragma once

#include "control/etcd/key_value.hpp"
#include "core/runtime/fiber.hpp"

namespace farsolve::control {

// Keeps a worker out while releases of data formats 1 to 4 serve, since it cannot work beside those. Raises
// the stamp of an etcd that is from before kPlainFormat, once none of that release's workers runs.
class FormatUpgrade {
 public:
  FormatUpgrade(KeyValue& etcd, Seconds failure_timeout) : etcd_(etcd), silence_(2 * failure_timeout) {}

  // Why this worker may not write to etcd yet, if it may not. Waits in a fiber, and throws Failure.
  std::optional<Error> obstacle();

 private:
  KeyValue& etcd_;
  const Seconds silence_;
  Revision last_beat_ = -1;
  Instant last_beat_at_;
};

}  // namespace farsolve::control
