#include "control/roster.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "control/keys.hpp"
#include "core/fiber.hpp"
#include "core/probe.hpp"

namespace farsolve::control {
namespace {

// Disk figures spread more slowly in a larger cluster, so that etcd serves this many refreshes a second at
// most.
constexpr double kRefreshesPerSecond = 32;
constexpr Index kMarksAtOnce = 32;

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
          .draining = record.draining()};
}

bool differ_notably(Bytes a, Bytes b) { return std::abs(a - b) > std::max(a, b) / 50; }

const Transaction::Put kTellEveryone{kRosterKey, ""};

}  // namespace

pb::WorkerRecord record_of(const Member& member) {
  pb::WorkerRecord record;
  record.set_site(member.site);
  record.set_address(member.address);
  record.set_api_address(member.api_address);
  record.set_threads(member.threads);
  record.set_memory(member.memory);
  record.set_disk_total(member.disk_total);
  return record;
}

const Member* Roster::find(const std::string& name) const {
  const auto found = std::ranges::lower_bound(workers_, name, {}, &Member::name);
  return found != workers_.end() && found->name == name ? &*found : nullptr;
}

void Roster::refresh(Revision version) {
  if (version <= complete_to_ && now() < next_refresh_) return;
  const std::vector<Read> reads{{.range = kWorkers.all(), .modified_after = complete_to_}};
  Outcome seen = etcd_.peek(reads).value();
  if (seen.revision < version) seen = etcd_.commit({.reads = reads}).value();
  absorb(seen.reads[0]);
  complete_to_ = std::max(complete_to_, seen.revision);
  next_refresh_ = now() + Seconds(std::max(1.5, double(rows_.size()) / kRefreshesPerSecond));
}

void Roster::forget() {
  rows_.clear();
  silences_.clear();
  complete_to_ = 0;
  next_refresh_ = {};
}

void Roster::read_all() { absorb(etcd_.commit({.reads = {{kWorkers.all()}}}).value().reads[0]); }

void Roster::restore(const pb::RememberedWorkers& workers) {
  for (;;) {
    const Outcome seen = etcd_.commit({.reads = {{kWorkers.all()}}}).value();
    std::set<std::string> listed;
    for (const Entry& entry : seen.reads[0]) listed.insert(kWorkers.name(entry));
    Transaction transaction{.puts = {kTellEveryone}};
    for (int i = 0; i < workers.names_size() && std::ssize(transaction.conditions) < kMarksAtOnce; ++i) {
      if (listed.contains(workers.names(i))) continue;
      transaction.conditions.push_back({kWorkers.key(workers.names(i)), 0});
      transaction.puts.push_back({kWorkers.key(workers.names(i)), workers.records(i).SerializeAsString()});
    }
    if (transaction.conditions.empty()) return;
    if (etcd_.commit(transaction).value().held) probe("control.roster_restored");
  }
}

void Roster::announce(const Member& self) {
  const Row listed = rows_.contains(self.name) ? rows_.at(self.name) : Row{};
  Row row{record_of(self), listed.modified};
  row.record.set_draining(listed.record.draining());
  row.record.set_disk_free(listed.record.disk_free());
  const bool news = row.record.SerializeAsString() != listed.record.SerializeAsString();
  if (!news && !differ_notably(self.disk_free, listed.record.disk_free())) return;

  if (listed.record.down()) probe("control.worker_rejoined");
  row.record.set_disk_free(self.disk_free);
  write(self.name, row, news ? Transaction{.puts = {kTellEveryone}} : Transaction{});
}

void Roster::edit(const std::string& name, const std::function<void(pb::WorkerRecord&)>& change) {
  absorb(etcd_.commit({.reads = {{KeyRange::only(kWorkers.key(name))}}}).value().reads[0]);
  if (!find(name)) throw Failure(error(Code::not_found, "There is no worker {}.", name));
  for (;;) {
    Row row = rows_[name];
    change(row.record);
    if (row.record.SerializeAsString() == rows_[name].record.SerializeAsString()) return;
    if (write(name, row, {.puts = {kTellEveryone}})) return;
  }
}

void Roster::mark_silent_workers() {
  const Outcome seen = etcd_.peek({{kBeats.all()}}).value();
  std::map<std::string, Seconds> site_silences;
  for (const Entry& beat : seen.reads[0]) {
    Silence& silence = silences_[kBeats.name(beat)];
    silence.observe(beat.modified, now(), pace_);
    if (const Member* worker = find(kBeats.name(beat))) {
      Seconds& shortest = site_silences.try_emplace(worker->site, silence.length()).first->second;
      shortest = std::min(shortest, silence.length());
    }
  }
  // One worker may be skipping beats, but not a whole site.
  const Seconds skipped = (crowding(std::ssize(workers_)) - 1) * pace_.beat;
  std::vector<std::string> silent;
  for (const auto& [name, silence] : silences_) {
    const Member* worker = find(name);
    if (worker && worker->live &&
        std::max(silence.length() - skipped, site_silences[worker->site]) >= pace_.down_after)
      silent.push_back(name);
  }
  // In batches, since a whole site may have gone. One that came back spoils its batch until the next look.
  for (Index first = 0; first < std::ssize(silent); first += kMarksAtOnce) {
    Transaction transaction{.puts = {kTellEveryone}};
    for (Index i = first; i < std::min(first + kMarksAtOnce, std::ssize(silent)); ++i) {
      Row row = rows_[silent[i]];
      row.record.set_down(true);
      transaction.conditions.push_back({kBeats.key(silent[i]), silences_[silent[i]].revision()});
      transaction.conditions.push_back({kWorkers.key(silent[i]), row.modified});
      transaction.puts.push_back({kWorkers.key(silent[i]), row.record.SerializeAsString()});
    }
    if (!etcd_.commit(transaction).value().held) return;
    probe("control.worker_marked_down");
    spdlog::warn("{} silent workers are marked down, the first being {}", transaction.puts.size() - 1,
                 silent[first]);
  }
}

bool Roster::write(const std::string& name, const Row& row, Transaction transaction) {
  const std::string key = kWorkers.key(name);
  transaction.conditions.push_back({key, row.modified});
  transaction.puts.push_back({key, row.record.SerializeAsString()});
  transaction.reads = {{KeyRange::only(key)}};
  const Outcome outcome = etcd_.commit(transaction).value();
  absorb(outcome.reads[0]);
  return outcome.held;
}

void Roster::absorb(const std::vector<Entry>& entries) {
  if (entries.empty()) return;
  for (const Entry& entry : entries) {
    Row& row = rows_[kWorkers.name(entry)];
    if (entry.modified > row.modified) row = {decode<pb::WorkerRecord>(entry), entry.modified};
  }
  workers_.clear();
  for (const auto& [name, row] : rows_) {
    if (row.modified != 0 && !row.record.removed()) workers_.push_back(member_of(name, row.record));
  }
}

}  // namespace farsolve::control
