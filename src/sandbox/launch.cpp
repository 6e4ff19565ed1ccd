#include "sandbox/launch.hpp"

#include <linux/mount.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>

#include "sandbox/descriptor.hpp"
#include "sandbox/filter.hpp"

// glibc's clone(), by the name that sanitizers leave alone. They would take it for a fork.
extern "C" int __clone(int (*body)(void*), void* stack, int flags, void* argument, ...);

namespace farsolve::sandbox {
namespace {

constexpr int kNamespaces = CLONE_NEWUSER | CLONE_NEWNS | CLONE_NEWPID | CLONE_NEWNET | CLONE_NEWIPC;
constexpr Bytes kStack = 256 * kMiB;  // Fortran keeps whole arrays there

const char* const kArguments[] = {"model", nullptr};
const char* const kEnvironment[] = {
    // glibc's sin, exp and the like round differently where they find fused operations. The names changed
    // in 2.33.
    "GLIBC_TUNABLES=glibc.cpu.hwcaps=-FMA,-FMA4,-FMA_Usable,-FMA4_Usable",
    "GFORTRAN_UNBUFFERED_PRECONNECTED=y", "OMP_NUM_THREADS=1", "OMP_THREAD_LIMIT=1", nullptr};

struct Limit {
  Limit(int which, Bytes wanted) : resource(which) {
    checked(::getrlimit(resource, &value), "read a limit");
    value.rlim_cur = value.rlim_max = std::min<rlim_t>(value.rlim_max, wanted);
  }

  int resource;
  rlimit value{};
};

struct Child {
  int descriptors[kProgramDescriptor + 1];
  Limit limits[5];
  sock_fprog filter;

  const char* failed_action = nullptr;
  int failure = 0;
};

// It shares the caller's memory until the program runs, since a fork would copy the page tables of gigabytes.
// So it makes only bare system calls.
#ifdef __clang__
[[clang::disable_sanitizer_instrumentation, clang::no_sanitize("address")]]
#endif
int become_program(void* argument) {
  Child& child = *static_cast<Child*>(argument);
  long result = 0;
#define STEP(action, ...) \
  if ((result = ::syscall(__VA_ARGS__)) < 0) return child.failed_action = action, child.failure = errno, 1

  STEP("tie a process to its parent", SYS_prctl, PR_SET_PDEATHSIG, long{SIGKILL});

  STEP("make an empty root", SYS_fsopen, "tmpfs", 0);
  const long empty = result;
  STEP("make an empty root", SYS_fsconfig, empty, FSCONFIG_CMD_CREATE, nullptr, nullptr, 0);
  STEP("make an empty root", SYS_fsmount, empty, 0, MOUNT_ATTR_RDONLY | MOUNT_ATTR_NOEXEC);
  STEP("enter an empty root", SYS_fchdir, result);
  STEP("enter an empty root", SYS_chroot, ".");

  // First out of the way of the numbers that they are to get.
  for (int& descriptor : child.descriptors) {
    STEP("pass descriptors on", SYS_fcntl, descriptor, F_DUPFD, kProgramDescriptor + 1L);
    descriptor = int(result);
  }
  for (int k = 0; k <= kProgramDescriptor; ++k)
    STEP("pass descriptors on", SYS_dup3, child.descriptors[k], k, k == kProgramDescriptor ? O_CLOEXEC : 0);
  STEP("close descriptors", SYS_close_range, kProgramDescriptor + 1, ~0U, 0);

  // A parent that died before the first step sent no signal, but it has left the pipe without a reader.
  pollfd parent{kModelAnswers, 0, 0};
  timespec at_once{0, 0};
  STEP("tie a process to its parent", SYS_ppoll, &parent, 1, &at_once, nullptr, 0L);
  if (result > 0) return 1;

  for (const Limit& limit : child.limits)
    STEP("set limits", SYS_prlimit64, 0, limit.resource, &limit.value, nullptr);
  STEP("give up privileges", SYS_prctl, PR_SET_NO_NEW_PRIVS, 1L, 0L, 0L, 0L);
  STEP("filter system calls", SYS_prctl, PR_SET_SECCOMP, long{SECCOMP_MODE_FILTER}, &child.filter);
  // No user is mapped into the namespace, so this also drops the capabilities that the steps above needed.
  STEP("run a program from memory", SYS_execveat, long{kProgramDescriptor}, "", kArguments, kEnvironment,
       AT_EMPTY_PATH);
#undef STEP
  return 1;
}

}  // namespace

Result<pid_t> launch(const Launch& what) {
  return capture([&] {
    static std::vector<sock_filter> filter = compile_filter();
    // A core limit of 1, unlike 0, also stops dumps that are piped to a program.
    Child child{.limits = {{RLIMIT_AS, what.address_space},
                           {RLIMIT_STACK, kStack},
                           {RLIMIT_CORE, 1},
                           {RLIMIT_NOFILE, 0},
                           {RLIMIT_NPROC, 0}},
                .filter = {static_cast<unsigned short>(filter.size()), filter.data()}};
    std::ranges::copy(what.descriptors, child.descriptors);
    child.descriptors[kProgramDescriptor] = what.program;

    std::vector<std::max_align_t> stack(2048);
    sigset_t all, before;  // none of our handlers may run in the child
    ::sigfillset(&all);
    ::pthread_sigmask(SIG_SETMASK, &all, &before);
    const pid_t id =
        __clone(become_program, &stack.back(), CLONE_VM | CLONE_VFORK | kNamespaces | SIGCHLD, &child);
    const int refusal = errno;
    ::pthread_sigmask(SIG_SETMASK, &before, nullptr);
    if (id < 0) throw Failure(machine_failure("make namespaces", refusal));
    if (!child.failed_action) return id;

    ::waitpid(id, nullptr, 0);
    if (child.failure == ENOEXEC)
      throw Failure(error(kWrongProcessor, "the model is not a program for this kind of machine"));
    throw Failure(machine_failure(child.failed_action, child.failure));
  });
}

}  // namespace farsolve::sandbox
