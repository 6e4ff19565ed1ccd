#pragma once

#include <functional>

#include "control/etcd/key_value.hpp"

namespace farsolve::control {

// Names an attempt to found a generation, and the generation if it succeeds. The upper half counts the
// attempts, and the lower half is random.
using Ballot = std::uint64_t;

// Small enough to be a part of revisions and versions, whatever the ballot.
constexpr Index number_of(Ballot ballot) { return Index(ballot >> 32) % (1 << 22); }

// A key that is named for a ballot. Whoever ends the attempt or the generation changes it.
struct Fence {
  ClusterId cluster = 0;
  Ballot ballot = 0;
  Revision revision = 0;

  std::string key() const;
  Transaction::Condition condition() const { return {key(), revision}; }
  // What etcd itself calls a revision that a FencedEtcd has returned. Negative if that was behind another
  // fence.
  Revision raw(Revision fenced) const;
};

// etcd for as long as a fence stands. Afterwards its calls fail with unavailable, and write nothing.
// Its revisions contain the ballot's number. So they rise from one generation to the next, and no condition
// that was read in one holds in another.
class FencedEtcd final : public ForwardingKeyValue {
 public:
  // `fence` is asked at each call. It may throw Failure, and may wait if it is told to.
  FencedEtcd(KeyValue& etcd, std::function<Fence(bool may_wait)> fence)
      : ForwardingKeyValue(etcd), fence_(std::move(fence)) {}
  FencedEtcd(KeyValue& etcd, const Fence& fence) : FencedEtcd(etcd, [fence](bool) { return fence; }) {}

  Result<Outcome> commit(const Transaction& transaction) override;
  Result<Outcome> peek(const std::vector<Read>& reads) override;
  Result<Outcome> peek_without_quorum(const std::vector<Read>& reads) override;

 private:
  const std::function<Fence(bool)> fence_;
};

Error generation_ended();

}  // namespace farsolve::control
