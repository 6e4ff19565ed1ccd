#include "numeric/low_rank/ordering/partition.hpp"

#include <metis.h>
#include <spdlog/spdlog.h>

#include <mutex>

// METIS reports an error by raising SIGTERM or SIGABRT. While it works it takes both signals over, with a
// handler that jumps back to its entry from whichever thread gets one. These take the place of its own
// functions: they keep its stack of jumps, and leave signals out of it.
#pragma GCC visibility push(default)
extern "C" {
extern __thread int gk_cur_jbufs;
void gk_sigthrow(int signal);

int gk_sigtrap() { return ++gk_cur_jbufs, 1; }
int gk_siguntrap() { return --gk_cur_jbufs, 1; }
void gk_errexit(int signal, char*, ...) { gk_sigthrow(signal); }
}
#pragma GCC visibility pop

namespace farsolve::numeric::low_rank {

std::vector<int> partition(Graph& graph, int clusters) {
  if (clusters == 1 || graph.vertices() < 2) return std::vector<int>(graph.vertices());
  static std::mutex one_at_a_time;  // METIS seeds and draws from the process's one rand()
  const std::lock_guard lock(one_at_a_time);
  int n = graph.vertices(), constraints = 1, cut = 0;
  std::vector<int> cluster_of(n);
  gk_cur_jbufs = -1;  // METIS leaves a jump behind when it refuses its arguments
  const auto or_null = [](std::vector<int>& numbers) { return numbers.empty() ? nullptr : numbers.data(); };
  const int outcome = METIS_PartGraphKway(&n, &constraints, graph.starts.data(), graph.targets.data(),
                                          or_null(graph.sizes), nullptr, or_null(graph.weights), &clusters,
                                          nullptr, nullptr, nullptr, &cut, cluster_of.data());
  if (outcome == METIS_OK) return cluster_of;
  spdlog::warn("METIS could not order {} unknowns: its error is {}", n, outcome);
  return {};
}

}  // namespace farsolve::numeric::low_rank
