#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "core/units.hpp"

// Plain TCP on this machine. Connections end with a reset, so that thousands a second do not use up the
// ports.
namespace farsolve::fuzz {

// Sends all of it, and returns all that comes back until the other end hangs up.
std::string converse(const Address& address, std::string_view bytes);

// On a port that the system chooses.
class Listener {
 public:
  Listener();
  Listener(const Listener&) = delete;
  ~Listener();

  const Address& address() const { return address_; }
  // Answers whatever each connection first says, and hangs up.
  [[noreturn]] void answer_for_ever(const std::function<std::string()>& reply) const;

 private:
  int socket_;
  Address address_;
};

}  // namespace farsolve::fuzz
