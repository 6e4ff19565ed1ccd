#include "tests/simulation/campaign.hpp"

#include <sched.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstdio>
#include <cstring>
#include <nlohmann/json.hpp>

#include "core/probe.hpp"
#include "tests/simulation/run.hpp"

namespace farsolve::simulation {
namespace {

struct Child {
  Seed seed;
  std::FILE* output;  // a report in JSON, or why there is none
};

Index usable_cores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

[[noreturn]] void play(const Campaign& campaign, const Child& child) {
  if (!campaign.with_log) dup2(fileno(child.output), STDERR_FILENO);
  // Nothing may unwind into the parent's test.
  const auto trace = [&]() noexcept {
    return run(campaign.draw(child.seed, campaign.workers), campaign.with_log);
  }();
  const nlohmann::json report{{"trace", trace}, {"probes", probe_counts()}};
  std::fputs(report.dump().c_str(), child.output);
  std::fflush(child.output);
  std::_Exit(EXIT_SUCCESS);
}

std::string read_and_close(std::FILE* file) {
  std::string text(lseek(fileno(file), 0, SEEK_END), '\0');
  require(pread(fileno(file), text.data(), text.size(), 0) == std::ssize(text), "a report can be read");
  std::fclose(file);
  return text;
}

void collect(const Child& child, int status, Campaign::Findings& findings) {
  std::string output = read_and_close(child.output);
  if (status != 0) {
    if (WIFSIGNALED(status)) output += fmt::format("{}\n", strsignal(WTERMSIG(status)));
    fmt::print(stderr, "seed {}: {}", child.seed, output);
    findings.failures.insert(child.seed);
    return;
  }
  const auto report = nlohmann::json::parse(output);
  findings.traces[child.seed] = report.at("trace");
  for (const auto& [name, count] : report.at("probes").items()) {
    findings.paths[name].passes += count.get<Index>();
    findings.paths[name].seeds.insert(child.seed);
  }
}

}  // namespace

Campaign::Findings Campaign::run() const {
  Findings findings;
  std::map<pid_t, Child> children;
  for (Seed next = first; next <= last || !children.empty();) {
    if (next <= last && std::ssize(children) < usable_cores()) {
      const Child child{next++, std::tmpfile()};
      std::fflush(nullptr);
      const pid_t pid = fork();
      require(child.output && pid >= 0, "a process can be started");
      if (pid == 0) play(*this, child);
      children[pid] = child;
    } else {
      int status = 0;
      const auto ended = children.extract(wait(&status));
      if (ended) collect(ended.mapped(), status, findings);
    }
  }
  return findings;
}

}  // namespace farsolve::simulation
