#pragma once

#include "control/etcd/etcd_wire.hpp"

namespace farsolve::control {

// As the end of a range, it means no end at all.
inline const std::string kLowestKey(1, '\0');

// A supervisor's line to the etcd that it runs.
struct OwnEtcd {
  EtcdTransport& transport;
  Address address;

  // Waits in a fiber, and throws Failure.
  template <class Reply = pb::etcd::Nothing>
  Reply call(const std::string& method, const google::protobuf::Message& request, Seconds timeout) const {
    const EtcdCall call{
        .to = address, .method = method, .request = request.SerializeAsString(), .timeout = timeout};
    Reply reply;
    if (reply.ParseFromString(call_voter(transport, call).value())) return reply;
    throw Failure(error(Code::corrupt, "etcd's reply cannot be read."));
  }
};

}  // namespace farsolve::control
