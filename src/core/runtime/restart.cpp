#include "core/runtime/restart.hpp"

#include <unistd.h>

#include <array>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <string>
#include <vector>

namespace farsolve {
namespace {

constexpr std::array kCrashes{SIGSEGV, SIGABRT, SIGILL, SIGFPE};

// A handler may not allocate.
std::string program;
std::vector<std::string> words;
std::vector<char*> arguments;
std::array<char, 1 << 16> spare_stack;  // a fiber may have overrun its own

void start_afresh(int signal) {
  constexpr std::string_view kNotice =
      "critical: this worker has crashed while it coordinated a job that had lost a coordinator before. It "
      "starts again\n";
  std::ignore = ::write(STDERR_FILENO, kNotice.data(), kNotice.size());
  ::close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
  sigset_t none;
  ::sigemptyset(&none);
  ::sigprocmask(SIG_SETMASK, &none, nullptr);
  ::execv(program.c_str(), arguments.data());
  std::signal(signal, SIG_DFL);
  std::raise(signal);
}

class Handlers {
 public:
  Handlers() {
    const stack_t stack{.ss_sp = spare_stack.data(), .ss_flags = 0, .ss_size = spare_stack.size()};
    ::sigaltstack(&stack, &earlier_stack_);
    struct sigaction action {};
    action.sa_handler = start_afresh;
    action.sa_flags = SA_ONSTACK;
    for (std::size_t i = 0; i < kCrashes.size(); ++i) ::sigaction(kCrashes[i], &action, &earlier_[i]);
  }
  Handlers(const Handlers&) = delete;
  ~Handlers() {
    for (std::size_t i = 0; i < kCrashes.size(); ++i) ::sigaction(kCrashes[i], &earlier_[i], nullptr);
    ::sigaltstack(&earlier_stack_, nullptr);
  }

 private:
  stack_t earlier_stack_{};
  std::array<struct sigaction, kCrashes.size()> earlier_{};
};

}  // namespace

void allow_restarts() {
  std::error_code unknown;
  program = std::filesystem::read_symlink("/proc/self/exe", unknown);
  std::ifstream line("/proc/self/cmdline");
  for (std::string word; std::getline(line, word, '\0');) words.push_back(word);
  for (std::string& word : words) arguments.push_back(word.data());
  arguments.push_back(nullptr);
}

std::shared_ptr<void> restart_after_crash() {
  static std::weak_ptr<Handlers> in_force;
  if (program.empty()) return nullptr;
  std::shared_ptr<Handlers> handlers = in_force.lock();
  if (!handlers) in_force = handlers = std::make_shared<Handlers>();
  return handlers;
}

}  // namespace farsolve
