#include "control/etcd/etcd_wire.hpp"

namespace farsolve::control {
namespace {

using Operations = google::protobuf::RepeatedPtrField<pb::etcd::Operation>;

void add_erasure(Operations& operations, const KeyRange& range) {
  auto& erase = *operations.Add()->mutable_erase();
  erase.set_begin(range.begin);
  erase.set_end(range.end);
}

void add_reads(Operations& operations, const std::vector<Read>& reads) {
  for (const Read& read : reads) {
    auto& range = *operations.Add()->mutable_range();
    range.set_begin(read.range.begin);
    range.set_end(read.range.end);
    range.set_limit(read.limit);
    range.set_serializable(true);
    if (read.modified_after > 0) range.set_min_modified(read.modified_after + 1);
  }
}

}  // namespace

pb::etcd::Txn commit_request(const Transaction& transaction) {
  pb::etcd::Txn request;
  for (const auto& condition : transaction.conditions) {
    auto& comparison = *request.add_comparisons();
    comparison.set_target(pb::etcd::Comparison::MODIFIED);
    comparison.set_key(condition.key);
    comparison.set_modified(condition.modified);
  }
  for (const auto& [key, value] : transaction.puts) {
    auto& put = *request.add_if_held()->mutable_put();
    put.set_key(key);
    put.set_value(value);
  }
  for (const KeyRange& range : transaction.erasures) add_erasure(*request.mutable_if_held(), range);
  // etcd 3.4 can answer a read-only transaction with stale data after a pause. Erasing a key that never
  // exists sends it through the log, and changes nothing.
  add_erasure(*request.mutable_otherwise(), KeyRange::only("nothing"));
  add_reads(*request.mutable_if_held(), transaction.reads);
  add_reads(*request.mutable_otherwise(), transaction.reads);
  return request;
}

pb::etcd::Txn peek_request(const std::vector<Read>& reads) {
  pb::etcd::Txn request;
  add_reads(*request.mutable_if_held(), reads);
  return request;
}

Outcome outcome_of(const pb::etcd::TxnReply& reply) {
  Outcome outcome{.held = reply.held(), .revision = reply.header().revision()};
  for (const auto& operation : reply.replies()) {
    if (!operation.has_range()) continue;
    auto& entries = outcome.reads.emplace_back();
    for (const auto& entry : operation.range().entries()) {
      entries.push_back({entry.key(), entry.value(), entry.created(), entry.modified()});
    }
  }
  return outcome;
}

}  // namespace farsolve::control
