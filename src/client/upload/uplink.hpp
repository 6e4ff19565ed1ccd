#pragma once

#include <condition_variable>
#include <thread>

#include "client/http/failover.hpp"

namespace farsolve::client {

// The documents of those that are live. Throws Failure.
std::vector<Json> live_workers(Failover& cluster);

// Measures in the background how many bytes a second this machine can hash and send to the workers, which
// throw them away. Its streams do not wait for each other, so a worker that pauses costs only its own.
class UplinkProbe {
 public:
  // It begins no request after `duration`, or once it has sent `enough`. The cluster must outlive it.
  UplinkProbe(Failover& cluster, const std::vector<Json>& workers, Seconds duration, Bytes enough);

  bool is_over() const;
  // What it has surely carried since it began, counted as below. Zero for its first moments.
  double least_bytes_per_s() const;
  // It begins no more requests.
  void stop() { left_ = 0; }
  // Waits until it is over. A matrix is spread evenly, so every site counts as the slowest, which may be
  // zero.
  double bytes_per_s();
  // The same, once the requests that are under way have ended too, however slow the line is.
  double final_bytes_per_s();

 private:
  struct Piece {
    Instant since, until;
    Bytes size;
    std::string site;
  };

  void stream_to(const Endpoint& worker);
  double rate_between(Instant since, Instant until) const;

  Failover& cluster_;
  const Seconds duration_;
  const Instant began_ = std::chrono::steady_clock::now();
  std::string noise_;
  std::vector<std::string> sites_;
  std::atomic<Bytes> left_;
  mutable std::mutex mutex_;
  std::condition_variable ended_;
  Index running_ = 0;
  std::vector<Piece> pieces_;
  std::vector<std::jthread> streams_;  // last, since they use all the rest
};

}  // namespace farsolve::client
