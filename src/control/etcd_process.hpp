#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

#include "core/config.hpp"

namespace farsolve::control {

std::string peer_url(const VoterConfig& voter);

// How etcd starts if its folder holds no log. If it does, the log decides.
struct EtcdLaunch {
  VoterConfig self;
  std::filesystem::path folder;
  std::vector<VoterConfig> members;
  bool joining = false;  // a running cluster, which has added this member
};

// A child process that runs etcd. It stays in our process group, and dies with the thread that started it.
class EtcdProcess {
 public:
  // Beside our own executable, else on PATH.
  static Result<std::filesystem::path> locate();

  explicit EtcdProcess(const EtcdLaunch& launch);  // throws Failure
  EtcdProcess(const EtcdProcess&) = delete;
  ~EtcdProcess();  // kills it

  pid_t id() const { return id_; }
  bool running();
  // Lets a leader hand over first. Waits in a fiber.
  void stop();

 private:
  pid_t id_ = 0;
  bool reaped_ = false;
};

}  // namespace farsolve::control
