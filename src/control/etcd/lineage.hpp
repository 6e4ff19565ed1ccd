#pragma once

#include <optional>
#include <set>
#include <string>

#include "control/etcd/key_value.hpp"
#include "core/disk/disk.hpp"

// An etcd that was rebuilt after a disaster knows no jobs, and must not be believed until they have been
// restored from the store. Nobody has to say so: each worker's disk remembers which etcd it belongs to.
namespace farsolve::control {

// It names the lineage too.
inline constexpr char kBookmarkFile[] = "control/bookmark";

// Of the entry at kLineageKey.
bool awaits_recovery(const Entry& lineage);
// Whether the etcd is the one named `id`, or has had that one's jobs restored.
bool accounts_for(const Entry& lineage, const std::string& id);
// Whether it is the one named `id`, renamed at most by recoveries, and so must have that one's bookmarks.
bool continues(const Entry& lineage, const std::string& id);
// Whether any worker has ever reported that it knew an earlier etcd, or there has been a recovery.
bool has_predecessor(const Entry& lineage);
Error recovery_pending();

// Declares every record restored and endorses `term`, if both entries are unchanged: new ids are accepted and
// collection resumes. `workers` were heard or given up. Returns whether that is so now. Throws Failure.
bool declare_reconciled(KeyValue& etcd, const Entry& lineage, const Entry& bookmark, Term term,
                        const std::set<std::string>& workers);
// Makes etcd await recovery under a new name, since it lacks some of the history of the one named `id`, which
// may be its own. Does nothing if the entry has changed. Throws Failure.
void declare_incomplete(KeyValue& etcd, const Entry& lineage, const std::string& id);

// What says that the history of `term` may be believed.
Transaction::Put endorsement_of(Term term);
// The id of the entry at kEndorsementKey, or 0 unless it is for `term`.
std::uint64_t endorsement_in(const Entry& entry, Term term);

// A removed worker is no witness, so a recovery that is repeated before it is let in would overlook it again.
enum class Overlooked { no, yes, and_removed };

// One worker's memory of its etcd.
class Lineage {
 public:
  Lineage(KeyValue& etcd, Disk& disk) : etcd_(etcd), disk_(disk) {}

  // Given the entry at kLineageKey: founds the lineage, adopts it, or reports that this disk belongs to
  // another. Returns the entry as it is then. Throws Failure. A new disk cannot tell a new etcd from a
  // rebuilt one, so it founds the lineage only in a `founding` term. An `overlooked` one has the recovery
  // repeated, or if it is removed too, only goes on belonging to its earlier etcd.
  Entry settle(Entry lineage, std::optional<Term> founding, Overlooked overlooked);
  // Whether this disk's etcd counts as restored, by a recovery that never knew of `worker`, or after which it
  // was removed. Throws Failure.
  Overlooked was_overlooked(const Entry& lineage, const std::string& worker);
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
