#include "net/hello.hpp"

#include "core/address.hpp"
#include "farsolve/net.pb.h"

namespace farsolve::net {

Frame hello_from(const Address& sender, ProtocolVersion version) {
  pb::Hello hello;
  hello.set_address(sender);
  hello.set_version(version.current);
  hello.set_oldest_version(version.oldest);
  return {FrameKind::hello, {hello.SerializeAsString()}};
}

Result<Address> sender_of(const Frame& frame, ProtocolVersion own) {
  pb::Hello hello;
  if (!hello.ParseFromString(frame.packet.header) || !split_address(hello.address()))
    return error(Code::corrupt, "a node whose hello is malformed");
  if (hello.version() >= own.oldest && own.current >= hello.oldest_version()) return hello.address();
  return error(Code::invalid,
               "{}: it speaks versions {} to {} of the protocol, and this node {} to {}; upgrade {}",
               hello.address(), hello.oldest_version(), hello.version(), own.oldest, own.current,
               hello.version() < own.oldest ? "that node" : "this one");
}

}  // namespace farsolve::net
