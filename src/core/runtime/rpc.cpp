#include "core/runtime/rpc.hpp"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>
#include <map>
#include <vector>

#include "core/probe.hpp"
#include "core/runtime/due.hpp"
#include "core/validation.hpp"

namespace farsolve {
namespace {

constexpr Bytes kLargestUrgent = 64 * kKiB;
// Of a class that yields. Its questions and answers are urgent, but its data is not, however finely cut.
constexpr Bytes kLargestUrgentPayload = 4 * kKiB;
constexpr Index kMostHandlersOfAType = 4096;
// A caller does not hear that a reply was lost with a connection that never opened. So it asks now and then.
constexpr Seconds kRemindAfter{20};
constexpr char kNotServed[] = "does not serve this request now";  // in every release
constexpr char kReplyLost[] = "the reply may have been lost";

enum class Kind : char { one_way = 1, request, reply, failure, reminder, withdrawal };

// Of a request, by the upper half of its first byte. One that names no class is in the solves'.
constexpr std::array kClassOfCode{TrafficClass::solve, TrafficClass::control, TrafficClass::upload,
                                  TrafficClass::upkeep};
// This code is the solves' class too. The handler of such a request ends if the caller withdraws it.
constexpr std::size_t kRevocable = kClassOfCode.size();

Priority priority_of(TrafficClass traffic_class) {
  if (!yields(traffic_class))
    return traffic_class == TrafficClass::control ? Priority::urgent : Priority::bulk;
  return traffic_class == TrafficClass::upload ? Priority::upload : Priority::upkeep;
}

// A packet's header is the class and the kind (1 byte), the subject (8), the call's id (8), and then the
// body.
struct Envelope {
  static constexpr std::size_t kSize = 17;

  Kind kind;
  std::uint64_t subject = 0;  // the message's type, a failure's Code, or the seconds that a call has waited
  std::uint64_t call = 0;
  TrafficClass traffic_class = TrafficClass::solve;
  bool is_revocable = false;

  std::string encode(std::size_t body_size) const {
    const std::size_t code =
        is_revocable ? kRevocable : std::ranges::find(kClassOfCode, traffic_class) - kClassOfCode.begin();
    std::string header(kSize + body_size, char(code << 4 | char(kind)));
    auto* bytes = reinterpret_cast<unsigned char*>(header.data());
    boost::endian::store_little_u64(bytes + 1, subject);
    boost::endian::store_little_u64(bytes + 9, call);
    return header;
  }

  std::string around(std::string_view body) const { return encode(0).append(body); }

  std::string around(const google::protobuf::Message& body) const {
    std::string header = encode(body.ByteSizeLong());
    google::protobuf::io::ArrayOutputStream room(header.data() + kSize, int(header.size() - kSize));
    google::protobuf::io::CodedOutputStream stream(&room);
    stream.SetSerializationDeterministic(true);  // or a map's order is random, and no simulation repeats
    body.SerializeWithCachedSizes(&stream);
    stream.Trim();
    return header;
  }

  static std::optional<Envelope> of(const Packet& packet) {
    if (packet.header.size() < kSize) return std::nullopt;
    const auto* bytes = reinterpret_cast<const unsigned char*>(packet.header.data());
    const std::size_t code = bytes[0] >> 4;
    return Envelope{Kind(bytes[0] & 15), boost::endian::load_little_u64(bytes + 1),
                    boost::endian::load_little_u64(bytes + 9),
                    code < kClassOfCode.size() ? kClassOfCode[code] : TrafficClass::solve,
                    code == kRevocable};
  }
};

std::string_view body_of(const Packet& packet) {
  return std::string_view(packet.header).substr(Envelope::kSize);
}

Packet failure_packet(std::uint64_t call, const Error& error) {
  return {Envelope{Kind::failure, std::uint64_t(error.code), call}.around(error.message)};
}

Error lost_connection(const Address& peer) {
  return error(Code::unavailable, "lost the connection to {}", peer);
}

template <class Action>
Rpc::Registration when_dropped(std::shared_ptr<void> owned, Action action) {
  return {owned.get(), [owned, action](void*) { action(); }};
}

// Callbacks that may come and go, even from inside one of them.
template <class Callback>
class Subscribers {
 public:
  // `owner` keeps these subscribers alive.
  Rpc::Registration add(std::shared_ptr<void> owner, Callback callback) {
    callbacks_.emplace(next_, std::make_shared<Callback>(std::move(callback)));
    // Extracted first, since the callback's captures may hold other registrations.
    return when_dropped(std::move(owner),
                        [this, key = next_++] { const auto removed = callbacks_.extract(key); });
  }

  template <class... Args>
  void call(const Args&... args) {
    const std::uint64_t newcomers = next_;
    for (auto at = callbacks_.begin(); at != callbacks_.end() && at->first < newcomers;) {
      const auto [key, callback] = *at;
      const Status status = capture([&, &callback = *callback] { callback(args...); });
      if (!status) spdlog::warn("a listener failed: {}", status.error().message);
      at = callbacks_.upper_bound(key);
    }
  }

