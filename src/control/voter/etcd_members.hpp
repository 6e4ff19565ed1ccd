#pragma once

#include <string>
#include <vector>

#include "control/etcd/etcd_transport.hpp"
#include "core/config.hpp"
#include "farsolve/etcd.pb.h"

namespace farsolve::control {

// Changes etcd's own list of members, through their leader. Calls wait in a fiber and throw Failure.
class EtcdMembers {
 public:
  EtcdMembers(EtcdTransport& transport, const NodeConfig& config);

  std::vector<pb::etcd::Member> list();
  void remove(std::uint64_t id);
  pb::etcd::AddMemberReply add_learner(const std::string& peer_url);
  // Fails until the learner has caught up.
  void promote(std::uint64_t id);

 private:
  std::string call(const std::string& method, const google::protobuf::Message& request);
  Address leader();

  EtcdTransport& transport_;
  std::vector<Address> voters_;
};

}  // namespace farsolve::control
