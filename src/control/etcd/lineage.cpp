#include "control/etcd/lineage.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "control/etcd/keys.hpp"
#include "control/etcd/sealed_file.hpp"
#include "core/probe.hpp"
#include "core/runtime/fiber.hpp"
#include "farsolve/control.pb.h"

namespace farsolve::control {
namespace {

constexpr char kFile[] = "control/lineage";

bool mentions(const pb::Lineage& lineage, const std::string& id) {
  return id == lineage.id() || std::ranges::count(lineage.reconciled(), id) > 0 ||
         std::ranges::count(lineage.unreconciled(), id) > 0;
}

// Returns the entry afterwards, whoever wrote it.
Entry replace(KeyValue& etcd, const Entry& old, const pb::Lineage& lineage) {
  const Transaction transaction{.conditions = {{kLineageKey, old.modified}},
                                .puts = {{kLineageKey, encode(lineage)}},
                                .reads = {{KeyRange::only(kLineageKey)}}};
  return etcd.commit(transaction).value().single(0);
}

}  // namespace

bool awaits_recovery(const Entry& lineage) { return decode<pb::Lineage>(lineage).unreconciled_size() > 0; }

bool accounts_for(const Entry& entry, const std::string& id) {
  const auto lineage = decode<pb::Lineage>(entry);
  return id == lineage.id() || std::ranges::count(lineage.reconciled(), id) > 0;
}

bool has_predecessor(const Entry& lineage) {
  return awaits_recovery(lineage) || decode<pb::Lineage>(lineage).reconciled_size() > 0;
}

Error recovery_pending() {
  return error(Code::unavailable,
               "The voters were rebuilt and do not know the jobs yet. Run `farsolve recover`.");
}

Status declare_reconciled(KeyValue& etcd) {
  return capture([&] {
    Entry entry = etcd.commit({.reads = {{KeyRange::only(kLineageKey)}}}).value().single(0);
    while (awaits_recovery(entry)) {
      auto lineage = decode<pb::Lineage>(entry);
      lineage.mutable_reconciled()->MergeFrom(lineage.unreconciled());
      lineage.clear_unreconciled();
      entry = replace(etcd, entry, lineage);
    }
  });
}

std::string Lineage::remembered() {
  if (!on_disk_) {
    const auto loaded = load_sealed(disk_, kFile);
    on_disk_ = loaded ? loaded.value() : "";
  }
  return id_.empty() ? *on_disk_ : id_;
}

Entry Lineage::settle(Entry entry, bool may_found) {
  const std::string remembered = this->remembered();
  if (entry.modified == 0 && remembered.empty() && !may_found) return entry;
  auto lineage = decode<pb::Lineage>(entry);
  while (lineage.id().empty() || (!remembered.empty() && !mentions(lineage, remembered))) {
    if (lineage.id().empty()) lineage.set_id(fmt::format("{:016x}", this_runtime().random()));
    if (!remembered.empty()) {
      probe("control.etcd_was_rebuilt");
      spdlog::warn("{}", recovery_pending().message);
      lineage.add_unreconciled(remembered);
    }
    entry = replace(etcd_, entry, lineage);
    lineage = decode<pb::Lineage>(entry);
  }

  id_ = remembered.empty() || !awaits_recovery(entry) ? lineage.id() : remembered;
  // A full disk must not keep the worker out.
  if (id_ != *on_disk_ && save_sealed(disk_, kFile, id_)) on_disk_ = id_;
  return entry;
}

}  // namespace farsolve::control
