#pragma once

#include <functional>
#include <string>

#include "control/etcd/lineage.hpp"
#include "control/membership/registry_file.hpp"
#include "control/membership/worker_registry.hpp"
#include "core/config.hpp"

namespace farsolve::control {

// Whether the etcd that this worker talks to is new, the one that it knew, or rebuilt. A rebuilt one is told
// of the workers that its predecessor listed. Calls that reach etcd wait in a fiber and throw Failure.
class LineageTracker {
 public:
  LineageTracker(KeyValue& etcd, Disk& disk, WorkerRegistry& registry, std::string self,
                 const Settings& settings);

  // The entry at kLineageKey.
  void observe(const Entry& lineage, Term term);
  // Declares the cluster new, once so many workers have joined that one would have known better.
  void found_if_certain();
  // Whether this worker is removed, and has yet to report that no recovery has heard its disk. It must not
  // join before, and does so in the next observe() once it has been told that it may join.
  bool has_yet_to_report() const { return has_yet_to_report_; }
  void note_room_to_join() { has_room_ = true; }
  // Keeps the registry on disk for a later etcd, for ever, but not while it is `in_doubt`.
  [[noreturn]] void remember_registry(Seconds interval, const std::function<bool()>& in_doubt);

  const std::string& lineage() const { return lineage_.id(); }
  // The etcd that this disk belongs to. Empty if the disk is new.
  std::string remembered() { return lineage_.remembered(); }
  bool recovering() const { return recovering_; }
  // See Quorum.
  Index founders_missing() const;
  Index founding_workers() const { return founding_workers_; }
  bool founders_unknown() const { return etcd_id_.empty() && founding_workers_ == 0; }
  // With an empty disk: until when another worker may yet report that etcd was rebuilt.
  Instant newcomer_until() const { return newcomer_until_; }

 private:
  void follow(const Entry& seen, bool may_found);
  Index workers_missing() const;

  WorkerRegistry& registry_;
  const std::string self_;
  Lineage lineage_;
  RegistryFile memory_;
  const Seconds failure_timeout_;
  const Index founding_workers_;
  std::string etcd_id_;  // empty until a worker has founded the lineage
  Term term_ = 0;
  bool recovering_ = false;
  bool has_yet_to_report_ = false;
  bool has_room_ = false;
  Instant newcomer_until_{};
};

}  // namespace farsolve::control
