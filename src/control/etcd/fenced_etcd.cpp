#include "control/etcd/fenced_etcd.hpp"

#include "control/etcd/keys.hpp"
#include "core/probe.hpp"

namespace farsolve::control {
namespace {

constexpr Revision kRevisionsPerBallot = Revision{1} << 40;

Transaction behind(const Fence& fence, Transaction transaction) {
  for (auto& condition : transaction.conditions) condition.modified = fence.raw(condition.modified);
  for (Read& read : transaction.reads)
    read.modified_after = std::max<Revision>(0, fence.raw(read.modified_after));
  transaction.conditions.push_back(fence.condition());
  transaction.reads.push_back({KeyRange::only(fence.key())});
  return transaction;
}

bool stands(const Fence& fence, const Outcome& seen) {
  return seen.cluster == fence.cluster && seen.single(seen.reads.size() - 1).modified == fence.revision;
}

Outcome checked(const Fence& fence, Outcome seen) {
  if (!stands(fence, seen)) {
    probe("control.generation_fenced");
    throw Failure(generation_ended());
  }
  seen.reads.pop_back();
  const Revision base = number_of(fence.ballot) * kRevisionsPerBallot;
  seen.revision += base;
  for (auto& entries : seen.reads) {
    for (Entry& entry : entries) entry.created += base, entry.modified += base;
  }
  return seen;
}

}  // namespace

std::string Fence::key() const { return kFences.key(fmt::format("{:016x}", ballot)); }

Revision Fence::raw(Revision fenced) const {
  if (fenced == 0) return 0;
  return fenced / kRevisionsPerBallot == number_of(ballot) ? fenced % kRevisionsPerBallot : -1;
}

Error generation_ended() { return error(Code::unavailable, "The voters have changed meanwhile. Try again."); }

Result<Outcome> FencedEtcd::commit(const Transaction& transaction) {
  return capture([&] {
    const Fence fence = fence_(true);
    return checked(fence, etcd_.commit(behind(fence, transaction)).value());
  });
}

Result<Outcome> FencedEtcd::peek(const std::vector<Read>& reads) {
  return capture([&] {
    const Fence fence = fence_(true);
    const Transaction question = behind(fence, {.reads = reads});
    Outcome seen = etcd_.peek(question.reads).value();
    // That voter may only lag.
    return checked(fence, stands(fence, seen) ? std::move(seen) : etcd_.commit(question).value());
  });
}

Result<Outcome> FencedEtcd::peek_without_quorum(const std::vector<Read>& reads) {
  return capture([&] {
    const Fence fence = fence_(false);
    return checked(fence, etcd_.peek_without_quorum(behind(fence, {.reads = reads}).reads).value());
  });
}

}  // namespace farsolve::control
