#pragma once

#include <optional>
#include <string>

#include "control/key_value.hpp"
#include "core/disk.hpp"

// An etcd that was rebuilt after a disaster knows no jobs, and must not be believed until they have been
// restored from the store. Nobody has to say so: each worker's disk remembers which etcd it belongs to.
namespace farsolve::control {

// Of the entry at kLineageKey.
bool awaits_recovery(const Entry& lineage);
Error recovery_pending();

Status declare_reconciled(KeyValue& etcd);

// One worker's memory of its etcd.
class Lineage {
 public:
  Lineage(KeyValue& etcd, Disk& disk) : etcd_(etcd), disk_(disk) {}

  // Given the entry at kLineageKey: founds the lineage, adopts it, or reports that this disk belongs to
  // another. Returns the entry as it is then. Throws Failure.
  Entry settle(Entry lineage);
  const std::string& id() const { return id_; }

 private:
  KeyValue& etcd_;
  Disk& disk_;
  std::string id_;
  std::optional<std::string> on_disk_;
};

}  // namespace farsolve::control
