#pragma once

#include <condition_variable>
#include <list>
#include <shared_mutex>

#include "clients/c/calls/client.hpp"

namespace farsolve::c_library {

using client::Json;

// Work that runs in threads of its own, and what passes between them and its caller.
//
// Once stop() has returned, the work begins no request and touches none of the caller's memory. So nobody
// need wait for it to end, which in the conversion of a large file takes long.
class Call : public std::enable_shared_from_this<Call> {
 public:
  explicit Call(std::shared_ptr<Client> client) : client_(std::move(client)) {}

  // For the caller. See farsolve_calls.h.
  void begin(std::function<Json(Call&)> work);
  Json next(Seconds patience);
  void stop();
  // Stops it, and gives up the read that the caller was asked for.
  void leave();

  // For the work, from any thread. These throw client::Stopped once it is stopped.
  Client& client() const;
  client::Failover& cluster();
  void report(Json progress);
  // Returns once the caller has done it.
  void ask_to_read(Json read);
  // The caller's memory may be used while the result lives.
  [[nodiscard]] std::shared_lock<std::shared_mutex> hold_memory();

 private:
  struct Read {
    Json what;
    bool done = false;
  };

  void run(const std::function<Json(Call&)>& work) noexcept;
  void halt(bool caller_has_left);
  void throw_if_stopped() const;

  const std::shared_ptr<Client> client_;
  std::shared_mutex memory_;
  std::atomic<bool> stopped_ = false;  // set under mutex_

  std::mutex mutex_;
  std::condition_variable for_caller_, for_work_;
  std::shared_ptr<client::Failover> cluster_;
  Json progress_;
  std::list<Read*> reads_;
  Read* being_read_ =
      nullptr;  // its thread waits even after a stop, since the caller is writing to its memory
  bool ended_ = false;
  Json reply_;
  std::exception_ptr problem_;
};

}  // namespace farsolve::c_library
