#include "core/runtime/restart.hpp"

#include <fmt/format.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <list>
#include <map>
#include <sstream>
#include <string>

namespace farsolve {
namespace {

constexpr std::array kCrashSignals{SIGSEGV, SIGABRT, SIGILL, SIGFPE};
// The environment carries the crashes into the next start, the latest first.
constexpr std::string_view kVariable = "FARSOLVE_CRASHES=";

std::vector<Crash> earlier_crashes;
std::list<Crash> under_way;
int blameless_lifelines = 0;
bool is_ending = false;

// A handler may not allocate, so all that it needs is kept ready.
std::string program;
std::vector<std::string> words;
std::vector<char*> arguments, environment, first_environment;
// They take turns, since another thread may be passing the current one to execve().
using Record = std::array<char, 1 << 13>;
std::array<Record, 8> records;
std::size_t current_record = 0;
std::atomic<bool> has_work = false;
std::array<struct sigaction, NSIG> earlier_actions;
std::array<char, 1 << 16> spare_stack;  // a fiber may have overrun its own

void update_record() {
  std::map<std::uint64_t, std::int64_t> epochs;
  for (const Crash& each : under_way) epochs[each.work] = std::max(epochs[each.work], each.epoch);
  Record& record = records[current_record = (current_record + 1) % records.size()];
  std::string text(kVariable);
  const auto add = [&](const Crash& crash) {
    const std::string entry = fmt::format("{} {} {:d} ", crash.work, crash.epoch, crash.was_alone);
    if (text.size() + entry.size() < record.size()) text += entry;
  };
  for (const auto& [work, epoch] : epochs) add({work, epoch, epochs.size() == 1});
  std::ranges::for_each(earlier_crashes, add);
  std::copy_n(text.c_str(), text.size() + 1, record.begin());
  std::atomic_ref(environment[environment.size() - 2]).store(record.data());
  has_work = !is_ending && (!under_way.empty() || blameless_lifelines > 0);
}

void use_spare_stack() {
  if (stack_t stack{}; ::sigaltstack(nullptr, &stack) == 0 && stack.ss_flags == SS_DISABLE) {
    stack = {.ss_sp = spare_stack.data(), .ss_flags = 0, .ss_size = spare_stack.size()};
    ::sigaltstack(&stack, nullptr);
  }
}

// Returns only if the program cannot be run.
void start_afresh(std::string_view notice, bool blames_work = true) {
  std::ignore = ::write(STDERR_FILENO, notice.data(), notice.size());
  ::close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
  sigset_t none;
  ::sigemptyset(&none);
  ::sigprocmask(SIG_SETMASK, &none, nullptr);
  ::execve(program.c_str(), arguments.data(), (blames_work ? environment : first_environment).data());
}

// An orphaned copy of the process dies in its place.
void leave_core_file() {
  if (rlimit limit{}; ::getrlimit(RLIMIT_CORE, &limit) != 0 || limit.rlim_cur == 0) return;
  const pid_t child = ::_Fork();
  if (child > 0) ::waitpid(child, nullptr, 0);
  if (child != 0) return;
  ::close_range(0, ~0U, 0);
  std::signal(SIGABRT, SIG_DFL);
  ::_Fork() == 0 ? std::abort() : ::_exit(0);
}

// A service manager that aborts the process means it to end.
void on_crash(int signal, siginfo_t* info, void*) {
  if (has_work && !(info->si_code <= 0 && info->si_pid == ::getppid())) {
    leave_core_file();
    // That is how an operator or a monitor asks for a core file.
    const bool was_asked = signal == SIGABRT && info->si_code <= 0 && info->si_pid != ::getpid();
    start_afresh("critical: this worker has crashed during a job. It starts again\n", !was_asked);
  }
  ::sigaction(signal, &earlier_actions[signal], nullptr);
  if (info->si_code <= 0) std::raise(signal);  // an instruction that failed will fail again by itself
}

}  // namespace

void allow_restarts() {
  std::error_code unknown;
  program = std::filesystem::read_symlink("/proc/self/exe", unknown);
  std::ifstream line("/proc/self/cmdline");
  for (std::string word; std::getline(line, word, '\0');) words.push_back(word);
  for (std::string& word : words) arguments.push_back(word.data());
  arguments.push_back(nullptr);

  for (char** entry = environ; *entry; ++entry) {
    first_environment.push_back(*entry);
    if (!std::string_view(*entry).starts_with(kVariable)) {
      environment.push_back(*entry);
      continue;
    }
    std::istringstream text(*entry + kVariable.size());
    for (Crash crash; text >> crash.work >> crash.epoch >> crash.was_alone;) earlier_crashes.push_back(crash);
  }
  first_environment.push_back(nullptr);
  environment.insert(environment.end(), {records[current_record].data(), nullptr});

  struct sigaction action {};
  action.sa_sigaction = on_crash;
  action.sa_flags = SA_ONSTACK | SA_SIGINFO;
  for (const int signal : kCrashSignals) ::sigaction(signal, &action, &earlier_actions[signal]);
}

std::shared_ptr<void> restart_after_crash(std::uint64_t work, std::int64_t epoch) {
  if (program.empty()) return nullptr;
  use_spare_stack();
  const auto entry = under_way.insert(under_way.end(), {work, epoch});
  update_record();
  return {nullptr, [entry](void*) { under_way.erase(entry), update_record(); }};
}

std::shared_ptr<void> restart_after_crash() {
  if (program.empty()) return nullptr;
  use_spare_stack();
  ++blameless_lifelines, update_record();
  return {nullptr, [](void*) { --blameless_lifelines, update_record(); }};
}

void forbid_restarts() { is_ending = true, has_work = false; }

void restart_for_memory() {
  if (has_work) start_afresh("critical: this worker has run out of memory during a job. It starts again\n");
}

std::vector<Crash> crashes_during(std::uint64_t work) {
  std::vector<Crash> crashes = earlier_crashes;
  std::erase_if(crashes, [work](const Crash& crash) { return crash.work != work; });
  return crashes;
}

}  // namespace farsolve
