// No allowed call makes or closes a descriptor, starts a thread or a timer, reaches another process, or takes
// memory that RLIMIT_AS does not count. Only read and write can wait, so a program that tries to sleep spins,
// and its CPU time ends it. Every other call fails with EPERM.

#include "sandbox/filter.hpp"

#include <seccomp.h>
#include <sys/mman.h>

#include <csignal>
#include <memory>

#include "sandbox/descriptor.hpp"

namespace farsolve::sandbox {
namespace {

constexpr std::string_view kAction = "make a filter of system calls";

void check(int result) {
  if (result < 0) throw Failure(machine_failure(kAction, -result));
}

scmp_arg_cmp argument_is(unsigned argument, scmp_datum_t value, scmp_datum_t optional_bits = 0) {
  return {argument, SCMP_CMP_MASKED_EQ, ~optional_bits, value};
}

void add_rules(scmp_filter_ctx filter) {
  const auto allow = [&](int call, std::initializer_list<scmp_arg_cmp> conditions = {}) {
    check(seccomp_rule_add_array(filter, SCMP_ACT_ALLOW, call, conditions.size(), conditions.begin()));
  };
  for (const int call : {SCMP_SYS(read), SCMP_SYS(write), SCMP_SYS(writev), SCMP_SYS(brk), SCMP_SYS(munmap),
                         SCMP_SYS(mprotect), SCMP_SYS(arch_prctl), SCMP_SYS(set_tid_address),
                         SCMP_SYS(getpid), SCMP_SYS(gettid), SCMP_SYS(rt_sigaction), SCMP_SYS(rt_sigprocmask),
                         SCMP_SYS(rt_sigreturn), SCMP_SYS(exit), SCMP_SYS(exit_group)})
    allow(call);
  // Shared anonymous memory would stay allocated after most of it is unmapped.
  allow(SCMP_SYS(mmap), {argument_is(3, MAP_PRIVATE, MAP_ANONYMOUS | MAP_NORESERVE | MAP_FIXED | MAP_STACK)});
  allow(SCMP_SYS(mmap), {argument_is(3, MAP_SHARED), argument_is(4, kModelWindow)});
  allow(SCMP_SYS(mremap), {argument_is(3, 0, MREMAP_MAYMOVE)});
  allow(SCMP_SYS(tgkill), {argument_is(0, 1), argument_is(2, SIGABRT)});
  allow(SCMP_SYS(execveat), {argument_is(0, kProgramDescriptor)});
  // glibc wakes futexes even in a program of one thread, and aborts if that fails.
  check(seccomp_rule_add(filter, SCMP_ACT_ERRNO(0), SCMP_SYS(futex), 0));
}

}  // namespace

std::vector<sock_filter> compile_filter() {
  const std::unique_ptr<void, void (*)(void*)> filter(seccomp_init(SCMP_ACT_ERRNO(EPERM)), seccomp_release);
  if (!filter) check(-ENOMEM);
  add_rules(filter.get());
  const Descriptor file(checked(::memfd_create("filter", MFD_CLOEXEC), kAction));
  check(seccomp_export_bpf(filter.get(), file.get()));
  const off_t size = checked(::lseek(file.get(), 0, SEEK_END), kAction);
  std::vector<sock_filter> program(size / sizeof(sock_filter));
  if (::pread(file.get(), program.data(), size, 0) != size) check(-EIO);
  return program;
}

}  // namespace farsolve::sandbox
