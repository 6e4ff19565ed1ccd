#pragma once

#include <cstdint>
#include <mutex>

#include "core/runtime/network.hpp"

namespace farsolve::net {

// Reads the kernel's counts of one TCP socket, which may belong to another thread.
class SocketMeter {
 public:
  static constexpr int kNoSocket = -1;

  void watch(int socket);  // kNoSocket, before it is closed
  // Fills in the figures, and returns whether the socket still waits for an acknowledgement.
  bool read(Carriage& carriage, Instant now);

 private:
  std::mutex mutex_;
  int socket_ = kNoSocket;
  Bytes delivered_ = 0;
  Index segments_ = 0, lost_ = 0;
  std::uint64_t rate_ = 0;
  Instant waiting_since_ = Instant::max();
};

}  // namespace farsolve::net
