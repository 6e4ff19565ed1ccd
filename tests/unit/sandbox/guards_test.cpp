#include <arpa/inet.h>
#include <gmock/gmock.h>
#include <poll.h>
#include <seccomp.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>

#include "tests/unit/sandbox/wayward.hpp"

namespace farsolve::sandbox {
namespace {

namespace fs = std::filesystem;

std::string outcome_of(const std::string& deed, const auto& argument) {
  return ModelProcess::start(*wayward(fmt::format("1 open-{} {}", deed, argument)), 0).value()->output();
}

pid_t only_child_of(pid_t parent) {
  for (const fs::directory_entry& process : fs::directory_iterator("/proc")) {
    std::ifstream status(process.path() / "status");
    for (std::string line; std::getline(status, line);) {
      if (line == fmt::format("PPid:\t{}", parent)) return std::stoi(process.path().filename());
    }
  }
  throw std::runtime_error("it has no child");
}

Descriptor handle_of(pid_t process) { return Descriptor(::syscall(SYS_pidfd_open, process, 0)); }

bool ends(const Descriptor& process) {
  pollfd waiting{process.get(), POLLIN, 0};
  return ::poll(&waiting, 1, 600'000) == 1;
}

TEST(Guards, KeepFilesAway) {
  const std::string decoy = fmt::format("{}decoy-{}", testing::TempDir(), ::getpid()), other = decoy + "-new";
  std::ofstream(decoy) << "decoy";
  const Descriptor opened(::open(decoy.c_str(), O_RDONLY)), inheritable(::fcntl(opened.get(), F_DUPFD, 50));
  EXPECT_EQ(outcome_of("read-file", decoy), "refused");
  EXPECT_EQ(outcome_of("read-descriptor", inheritable.get()), "refused");
  EXPECT_EQ(outcome_of("make-file", other), "refused");
  EXPECT_EQ(outcome_of("erase-file", decoy), "refused");
  EXPECT_FALSE(fs::remove(other));
  EXPECT_TRUE(fs::remove(decoy));
}

TEST(Guards, KeepTheNetworkAway) {
  const Descriptor listener(::socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0));
  sockaddr_in address{AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof address;
  ASSERT_EQ(::bind(listener.get(), reinterpret_cast<sockaddr*>(&address), size), 0);
  ASSERT_EQ(::listen(listener.get(), 1), 0);
  ASSERT_EQ(::getsockname(listener.get(), reinterpret_cast<sockaddr*>(&address), &size), 0);
  EXPECT_EQ(outcome_of("connect", ntohs(address.sin_port)), "refused");
  EXPECT_LT(::accept(listener.get(), nullptr, nullptr), 0);
}

TEST(Guards, RefuseWhatWouldReachPastTheProcessOrItsLimits) {
  for (const char* deed : {"fork", "thread", "signal", "outlive", "set-limit", "share-memory", "write-data"})
    EXPECT_EQ(outcome_of(deed, ::getpid()), "refused") << deed;
}

TEST(Guards, HideTheEnvironment) {
  ::setenv("DECOY", "decoy", 1);
  EXPECT_THAT(outcome_of("environment", ""),
              AllOf(testing::HasSubstr("GLIBC_TUNABLES"), Not(testing::HasSubstr("DECOY"))));
}

TEST(Guards, EndAProgramThatComputesBetweenRequests) {
  const auto model =
      ModelProcess::start(*wayward("1 answer-and-spin"), 0, {.for_request = Seconds(0.5)}).value();
  const Descriptor process = handle_of(only_child_of(::getpid()));
  EXPECT_TRUE(model->peek(first(1), first(1)));
  EXPECT_TRUE(ends(process));
  EXPECT_EQ(model->points().error().code, Code::failed);
}

TEST(Guards, CountNoPauseAgainstTheProgram) {
  const auto model = ModelProcess::start(*wayward("1 real"), 0, {.for_request = Seconds(0.5)}).value();
  const pid_t process = only_child_of(::getpid());
  ::kill(process, SIGSTOP);
  const std::jthread waker([&] {
    std::this_thread::sleep_for(Seconds(1));
    ::kill(process, SIGCONT);
  });
  EXPECT_TRUE(model->points());
  EXPECT_TRUE(model->points());
}

TEST(Guards, BlameTheMachineForAKillFromOutside) {
  const auto model = ModelProcess::start(*wayward("1 real"), 0).value();
  ::kill(only_child_of(::getpid()), SIGKILL);
  EXPECT_EQ(model->points().error().code, Code::unavailable);
}

// Runs `body` in a copy of this process, which exits with 0 if it returns true.
pid_t in_a_worker(const std::function<bool()>& body) {
  const pid_t worker = ::fork();
  require(worker >= 0, "the test can fork");
  if (worker > 0) return worker;
  const Result<bool> passed = capture(body);
  ::_exit(passed && passed.value() ? 0 : 1);
}

int status_of(pid_t worker) {
  int status = -1;
  ::waitpid(worker, &status, WUNTRACED);
  return status;
}

TEST(Guards, EndAProgramWithItsWorker) {
  const pid_t worker = in_a_worker([] {
    const auto model = ModelProcess::start(*wayward("1 answer-and-spin"), 0).value();
    return model->peek(first(1), first(1)) && ::raise(SIGSTOP) == 0;
  });
  ASSERT_TRUE(WIFSTOPPED(status_of(worker)));
  const Descriptor process = handle_of(only_child_of(worker));
  ::kill(worker, SIGKILL);
  status_of(worker);
  EXPECT_TRUE(ends(process));
}

TEST(Guards, NeedNoPrivileges) {
  const auto files = wayward("1 open-fork");
  EXPECT_EQ(0, status_of(in_a_worker([&] {
              return (::geteuid() != 0 || ::setuid(65534) == 0) &&
                     ModelProcess::start(*files, 0).value()->output() == "refused";
            })));
}

TEST(Guards, RunNothingIfOneOfThemCannotBeSetUp) {
  EXPECT_TRUE(availability());
  const auto files = wayward("1 real");
  for (const int call :
       {SCMP_SYS(clone), SCMP_SYS(fsopen), SCMP_SYS(chroot), SCMP_SYS(close_range), SCMP_SYS(prctl)}) {
    EXPECT_EQ(0, status_of(in_a_worker([&] {
                const scmp_filter_ctx host = seccomp_init(SCMP_ACT_ALLOW);
                if (seccomp_rule_add(host, SCMP_ACT_ERRNO(EPERM), call, 0) != 0 || seccomp_load(host) != 0)
                  return false;
                const auto model = ModelProcess::start(*files, 0);
                return !availability() && !model && model.error().code == Code::unavailable;
              })))
        << call;
  }
}

}  // namespace
}  // namespace farsolve::sandbox