 private:
  std::map<std::uint64_t, std::shared_ptr<Callback>> callbacks_;
  std::uint64_t next_ = 0;
};

}  // namespace

bool is_not_served(const Error& error) {
  return error.code == Code::unavailable && error.message.ends_with(kNotServed);
}

bool is_broken_call(const Error& error, const Address& peer) {
  return error.code == Code::unavailable &&
         (error.message == lost_connection(peer).message || error.message == kReplyLost);
}

// Shared with registrations and waiting calls, so that they may outlive the Rpc.
struct Rpc::State {
  struct Service {
    Server server;
    Scope handlers;
  };
  struct Call {
    const Address to;
    std::optional<Result<Packet>> outcome = {};
    Signal settled = {};

    void settle(Result<Packet> result) {
      if (!outcome) outcome = std::move(result);
      settled.notify();
    }
  };

  Runtime& runtime;
  Network* network;  // null once the Rpc is gone
  // Starts anywhere, so that a reply to an earlier process at this address matches nothing.
  std::uint64_t next_call = runtime.random();
  std::map<std::uint64_t, Call*> calls = {};
  std::map<TypeId, Service*> services = {};
  std::map<TypeId, Subscribers<Listener>> listeners = {};
  Subscribers<std::function<void(const Address&)>> loss_listeners = {};
  std::map<Address, Instant> lost_at = {};
  std::map<Address, Bytes> sent_to = {};
  struct PendingReply;
  std::map<std::pair<Address, std::uint64_t>, PendingReply*> revocable = {};  // by caller and call

  static Bytes size_of(const Packet& packet) { return std::ssize(packet.header) + packet.payload.size(); }

  void send(const Address& to, Packet packet, Priority priority) {
    sent_to[to] += size_of(packet);
    if (priority == Priority::bulk) packet.due = due();
    if (network) network->send(to, std::move(packet), priority);
  }

  void send_by_size(const Address& to, Packet packet, TrafficClass traffic_class = TrafficClass::solve) {
    const bool small = size_of(packet) <= kLargestUrgent &&
                       (!yields(traffic_class) || packet.payload.size() <= kLargestUrgentPayload);
    send(to, std::move(packet), small ? Priority::urgent : priority_of(traffic_class));
  }

  void receive(const Address& from, Packet packet) {
    const std::optional<Envelope> envelope = Envelope::of(packet);
    switch (envelope ? envelope->kind : Kind{}) {
      case Kind::one_way:
        if (const auto found = listeners.find(envelope->subject); found != listeners.end()) {
          found->second.call(from, body_of(packet), packet.payload);
        }
        return;
      case Kind::request:
        return accept(from, *envelope, std::move(packet));
      case Kind::reply:
        return settle(envelope->call, std::move(packet));
      case Kind::failure:
        return settle(envelope->call, Error{Code(envelope->subject), std::string(body_of(packet))});
      case Kind::reminder:
        return on_reminder(from, *envelope);
      case Kind::withdrawal:
        if (const auto found = revocable.find({from, envelope->call}); found != revocable.end())
          found->second->withdraw();
        return;
    }
    probe("rpc.dropped_malformed");
  }

  void settle(std::uint64_t call, Result<Packet> outcome) {
    if (const auto found = calls.find(call); found != calls.end()) found->second->settle(std::move(outcome));
  }

  void on_reminder(const Address& from, const Envelope& envelope) {
    const auto lost = lost_at.find(from);
    if (lost == lost_at.end() || runtime.now() - lost->second > Seconds(envelope.subject)) return;
    probe("rpc.told_caller_of_loss");
    send_by_size(from, failure_packet(envelope.call, {Code::unavailable, kReplyLost}));
  }

  void lose(const Address& peer) {
    lost_at[peer] = runtime.now();
    for (const auto& [id, call] : calls) {
      if (call->to == peer) call->settle(lost_connection(peer));
    }
    loss_listeners.call(peer);
  }

  // What a caller waits for. If it is dropped unsent, because the service ended, the caller hears so at once.
  struct PendingReply {
    State& state;
    const Address caller;
    const std::uint64_t call;
    const TrafficClass traffic_class;
    bool paid = false;
    Scope* handler = nullptr;  // of a revocable request, while it runs

    void withdraw() {
      probe("rpc.cancelled_a_withdrawn_request");
      paid = true;
      if (handler) handler->cancel();
    }
    void run_revocably(const std::function<void()>& serve) {
      if (paid) return;
      Scope own;
      const std::shared_ptr<void> known(handler = &own, [this](void*) { handler = nullptr; });
      own.spawn(serve);
      own.join();
    }
    void pay(Packet packet) {
      paid = true;
      state.send_by_size(caller, std::move(packet), traffic_class);
    }
    void refuse(const Error& error) { pay(failure_packet(call, error)); }
    void refuse_as(std::string_view excuse) {
      if (state.network) refuse(error(Code::unavailable, "{} {}", state.network->address(), excuse));
    }
    ~PendingReply() {
      state.revocable.erase({caller, call});
      if (!paid) refuse_as("stopped serving the request");
    }
  };

