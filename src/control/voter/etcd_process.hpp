#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "control/voter/child_process.hpp"
#include "control/voter/etcd_proxy.hpp"
#include "core/config.hpp"

namespace farsolve::control {

inline constexpr Bytes kEtcdQuota = 8 * kGiB;
// In a member's folder.
inline constexpr char kEtcdDatabase[] = "member/snap/db", kEtcdLog[] = "member/wal";

std::string peer_url(const VoterConfig& voter, const Credentials& own);

// How a new member starts.
struct EtcdLaunch {
  VoterConfig self;
  std::filesystem::path folder;      // absolute, and not there yet
  std::filesystem::path run_folder;  // for its sockets and a copy of the key, while it runs
  std::vector<VoterConfig> members;  // without any, it has no peer port, and saves each write at once
  bool joining = false;              // a running cluster, which has added this member
  Credentials credentials = {};
  // A joining etcd asks any peer for its id, and refuses a list with other URLs than it was given. One of
  // these has its predecessor's id, so no earlier list will do, and none of another cluster.
  std::vector<std::string> retired_urls = {};
  std::uint64_t token = 0;          // of a new cluster
  std::filesystem::path seed = {};  // a database whose keys a new cluster begins with
  Bytes quota = kEtcdQuota;
  EtcdProxy::KnowsMembers knows_members = {};

  bool is_alone() const { return members.empty(); }
};

// A child process that runs etcd, and the proxies to it. Destroying it kills etcd.
class EtcdProcess {
 public:
  EtcdProcess(EventLoop& loop, const EtcdLaunch& launch);  // waits in a fiber, and throws Failure

  bool running() { return child_->running(); }
  // Lets a leader hand over first. Waits in a fiber.
  void stop();

 private:
  const std::shared_ptr<const std::filesystem::path> run_folder_;  // removed with it
  std::optional<EtcdProxy> client_proxy_, peer_proxy_;
  std::optional<ChildProcess> child_;
};

}  // namespace farsolve::control
