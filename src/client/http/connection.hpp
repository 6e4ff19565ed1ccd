#pragma once

#include <functional>
#include <memory>
#include <stop_token>
#include <string>
#include <string_view>

#include "client/http/line.hpp"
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
  // If set, takes a successful reply's body piece by piece. A repeated request may start again from 0.
  Sink sink = {};
  // Every worker would give the sink the same bytes, so a repeated request asks only for the rest.
  bool has_fixed_reply = false;
  // If set, gives each try its body, of `lent_size` bytes. The try lets go of it before it awaits the reply.
  std::function<Buffer()> lend_body = {};
  Bytes lent_size = 0;
  // Called once a worker has asked for a heavy body.
  std::function<void()> on_asked_for = {};
  // If it says so, a silent worker is given up as soon as for a light request. The next tries then have
  // the target that `target_at` gives for their worker.
  std::function<bool()> is_urgent = {};
  std::function<std::string(const std::string& worker)> target_at = {};

  Bytes size() const { return std::ssize(body) + lent_size; }
  bool is_worth_resuming() const { return size() > 16 * kKiB; }
  bool is_paced() const { return size() > 64 * kKiB; }
  bool is_heavy() const { return size() > kMiB; }
};

struct Reply {
  int status = 0;
  std::string body;
};

// When to stop waiting for a server.
struct WaitPolicy {
  Seconds silence;  // to which the line's allowance is added
  // Asked each time that nothing has moved for so long, with the time since anything has.
  std::function<bool(Seconds quiet)> keep_waiting = [](Seconds) { return false; };
  std::stop_token stop = {};
};

// One request's way over the line, from try to try.
struct Passage {
  std::string name = {};                         // under which a worker keeps what has arrived of the body
  Bytes body_from = 0;                           // the worker has this much
  std::shared_ptr<net::pacing::Link> link = {};  // at which a large body takes its turns
  std::shared_ptr<void> turn = {};               // on the line, which a try gives up once it sends no more

  // The tries note these.
  bool has_sent = false;  // some of the body
  Seconds sending_time{};
  Bytes reply_from = 0;  // the sink has this much of a fixed reply
};

// One HTTP connection, opened when first used. After an error it is of no further use.
class Connection {
 public:
  Connection(Address address, Login login, std::shared_ptr<Line> line = std::make_shared<Line>());
  ~Connection();

  // These fail with unavailable. What the sink throws passes through.
  Status open(const WaitPolicy& policy);
  Result<Reply> exchange(const Request& request, const WaitPolicy& policy, Passage* passage = nullptr);

 private:
  class State;

  Status attempt(const WaitPolicy& policy, const std::function<void(State&)>& work);

  const Address address_;
  const Login login_;
  const std::shared_ptr<Line> line_;
  std::unique_ptr<State> state_;
};

}  // namespace farsolve::client
