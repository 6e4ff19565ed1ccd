#include "tests/world/key_history.hpp"

#include <algorithm>
#include <ranges>
#include <set>

namespace farsolve::world {

Status KeyHistory::check(const pb::etcd::Txn& transaction) {
  if (std::max({transaction.comparisons_size(), transaction.if_held_size(), transaction.otherwise_size()}) >
      128) {
    return error(Code::invalid, "too many operations in a transaction");
  }
  if (Bytes(transaction.ByteSizeLong()) > 3 * kMiB / 2)
    return error(Code::invalid, "the request is too large");
  std::set<std::string> put;
  for (const auto& operation : transaction.if_held()) {
    if (operation.has_put() && !put.insert(operation.put().key()).second)
      return error(Code::invalid, "a key is put twice");
  }
  for (const auto& operation : transaction.if_held()) {
    const auto first = put.lower_bound(operation.erase().begin());
    if (first != put.end() && *first < operation.erase().end())
      return error(Code::invalid, "a key is put and erased");
  }
  return {};
}

pb::etcd::TxnReply KeyHistory::apply(const pb::etcd::Txn& transaction, Instant now) {
  pb::etcd::TxnReply reply;
  reply.set_held(std::ranges::all_of(transaction.comparisons(), [&](const auto& comparison) {
    const auto* entry = find(comparison.key());
    return comparison.modified() == (entry ? entry->modified() : 0);
  }));

  const std::int64_t next = revision() + 1;
  const auto change = [&](const std::string& key, std::optional<pb::etcd::Entry> entry) {
    if (revision() != next) revisions_.emplace_back(now, next);
    write(key, {now, next, std::move(entry)});
  };
  for (const auto& operation : reply.held() ? transaction.if_held() : transaction.otherwise()) {
    auto& answer = *reply.add_replies();
    if (operation.has_range()) {
      *answer.mutable_range() = range(operation.range(), now);
    } else if (operation.has_put()) {
      pb::etcd::Entry entry;
      const auto* old = find(operation.put().key());
      entry.set_key(operation.put().key());
      entry.set_value(operation.put().value());
      entry.set_created(old ? old->created() : next);
      entry.set_modified(next);
      change(operation.put().key(), entry);
    } else {
      for (auto key = keys_.lower_bound(operation.erase().begin());
           key != keys_.end() && key->first < operation.erase().end(); ++key) {
        if (find(key->first)) change(key->first, std::nullopt);
      }
    }
  }
  while (revisions_.size() > 1 && revisions_[1].first < now - kMemory) revisions_.pop_front();
  reply.mutable_header()->set_revision(revision());
  return reply;
}

pb::etcd::TxnReply KeyHistory::read(const pb::etcd::Txn& transaction, Instant as_of) const {
  pb::etcd::TxnReply reply;
  reply.set_held(true);
  for (const auto& operation : transaction.if_held())
    *reply.add_replies()->mutable_range() = range(operation.range(), as_of);
  reply.mutable_header()->set_revision(revision_at(as_of));
  return reply;
}

Status KeyHistory::check_revisions(const pb::etcd::Txn& transaction, Instant as_of) const {
  for (const auto& operation : transaction.if_held()) {
    const std::int64_t wanted = operation.range().revision();
    if (wanted > revision_at(as_of)) return error(Code::unavailable, "a future revision");
    if (wanted > 0 && wanted < revisions_.front().second)
      return error(Code::unavailable, "a compacted revision");
  }
  return {};
}

void KeyHistory::lose_tail(Seconds length) {
  if (revisions_.size() == 1) return;
  const std::int64_t last = revision_at(revisions_.back().first - length);
  while (revision() > last) revisions_.pop_back();
  for (auto& [key, versions] : keys_)
    std::erase_if(versions, [&](const Version& one) { return one.revision > last; });
  std::erase_if(keys_, [](const auto& key) { return key.second.empty(); });
}

void KeyHistory::damage(const std::string& key, const std::function<void(pb::etcd::Entry&)>& change) {
  auto versions = keys_.extract(key);
  if (versions.empty()) return;
  for (Version& version : versions.mapped()) {
    if (!version.entry) continue;
    change(*version.entry);
    versions.key() = version.entry->key();
  }
  keys_.insert(std::move(versions));
}

std::int64_t KeyHistory::revision_at(Instant moment) const {
  const auto later =
      std::ranges::upper_bound(revisions_, moment, {}, [](const auto& pair) { return pair.first; });
  require(later != revisions_.begin(), "a read stays within the history's memory");
  return std::prev(later)->second;
}

const pb::etcd::Entry* KeyHistory::find(const std::string& key) const {
  const auto found = keys_.find(key);
  return found != keys_.end() && found->second.back().entry ? &*found->second.back().entry : nullptr;
}

void KeyHistory::write(const std::string& key, Version version) {
  auto& versions = keys_[key];
  while (versions.size() > 1 && versions[1].at < version.at - kMemory) versions.pop_front();
  versions.push_back(std::move(version));
}

pb::etcd::RangeReply KeyHistory::range(const pb::etcd::Range& range, Instant as_of) const {
  pb::etcd::RangeReply reply;
  const auto end = range.end() == std::string(1, '\0')
                       ? keys_.end()
                       : keys_.lower_bound(std::max(range.begin(), range.end()));
  for (auto key = keys_.lower_bound(range.begin()); key != end; ++key) {
    const auto later = range.revision() > 0
                           ? std::ranges::upper_bound(key->second, range.revision(), {}, &Version::revision)
                           : std::ranges::upper_bound(key->second, as_of, {}, &Version::at);
    if (later == key->second.begin()) continue;
    const auto& entry = std::prev(later)->entry;
    if (entry && entry->modified() >= range.min_modified()) *reply.add_entries() = *entry;
    if (range.limit() > 0 && reply.entries_size() == range.limit()) break;
  }
  return reply;
}

}  // namespace farsolve::world
