#pragma once

#include <google/protobuf/message.h>

#include <functional>
#include <memory>

#include "core/fiber.hpp"
#include "core/network.hpp"

namespace farsolve {

// A typed message, and bulk bytes that travel beside it without being copied.
template <class Message>
struct With {
  Message message;
  Buffer payload = {};
};

// Calls and one-way messages between nodes, dispatched by the message's type.
class Rpc {
 public:
  // Dropping it ends the service; it cancels the handlers still running and waits for them.
  using Registration = std::shared_ptr<void>;

  Rpc(Runtime& runtime, Network& network);
  ~Rpc();

  const Address& address() const;

  // Each call runs in a fiber of its own. A Failure thrown by the handler becomes the caller's Error.
  template <class Request, class Reply>
  [[nodiscard]] Registration serve(std::function<With<Reply>(const Request&, Buffer payload)> handler);

  // Fails with unavailable when `patience` runs out, or at once when the network reports a loss; the
  // handler may or may not have run. Requests and replies over 64 KiB travel as bulk.
  template <class Reply, class Request>
  Result<With<Reply>> call(const Address& to, const Request& request, Seconds patience, Buffer payload = {});

  // The handler runs on the loop, outside any fiber. Messages may be lost.
  template <class Message>
  [[nodiscard]] Registration listen(std::function<void(const Address& from, const Message&, Buffer)> handler);
  template <class Message>
  void tell(const Address& to, const Message& message, Buffer payload, Priority priority);

  [[nodiscard]] Registration on_loss(std::function<void(const Address& peer)> handler);
};

}  // namespace farsolve
