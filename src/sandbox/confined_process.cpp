#include "sandbox/confined_process.hpp"

#include <poll.h>
#include <sched.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <future>

namespace farsolve::sandbox {
namespace {

constexpr std::size_t kKeptOutput = 1000;
constexpr int kLookEveryMs = 100, kLookAtMemoryEveryMs = 5;

struct Resident {
  Bytes all = 0, shared = 0;
};

Resident resident_of(pid_t id) {
  Index mapped_pages = 0, resident_pages = 0, shared_pages = 0;
  std::ifstream(fmt::format("/proc/{}/statm", id)) >> mapped_pages >> resident_pages >> shared_pages;
  return {resident_pages * kPageSize, shared_pages * kPageSize};
}

}  // namespace

ConfinedProcess::ConfinedProcess(Launch what, Seconds allowance, std::optional<Bytes> most_own_size)
    : allowance_(allowance), most_own_size_(most_own_size) {
  const Descriptor no_input = std::move(Pipe().reader), output = std::move(output_pipe_.writer);
  checked(::fcntl(output_pipe_.reader.get(), F_SETFL, O_NONBLOCK), "make a pipe");
  what.descriptors[STDIN_FILENO] = no_input.get();
  what.descriptors[STDOUT_FILENO] = what.descriptors[STDERR_FILENO] = output.get();

  std::packaged_task<Status()> start([&]() -> Status {
    const Result<pid_t> id = launch(what);
    if (!id) return id.error();
    id_ = id.value();
    require(::clock_getcpuclockid(id_, &clock_) == 0, "a child that is not reaped has a clock");
    return {};
  });
  std::future<Status> started = start.get_future();
  try {
    watcher_ = std::thread([this, start = std::move(start)]() mutable {
      start();
      if (id_ > 0) watch();
    });
  } catch (const std::system_error& refusal) {
    throw Failure(machine_failure("start a thread", refusal.code().value()));
  }
  started.wait();
  if (id_ == 0) watcher_.join();
  started.get().value();
  // If the machine runs out of memory, this goes before the worker.
  std::ofstream(fmt::format("/proc/{}/oom_score_adj", id_)) << 1000;
}

ConfinedProcess::~ConfinedProcess() {
  stop();
  if (watcher_.joinable()) watcher_.join();
  while (::waitpid(id_, nullptr, 0) < 0 && errno == EINTR) continue;
}

void ConfinedProcess::allow(Seconds allowance) {
  ++renewals_;
  allowance_ = allowance;
}

std::shared_ptr<void> ConfinedProcess::share_core() {
  cpu_set_t before, one;
  const int core = ::sched_getcpu();
  if (core < 0 || ::sched_getaffinity(0, sizeof before, &before) != 0 || CPU_COUNT(&before) == 1) return {};
  CPU_ZERO(&one);
  CPU_SET(core, &one);
  ::sched_setaffinity(0, sizeof one, &one);
  if (std::exchange(core_, core) != core) ::sched_setaffinity(id_, sizeof one, &one);
  return {nullptr, [before](void*) { ::sched_setaffinity(0, sizeof before, &before); }};
}

Seconds ConfinedProcess::cpu_time() const {
  timespec time{};
  ::clock_gettime(clock_, &time);
  return Seconds(time.tv_sec + 1e-9 * time.tv_nsec);
}

Bytes ConfinedProcess::resident_size() const { return resident_of(id_).all; }

Bytes ConfinedProcess::peak_own_size() const {
  const Resident resident = resident_of(id_);
  return std::max(peak_own_size_.load(), resident.all - resident.shared);
}

std::string ConfinedProcess::output() const {
  read_output();
  const std::lock_guard lock(output_mutex_);
  std::string text = output_.substr(0, output_.find_last_not_of(" \t\r\n") + 1);
  for (char& c : text) c = c == '\t' || c == '\r' ? ' ' : c == '\n' || (c >= ' ' && c <= '~') ? c : '?';
  return text;
}

void ConfinedProcess::stop() {
  stopped_ = true;
  ::kill(id_, SIGKILL);
}

ConfinedProcess::Ending ConfinedProcess::ending() {
  if (watcher_.joinable()) watcher_.join();
  siginfo_t info{};
  while (::waitid(P_PID, id_, &info, WEXITED | WNOWAIT) < 0 && errno == EINTR) continue;
  if (out_of_time_) return {Ending::out_of_time};
  if (stopped_) return {Ending::stopped};
  return {info.si_code == CLD_EXITED ? Ending::exited : Ending::signalled, info.si_status};
}

// Until the output ends, which it does only with the program.
void ConfinedProcess::watch() {
  Index seen = 0;
  Seconds since{0};
  do {
    pollfd waiting{output_pipe_.reader.get(), POLLIN, 0};
    ::poll(&waiting, 1, most_own_size_ ? kLookAtMemoryEveryMs : kLookEveryMs);
    peak_own_size_ = peak_own_size();
    if (most_own_size_ && peak_own_size_ > *most_own_size_) ::kill(id_, SIGKILL);
    // In this order, time that was used under one allowance is never held against the next.
    const Seconds used = cpu_time(), allowance = allowance_;
    if (const Index renewals = renewals_; renewals != seen) seen = renewals, since = used;
    if (used - since > allowance) out_of_time_ = true, ::kill(id_, SIGKILL);
  } while (read_output());
}

bool ConfinedProcess::read_output() const {
  const std::lock_guard lock(output_mutex_);
  char bytes[4096];
  ssize_t count = 0;
  // As much as a pipe holds, and no more however fast it is filled.
  for (int k = 0; k < 16 && (count = ::read(output_pipe_.reader.get(), bytes, sizeof bytes)) > 0; ++k) {
    output_.append(bytes, count);
    if (output_.size() > kKeptOutput) output_.erase(0, output_.size() - kKeptOutput);
  }
  return count != 0;
}

}  // namespace farsolve::sandbox
