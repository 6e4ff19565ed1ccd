#pragma once

#include <vector>

#include "core/directory.hpp"
#include "core/runtime/fiber.hpp"
#include "core/runtime/rpc.hpp"

namespace farsolve::node {

// To compress a large matrix, every worker asks every other. Among 256 the handshakes take each core two to
// four seconds, so they are made while the matrix arrives. See journal/1505.
class Greeter {
 public:
  Greeter(Runtime& runtime, Rpc& rpc, const Directory& directory);

  // A part has come, of a matrix that these workers share. Never waits.
  void note_part(const std::vector<Member>& workers, const std::string& self, Bytes matrix_size);
  // Has all workers begin, for a matrix that has no parts. Never waits.
  void announce(Bytes matrix_size);

 private:
  void greet(const std::vector<Address>& peers);

  Runtime& runtime_;
  Rpc& rpc_;
  const Directory& directory_;
  const Rpc::Registration listener_;
  Instant last_part_;
  bool is_active_ = false;
  Scope scope_;
};

}  // namespace farsolve::node
