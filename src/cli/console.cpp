#include "cli/console.hpp"

#include <fcntl.h>
#include <semaphore.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <mutex>
#include <thread>

#include "cli/report.hpp"
#include "client/rows/files.hpp"

namespace farsolve::cli {
namespace {

struct Outcome {
  std::mutex mutex;
  bool printed = false;
  int output_errno = 0;
  Json job = Json::object();
  // For the timeout, and the draft for Ctrl-C too.
  bool is_finishing = false;
  std::filesystem::path draft;
  // For Ctrl-C.
  Invocation invocation;
  std::string obstacle;
  std::string advice;
  bool awaits_interrupt = false;
};

// Never destroyed, since the timeout may strike while the process exits.
Outcome& outcome = *new Outcome;

void print(std::string_view text) {
  const bool written =
      std::fwrite(text.data(), 1, text.size(), stdout) == text.size() && std::fflush(stdout) == 0;
  if (!written && outcome.output_errno == 0) outcome.output_errno = errno;
}

void print_document(const Json& document) { print(client::encode(document, 2) + "\n"); }

void print_error_once(const Invocation& invocation, const Error& error, int exit_code) {
  if (std::exchange(outcome.printed, true)) return;
  remark(fmt::format("{}farsolve: {}\n", ::isatty(STDERR_FILENO) ? "\r\033[K" : "", error.message));
  if (!invocation.json) return;
  Json document = outcome.job;
  document["error"] = error.message;
  document["exit"] = exit_code;
  if (document.value("reason", "").empty()) document["reason"] = error.message;
  print_document(document);
}

sem_t interrupted;

// The process still dies of the signal, so that a shell's loop ends too.
void report_interrupt() {
  while (::sem_wait(&interrupted) != 0) continue;
  const std::lock_guard lock(outcome.mutex);
  print_error_once(outcome.invocation, {Code::unavailable, "interrupted; " + outcome.advice}, 128 + SIGINT);
  if (!outcome.draft.empty()) ::unlink(outcome.draft.c_str());
  std::raise(SIGINT);
}

std::size_t terminal_width() {
  winsize size = {};
  return ::ioctl(STDERR_FILENO, TIOCGWINSZ, &size) == 0 && size.ws_col > 0 ? size.ws_col : 100;
}

}  // namespace

void occupy_standard_streams() {
  // Each open takes the lowest free number. Writing to standard output must go on failing.
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (::fcntl(stream, F_GETFD) >= 0) continue;
    if (::open("/dev/null", stream == STDERR_FILENO ? O_WRONLY : O_RDONLY) != stream)
      std::_Exit(exit_code_of(Code::invalid));
  }
}

int final_exit_code(int exit_code) {
  const std::lock_guard lock(outcome.mutex);
  if (outcome.output_errno == 0 || exit_code != 0) return exit_code;
  if (outcome.output_errno == EPIPE) return 128 + SIGPIPE;  // as any command whose reader has had enough
  remark(fmt::format("farsolve: the command is done, but cannot write to standard output: {}\n",
                     std::strerror(outcome.output_errno)));
  return exit_code_of(Code::invalid);
}

void remark(std::string_view text) { std::ignore = std::fwrite(text.data(), 1, text.size(), stderr); }

void print_outcome(const Invocation& invocation, const Json& document, const std::string& text) {
  const std::lock_guard lock(outcome.mutex);
  outcome.printed = true;
  invocation.json ? print_document(document) : print(text);
}

void remember_job(const Json& job) {
  const std::lock_guard lock(outcome.mutex);
  outcome.job = job;
}

void remember_obstacle(const std::string& why) {
  const std::lock_guard lock(outcome.mutex);
  outcome.obstacle = why.empty() ? "" : fmt::format(" ({})", why);
}

int print_error(const Invocation& invocation, const Error& error) {
  const std::lock_guard lock(outcome.mutex);
  print_error_once(invocation, error, exit_code_of(error.code));
  return exit_code_of(error.code);
}

void prepare_for_interrupt(const Invocation& invocation) { outcome.invocation = invocation; }

void enforce_timeout(const Invocation& invocation) {
  if (invocation.timeout_s <= 0) return;
  std::thread([invocation] {
    std::this_thread::sleep_for(Seconds(std::min(invocation.timeout_s, 1e9)));
    const std::lock_guard lock(outcome.mutex);
    if (outcome.printed || outcome.is_finishing) return;
    print_error_once(invocation,
                     error(Code::unavailable, "timed out after {} s{}; it is safe to repeat the command",
                           invocation.timeout_s, outcome.obstacle),
                     exit_code_of(Code::unavailable));
    if (!outcome.draft.empty()) ::unlink(outcome.draft.c_str());
    std::_Exit(exit_code_of(Code::unavailable));
  }).detach();
}

void finish_with(client::OutputFile& file) {
  file.call_before_naming([] {
    const std::lock_guard lock(outcome.mutex);
    outcome.is_finishing = true;
  });
  const std::lock_guard lock(outcome.mutex);
  outcome.draft = file.draft();
}

void advise_on_interrupt(const std::string& advice) {
  const std::lock_guard lock(outcome.mutex);
  outcome.advice = advice;
  // A second Ctrl-C ends the process at once, and a command in the background goes on ignoring them.
  struct sigaction action = {};
  ::sigaction(SIGINT, nullptr, &action);
  if (action.sa_handler != SIG_DFL || std::exchange(outcome.awaits_interrupt, true)) return;
  ::sem_init(&interrupted, 0, 0);
  std::thread(report_interrupt).detach();
  action.sa_handler = [](int) { ::sem_post(&interrupted); };
  action.sa_flags = SA_RESTART | SA_RESETHAND;
  ::sigaction(SIGINT, &action, nullptr);
}

ProgressBar::ProgressBar() : visible_(::isatty(STDERR_FILENO)) {}

ProgressBar::~ProgressBar() { erase(); }

void ProgressBar::show(const std::string& label, double fraction, double remaining_s,
                       const std::string& detail) {
  const Instant now = std::chrono::steady_clock::now();
  // FARSOLVE_PROGRESS shows progress without a terminal; there is no gain to measure, and no journal entry.
  // Off, since it adds up to a line a second to a log. Set it to follow a command whose output is captured.
  if (!visible_ && !std::getenv("FARSOLVE_PROGRESS")) return;
  if (now - last_drawn_ < Seconds(visible_ ? 0.1 : 1)) return;
  last_drawn_ = now;
  constexpr int kWidth = 24;
  fraction = std::clamp(fraction, 0.0, 1.0);
  std::string line =
      fmt::format("{:<10} [{:.<{}}] {:3.0f}%  {}{}", label, std::string(int(fraction * kWidth), '#'), kWidth,
                  100 * fraction, remaining_s > 0 ? format_duration(remaining_s) + " left  " : "", detail);
  if (!visible_) return remark(line + "\n");
  line.resize(std::min(line.size(), terminal_width() - 1));
  remark("\r\033[K" + line);
}

void ProgressBar::say(const std::string& message) {
  if (std::exchange(last_message_, message) == message) return;
  erase();
  remark(message + "\n");
}

void ProgressBar::erase() {
  if (visible_) remark("\r\033[K");
}

}  // namespace farsolve::cli
