#pragma once

#include <optional>
#include <string>

#include "control/etcd/key_value.hpp"
#include "core/disk/disk.hpp"

// An etcd that was rebuilt after a disaster knows no jobs, and must not be believed until they have been
// restored from the store. Nobody has to say so: each worker's disk remembers which etcd it belongs to.
namespace farsolve::control {

// Of the entry at kLineageKey.
bool awaits_recovery(const Entry& lineage);
// Whether the etcd is the one named `id`, or has had that one's jobs restored.
bool accounts_for(const Entry& lineage, const std::string& id);
// Whether any worker has ever reported that it knew an earlier etcd.
bool has_predecessor(const Entry& lineage);
Error recovery_pending();

Status declare_reconciled(KeyValue& etcd);

// One worker's memory of its etcd.
class Lineage {
 public:
  Lineage(KeyValue& etcd, Disk& disk) : etcd_(etcd), disk_(disk) {}

  // Given the entry at kLineageKey: founds the lineage, adopts it, or reports that this disk belongs to
  // another. Returns the entry as it is then. Throws Failure. A new disk cannot tell a new etcd from a
  // rebuilt one, so it founds the lineage only if `may_found`.
  Entry settle(Entry lineage, bool may_found);
  const std::string& id() const { return id_; }
  // The etcd that this disk belongs to. Empty if the disk is new.
  std::string remembered();

 private:
  KeyValue& etcd_;
  Disk& disk_;
  std::string id_;
  std::optional<std::string> on_disk_;
};

}  // namespace farsolve::control
