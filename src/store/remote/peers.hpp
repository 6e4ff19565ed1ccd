#pragma once

#include <map>
#include <memory>

#include "core/config.hpp"
#include "core/runtime/rpc.hpp"
#include "store/coding/checks.hpp"
#include "store/coding/cluster_map.hpp"
#include "store/coding/piece.hpp"

namespace farsolve::store {

// How often someone who waits for other workers looks at whether they are still there.
inline constexpr Seconds kGlance{0.2};

// The other workers, and which of them are worth waiting for. A large transfer may rightly take long,
// so silence is told from slowness by pings, which overtake bulk traffic.
class Peers {
 public:
  Peers(Runtime& runtime, Rpc& rpc, const Directory& directory, const Settings& settings);

  const Member& self() const { return directory_.self(); }
  Seconds failure_timeout() const { return failure_timeout_; }
  std::shared_ptr<const ClusterMap> cluster_map() const;
  // When the directory gives up half of the workers at once, they are asked before that is believed.
  std::shared_ptr<const ClusterMap> confirmed_cluster_map();
  Status refresh_cluster_map() const { return directory_.refresh_unless_recent(); }
  // False unless the voters have said so.
  bool is_only_worker();

  // Whether its last ping went unanswered. A silent worker is pinged again, so that its return is seen.
  bool is_silent(const Member& worker);
  // The same, for a worker that owes us a reply: it is pinged unless it has just been heard from.
  bool has_fallen_silent(const Member& worker);
  // Silent for longer than a pause lasts.
  bool is_lost(const Member& worker);
  bool has_slow_disk(const std::string& worker) const {
    return directory_.troubles().slow_disks.contains(worker);
  }
  // Such a worker, or one that answers pings, but took far longer over a transfer than is usual.
  bool is_slow(const Member& worker) const;
  void note_slow(const Member& worker);
  void note_transfer(Seconds duration);
  Seconds usual_transfer() const { return usual_transfer_[yields(traffic_class())]; }
  Seconds slow_after() const;

  template <class Reply, class Request>
  Result<With<Reply>> call(const Member& worker, const Request& request, Seconds timeout,
                           Buffer payload = {}) {
    auto reply = rpc_.call<Reply>(worker.address, request, timeout, std::move(payload));
    if (reply) note_heard(worker.name);
    if (reply && !is_sound(reply->message))
      return error(Code::corrupt, "{} sent a malformed reply", worker.name);
    return reply;
  }

  // A call that may take long, but ends soon after the worker falls silent.
  template <class Reply, class Request>
  Result<Reply> call_while_heard(const Member& worker, const Request& request, Seconds timeout,
                                 Buffer payload = {}, Seconds grace = {}) {
    Reply reply;
    const Status outcome =
        race({[&] { reply = call<Reply>(worker, request, timeout, payload).value().message; },
              [&] { fail_once_silent(worker, grace); }});
    if (!outcome) return outcome.error();
    return reply;
  }
  // The same, but it sits out a pause.
  template <class Reply, class Request>
  Result<Reply> call_until_lost(const Member& worker, const Request& request, Seconds timeout,
                                Buffer payload = {}) {
    return call_while_heard<Reply>(worker, request, timeout, std::move(payload), failure_timeout_);
  }

  enum class Wait {
    briefly,  // for most, and for a round trip
    unless_silent,
    for_failure_timeout,
  };

  // The replies that came, by worker. Stops early at a reply that is `enough`.
  template <class Reply, class Request>
  std::map<std::string, Reply> ask(const std::vector<Member>& workers, const Request& request, Wait wait,
                                   const std::function<bool(const Reply&)>& enough = {}) {
    std::map<std::string, Reply> replies;
    call_each(workers, wait, [&](const Member& worker, Seconds timeout) {
      auto reply = call<Reply>(worker, request, timeout);
      if (!reply) return false;
      const Reply& kept = replies[worker.name] = std::move(reply->message);
      return enough && enough(kept);
    });
    return replies;
  }

  // The same, but it stops early once most have answered, and the replies so far `suffice`. That may wait.
  template <class Reply, class Request>
  std::map<std::string, Reply> ask_until(const std::vector<Member>& workers, const Request& request,
                                         Wait wait,
                                         const std::function<bool(std::map<std::string, Reply>)>& suffice) {
    std::map<std::string, Reply> replies;
    const auto call_one = [&](const Member& worker, Seconds timeout) {
      if (auto reply = call<Reply>(worker, request, timeout))
        replies[worker.name] = std::move(reply->message);
      return false;
    };
    call_each(workers, wait, call_one, [&] { return suffice(replies); });
    return replies;
  }

  template <class Message>
  void tell_everyone(const Message& message) {
    for (const Member& worker : cluster_map()->live())
      rpc_.tell(worker.address, message, {}, Priority::urgent);
  }

 private:
  struct Contact {
    std::optional<Instant> heard_at;
    std::optional<Instant> unanswered_at;  // cleared when it is heard
    Instant silent_since;
    std::optional<Instant> slow_at;
    bool pinging = false;
  };

  bool within(const std::optional<Instant>& event, Seconds age) const;
  bool has_just_answered(const Member& worker) const;
  Seconds ping_timeout() const;
  void note_heard(const std::string& name);
  void ping(const Member& worker);
  void fail_once_silent(const Member& worker, Seconds grace);
  // `call_one` returns true to stop waiting for the others.
  void call_each(const std::vector<Member>& workers, Wait wait,
                 const std::function<bool(const Member&, Seconds timeout)>& call_one,
                 const std::function<bool()>& suffice = {});

  Runtime& runtime_;
  Rpc& rpc_;
  const Directory& directory_;
  const Seconds failure_timeout_;
  mutable Index workers_ = 0;  // in the latest cluster map
  bool heard_from_voters_ = false;
  std::map<std::string, Contact> contacts_;
  std::array<Seconds, 2> usual_transfer_{};  // of the classes that do not yield, and of those that do
  Seconds usual_ping_{0};
  Signal pinged_;
  Scope scope_;
};

}  // namespace farsolve::store
