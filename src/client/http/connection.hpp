#pragma once

#include <functional>
#include <memory>
#include <stop_token>
#include <string>
#include <string_view>

#include "client/http/login.hpp"
#include "core/buffer.hpp"
#include "core/error.hpp"
#include "core/units.hpp"

namespace farsolve::net::pacing {
class Link;
}

namespace farsolve::client {

struct Request {
  using Sink = std::function<void(Bytes offset, std::string_view piece)>;

  std::string method;
  std::string target;
  std::string_view body = {};
  std::string content_type = "application/json";
  // If set, takes a successful reply's body piece by piece. A repeated request starts again from 0.
  Sink sink = {};
  // If set, gives each try its body, of `lent_size` bytes. The try lets go of it before it awaits the reply.
  std::function<Buffer()> lend_body = {};
  Bytes lent_size = 0;
  // Called once a worker has asked for a heavy body.
  std::function<void()> on_asked_for = {};
  // If it says so, a silent worker is given up as soon as for a light request. The next tries then have
  // the target that `target_at` gives for their worker.
  std::function<bool()> is_urgent = {};
  std::function<std::string(const std::string& worker)> target_at = {};

  bool is_heavy() const { return std::ssize(body) + lent_size > kMiB; }
};

struct Reply {
  int status = 0;
  std::string body;
};

// When to stop waiting for a server.
struct WaitPolicy {
  Seconds silence;
  // Asked each time that nothing has moved for `silence`.
  std::function<bool()> keep_waiting = [] { return false; };
  std::stop_token stop = {};
};

// One HTTP connection, opened when first used. After an error it is of no further use.
class Connection {
 public:
  Connection(Address address, Login login);
  ~Connection();

  // Fails with unavailable. What the sink throws passes through. A large body takes its turns at `link`.
  Result<Reply> exchange(const Request& request, const WaitPolicy& policy,
                         std::shared_ptr<net::pacing::Link> link = {});

 private:
  class State;
  const Address address_;
  const Login login_;
  std::unique_ptr<State> state_;
};

}  // namespace farsolve::client
