#pragma once

#include <boost/endian/conversion.hpp>
#include <map>
#include <optional>

#include "tests/simulation/cluster.hpp"

namespace farsolve::simulation {

template <class Message>
Message body_of(const Event& event) {
  Message message;
  require(message.ParseFromString(event.packet->header.substr(kEnvelopeSize)), "a message is well formed");
  return message;
}

template <class Message>
std::optional<Message> message_in(const Event& event) {
  return event.kind == Event::kind_of<Message>() ? std::optional(body_of<Message>(event)) : std::nullopt;
}

// A reply does not say what it is, so this remembers the requests of one type.
template <class Request>
class Calls {
 public:
  // Show it every moment. Returns the request that this one answers with success, if it does.
  std::optional<With<Request>> answered_by(const Event& event) {
    constexpr char kReply = 3;
    if (!event.packet) return std::nullopt;
    const auto* header = reinterpret_cast<const unsigned char*>(event.packet->header.data());
    const std::uint64_t call = boost::endian::load_little_u64(header + 9);
    if (const auto request = message_in<Request>(event)) requests_[call] = {*request, event.packet->payload};
    if (header[0] != kReply || !requests_.contains(call)) return std::nullopt;
    return requests_.extract(call).mapped();
  }

 private:
  std::map<std::uint64_t, With<Request>> requests_;
};

}  // namespace farsolve::simulation
