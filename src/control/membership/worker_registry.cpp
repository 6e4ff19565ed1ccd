#include "control/membership/worker_registry.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <set>
#include <span>

#include "control/etcd/fenced_etcd.hpp"
#include "control/etcd/keys.hpp"
#include "core/probe.hpp"
#include "core/runtime/fiber.hpp"
#include "core/site_sizes.hpp"
#include "core/unknown_fields.hpp"

namespace farsolve::control {
namespace {

// Disk figures spread more slowly in a larger cluster, so that etcd serves this many reads and writes of them
// a second at most.
constexpr double kRefreshesPerSecond = 16;
constexpr double kDiskFiguresPerSecond = 8;

Member member_of(const std::string& name, const pb::WorkerRecord& record) {
  return {.name = name,
          .site = record.site(),
          .address = record.address(),
          .api_address = record.api_address(),
          .threads = record.threads(),
          .memory = record.memory(),
          .disk_total = record.disk_total(),
          .disk_free = record.disk_free(),
          .live = !record.down(),
          .draining = record.draining(),
          .disk_mark = record.disk_mark(),
          .shares_core_with_voter = record.shares_core_with_voter(),
          .processor = record.processor(),
          .model_memory = record.model_memory(),
          .release = record.release(),
          .newest_format = record.newest_format()};
}

bool differ_notably(Bytes a, Bytes b) { return std::abs(a - b) > std::max(a, b) / 50; }

const Transaction::Put kTellEveryone{kRegistryKey, ""};

// Until etcd has the record that `wanted` makes of each of the roster's and of the listed one, if there is
// any.
using Wanted = std::function<pb::WorkerRecord(const std::string& name, const WorkerRow& listed)>;
void rewrite_rows(KeyValue& etcd, const Roster& roster, const Wanted& wanted) {
  for (Transaction transaction;;) {
    transaction.reads = {{kWorkers.all()}};
    WorkerRows rows = rows_in(etcd.commit(transaction).value().reads[0]);
    transaction = {.puts = {kTellEveryone}};
    for (const std::string& name : std::views::keys(roster)) {
      const WorkerRow& listed = rows[name];
      const std::string record = encode(wanted(name, listed));
      if (record == encode(listed.record)) continue;
      transaction.conditions.push_back({kWorkers.key(name), listed.modified});
      transaction.puts.push_back({kWorkers.key(name), record});
      if (std::ssize(transaction.conditions) == WorkerRegistry::kMarksAtOnce) break;
    }
    if (transaction.conditions.empty()) return;
    probe("control.registry_restored");
  }
}

}  // namespace

pb::WorkerRecord record_of(const Member& member) {
  pb::WorkerRecord record;
  record.set_site(member.site);
  record.set_address(member.address);
  record.set_api_address(member.api_address);
  record.set_threads(member.threads);
  record.set_memory(member.memory);
  record.set_disk_total(member.disk_total);
  record.set_shares_core_with_voter(member.shares_core_with_voter);
  record.set_processor(member.processor);
  record.set_model_memory(member.model_memory);
  record.set_release(member.release);
  record.set_newest_format(member.newest_format);
  return record;
}

WorkerRows rows_in(const std::vector<Entry>& entries) {
  WorkerRows rows;
  for (const Entry& entry : entries)
    rows[kWorkers.name(entry)] = {decode<pb::WorkerRecord>(entry), entry.modified, entry.created};
  return rows;
}

std::set<std::string> live_among(const WorkerRows& rows) {
  std::set<std::string> names;
  for (const auto& [name, row] : rows) {
    if (!row.record.down() && !row.record.removed()) names.insert(name);
  }
  return names;
}

Roster roster_of(const WorkerRows& rows, const Entry& counted) {
  const std::set<std::string> latecomers = latecomers_among(rows, counted);
  Roster roster;
  for (const auto& [name, row] : rows) {
    if (row.modified == 0) continue;
    pb::WorkerRecord& record = roster[name] = row.record;
    record.clear_disk_free(), record.clear_disk_mark(), record.clear_half_cut();
    record.clear_release(), record.clear_newest_format();
    record.set_down(true);
    if (latecomers.contains(name)) record.set_joining(true);
  }
  return roster;
}

void impose_roster(KeyValue& etcd, const Roster& roster, const std::set<std::string>& revived) {
  rewrite_rows(etcd, roster, [&](const std::string& name, const WorkerRow& listed) {
    const pb::WorkerRecord& wanted = roster.at(name);
    pb::WorkerRecord record = listed.modified == 0 ? wanted : listed.record;
    record.set_given_up(wanted.given_up()), record.set_removed(wanted.removed());
    record.set_may_have_records(wanted.may_have_records());
    record.set_draining(wanted.draining()), record.set_joining(wanted.joining());
    if (wanted.removed() || revived.contains(name)) record.set_down(wanted.removed());
    return record;
  });
  etcd.commit({.puts = {{kCountedKey, std::to_string(roster.size())}}}).value();
}

Index plan_of(const WorkerRows& rows) {
  const auto first = std::ranges::min_element(rows, {}, [](const auto& row) { return row.second.created; });
  return first == rows.end() ? 0 : first->second.record.plan();
}

// etcd's order of arrival decides, since workers that start together all see a registry with room.
std::set<std::string> latecomers_among(const WorkerRows& rows, const Entry& counted) {
  const Index places = std::max<Index>({0, plan_of(rows), std::atoll(counted.value.c_str())});
  if (std::ssize(rows) <= places) return {};
  std::vector<const WorkerRows::value_type*> arrivals;
  for (const auto& row : rows) arrivals.push_back(&row);
  std::ranges::stable_sort(arrivals, {}, [](const auto* row) { return row->second.created; });
  std::set<std::string> names;
  for (const auto* row : std::span(arrivals).subspan(places)) {
    if (row->second.record.plan() > 0 && !row->second.record.removed()) names.insert(row->first);
  }
  return names;
}

const Member* WorkerRegistry::find(const std::string& name) const {
  const auto found = std::ranges::lower_bound(workers_, name, {}, &Member::name);
  return found != workers_.end() && found->name == name ? &*found : nullptr;
}

std::vector<std::string> WorkerRegistry::joining() const {
  std::set<std::string> names = latecomers_among(rows_, counted_);
  for (const auto& [name, row] : rows_) {
    if (row.record.joining() && !row.record.removed()) names.insert(name);
  }
  return {names.begin(), names.end()};
}

Revision WorkerRegistry::half_cut_at(const std::string& site) const {
  Revision latest = 0;
  for (const auto& [name, row] : rows_) {
    if (row.record.half_cut() && row.record.site() == site) latest = std::max(latest, row.modified);
  }
  return latest;
}

void WorkerRegistry::refresh(Revision members, Revision disks) {
  if (members <= complete_to_) members_ = std::max(members_, members), has_stand_ins_ = false;
  if (members <= complete_to_ && (disks <= complete_to_ || now() < next_refresh_)) return;
  const std::vector<Read> reads{{.range = kWorkers.all(), .modified_after = complete_to_}};
  const Index forgotten = times_forgotten_;
  Outcome seen = etcd_.peek(reads).value();
  if (seen.revision < members) seen = etcd_.commit({.reads = reads}).value();
  follow(seen.cluster);
  if (forgotten != times_forgotten_) return read_all();  // these are changes to rows that are gone
  has_stand_ins_ = false;
  absorb(seen.reads[0]);
  complete_to_ = std::max(complete_to_, seen.revision);
  members_ = std::max(members_, members);
  next_refresh_ = now() + Seconds(std::max(1.5, double(rows_.size()) / kRefreshesPerSecond));
}

void WorkerRegistry::forget() {
  rows_.clear();
  ++times_forgotten_;
  has_stand_ins_ = true;
  complete_to_ = members_ = 0;
  next_refresh_ = {};
}

void WorkerRegistry::read_all() {
  const Outcome seen = ask({.reads = {{kWorkers.all()}}});
  has_stand_ins_ = false;
  absorb(seen.reads[0]);
}

void WorkerRegistry::follow(ClusterId cluster) {
  if (const ClusterId earlier = std::exchange(cluster_, cluster); earlier != 0 && earlier != cluster)
    forget();
}

std::pair<Roster, Revision> WorkerRegistry::roster(ClusterId cluster, Revision at_least) {
  const auto is_ahead = [&](const auto& row) { return row.second.modified > complete_to_; };
  for (bool hint = true; cluster_ == cluster; hint = false) {
    if (complete_to_ >= at_least && std::ranges::none_of(rows_, is_ahead))
      return {roster_of(rows_, counted_), complete_to_};
    const Index forgotten = times_forgotten_;
    const Outcome seen = ask({.reads = {{.range = kWorkers.all(), .modified_after = complete_to_}}}, hint);
    if (forgotten != times_forgotten_) continue;
    has_stand_ins_ = false;
    absorb(seen.reads[0]);
    complete_to_ = std::max(complete_to_, seen.revision);
  }
  throw Failure(generation_ended());
}

void WorkerRegistry::restore(const Roster& roster) {
  rewrite_rows(etcd_, roster, [&](const std::string& name, const WorkerRow& listed) {
    return listed.modified == 0 && !roster.at(name).removed() ? roster.at(name) : listed.record;
  });
  read_all();
}

void list_as_given_up(KeyValue& etcd, const Member& self) {
  pb::WorkerRecord record = record_of(self);
  record.set_down(true), record.set_removed(true), record.set_given_up(true);
  rewrite_rows(etcd, {{self.name, record}}, [&](const std::string&, const WorkerRow&) { return record; });
}

Status WorkerRegistry::check_room_for(const Member& self) const {
  std::vector<Member> others = workers_;
  std::erase_if(others, [&](const Member& worker) { return worker.name == self.name; });
  return check_may_join(site_sizes(others), self.site);
}

Status WorkerRegistry::announce(const Member& self, bool saw_jobs, Index founding_workers) {
  const Row listed = rows_.contains(self.name) ? rows_.at(self.name) : Row{};
  // The founders come in any order, so their layout is judged when the first job comes.
  const bool adds_to_site =
      listed.modified == 0 ? saw_jobs : listed.record.removed() || listed.record.site() != self.site;
  Transaction transaction;
  if (adds_to_site) {
    if (const Status fits = check_room_for(self); !fits) return fits;
    transaction.conditions.push_back({kRegistryKey, members_});  // or several could take the last place
  }

  Row row{record_of(self), listed.modified};
  keep_unknown_fields(listed.record, row.record);
  row.record.set_draining(listed.record.draining());
  row.record.set_joining(listed.modified == 0 ? saw_jobs
                                              : listed.record.removed() || listed.record.joining());
  const bool is_early = listed.modified == 0 && !saw_jobs;
  row.record.set_plan(is_early ? std::max<Index>(1, 2 * founding_workers - 1) : listed.record.plan());
  row.record.set_disk_mark(self.disk_mark);
  row.record.set_disk_free(listed.record.disk_free());
  const bool news = row.record.SerializeAsString() != listed.record.SerializeAsString();
  if (!news && (now() < next_disk_figure_ || !differ_notably(self.disk_free, listed.record.disk_free())))
    return {};
  next_disk_figure_ = now() + Seconds(double(rows_.size()) / kDiskFiguresPerSecond);

  if (listed.record.down()) probe("control.worker_rejoined");
  row.record.set_disk_free(self.disk_free);
  transaction.puts = {news ? kTellEveryone : Transaction::Put{kDisksKey, ""}};
  write(self.name, row, transaction);
  return {};
}

void WorkerRegistry::edit(const std::string& name, const std::function<void(pb::WorkerRecord&)>& change,
                          const std::vector<Transaction::Put>& also, Basis basis) {
  absorb(ask({.reads = {{KeyRange::only(kWorkers.key(name))}}}).reads[0]);
  if (!find(name)) throw Failure(error(Code::not_found, "There is no worker {}.", name));
  for (;;) {
    Transaction transaction{.puts = also};
    if (basis == Basis::all_rows) {
      const Revision members = ask({.reads = {{KeyRange::only(kRegistryKey)}}}).single(0).modified;
      transaction.conditions.push_back({kRegistryKey, members});
    }
    Row row = rows_[name];
    change(row.record);
    if (also.empty() && row.record.SerializeAsString() == rows_[name].record.SerializeAsString()) return;
    transaction.puts.push_back(kTellEveryone);
    if (write(name, row, transaction)) return;
  }
}

void WorkerRegistry::mark_down(const std::map<std::string, Revision>& silent) {
  std::vector<Read> reads;
  for (const auto& [name, beat] : silent) reads.push_back({KeyRange::only(kWorkers.key(name))});
  const auto absorb_all = [this](const Outcome& outcome) {
    std::vector<Entry> entries;
    for (const auto& read : outcome.reads) entries.insert(entries.end(), read.begin(), read.end());
    absorb(entries);
    return outcome.held;
  };
  absorb_all(ask({.reads = reads}, true));  // their disk figures may have changed

  Transaction transaction{.puts = {kTellEveryone}, .reads = reads};
  for (const auto& [name, beat] : silent) {
    if (!rows_.contains(name) || rows_.at(name).record.down()) continue;
    Row row = rows_.at(name);
    row.record.set_down(true);
    transaction.conditions.push_back({kBeats.key(name), beat});
    transaction.conditions.push_back({kWorkers.key(name), row.modified});
    transaction.puts.push_back({kWorkers.key(name), encode(row.record)});
  }
  if (transaction.conditions.empty() || !absorb_all(ask(transaction))) return;
  probe("control.worker_marked_down");
  spdlog::warn("Marked down as silent: {}", fmt::join(std::views::keys(silent), ", "));
}

// An answer that was on its way during forget() may be from the earlier history.
Outcome WorkerRegistry::ask(const Transaction& transaction, bool hint) {
  for (;;) {
    const Index forgotten = times_forgotten_;
    const Outcome seen = (hint ? etcd_.peek(transaction.reads) : etcd_.commit(transaction)).value();
    follow(seen.cluster);
    if (forgotten == times_forgotten_) return seen;
    if (!transaction.puts.empty()) throw Failure(generation_ended());
  }
}

bool WorkerRegistry::write(const std::string& name, const Row& row, Transaction transaction) {
  const std::string key = kWorkers.key(name);
  transaction.conditions.push_back({key, row.modified});
  transaction.puts.push_back({key, encode(row.record)});
  transaction.reads = {{KeyRange::only(key)}};
  const Outcome outcome = ask(transaction);
  absorb(outcome.reads[0]);
  return outcome.held;
}

void WorkerRegistry::absorb(const std::vector<Entry>& entries) {
  if (entries.empty()) return;
  for (const Entry& entry : entries) {
    Row& row = rows_[kWorkers.name(entry)];
    if (entry.modified > row.modified) row = {decode<pb::WorkerRecord>(entry), entry.modified, entry.created};
  }
  ++version_;
  std::erase_if(workers_, [&](const Member& old) { return !has_stand_ins_ || rows_.contains(old.name); });
  for (const auto& [name, row] : rows_) {
    if (row.modified != 0 && !row.record.removed()) workers_.push_back(member_of(name, row.record));
  }
  if (has_stand_ins_) std::ranges::sort(workers_, {}, &Member::name);
}

}  // namespace farsolve::control
