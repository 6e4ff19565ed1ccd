#include "control/voter/etcd_process.hpp"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <sstream>

#include "core/disk/posix_file.hpp"
#include "core/runtime/fiber.hpp"

namespace farsolve::control {
namespace {

namespace fs = std::filesystem;

constexpr Seconds kTimeToHandOver{1.5};

// In the run folder. etcd wants a socket's name to look like host:port.
constexpr char kClientSocket[] = "client:0", kPeerSocket[] = "peer:0";
constexpr char kCaFile[] = "ca.pem", kIdentityFile[] = "node.pem";

std::string url(const Address& address, const Credentials& own) {
  return (own.ca.empty() ? "http://" : "https://") + address;
}

// Whoever can enter it can talk to etcd, so only our user may.
std::shared_ptr<const fs::path> make_run_folder(const EtcdLaunch& launch) {
  const auto remove = [](const fs::path& folder) {
    std::error_code ignored;
    remove_all(folder, ignored);
  };
  remove(launch.run_folder);
  if (mkdir(launch.run_folder.c_str(), S_IRWXU) != 0) throw_file_error(errno, "make", launch.run_folder);
  const auto& [ca, certificate, key] = launch.credentials;
  for (const auto& [name, text] : {std::pair(kCaFile, ca), std::pair(kIdentityFile, certificate + key)}) {
    PosixFile file(launch.run_folder / name, O_WRONLY | O_CREAT);
    chmod((launch.run_folder / name).c_str(), S_IRUSR | S_IWUSR);
    file.write(0, {Buffer::copy_of(text)});
  }
  return {new fs::path(launch.run_folder), [remove](const fs::path* folder) {
            remove(*folder);
            delete folder;
          }};
}

std::vector<std::string> command_line(const EtcdLaunch& launch) {
  const Credentials& own = launch.credentials;
  std::vector<std::string> members;
  for (const VoterConfig& member : launch.members)
    members.push_back(member.name + "=" + peer_url(member, own));
  std::vector<std::string> words{
      absolute(EtcdProcess::locate().value()),
      "--name=" + launch.self.name,
      "--data-dir=" + launch.folder.string(),
      fmt::format("--listen-client-urls=unix://{}", kClientSocket),
      "--advertise-client-urls=" + url(launch.self.client_address, own),
      fmt::format("--listen-peer-urls=unix://{}", kPeerSocket),
      "--initial-advertise-peer-urls=" + peer_url(launch.self, own),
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
      fmt::format("--quota-backend-bytes={}", launch.quota),
      "--enable-grpc-gateway=false",
      "--logger=zap",
      "--log-level=error",
  };
  if (own.ca.empty()) return words;
  // With which it calls at other voters' proxies.
  words.insert(words.end(), {"--peer-trusted-ca-file", kCaFile, "--peer-cert-file", kIdentityFile,
                             "--peer-key-file", kIdentityFile});
  return words;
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
[[noreturn]] void become_etcd(pid_t parent, const char* folder, char* const* arguments,
                              char* const* variables) {
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != parent || chdir(folder) != 0) _exit(1);
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  closefrom(STDERR_FILENO + 1);
  execve(arguments[0], arguments, variables);
  _exit(1);
}

}  // namespace

std::string peer_url(const VoterConfig& voter, const Credentials& own) {
  return url(voter.peer_address, own);
}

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

EtcdProcess::EtcdProcess(EventLoop& loop, const EtcdLaunch& launch)
    : run_folder_(make_run_folder(launch)),
      client_proxy_(loop, launch.self.client_address, net::tls::Context::for_etcd(launch.credentials),
                    *run_folder_ / kClientSocket),
      peer_proxy_(loop, launch.self.peer_address, net::tls::Context::for_etcd(launch.credentials),
                  *run_folder_ / kPeerSocket, launch.gate) {
  auto arguments = command_line(launch);
  auto variables = environment();
  const auto argument_pointers = pointers_to(arguments);
  const auto variable_pointers = pointers_to(variables);
  const pid_t parent = getpid();
  id_ = _Fork();  // without the libraries' fork handlers: the child only calls exec
  if (id_ == 0) become_etcd(parent, run_folder_->c_str(), argument_pointers.data(), variable_pointers.data());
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
