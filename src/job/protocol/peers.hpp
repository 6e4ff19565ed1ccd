#pragma once

#include <algorithm>
#include <list>
#include <memory>
#include <set>
#include <vector>

#include "core/runtime/rpc.hpp"
#include "job/protocol/hedge_budget.hpp"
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

// Whether a call failed by a fault of its worker or its link, so that another worker may yet answer it.
inline bool is_fault_of_peer(const Error& error) {
  return error.code == Code::unavailable || error.code == Code::fenced;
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
  Result<With<Reply>> call(WorkerId to, const Request& request, Buffer payload = {},
                           Abandoned abandoned = Abandoned::runs_on) {
    count(to, request, payload);
    auto reply = rpc_->call<Reply>((*this)[to].address(), request, kUntilDone, std::move(payload), abandoned);
    if (reply) count(to, reply->message, reply->payload);
    return reply;
  }
  // The handler is cancelled if this is. So nobody else may depend on its going on.
  template <class Reply, class Request>
  Result<With<Reply>> call_revocably(WorkerId to, const Request& request, Buffer payload = {}) {
    return call<Reply>(to, request, std::move(payload), Abandoned::is_cancelled);
  }

  // Those that the epoch goes on without.
  void set_lost(std::set<WorkerId> lost);
  // While the result lives. The handler must not wait.
  [[nodiscard]] std::shared_ptr<void> on_loss(std::function<void()> handler);
  bool is_lost(WorkerId worker) const { return lost_.contains(worker); }
  // Those that are asked last, where others can give the same.
  void set_slow(std::set<WorkerId> slow) { slow_ = std::move(slow); }
  bool is_slow(WorkerId worker) const { return slow_.contains(worker); }
  void await_loss_among(const auto& workers) {
    Signal changed;
    const auto told = on_loss([&] { changed.notify(); });
    changed.wait([&] { return std::ranges::any_of(workers, [this](WorkerId one) { return is_lost(one); }); });
  }

  template <class Reply, class Request>
  Result<With<Reply>> call_unless_lost(WorkerId to, const Request& request, const Buffer& payload = {}) {
    Result<With<Reply>> reply = error(Code::unavailable, "{} is lost", (*this)[to].name());
    if (is_lost(to)) return reply;
    race({[&] { reply = call<Reply>(to, request, payload); }, [&] { await_loss_among(std::array{to}); }})
        .value();
    return reply;
  }

  // These three are short forms of hedged_call(), for work that any of several workers can do, or only one.
  Result<Buffer> ask_any(std::span<const Candidate> candidates, const std::function<Buffer(WorkerId)>& body);
  Result<Buffer> ask_any(std::span<const WorkerId> workers, Patience patience,
                         const std::function<Buffer(WorkerId)>& body);
  template <class Reply, class Request>
  Result<With<Reply>> ask(WorkerId to, const Request& request, const Buffer& payload = {}) {
    With<Reply> reply;
    const auto body = [&](WorkerId) { return reply = call<Reply>(to, request, payload).value(), Buffer(); };
    if (const auto asked = ask_any(std::array{to}, {kUntilDone}, body); !asked) return asked.error();
    return reply;
  }
  HedgeBudget& hedge_budget() { return hedge_budget_; }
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
  static constexpr Index kLeastHedges = 64;

  void count(WorkerId other, const google::protobuf::Message& message, const Buffer& payload) {
    if (!is_near(other)) wan_bytes_ += message.ByteSizeLong() + payload.size();
  }

  Rpc* rpc_;
  std::vector<wire::GroupMember> worker_group_;
  WorkerId self_;
  Bytes wan_bytes_ = 0;
  std::set<WorkerId> lost_, slow_;
  using Handlers = std::list<std::function<void()>>;
  std::shared_ptr<Handlers> loss_handlers_ = std::make_shared<Handlers>();
  HedgeBudget hedge_budget_{std::max(kLeastHedges, size())};
  std::shared_ptr<Liveness> liveness_ = std::make_shared<Liveness>(*rpc_);
};

}  // namespace farsolve::job
