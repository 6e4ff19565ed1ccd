#include "control/lineage.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "control/keys.hpp"
#include "core/fiber.hpp"
#include "core/probe.hpp"
#include "farsolve/control.pb.h"

namespace farsolve::control {
namespace {

constexpr char kFile[] = "control/lineage";
constexpr char kDraftFile[] = "control/lineage.new";
constexpr Bytes kIdLength = 16;

std::string hex(std::uint64_t number) { return fmt::format("{:016x}", number); }
// A damaged file must not pass for the id of another etcd.
std::string sealed(const std::string& id) { return id + hex(checksum(id)); }

bool mentions(const pb::Lineage& lineage, const std::string& id) {
  return id == lineage.id() || std::ranges::count(lineage.reconciled(), id) > 0 ||
         std::ranges::count(lineage.unreconciled(), id) > 0;
}

// Returns the entry afterwards, whoever wrote it.
Entry replace(KeyValue& etcd, const Entry& old, const pb::Lineage& lineage) {
  const Transaction transaction{.conditions = {{kLineageKey, old.modified}},
                                .puts = {{kLineageKey, lineage.SerializeAsString()}},
                                .reads = {{KeyRange::only(kLineageKey)}}};
  return etcd.commit(transaction).value().single(0);
}

}  // namespace

bool awaits_recovery(const Entry& lineage) { return decode<pb::Lineage>(lineage).unreconciled_size() > 0; }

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

Entry Lineage::settle(Entry entry) {
  if (!on_disk_) on_disk_ = load();
  const std::string remembered = id_.empty() ? *on_disk_ : id_;

  auto lineage = decode<pb::Lineage>(entry);
  while (lineage.id().empty() || (!remembered.empty() && !mentions(lineage, remembered))) {
    if (lineage.id().empty()) lineage.set_id(hex(this_runtime().random()));
    if (!remembered.empty()) {
      probe("control.etcd_was_rebuilt");
      spdlog::warn("{}", recovery_pending().message);
      lineage.add_unreconciled(remembered);
    }
    entry = replace(etcd_, entry, lineage);
    lineage = decode<pb::Lineage>(entry);
  }

  id_ = remembered.empty() || !awaits_recovery(entry) ? lineage.id() : remembered;
  if (id_ != *on_disk_ && save()) on_disk_ = id_;  // a full disk must not keep the worker out
  return entry;
}

std::string Lineage::load() {
  const auto bytes = disk_.read(kFile, 0, 2 * kIdLength);
  if (!bytes) return {};
  const std::string id(bytes->view().substr(0, kIdLength));
  return bytes->view() == sealed(id) ? id : std::string();
}

Status Lineage::save() {
  return capture([&] {
    disk_.write(kDraftFile, 0, {Buffer::copy_of(sealed(id_))}, Reuse::soon).value();
    disk_.sync(kDraftFile).value();
    disk_.rename(kDraftFile, kFile).value();
  });
}

}  // namespace farsolve::control
