#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "core/error.hpp"
#include "core/units.hpp"

// What an office's network asks of a client. All of it comes from client.toml.
namespace farsolve::client {

// A directory locks an account after a few wrong passwords. So until the proxy has taken one, tunnels ask in
// turn, and one that it has refused is not sent again soon. Any number of threads may use it.
class ProxyLogin {
 public:
  bool take_turn(Instant now);
  bool was_refused() const { return state_ == State::refused; }
  void note_reply(bool is_refusal, Instant now);

 private:
  enum class State { untried, taken, refused };

  std::atomic<State> state_ = State::untried;  // no lock, which a fork could leave taken
  std::atomic<bool> has_worked_ = false;
  std::atomic<Instant> next_turn_at_ = Instant::min();
};

// It is asked to CONNECT, so TLS still runs from end to end.
struct Proxy {
  // Of http://[USER:PASSWORD@]HOST:PORT. No error repeats the text, which may have a password.
  static Result<Proxy> parse(std::string_view url);

  Address address;
  std::string authorization = {};  // the header's value, if there is a user
  std::shared_ptr<ProxyLogin> login = std::make_shared<ProxyLogin>();
};

// A limit on what all of a client's connections send together. Any number of threads may use it.
class RateCap {
 public:
  explicit RateCap(double bytes_per_s) : bytes_per_s_(bytes_per_s) {}

  // So few bytes that their burst disturbs nobody, and that many connections each move every second.
  Bytes slice() const;
  // Returns when they may leave.
  Instant reserve(Bytes bytes, Instant now);

 private:
  const double bytes_per_s_;
  std::atomic<Instant> free_at_ = Instant();  // no lock, which a fork could leave taken
};

struct Office {
  // That the certificate at this address must have.
  std::string server_name_at(const Address& address) const;

  std::optional<Proxy> proxy;
  std::map<Address, std::string> server_names;  // where that is not the address's host, as for a port forward
  std::shared_ptr<RateCap> cap;
};

}  // namespace farsolve::client
