#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

#include "control/voter/etcd_proxy.hpp"
#include "core/config.hpp"

namespace farsolve::control {

inline constexpr Bytes kEtcdQuota = 8 * kGiB;

std::string peer_url(const VoterConfig& voter, const Credentials& own);

// How etcd starts if its folder holds no log. If it does, the log decides.
struct EtcdLaunch {
  VoterConfig self;
  std::filesystem::path folder;      // absolute
  std::filesystem::path run_folder;  // for its sockets and a copy of the key, while it runs
  std::vector<VoterConfig> members;
  bool joining = false;  // a running cluster, which has added this member
  Credentials credentials = {};
  EtcdProxy::Gate gate = {};  // at its peer port
  Bytes quota = kEtcdQuota;
};

// A child process that runs etcd, and the proxies to it. It stays in our process group, and dies with the
// thread that started it.
class EtcdProcess {
 public:
  // Beside our own executable, else on PATH.
  static Result<std::filesystem::path> locate();

  EtcdProcess(EventLoop& loop, const EtcdLaunch& launch);  // throws Failure
  EtcdProcess(const EtcdProcess&) = delete;
  ~EtcdProcess();  // kills it

  pid_t id() const { return id_; }
  bool running();
  // Lets a leader hand over first. Waits in a fiber.
  void stop();
  void hang_up_on(const std::string& url) { peer_proxy_.hang_up_on(url); }

 private:
  const std::shared_ptr<const std::filesystem::path> run_folder_;  // removed with it
  EtcdProxy client_proxy_, peer_proxy_;
  pid_t id_ = 0;
  bool reaped_ = false;
};

}  // namespace farsolve::control
