#pragma once

#include <optional>
#include <vector>

#include "core/directory.hpp"
#include "core/disk/disk.hpp"
#include "farsolve/control.pb.h"

namespace farsolve::control {

// The registry, kept on a worker's disk. A rebuilt etcd hears only from the workers that can reach it, and
// learns from this who else there is. Calls wait in a fiber.
class RegistryFile {
 public:
  explicit RegistryFile(Disk& disk) : disk_(disk) {}

  // Each is listed as down. Empty if the file is missing or damaged.
  pb::RememberedWorkers recall();
  // Writes only if the file differs. Returns whether the file is up to date.
  bool keep(const std::vector<Member>& workers);

 private:
  Disk& disk_;
  std::optional<pb::RememberedWorkers> latest_;
  std::string on_disk_;
};

}  // namespace farsolve::control
