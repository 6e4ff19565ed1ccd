#include "control/voter/etcd_members.hpp"

#include <optional>

#include "control/etcd/etcd_wire.hpp"
#include "core/runtime/fiber.hpp"

namespace farsolve::control {
namespace {

// Longer than a connection may take: a call that times out drops its own, and the next starts afresh.
constexpr Seconds kProbeTimeout{4.5};
constexpr Seconds kTimeout{2};  // of two changes at once, etcd drops one without a word

template <class Message>
Message parse(const std::string& bytes) {
  Message message;
  if (!message.ParseFromString(bytes)) throw Failure(error(Code::corrupt, "etcd's reply cannot be read."));
  return message;
}

pb::etcd::MemberId member_id(std::uint64_t id) {
  pb::etcd::MemberId request;
  request.set_id(id);
  return request;
}

}  // namespace

EtcdMembers::EtcdMembers(EtcdTransport& transport, const NodeConfig& config) : transport_(transport) {
  for (const VoterConfig& voter : config.voters) voters_.push_back(voter.client_address);
}

std::vector<pb::etcd::Member> EtcdMembers::list() {
  const auto reply = parse<pb::etcd::MemberList>(call("MemberList", pb::etcd::Nothing()));
  return {reply.members().begin(), reply.members().end()};
}

void EtcdMembers::remove(std::uint64_t id) { call("MemberRemove", member_id(id)); }
void EtcdMembers::promote(std::uint64_t id) { call("MemberPromote", member_id(id)); }

pb::etcd::AddMemberReply EtcdMembers::add_learner(const std::string& peer_url) {
  pb::etcd::AddMember request;
  request.add_peer_urls(peer_url);
  request.set_learner(true);
  return parse<pb::etcd::AddMemberReply>(call("MemberAdd", request));
}

std::string EtcdMembers::call(const std::string& method, const google::protobuf::Message& request) {
  return call_voter(transport_, {.to = leader(),
                                 .method = "/etcdserverpb.Cluster/" + method,
                                 .request = request.SerializeAsString(),
                                 .timeout = kTimeout,
                                 .needs_leader = true})
      .value();
}

// Only the leader's list is current, and only it knows whether a learner has caught up.
Address EtcdMembers::leader() {
  std::optional<Address> found;
  Index answers = 0;
  Signal changed;
  Scope probes;
  for (const Address& voter : voters_) {
    probes.spawn([&] {
      const auto reply =
          call_voter(transport_, {.to = voter, .method = kStatusMethod, .timeout = kProbeTimeout});
      pb::etcd::StatusReply status;
      if (reply && status.ParseFromString(reply.value()) && status.leader() == status.header().member_id())
        found = voter;
      ++answers;
      changed.notify();
    });
  }
  changed.wait([&] { return found || answers == std::ssize(voters_); });
  if (!found)
    throw Failure(error(
        Code::unavailable,
        "The other voters have no leader. If half of the voters are lost for good, see docs/control.md."));
  return *found;
}

}  // namespace farsolve::control
