#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "core/buffer.hpp"
#include "core/runtime/fiber.hpp"

namespace farsolve::node {

// The bodies that their senders have named. What had arrived of one that was cut is kept for a while, so that
// the request can be repeated with only the rest. It is a cache: the user who holds the most gives way first.
class Transfers {
 public:
  static constexpr Seconds kKeptFor{900};

  using Key = std::pair<std::string, std::string>;  // the user, and their name for it
  struct Source {
    // Returns how much of `into` it has filled, if the connection was cut.
    std::function<std::optional<Bytes>(const Buffer& into)> fill;
    std::function<void()> interrupt;  // cuts it
    std::string destination = {};     // a beginning goes on only to where it was going
  };

  // A body above the capacity has it to itself.
  Transfers(Runtime& runtime, Bytes capacity);

  // While the result lives, a request waits to bring that body, of which some may be in its socket.
  [[nodiscard]] std::shared_ptr<void> announce(const Key& key);

  // These wait in a fiber. Each first cuts the connection that is bringing the body, which its sender has
  // left.

  Bytes arrived(const Key& key);
  // The whole body, of which `source` has all from `offset` on, or nothing if that was cut. Throws Failure if
  // less than `offset` is here.
  std::optional<Buffer> receive(const Key& key, Bytes size, Bytes offset, const Source& source);

 private:
  struct Beginning {
    Buffer body;
    Bytes arrived = 0;
    Instant cut_at = {};
    std::string destination;

    Bytes cost() const;
  };

  Bytes stop(const Key& key);
  void keep(const Key& key, Beginning beginning);

  const Bytes capacity_;
  std::map<Key, Beginning> kept_;
  std::map<Key, const Source*> arriving_;
  std::multiset<Key> announced_;
  Signal changed_;
  Scope scope_;
};

}  // namespace farsolve::node
