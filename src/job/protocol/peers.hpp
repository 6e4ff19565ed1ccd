#pragma once

#include <algorithm>
#include <memory>
#include <set>
#include <vector>

#include "core/runtime/rpc.hpp"
#include "job/protocol/lateness.hpp"
#include "job/protocol/liveness.hpp"
#include "job/protocol/wire.hpp"
#include "lu/dense/layout/placement.hpp"

namespace farsolve::job {

using lu::WorkerId;

// For calls that take as long as their work does. The coordinator notices a dead worker long before.
inline constexpr Seconds kUntilDone{3600};

// How long a worker holds a poll. The coordinator computes too, so it takes 200 answers a second if it can.
inline constexpr Seconds kLeastPollInterval{0.25};
inline Seconds poll_interval(Index worker_group) {
  return std::clamp(Seconds(worker_group / 200.0), kLeastPollInterval, Seconds(4));
}

struct Patience {
  Seconds quiet;                 // with a worker that answers no ping
  Seconds longest = kUntilDone;  // with one that does
  // Or until the calls that set out with this one show it to be late. A second candidate has `longest`.
  const Lateness* lateness = nullptr;
};

inline constexpr Patience kAtOnce{};

// One of several workers that can give the same answer. It is asked once each of those before it has failed,
// is lost, or has used up this patience. With none at all, it is asked along with them.
struct Candidate {
  WorkerId worker;
  Patience after;
};

// The workers of one epoch, as one of them sees the others. Counts the bytes that cross between sites.
class Peers {
 public:
  Peers(Rpc& rpc, std::vector<wire::GroupMember> worker_group, WorkerId self)
      : rpc_(&rpc), worker_group_(std::move(worker_group)), self_(self) {}

  Index size() const { return std::ssize(worker_group_); }
  WorkerId self() const { return self_; }
  const wire::GroupMember& operator[](WorkerId worker) const { return worker_group_.at(worker); }
  const std::vector<wire::GroupMember>& all() const { return worker_group_; }
  Bytes wan_bytes() const { return wan_bytes_; }
  void count_wan_bytes(Bytes bytes) { wan_bytes_ += bytes; }

  template <class Reply, class Request>
  Result<With<Reply>> call(WorkerId to, const Request& request, Buffer payload = {}) {
    count(to, request, payload);
    auto reply = rpc_->call<Reply>((*this)[to].address(), request, kUntilDone, std::move(payload));
    if (reply) count(to, reply->message, reply->payload);
    return reply;
  }

  // For a request that may be served twice, so that a connection that breaks under it ends no epoch.
  template <class Reply, class Request>
  Result<With<Reply>> call_and_repeat(WorkerId to, const Request& request, const Buffer& payload = {}) {
    for (Index tries = 1;; ++tries, sleep_for(kBetweenTries)) {
      const Instant asked = now();
      auto reply = call<Reply>(to, request, payload);
      const bool broke = !reply && reply.error().code == Code::unavailable && now() - asked < kLongestBreak;
      if (!broke || tries == kMostTries) return reply;
    }
  }

  // Those that the epoch goes on without.
  void set_lost(std::set<WorkerId> lost) { lost_ = std::move(lost), lost_changed_->notify(); }
  bool is_lost(WorkerId worker) const { return lost_.contains(worker); }
  // Those that are asked last, where others can give the same.
  void set_slow(std::set<WorkerId> slow) { slow_ = std::move(slow); }
  bool is_slow(WorkerId worker) const { return slow_.contains(worker); }
  void await_loss_among(const auto& workers) {
    lost_changed_->wait(
        [&] { return std::ranges::any_of(workers, [this](WorkerId one) { return is_lost(one); }); });
  }

  template <class Reply, class Request>
  Result<With<Reply>> call_unless_lost(WorkerId to, const Request& request, const Buffer& payload = {}) {
    Result<With<Reply>> reply = error(Code::unavailable, "{} is lost", (*this)[to].name());
    if (is_lost(to)) return reply;
    race({[&] { reply = call<Reply>(to, request, payload); }, [&] { await_loss_among(std::array{to}); }})
        .value();
    return reply;
  }

  // Runs `body` for the candidates in turn, until one returns. A busy worker answers pings, so a queue causes
  // no duplicate work until it is late, and nobody need know how long the work takes. Fails as the last does
  // once all have failed or are lost, and at once with a conflict.
  Result<Buffer> ask_any(std::span<const Candidate> candidates, const std::function<Buffer(WorkerId)>& body);
  Result<Buffer> ask_any(std::span<const WorkerId> workers, Patience patience,
                         const std::function<Buffer(WorkerId)>& body);
  // See Liveness.
  void probe(WorkerId worker, Seconds interval);
  void probe_silent(WorkerId worker);
  Seconds silence(WorkerId worker) const { return liveness_->silence((*this)[worker].address()); }

  bool is_near(WorkerId worker) const { return (*this)[worker].site() == (*this)[self_].site(); }
  // This worker, then those of its site, then the others.
  std::vector<WorkerId> nearest_first(std::vector<WorkerId> workers) const;

  template <class Message>
  void tell(WorkerId to, const Message& message, Buffer payload, Priority priority) {
    count(to, message, payload);
    rpc_->tell((*this)[to].address(), message, std::move(payload), priority);
  }

 private:
  static constexpr Index kMostTries = 5;
  static constexpr Seconds kBetweenTries{0.05};
  static constexpr Seconds kLongestBreak{2};  // a slower failure is a dead link, which a new epoch must avoid

  void count(WorkerId other, const google::protobuf::Message& message, const Buffer& payload) {
    if (!is_near(other)) wan_bytes_ += message.ByteSizeLong() + payload.size();
  }

  Rpc* rpc_;
  std::vector<wire::GroupMember> worker_group_;
  WorkerId self_;
  Bytes wan_bytes_ = 0;
  std::set<WorkerId> lost_, slow_;
  std::shared_ptr<Signal> lost_changed_ = std::make_shared<Signal>();
  std::shared_ptr<Liveness> liveness_ = std::make_shared<Liveness>(*rpc_);
};

}  // namespace farsolve::job
