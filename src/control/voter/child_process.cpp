#include "control/voter/child_process.hpp"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <sstream>

#include "core/runtime/fiber.hpp"

namespace farsolve::control {
namespace {

// Proxies and ETCD_ settings meant for other programs must not reach it.
std::vector<std::string> environment() {
  // More threads only spin: etcd has little to do.
  std::vector<std::string> variables{"GOMAXPROCS=1", "ETCDCTL_API=3"};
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
[[noreturn]] void become_child(pid_t parent, const char* folder, ChildProcess::Output output,
                               char* const* arguments, char* const* variables) {
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != parent || chdir(folder) != 0) _exit(1);
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  if (output == ChildProcess::Output::dropped)
    dup2(dup2(open("/dev/null", O_WRONLY), STDOUT_FILENO), STDERR_FILENO);
  closefrom(STDERR_FILENO + 1);
  execve(arguments[0], arguments, variables);
  _exit(1);
}

}  // namespace

Result<std::filesystem::path> ChildProcess::locate(const std::string& program) {
  std::error_code ignored;
  std::vector<std::filesystem::path> folders{
      std::filesystem::read_symlink("/proc/self/exe", ignored).parent_path()};
  std::istringstream path(std::getenv("PATH") ? std::getenv("PATH") : "/usr/bin");
  for (std::string folder; std::getline(path, folder, ':');) folders.emplace_back(folder);
  for (const auto& folder : folders) {
    if (access((folder / program).c_str(), X_OK) == 0) return folder / program;
  }
  return error(
      Code::invalid,
      "A voter needs {}, beside farsolve or on PATH. Install the packages etcd-server and etcd-client.",
      program);
}

ChildProcess::ChildProcess(std::vector<std::string> command, const std::filesystem::path& folder,
                           Output output) {
  command[0] = absolute(locate(command[0]).value());
  auto variables = environment();
  const auto argument_pointers = pointers_to(command);
  const auto variable_pointers = pointers_to(variables);
  const pid_t parent = getpid();
  id_ = _Fork();  // without the libraries' fork handlers: the child only calls exec
  if (id_ == 0)
    become_child(parent, folder.c_str(), output, argument_pointers.data(), variable_pointers.data());
  if (id_ < 0)
    throw Failure(error(Code::unavailable, "{} could not be started: {}.", command[0], std::strerror(errno)));
}

ChildProcess::~ChildProcess() {
  if (!running()) return;
  kill(id_, SIGKILL);
  waitpid(id_, nullptr, 0);
}

bool ChildProcess::running() {
  if (int status = -1; !ending_ && waitpid(id_, &status, WNOHANG) != 0) ending_ = status;
  return !ending_;
}

void ChildProcess::ask_to_end() {
  if (running()) kill(id_, SIGTERM);
}

bool ChildProcess::succeeds_within(Seconds limit) {
  for (const Instant deadline = now() + limit; running() && now() < deadline;) sleep_for(Seconds(0.01));
  return ending_ == 0;
}

}  // namespace farsolve::control
