#include "core/runtime/decoy.hpp"

#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <cstring>
#include <fstream>
#include <iterator>
#include <thread>

#include "core/units.hpp"

namespace farsolve {
namespace {

constexpr Bytes kBallast = 8 * kMiB;
constexpr unsigned kRestBetweenDecoysS = 5;  // in which the shortage may pass
constexpr char kName[] = "oom-decoy";

// The kernel releases such a lock before it frees its dead owner's memory. A pipe would close only after.
pthread_mutex_t* new_robust_lock() {
  void* const page = ::mmap(nullptr, kPageSize, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (page == MAP_FAILED) return nullptr;
  auto* const lock = static_cast<pthread_mutex_t*>(page);
  pthread_mutexattr_t kind;
  ::pthread_mutexattr_init(&kind);
  ::pthread_mutexattr_setpshared(&kind, PTHREAD_PROCESS_SHARED);
  ::pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST);
  ::pthread_mutex_init(lock, &kind);
  return lock;
}

// The kernel goes by resident size, and adds at most the limit for the decoy's wish to be first. The other's
// can exceed that limit, by shared libraries that are charged elsewhere. One megabyte, mapped many times,
// does so too.
void look_large() {
  constexpr int kMappings = 128;
  void* const first = ::mmap(nullptr, kMiB, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  for (int i = 0; i < kMappings; ++i) {
    void* const again = ::mremap(first, 0, kMiB, MREMAP_MAYMOVE);
    if (again == MAP_FAILED) return;
    for (Bytes at = 0; at < kMiB; at += kPageSize) std::ignore = char(static_cast<volatile char*>(again)[at]);
  }
}

// Runs in the copy of a process with threads: it must not allocate.
[[noreturn]] void be_decoy(pthread_mutex_t* alive, pid_t maker) {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (::getppid() != maker) ::_exit(0);
  std::ignore = ::write(::open("/proc/self/oom_score_adj", O_WRONLY), "1000", 4);
  std::ignore =
      ::mmap(nullptr, kBallast, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
  look_large();
  if (::pthread_mutex_lock(alive) == EOWNERDEAD) ::pthread_mutex_consistent(alive);
  char byte = 0;
  if (::write(STDIN_FILENO, &byte, 1) == 1) std::ignore = ::read(STDIN_FILENO, &byte, 1);
  ::_exit(0);
}

// Likewise. It stays small, while a later copy of the node would keep all the node's pages.
[[noreturn]] void make_decoys(pthread_mutex_t* alive, int line, std::size_t command_size) {
  sigset_t all;
  ::sigfillset(&all);
  ::sigprocmask(SIG_SETMASK, &all, nullptr);
  // So that nobody takes it for the node.
  ::prctl(PR_SET_NAME, kName);
  if (command_size > 0) std::strncpy(program_invocation_name, kName, command_size - 1);
  ::dup2(line, STDIN_FILENO);
  ::closefrom(STDIN_FILENO + 1);
  // The closing of the line ends it even while it is stopped.
  ::fcntl(STDIN_FILENO, F_SETOWN, ::getpid());
  ::fcntl(STDIN_FILENO, F_SETSIG, SIGKILL);
  ::fcntl(STDIN_FILENO, F_SETFL, O_ASYNC);
  for (const pid_t self = ::getpid();; ::sleep(kRestBetweenDecoysS)) {
    const pid_t decoy = ::fork();
    if (decoy < 0) ::_exit(0);
    if (decoy == 0) be_decoy(alive, self);
    // While a decoy reads the line, its closing sends no signal, and the decoy exits.
    if (int status = 0; ::waitpid(decoy, &status, 0) < 0 || WIFEXITED(status)) ::_exit(0);
  }
}

}  // namespace

void keep_decoy(std::function<void()> on_death) {
  std::ifstream command("/proc/self/cmdline");
  const auto command_size = std::size_t(std::distance(std::istreambuf_iterator<char>(command), {}));
  pthread_mutex_t* const alive = new_robust_lock();
  int ends[2];
  if (!alive || ::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends) != 0) return;
  const pid_t child = ::fork();
  if (child == 0) ::fork() == 0 ? make_decoys(alive, ends[1], command_size) : ::_exit(0);
  ::close(ends[1]);
  if (child > 0) ::waitpid(child, nullptr, 0);
  if (char ready = 0; ::read(ends[0], &ready, 1) != 1) return void(::close(ends[0]));
  std::thread([alive, line = ends[0], on_death = std::move(on_death)] {
    char ready = 0;
    do {
      if (::pthread_mutex_lock(alive) == EOWNERDEAD) on_death(), ::pthread_mutex_consistent(alive);
      ::pthread_mutex_unlock(alive);
    } while (TEMP_FAILURE_RETRY(::read(line, &ready, 1)) == 1);
  }).detach();
}

}  // namespace farsolve
