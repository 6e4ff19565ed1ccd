#include "control/etcd/etcd_wire.hpp"

#include <optional>

#include "core/runtime/fiber.hpp"

namespace farsolve::control {
namespace {

using Operations = google::protobuf::RepeatedPtrField<pb::etcd::Operation>;

void add_erasure(Operations& operations, const KeyRange& range) {
  auto& erase = *operations.Add()->mutable_erase();
  erase.set_begin(range.begin);
  erase.set_end(range.end);
}

void add_put(Operations& operations, const std::string& key, const std::string& value) {
  auto& put = *operations.Add()->mutable_put();
  put.set_key(key);
  put.set_value(value);
}

void add_reads(Operations& operations, const std::vector<Read>& reads, Revision at = 0) {
  for (const Read& read : reads) {
    auto& range = *operations.Add()->mutable_range();
    range.set_begin(read.range.begin);
    range.set_end(read.range.end);
    range.set_limit(read.limit);
    range.set_revision(at);
    range.set_serializable(true);
    if (read.modified_after > 0) range.set_min_modified(read.modified_after + 1);
  }
}

void add_transaction(pb::etcd::Txn& request, const Transaction& transaction) {
  for (const auto& condition : transaction.conditions) {
    auto& comparison = *request.add_comparisons();
    comparison.set_target(pb::etcd::Comparison::MODIFIED);
    comparison.set_key(condition.key);
    comparison.set_modified(condition.modified);
  }
  for (const auto& [key, value] : transaction.puts) add_put(*request.mutable_if_held(), key, value);
  for (const KeyRange& range : transaction.erasures) add_erasure(*request.mutable_if_held(), range);
  // etcd 3.4 can answer a read-only transaction with stale data after a pause. Erasing a key that never
  // exists sends it through the log, and changes nothing.
  add_erasure(*request.mutable_otherwise(), KeyRange::only("nothing"));
  add_reads(*request.mutable_if_held(), transaction.reads);
  add_reads(*request.mutable_otherwise(), transaction.reads);
}

}  // namespace

pb::etcd::Txn commit_request(const Transaction& transaction) {
  pb::etcd::Txn request;
  add_transaction(request, transaction);
  return request;
}

pb::etcd::Txn commit_request(const Transaction& transaction, const Receipt& receipt) {
  pb::etcd::Txn request;
  add_put(*request.mutable_if_held(), receipt.key, receipt.value(true));
  add_put(*request.mutable_otherwise(), receipt.key, receipt.value(false));
  add_transaction(request, transaction);
  return request;
}

pb::etcd::Txn peek_request(const std::vector<Read>& reads, Revision at) {
  pb::etcd::Txn request;
  add_reads(*request.mutable_if_held(), reads, at);
  return request;
}

Outcome outcome_of(const pb::etcd::TxnReply& reply) {
  Outcome outcome{.held = reply.held(), .revision = reply.header().revision()};
  outcome.cluster = reply.header().cluster_id();
  for (const auto& operation : reply.replies()) {
    if (!operation.has_range()) continue;
    auto& entries = outcome.reads.emplace_back();
    for (const auto& entry : operation.range().entries()) {
      entries.push_back({entry.key(), entry.value(), entry.created(), entry.modified()});
    }
  }
  return outcome;
}

Result<Outcome> outcome_of(const Result<std::string>& reply) {
  if (!reply) return reply.error();
  pb::etcd::TxnReply parsed;
  if (parsed.ParseFromString(reply.value())) return outcome_of(parsed);
  return error(Code::unavailable, "etcd's reply cannot be read");
}

std::string Receipt::value(bool held) const {
  return fmt::format("{:016x} {}", number, held ? "held" : "failed");
}

bool Receipt::is_in(const Outcome& outcome) const {
  if (outcome.reads.empty()) return false;
  const Entry entry = outcome.single(outcome.reads.size() - 1);
  return entry.value == value(outcome.held) && entry.modified == outcome.revision;
}

Result<std::string> call_voter(EtcdTransport& transport, const EtcdCall& call) {
  struct Slot {
    std::optional<Result<std::string>> reply;
    Signal filled;
  };
  const auto slot = std::make_shared<Slot>();
  transport.start(call, [slot](Result<std::string> reply) {
    slot->reply = std::move(reply);
    slot->filled.notify();
  });
  slot->filled.wait([&] { return slot->reply.has_value(); });
  return *slot->reply;
}

}  // namespace farsolve::control
