#pragma once

#include "lab/descriptor.hpp"

namespace farsolve::lab {

// A number from 0 to 255 that no other cluster on this machine has. It names the cluster's addresses and
// devices. The kernel frees it when this process ends, however that happens.
class Slot {
 public:
  // A folder gets the same slot each time if it is free, so that a cluster comes back at its old addresses.
  explicit Slot(const std::filesystem::path& folder);
  int number() const { return number_; }

 private:
  Descriptor claim_;
  int number_;
};

}  // namespace farsolve::lab
