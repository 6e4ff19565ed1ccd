#include "net/hello.hpp"

#include "core/address.hpp"
#include "core/disk/data_folder.hpp"
#include "farsolve/net.pb.h"

namespace farsolve::net {
namespace {

std::uint32_t oldest_peer(ProtocolVersion own) { return std::max<Index>(own.oldest, folder_format()); }

}  // namespace

Frame hello_from(const Address& sender, ProtocolVersion version) {
  pb::Hello hello;
  hello.set_address(sender);
  hello.set_version(version.current);
  hello.set_oldest_version(oldest_peer(version));
  return {FrameKind::hello, {hello.SerializeAsString()}};
}

Result<Address> sender_of(const Frame& frame, ProtocolVersion own) {
  own.oldest = oldest_peer(own);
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