  void accept(const Address& from, const Envelope& envelope, Packet request) {
    const std::shared_ptr<PendingReply> pending_reply(
        new PendingReply{*this, from, envelope.call, envelope.traffic_class});
    const auto found = services.find(envelope.subject);
    if (found == services.end()) return pending_reply->refuse_as(kNotServed);
    Service& service = *found->second;
    if (service.handlers.size() >= kMostHandlersOfAType) {
      probe("rpc.refused_overload");
      return pending_reply->refuse_as("is overloaded");
    }
    std::function<void()> serve = [&service, pending_reply, request = std::move(request)]() mutable {
      const InClass of_caller(pending_reply->traffic_class);
      try {
        With<std::string> reply = service.server(body_of(request), std::move(request.payload));
        pending_reply->pay(
            {Envelope{Kind::reply, 0, pending_reply->call}.around(reply.message), std::move(reply.payload)});
      } catch (const Failure& failure) {
        pending_reply->refuse(failure.error);
      } catch (const std::exception& problem) {
        spdlog::error("a request's handler threw: {}", problem.what());
        pending_reply->refuse({Code::failed, problem.what()});
      }
    };
    if (!envelope.is_revocable) return service.handlers.spawn(std::move(serve));
    revocable[{from, envelope.call}] = pending_reply.get();
    service.handlers.spawn(
        [pending_reply, serve = std::move(serve)] { pending_reply->run_revocably(std::ref(serve)); });
  }
};

Rpc::Rpc(Runtime& runtime, Network& network) : state_(new State{runtime, &network}) {
  network.attach({[this](const Address& from, Packet packet) { state_->receive(from, std::move(packet)); },
                  [this](const Address& peer) { state_->lose(peer); }});
}

Rpc::~Rpc() {
  std::exchange(state_->network, nullptr)->attach({[](const Address&, Packet) {}, [](const Address&) {}});
  for (const auto& [id, call] : state_->calls)
    call->settle(error(Code::unavailable, "this node is stopping"));
}

const Address& Rpc::address() const { return state_->network->address(); }

Bytes Rpc::bytes_sent_to(const Address& peer) const {
  const auto sent = state_->sent_to.find(peer);
  return sent == state_->sent_to.end() ? 0 : sent->second;
}

Rpc::Registration Rpc::keep_connections() { return state_->network->keep_connections(); }

bool Rpc::parse(std::string_view bytes, AnyMessage& message) {
  if (parse_bounded(bytes, message)) return true;
  probe("rpc.dropped_malformed");
  return false;
}

Rpc::Registration Rpc::add_server(TypeId type, Server server) {
  auto* service = new State::Service{std::move(server), Scope(state_->runtime)};
  require(state_->services.emplace(type, service).second, "a type of request has one server");
  return when_dropped(state_, [state = state_.get(), type, service] {
    state->services.erase(type);
    delete service;
  });
}

Rpc::Registration Rpc::add_listener(TypeId type, Listener listener) {
  return state_->listeners[type].add(state_, std::move(listener));
}

Rpc::Registration Rpc::on_loss(std::function<void(const Address& peer)> handler) {
  return state_->loss_listeners.add(state_, std::move(handler));
}

Result<Buffer> Rpc::exchange(const Address& to, TypeId type, const AnyMessage& request, Buffer payload,
                             Seconds timeout, Abandoned abandoned, AnyMessage& reply) {
  throw_if_cancelled();
  const std::uint64_t id = state_->next_call++;
  State::Call call{to};
  state_->calls.emplace(id, &call);
  const bool is_revocable = abandoned == Abandoned::is_cancelled && traffic_class() == TrafficClass::solve;
  const Registration listed = when_dropped(state_, [state = state_.get(), id, is_revocable, &call] {
    state->calls.erase(id);
    if (is_revocable && !call.outcome)
      state->send_by_size(call.to, {Envelope{Kind::withdrawal, 0, id}.encode(0)});
  });
  const Envelope envelope{Kind::request, type, id, traffic_class(), is_revocable};
  state_->send_by_size(to, {envelope.around(request), std::move(payload)}, envelope.traffic_class);

  const auto settled = [&] { return call.outcome.has_value(); };
  for (Seconds waited{0}; !call.settled.wait_for(std::min(timeout - waited, kRemindAfter), settled);) {
    waited += kRemindAfter;
    if (waited >= timeout)
      return error(Code::unavailable, "{} did not answer within {:.3g} s", call.to, timeout.count());
    state_->send_by_size(call.to, {Envelope{Kind::reminder, std::uint64_t(waited.count()), id}.encode(0)});
  }
  if (!call.outcome->ok()) return call.outcome->error();
  Packet& packet = call.outcome->value();
  if (!parse(body_of(packet), reply)) return error(Code::corrupt, "{} sent a malformed reply", call.to);
  return std::move(packet.payload);
}

void Rpc::send_one_way(const Address& to, TypeId type, const AnyMessage& message, Buffer payload,
                       Priority priority) {
  if (priority == Priority::bulk) priority = priority_of(traffic_class());
  state_->send(to, {Envelope{Kind::one_way, type}.around(message), std::move(payload)}, priority);
}

}  // namespace farsolve
