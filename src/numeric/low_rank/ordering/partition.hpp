#pragma once

#include <vector>

namespace farsolve::numeric::low_rank {

// Undirected and unweighted: weights gave higher ranks.
struct Graph {
  std::vector<int> starts, targets;
};

// The cluster of each vertex, by METIS. Clusters with nearby numbers lie near each other. It is empty if
// METIS fails, as for want of memory. No signal is raised, and no handler changed.
std::vector<int> partition(Graph& graph, int clusters);

}  // namespace farsolve::numeric::low_rank
