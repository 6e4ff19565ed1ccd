#include "cli/afterwards.hpp"

#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <map>

#include "client/groups.hpp"

namespace farsolve::cli {
namespace {

using Facts = std::map<std::string, std::string>;

std::vector<std::string> environment_with(const Facts& facts) {
  std::vector<std::string> entries;
  for (const auto& [name, value] : facts) entries.push_back(name + "=" + value);
  for (char** entry = environ; *entry; ++entry) {
    if (!facts.contains(std::string(*entry, std::strcspn(*entry, "=")))) entries.emplace_back(*entry);
  }
  return entries;
}

std::vector<char*> pointers_to(std::vector<std::string>& words) {
  std::vector<char*> pointers;
  for (std::string& word : words) pointers.push_back(word.data());
  return pointers.push_back(nullptr), pointers;
}

// Returns what went wrong, if anything has.
std::string run_in_shell(const std::string& command, const Facts& facts, bool keeps_output_free) {
  std::vector<std::string> words{"sh", "-c", command}, environment = environment_with(facts);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  if (keeps_output_free) posix_spawn_file_actions_adddup2(&actions, STDERR_FILENO, STDOUT_FILENO);
  sigset_t ignored_here;
  sigemptyset(&ignored_here), sigaddset(&ignored_here, SIGPIPE), sigaddset(&ignored_here, SIGXFSZ);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setsigdefault(&attributes, &ignored_here);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGDEF);
  std::fflush(stdout);
  std::signal(SIGCHLD, SIG_DFL);  // or it would leave no exit code
  pid_t process = 0;
  const int problem = ::posix_spawn(&process, "/bin/sh", &actions, &attributes, pointers_to(words).data(),
                                    pointers_to(environment).data());
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (problem != 0) return fmt::format("could not start: {}", std::strerror(problem));
  int ending = 0;
  while (::waitpid(process, &ending, 0) < 0 && errno == EINTR) continue;
  if (WIFSIGNALED(ending)) return fmt::format("died of signal {}", WTERMSIG(ending));
  return ending == 0 ? "" : fmt::format("ended with exit code {}", WEXITSTATUS(ending));
}

void run(Invocation& invocation, const std::string& command, const Facts& facts) {
  advise_on_interrupt("the wait was over, and the command of --then had begun");
  const std::string problem = run_in_shell(command, facts, invocation.json);
  if (problem.empty()) return;
  remark(fmt::format("farsolve: the command of --then {}\n", problem));
  if (invocation.exit_code == 0) invocation.exit_code = int(Code::invalid);
}

}  // namespace

void run_after_job(Invocation& invocation, const std::string& command, const Json& job) {
  run(invocation, command,
      {{"FARSOLVE_JOB_ID", job.at("id")},
       {"FARSOLVE_JOB_STATE", job.at("state")},
       {"FARSOLVE_JOB_REASON", job.at("reason")},
       {"FARSOLVE_JOB_WARNING", job.value("warning", "")},
       {"FARSOLVE_JOB_LABEL", job.value("label", "")}});
}

void run_after_group(Invocation& invocation, const std::string& command, const std::string& group,
                     const Json& jobs) {
  client::GroupProgress progress;
  for (const Json& job : jobs) progress.count(job);
  run(invocation, command,
      {{"FARSOLVE_GROUP", group},
       {"FARSOLVE_GROUP_JOBS", std::to_string(progress.all)},
       {"FARSOLVE_GROUP_SOLVED", std::to_string(progress.solved)}});
}

}  // namespace farsolve::cli
