#include "control/etcd/lineage.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "control/etcd/keys.hpp"
#include "control/etcd/sealed_file.hpp"
#include "core/probe.hpp"
#include "core/runtime/fiber.hpp"
#include "core/validation.hpp"
#include "farsolve/control.pb.h"
#include "farsolve/history.pb.h"

namespace farsolve::control {
namespace {

constexpr char kFile[] = "control/lineage";

bool mentions(const pb::Lineage& lineage, const std::string& id) {
  return id == lineage.id() || std::ranges::count(lineage.reconciled(), id) > 0 ||
         std::ranges::count(lineage.unreconciled(), id) > 0;
}

// A worker that took its disk for new would let everything on it be collected.
Result<std::string> restore_from_bookmark(Disk& disk) {
  const auto bytes = load_sealed_from_own_room(disk, kBookmarkFile);
  pb::Bookmark bookmark;
  if (!bytes || !parse_bounded(bytes.value(), bookmark) || bookmark.lineage().empty()) return std::string();
  probe("control.lineage_taken_from_bookmark");
  std::ignore = save_sealed(disk, kFile, bookmark.lineage());
  return bookmark.lineage();
}

std::string random_id() { return fmt::format("{:016x}", this_runtime().random()); }

// An id is a stem, and after a recovery also a suffix.
std::string stem_of(const std::string& id) { return id.substr(0, id.find('-')); }

// The etcd named `other` may list the present name as reconciled, and would then take all that is decided
// from now on for restored. So the name ends here.
void await_jobs_of(pb::Lineage& lineage, const std::string& other) {
  lineage.add_unreconciled(other);
  if (!lineage.id().empty() && lineage.id() != other) lineage.add_unreconciled(lineage.id());
  lineage.set_id(random_id());
}

// Returns the entry afterwards, whoever wrote it. An etcd that awaits recovery has no endorsement.
Entry replace(KeyValue& etcd, const Entry& old, const pb::Lineage& lineage,
              std::optional<Term> endorsed = {}) {
  Transaction transaction{.conditions = {{kLineageKey, old.modified}},
                          .puts = {{kLineageKey, encode(lineage)}},
                          .reads = {{KeyRange::only(kLineageKey)}}};
  if (lineage.unreconciled_size() > 0) {
    transaction.erasures = {KeyRange::only(kEndorsementKey)};
  } else if (endorsed) {
    transaction.puts.push_back(endorsement_of(*endorsed));
  }
  return etcd.commit(transaction).value().single(0);
}

}  // namespace

bool awaits_recovery(const Entry& lineage) { return decode<pb::Lineage>(lineage).unreconciled_size() > 0; }

bool accounts_for(const Entry& entry, const std::string& id) {
  const auto lineage = decode<pb::Lineage>(entry);
  return id == lineage.id() || std::ranges::count(lineage.reconciled(), id) > 0;
}

bool continues(const Entry& entry, const std::string& id) {
  return accounts_for(entry, id) && stem_of(id) == stem_of(decode<pb::Lineage>(entry).id());
}

bool has_predecessor(const Entry& lineage) {
  return awaits_recovery(lineage) || decode<pb::Lineage>(lineage).reconciled_size() > 0;
}

Error recovery_pending() {
  return error(Code::unavailable,
               "The voters were rebuilt or have gone back in time, and do not know all the jobs. Run "
               "`farsolve recover`.");
}

bool declare_reconciled(KeyValue& etcd, const Entry& entry, const Entry& bookmark, Term term,
                        const std::set<std::string>& workers) {
  auto lineage = decode<pb::Lineage>(entry);
  lineage.mutable_reconciled()->MergeFrom(lineage.unreconciled());
  lineage.clear_unreconciled();
  // Workers that were given up may know of an etcd that lists the present id as reconciled.
  lineage.add_reconciled(lineage.id());
  lineage.set_id(stem_of(lineage.id()) + "-" + random_id());
  pb::RememberedWorkers known;
  known.mutable_names()->Assign(workers.begin(), workers.end());
  const Transaction transaction{
      .conditions = {{kLineageKey, entry.modified}, {bookmark.key, bookmark.modified}},
      .puts = {{kLineageKey, encode(lineage)}, {kRecoveredWithKey, encode(known)}, endorsement_of(term)},
      .reads = {{KeyRange::only(kEndorsementKey)}}};
  const Outcome seen = etcd.commit(transaction).value();
  return endorsement_in(seen.single(0), seen.term) != 0;
}

void declare_incomplete(KeyValue& etcd, const Entry& entry, const std::string& id) {
  auto lineage = decode<pb::Lineage>(entry);
  await_jobs_of(lineage, id);
  replace(etcd, entry, lineage);
}

Transaction::Put endorsement_of(Term term) {
  pb::Endorsement endorsement;
  endorsement.set_term(term);
  endorsement.set_id(this_runtime().random() | 1);
  return {kEndorsementKey, encode(endorsement)};
}

std::uint64_t endorsement_in(const Entry& entry, Term term) {
  const auto endorsement = decode<pb::Endorsement>(entry);
  return endorsement.term() == term ? endorsement.id() : 0;
}

std::string Lineage::remembered() {
  if (!on_disk_) {
    auto loaded = load_sealed(disk_, kFile);
    if (!loaded && loaded.error().code != Code::not_found) loaded = restore_from_bookmark(disk_);
    on_disk_ = loaded ? loaded.value() : "";
  }
  return id_.empty() ? *on_disk_ : id_;
}

// A recovery by an earlier release has left no names.
Overlooked Lineage::was_overlooked(const Entry& entry, const std::string& worker) {
  const std::string remembered = this->remembered();
  if (const auto lineage = decode<pb::Lineage>(entry);
      std::ranges::count(lineage.reconciled(), remembered) == 0)
    return Overlooked::no;
  const Outcome seen =
      etcd_.commit({.reads = {{KeyRange::only(kRecoveredWithKey)}, {KeyRange::only(kWorkers.key(worker))}}})
          .value();
  // No endorsement has asked a removed worker, which may have gone on with that etcd.
  const bool is_removed = decode<pb::WorkerRecord>(seen.single(1)).removed();
  if (is_removed && !continues(entry, remembered)) return Overlooked::and_removed;
  const auto known = decode<pb::RememberedWorkers>(seen.single(0));
  if (known.names().empty() || std::ranges::count(known.names(), worker) > 0) return Overlooked::no;
  return is_removed ? Overlooked::and_removed : Overlooked::yes;
}

Entry Lineage::settle(Entry entry, std::optional<Term> founding, Overlooked overlooked) {
  const std::string remembered = this->remembered();
  if (entry.modified == 0 && remembered.empty() && !founding) return entry;
  auto lineage = decode<pb::Lineage>(entry);
  if (overlooked == Overlooked::yes) {
    probe("control.overlooked_by_recovery");
    auto& reconciled = *lineage.mutable_reconciled();
    reconciled.erase(std::remove(reconciled.begin(), reconciled.end(), remembered), reconciled.end());
  }
  // If another's write comes first, a recovery may have ended since the caller asked was_overlooked().
  const bool reports = !mentions(lineage, remembered);
  while (lineage.id().empty() || (!remembered.empty() && !mentions(lineage, remembered))) {
    if (remembered.empty()) {
      lineage.set_id(random_id());
    } else {
      probe("control.etcd_was_rebuilt");
      spdlog::warn("{}", recovery_pending().message);
      await_jobs_of(lineage, remembered);
    }
    entry = replace(etcd_, entry, lineage, founding);
    lineage = decode<pb::Lineage>(entry);
  }

  const bool was_heard = overlooked == Overlooked::no && !reports && !awaits_recovery(entry);
  id_ = remembered.empty() || was_heard ? lineage.id() : remembered;
  // A full disk must not keep the worker out.
  if (id_ != *on_disk_ && save_sealed(disk_, kFile, id_)) on_disk_ = id_;
  return entry;
}

}  // namespace farsolve::control
