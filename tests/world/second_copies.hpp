#pragma once

#include <boost/endian/conversion.hpp>
#include <optional>
#include <set>

#include "core/runtime/rpc.hpp"
#include "farsolve/store.pb.h"

namespace farsolve::world {

inline constexpr std::size_t kSubjectOffset = 1, kCallOffset = 9, kBodyOffset = 17;  // in a packet's header

template <class Request>
std::optional<Request> request_in(const Packet& packet) {
  const auto* header = reinterpret_cast<const unsigned char*>(packet.header.data());
  Request request;
  if (packet.header.size() < kBodyOffset ||
      boost::endian::load_little_u64(header + kSubjectOffset) != message_kind<Request>() ||
      !request.ParseFromString(packet.header.substr(kBodyOffset)))
    return std::nullopt;
  return request;
}

// A filter for Links. Every worker seems to lag, so a matrix has one copy until its second is needed.
class PutsOffSecondCopies {
 public:
  bool operator()(const Address& from, const Address& to, Packet& packet) {
    constexpr char kReply = 3;
    if (packet.header.size() < kBodyOffset) return true;
    const std::string call = packet.header.substr(kCallOffset, kBodyOffset - kCallOffset);
    if (const auto offer = request_in<pb::StoreOfferCopy>(packet); offer && !offer->needed()) {
      offers_.emplace(from, call);
    } else if (packet.header[0] == kReply && offers_.erase({to, call})) {
      pb::StoreCopyAnswer answer;
      answer.set_answer(pb::StoreCopyAnswer::LATER);
      packet.header = packet.header.substr(0, kBodyOffset) + answer.SerializeAsString();
    }
    return true;
  }

 private:
  std::set<std::pair<Address, std::string>> offers_;  // by whom, and in which call
};

}  // namespace farsolve::world
