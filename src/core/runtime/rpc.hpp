#pragma once

#include <google/protobuf/message.h>

#include <functional>
#include <memory>

#include "core/digest.hpp"
#include "core/runtime/fiber.hpp"
#include "core/runtime/message_kind.hpp"
#include "core/runtime/network.hpp"

namespace farsolve {

// A typed message, and bulk bytes that travel beside it without being copied.
template <class Message>
struct With {
  Message message;
  Buffer payload = {};
};
template <class Message>
With(Message) -> With<Message>;

// Whether a call failed because the peer has no server for its type, as an earlier release may not.
bool is_not_served(const Error& error);
// Whether a call to `peer` failed on its way there or back, so that the same call may yet succeed.
bool is_broken_call(const Error& error, const Address& peer);

// What becomes of a call's handler if the caller stops waiting. An earlier release lets it run on.
enum class Abandoned { runs_on, is_cancelled };

// Calls and one-way messages between nodes, dispatched by the message's type.
class Rpc {
 public:
  // Dropping it ends the service; it cancels the handlers still running and waits for them.
  using Registration = std::shared_ptr<void>;

  Rpc(Runtime& runtime, Network& network);
  Rpc(const Rpc&) = delete;
  ~Rpc();

  const Address& address() const;
  // Since this node started.
  Bytes bytes_sent_to(const Address& peer) const;

  // Each call runs in a fiber of its own. A Failure thrown by the handler becomes the caller's Error.
  template <class Request, class Reply>
  [[nodiscard]] Registration serve(std::function<With<Reply>(const Request&, Buffer payload)> handler);

  // Fails with unavailable when `timeout` runs out, or when the network reports a loss at either end; the
  // handler may or may not have run. It runs in the caller's TrafficClass. Small requests and replies are
  // urgent, and the others travel in that class.
  template <class Reply, class Request>
  Result<With<Reply>> call(const Address& to, const Request& request, Seconds timeout, Buffer payload = {},
                           Abandoned abandoned = Abandoned::runs_on);

  // The handler runs on the loop, outside any fiber. Messages may be lost. A type may have many listeners.
  template <class Message>
  [[nodiscard]] Registration listen(std::function<void(const Address& from, const Message&, Buffer)> handler);
  // Bulk travels in the caller's TrafficClass.
  template <class Message>
  void tell(const Address& to, const Message& message, Buffer payload, Priority priority);

  [[nodiscard]] Registration on_loss(std::function<void(const Address& peer)> handler);
  // For work that returns to its peers only now and then, and cannot wait for a new connection.
  [[nodiscard]] Registration keep_connections();

 private:
  using TypeId = std::uint64_t;
  using AnyMessage = google::protobuf::Message;
  // Both are given the encoded message. A server returns its reply, encoded.
  using Server = std::function<With<std::string>(std::string_view, Buffer)>;
  using Listener = std::function<void(const Address&, std::string_view, Buffer)>;

  static bool parse(std::string_view bytes, AnyMessage& message);

  Registration add_server(TypeId type, Server server);
  Registration add_listener(TypeId type, Listener listener);
  Result<Buffer> exchange(const Address& to, TypeId type, const AnyMessage& request, Buffer payload,
                          Seconds timeout, Abandoned abandoned, AnyMessage& reply);
  void send_one_way(const Address& to, TypeId type, const AnyMessage& message, Buffer payload,
                    Priority priority);

  struct State;
  std::shared_ptr<State> state_;
};

template <class Request, class Reply>
Rpc::Registration Rpc::serve(std::function<With<Reply>(const Request&, Buffer payload)> handler) {
  return add_server(message_kind<Request>(),
                    [handler = std::move(handler)](std::string_view bytes, Buffer payload) {
                      Request request;
                      if (!parse(bytes, request))
                        throw Failure(error(Code::invalid, "malformed {}", request.GetTypeName()));
                      With<Reply> reply = handler(request, std::move(payload));
                      return With<std::string>{reply.message.SerializeAsString(), std::move(reply.payload)};
                    });
}

template <class Reply, class Request>
Result<With<Reply>> Rpc::call(const Address& to, const Request& request, Seconds timeout, Buffer payload,
                              Abandoned abandoned) {
  Reply reply;
  Result<Buffer> outcome =
      exchange(to, message_kind<Request>(), request, std::move(payload), timeout, abandoned, reply);
  if (!outcome) return outcome.error();
  return With<Reply>{std::move(reply), std::move(outcome).value()};
}

template <class Message>
Rpc::Registration Rpc::listen(std::function<void(const Address& from, const Message&, Buffer)> handler) {
  return add_listener(
      message_kind<Message>(),
      [handler = std::move(handler)](const Address& from, std::string_view bytes, Buffer payload) {
        Message message;
        if (parse(bytes, message)) handler(from, message, std::move(payload));
      });
}

template <class Message>
void Rpc::tell(const Address& to, const Message& message, Buffer payload, Priority priority) {
  send_one_way(to, message_kind<Message>(), message, std::move(payload), priority);
}

}  // namespace farsolve
