#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <future>
#include <memory>
#include <mutex>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include "client/http/connection.hpp"
#include "client/http/endpoints.hpp"
#include "client/http/idle_connections.hpp"
#include "client/http/liveness.hpp"
#include "client/http/reply.hpp"
#include "client/http/silent_sites.hpp"
#include "net/pacing/link.hpp"

namespace farsolve::client {

// It is no Failure, so nothing takes it for a reason to try again.
struct Stopped : std::exception {};

// 32 hexadecimal digits.
std::string random_name();

// Gets each request answered by some worker. A slow worker is told from a silent one by asking for its
// health on the side, so no request needs a long timeout. A body or a result that is cut goes on from where
// it was. Any number of threads may use it.
class Failover {
 public:
  enum class Reach { only_these, any_worker };

  // Hears, from any thread, why a request is being repeated, and an empty reason when one is answered.
  using RetryObserver = std::function<void(const std::string& why)>;

  Failover(const std::vector<Endpoint>& endpoints, Login login, Reach reach, RetryObserver on_retry = {});

  // Tries `preferred`, then its site, then the rest. Returns the reply's document, or the service's error.
  // Fails with unavailable once the cluster has been out of reach or without a quorum for some seconds.
  // If a line that has worked goes dead, it waits for minutes.
  Result<Json> call(const Request& request, const Endpoint& preferred = {});
  // For a small request that is soon out of date: one try, at a worker that has answered.
  Result<Json> try_once(const Request& request, Seconds timeout, std::stop_token stop);
  Line& line() { return *line_; }
  // For an upload, and for whatever adds to one: while the result lives, calls wait for a minute of an
  // outage.
  [[nodiscard]] std::shared_ptr<void> ride_out_outages();
  // Makes every call throw Stopped: at once those that are under way, and all later ones.
  void stop() { stop_.request_stop(); }
  // Makes the next call look afresh for a worker that has a quorum.
  void look_again();
  // While the result lives, a call tells `observer` why it has been kept waiting by an outage for some
  // seconds, each time that it tries again. For a client with one thread.
  [[nodiscard]] std::shared_ptr<void> on_outage(std::function<void(const std::string& why)> observer);
  // How often it has looked and found none.
  Index outages_seen() const { return outages_seen_; }

 private:
  struct Worker {
    explicit Worker(Endpoint where);

    Endpoint endpoint;
    bool answered = false;  // its latest request
    Index failures = 0;     // in a row
    Instant avoided_until;
    Liveness liveness;
  };
  struct Choice {
    Worker* worker = nullptr;
    // If no worker has a quorum: for how long, as far as any can tell.
    std::optional<Seconds> outage = {};
    std::string obstacle = {};  // met at some worker that did not answer
  };

  // Of one call.
  struct Headway {
    Instant began = std::chrono::steady_clock::now();
    Passage passage;
    Worker* holder = nullptr;   // may have the beginning of the body
    Bytes farthest = 0;         // that the body and the reply have got
    Index fruitless_tries = 0;  // since then
    bool has_advanced = false;

    void note_position();
  };

  Seconds outage_timeout() const;
  Worker* choose_prompt(const Endpoint& preferred);
  Worker* choose_known(const Endpoint& preferred);
  Choice discover_together();
  Choice discover();
  Result<Json> ask(Worker& worker, const Request& request, Headway& headway);
  bool is_alive(Worker& worker, Seconds timeout);
  Result<Reply> exchange(Worker& worker, const Request& request, Headway& headway);
  Result<Reply> try_on(Connection& connection, Worker& worker, const Request& request,
                       const WaitPolicy& policy, Headway& headway);
  Result<Json> health_of(const Worker& worker, Seconds timeout, std::stop_token stop);
  void note(Worker& worker, bool answered);

  const Login login_;
  const Reach reach_;
  const RetryObserver on_retry_;
  std::atomic<bool> under_way_ = false;  // some call has succeeded
  std::atomic<Index> uploads_ = 0;
  std::atomic<Index> outages_seen_ = 0;
  std::atomic<Worker*> last_tried_ = nullptr;  // by try_once(), with success
  std::function<void(const std::string&)> on_outage_;
  std::stop_source stop_;
  std::mutex mutex_;
  std::deque<Worker> workers_;
  std::shared_future<Choice> discovery_;  // the one under way, if any
  bool in_outage_ = false;                // by the latest one
  SilentSites silent_sites_;
  IdleConnections idle_;
  const std::shared_ptr<Line> line_ = std::make_shared<Line>();
  Instant discovered_at_ = Instant::max();  // when the latest discovery began
  net::pacing::Links links_{net::pacing::Window::Manner::reaches};
  std::mt19937 random_{std::random_device()()};
};

}  // namespace farsolve::client
