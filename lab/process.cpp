#include "lab/process.hpp"

#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <boost/algorithm/string/trim.hpp>
#include <csignal>
#include <cstring>

#include "core/error.hpp"

namespace farsolve::lab {
namespace {

std::vector<char*> argument_vector(const Words& command) {
  std::vector<char*> arguments;
  for (const std::string& word : command) arguments.push_back(const_cast<char*>(word.c_str()));
  arguments.push_back(nullptr);
  return arguments;
}

bool set_affinity(const std::vector<int>& cores) {
  cpu_set_t set;
  CPU_ZERO(&set);
  for (int core : cores) CPU_SET(core, &set);
  return cores.empty() || sched_setaffinity(0, sizeof set, &set) == 0;
}

bool join_cgroup(const std::filesystem::path& procs) {
  return procs.empty() || write(open(procs.c_str(), O_WRONLY | O_CLOEXEC), "0", 1) == 1;
}

// Runs between fork and exec, in the copy of a process with threads: it must not allocate.
[[noreturn]] void start_child(const Launch& launch, char* const* arguments, int log, pid_t parent) {
  setsid();
  if (!launch.outlives_parent && (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != parent)) _exit(126);
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  dup2(log, STDOUT_FILENO);
  dup2(log, STDERR_FILENO);
  dup2(open("/dev/null", O_RDONLY), STDIN_FILENO);
  closefrom(STDERR_FILENO + 1);
  if (set_affinity(launch.cores) && join_cgroup(launch.cgroup_procs)) execvp(arguments[0], arguments);
  perror(arguments[0]);
  _exit(127);
}

// Looks without reaping.
bool child_is(pid_t child, int state) {
  siginfo_t info{};
  return waitid(P_PID, child, &info, state | WNOHANG | WNOWAIT) == 0 && info.si_pid == child;
}

}  // namespace

std::filesystem::path this_program() { return std::filesystem::read_symlink("/proc/self/exe"); }

std::vector<int> allowed_cores() {
  cpu_set_t set;
  checked(sched_getaffinity(0, sizeof set, &set), "list the cores");
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &set)) cores.push_back(core);
  }
  return cores;
}

void confine_to(const std::vector<int>& cores) { checked(set_affinity(cores) ? 0 : -1, "choose cores"); }

void become(const Words& command) {
  const std::vector<char*> arguments = argument_vector(command);
  execvp(arguments[0], arguments.data());
  throw Failure(error(Code::invalid, "cannot run {}: {}", command[0], std::strerror(errno)));
}

std::string run(const Words& command) {
  const Descriptor output(checked(memfd_create("output", MFD_CLOEXEC), "capture output"));
  int status = 0;
  checked(waitpid(spawn({.command = command, .log = output.path()}), &status, 0), "wait for a command");
  const std::string printed = boost::trim_copy(output.read_to_end());
  if (status != 0) throw Failure(error(Code::failed, "`{}` failed: {}", fmt::join(command, " "), printed));
  return printed;
}

pid_t spawn(const Launch& launch) {
  const std::vector<char*> arguments = argument_vector(launch.command);
  const Descriptor log = open_file(launch.log, O_WRONLY | O_CREAT | O_APPEND);
  std::array<int, 2> ends;
  checked(pipe2(ends.data(), O_CLOEXEC), "make a pipe");
  const Descriptor started(ends[0]);
  Descriptor starting(ends[1]);

  const pid_t parent = getpid();
  const pid_t child = checked(fork(), "start a process");
  if (child == 0) start_child(launch, arguments.data(), log.get(), parent);

  // The child closes its end once it leads its group, so from here on the group can be signalled.
  starting = Descriptor();
  started.read_to_end();
  return child;
}

ProcessGroup::~ProcessGroup() {
  signal(SIGKILL);
  while (waitpid(-leader_, nullptr, 0) > 0 || errno == EINTR) continue;
}

void ProcessGroup::signal(int number) const { killpg(leader_, number); }
bool ProcessGroup::leader_ended() const { return child_is(leader_, WEXITED); }
bool ProcessGroup::leader_stopped() const { return child_is(leader_, WSTOPPED); }

}  // namespace farsolve::lab
