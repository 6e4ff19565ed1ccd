#pragma once

#include <vector>

namespace farsolve::numeric::low_rank {

struct Graph {
  std::vector<int> starts = {0}, targets = {};
  std::vector<int> weights = {}, sizes = {};  // of the edges and of the vertices; all 1 if there are none

  int vertices() const { return int(starts.size()) - 1; }
};

// The cluster of each vertex of an undirected graph, by METIS. Clusters with nearby numbers lie near each
// other. It is empty if METIS fails, as for want of memory. No signal is raised, and no handler changed.
std::vector<int> partition(Graph& graph, int clusters);

}  // namespace farsolve::numeric::low_rank
