#include "control/etcd_process.hpp"

#include <arpa/inet.h>
#include <fmt/ranges.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <sstream>

#include "core/address.hpp"
#include "core/fiber.hpp"

namespace farsolve::control {
namespace {

constexpr Seconds kTimeToHandOver{1.5};

// etcd binds to numbers only, so a host name stands for every interface.
std::string listen_url(const Address& address) {
  const auto [host, port] = split_address(address).value();
  in_addr numeric;
  const bool is_numeric = inet_pton(AF_INET, host.c_str(), &numeric) == 1 || host.starts_with('[');
  return fmt::format("http://{}:{}", is_numeric ? host : "0.0.0.0", port);
}

std::vector<std::string> command_line(const EtcdLaunch& launch) {
  std::vector<std::string> members;
  for (const VoterConfig& member : launch.members) members.push_back(member.name + "=" + peer_url(member));
  return {
      EtcdProcess::locate().value(),
      "--name=" + launch.self.name,
      "--data-dir=" + launch.folder.string(),
      "--listen-client-urls=" + listen_url(launch.self.client_address),
      "--advertise-client-urls=http://" + launch.self.client_address,
      "--listen-peer-urls=" + listen_url(launch.self.peer_address),
      "--initial-advertise-peer-urls=" + peer_url(launch.self),
      fmt::format("--initial-cluster={}", fmt::join(members, ",")),
      fmt::format("--initial-cluster-state={}", launch.joining ? "existing" : "new"),
      "--pre-vote",
      "--heartbeat-interval=300",  // each wakes every voter
      "--election-timeout=3000",   // rides out a 2 s pause of the leader
      // The check refuses any new member while another is unreachable, so two wiped voters would block
      // each other. We add only learners, which do not count towards the quorum that it protects.
      "--strict-reconfig-check=false",
      "--auto-compaction-mode=periodic",
      "--auto-compaction-retention=2m",
      "--snapshot-count=10000",
      fmt::format("--quota-backend-bytes={}", 8 * kGiB),
      "--enable-grpc-gateway=false",
      "--logger=zap",
      "--log-level=error",
  };
}

// Proxies and ETCD_ settings meant for other programs must not reach it.
std::vector<std::string> environment() {
  // More threads only spin: etcd has little to do.
  std::vector<std::string> variables{"GOMAXPROCS=1"};
  for (const char* name : {"PATH", "LD_LIBRARY_PATH", "ETCD_UNSUPPORTED_ARCH"}) {
    if (const char* value = std::getenv(name)) variables.push_back(fmt::format("{}={}", name, value));
  }
  return variables;
}

std::vector<char*> pointers_to(std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  for (std::string& string : strings) pointers.push_back(string.data());
  pointers.push_back(nullptr);
  return pointers;
}

// Runs between fork and exec, where only system calls are safe.
[[noreturn]] void become_etcd(pid_t parent, char* const* arguments, char* const* variables) {
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != parent) _exit(1);
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  closefrom(STDERR_FILENO + 1);
  execve(arguments[0], arguments, variables);
  _exit(1);
}

}  // namespace

std::string peer_url(const VoterConfig& voter) { return "http://" + voter.peer_address; }

Result<std::filesystem::path> EtcdProcess::locate() {
  std::error_code ignored;
  std::vector<std::filesystem::path> folders{
      std::filesystem::read_symlink("/proc/self/exe", ignored).parent_path()};
  std::istringstream path(std::getenv("PATH") ? std::getenv("PATH") : "/usr/bin");
  for (std::string folder; std::getline(path, folder, ':');) folders.emplace_back(folder);
  for (const auto& folder : folders) {
    if (access((folder / "etcd").c_str(), X_OK) == 0) return folder / "etcd";
  }
  return error(Code::invalid,
               "A voter needs etcd, beside farsolve or on PATH. Install the package etcd-server.");
}

EtcdProcess::EtcdProcess(const EtcdLaunch& launch) {
  auto arguments = command_line(launch);
  auto variables = environment();
  const auto argument_pointers = pointers_to(arguments);
  const auto variable_pointers = pointers_to(variables);
  const pid_t parent = getpid();
  id_ = _Fork();  // without the libraries' fork handlers: the child only calls exec
  if (id_ == 0) become_etcd(parent, argument_pointers.data(), variable_pointers.data());
  if (id_ < 0)
    throw Failure(error(Code::unavailable, "etcd could not be started: {}.", std::strerror(errno)));
}

EtcdProcess::~EtcdProcess() {
  if (!running()) return;
  kill(id_, SIGKILL);
  waitpid(id_, nullptr, 0);
}

bool EtcdProcess::running() {
  reaped_ = reaped_ || waitpid(id_, nullptr, WNOHANG) != 0;
  return !reaped_;
}

void EtcdProcess::stop() {
  if (running()) kill(id_, SIGTERM);
  for (const Instant deadline = now() + kTimeToHandOver; running() && now() < deadline;)
    sleep_for(Seconds(0.02));
}

}  // namespace farsolve::control
