#include "tests/fuzz/support/apart.hpp"

#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstring>
#include <span>

#include "core/error.hpp"

// libFuzzer's counters. The linker defines these.
extern "C" char __start___sancov_cntrs[], __stop___sancov_cntrs[];

namespace farsolve {
namespace {

constexpr unsigned kTimeoutS = 120;

std::span<char> counters() { return {__start___sancov_cntrs, __stop___sancov_cntrs}; }

char* shared_counters = nullptr;
bool may_stop = false;

[[noreturn]] void end_child() {
  std::memcpy(shared_counters, counters().data(), counters().size());
  ::_exit(0);
}

}  // namespace

// Takes the place of the one in core.
void broken_invariant(std::string_view claim, std::source_location where) {
  fmt::print(stderr, "stopped at {}:{}: {}\n", where.file_name(), where.line(), claim);
  if (may_stop) end_child();
  std::abort();
}

void fuzz::run_apart(OnBrokenInvariant verdict, const std::function<void()>& body) {
  if (!shared_counters) {
    shared_counters = static_cast<char*>(
        ::mmap(nullptr, counters().size(), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  }
  const pid_t child = ::fork();
  if (child == 0) {
    may_stop = verdict == OnBrokenInvariant::pass;
    ::signal(SIGALRM, SIG_DFL);
    ::alarm(kTimeoutS);
    body();
    end_child();
  }
  int status = 0;
  while (::waitpid(child, &status, 0) < 0 && errno == EINTR) continue;
  require(child > 0 && status == 0, "the child ends in good order");
  std::memcpy(counters().data(), shared_counters, counters().size());
}

}  // namespace farsolve
