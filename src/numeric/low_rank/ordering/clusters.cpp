// METIS takes seconds over a large matrix's whole graph. So it cuts a graph of small *aggregates* of
// unknowns, and the ragged borders are smoothed afterwards.
#include "numeric/low_rank/ordering/clusters.hpp"

#include <numeric>

#include "numeric/low_rank/ordering/partition.hpp"

namespace farsolve::numeric::low_rank {
namespace {

// An aggregate has one unknown more for each so many of the matrix's.
constexpr Index kUnknownsPerAggregated = 24'000;
// A column that is the neighbour of more rows, such as a rigid body's, says nothing of where they lie.
constexpr int kMostPopular = 16 * kNeighbours;
constexpr int kSmoothings = 2;

// Sums weights by target, in the order in which the targets first came.
class Tally {
 public:
  explicit Tally(Index targets) : weights_(targets) {}

  void add(int target, int weight) {
    if (std::exchange(weights_[target], weights_[target] + weight) == 0) targets_.push_back(target);
  }
  // Calls use(target, weight), and starts afresh.
  void drain(const auto& use) {
    for (const int target : targets_) use(target, std::exchange(weights_[target], 0));
    targets_.clear();
  }

 private:
  std::vector<int> weights_, targets_;
};

void add_edge(Graph& graph, int target, int weight) {
  graph.targets.push_back(target), graph.weights.push_back(weight);
}
void end_vertex(Graph& graph) { graph.starts.push_back(int(graph.targets.size())); }

// Each edge gets its reverse.
Graph undirected(const Graph& graph) {
  const int count = graph.vertices();
  std::vector<int> starts(count + 2);
  for (const int target : graph.targets) ++starts[target + 2];
  std::partial_sum(starts.begin(), starts.end(), starts.begin());
  std::vector<std::pair<int, int>> incoming(graph.targets.size());
  for (int vertex = 0; vertex < count; ++vertex) {
    for (int edge = graph.starts[vertex]; edge < graph.starts[vertex + 1]; ++edge)
      incoming[starts[graph.targets[edge] + 1]++] = {vertex, graph.weights[edge]};
  }
  Graph both{.sizes = graph.sizes};
  Tally tally(count);
  for (int vertex = 0; vertex < count; ++vertex) {
    for (int edge = graph.starts[vertex]; edge < graph.starts[vertex + 1]; ++edge)
      tally.add(graph.targets[edge], graph.weights[edge]);
    for (int edge = starts[vertex]; edge < starts[vertex + 1]; ++edge)
      tally.add(incoming[edge].first, incoming[edge].second);
    tally.drain([&](int target, int weight) { add_edge(both, target, weight); });
    end_vertex(both);
  }
  return both;
}

class Unknowns {
 public:
  Unknowns(const Neighbours& neighbours, const Matching& matching, std::span<const LooseTie> ties)
      : neighbours_(neighbours),
        row_of_(matching.row_of),
        tie_of_(neighbours.n()),
        has_place_(neighbours.n()),
        aggregate_of_(neighbours.n(), -1) {
    std::vector<int> popularity(neighbours.n());
    for (Index row = 0; row < neighbours.n(); ++row) {
      for (const Index column : neighbours.columns(row)) ++popularity[column];
    }
    for (Index column = 0; column < neighbours.n(); ++column)
      has_place_[column] = row_of_[column] != kUnmatched && popularity[column] <= kMostPopular;
    for (const LooseTie& tie : ties) {
      for (const Index column : tie.members) tie_of_[column] = &tie;
    }
    aggregate(1 + neighbours.n() / kUnknownsPerAggregated);
  }

  Graph graph_of_aggregates() const {
    Graph graph;
    Tally tally(std::ssize(starts_));
    for (int own = 0; own + 1 < std::ssize(starts_); ++own) {
      for (Index k = starts_[own]; k < starts_[own + 1]; ++k) {
        each_neighbour(members_[k], [&](Index other) {
          if (aggregate_of_[other] != own) tally.add(aggregate_of_[other], 1);
        });
      }
      tally.drain([&](int target, int weight) { add_edge(graph, target, weight); });
      end_vertex(graph), graph.sizes.push_back(int(starts_[own + 1] - starts_[own]));
    }
    return undirected(graph);
  }

  // Each unknown goes with its aggregate, and then moves to where most of its neighbours are, if there is
  // room.
  std::vector<int> spread(const std::vector<int>& of_aggregates, int clusters) const {
    std::vector<int> cluster_of(neighbours_.n(), kUnmatched);
    std::vector<Index> sizes(clusters);
    for (const Index column : members_) ++sizes[cluster_of[column] = of_aggregates[aggregate_of_[column]]];
    const Index most = std::ssize(members_) * 11 / 10 / clusters;
    Tally tally(clusters);
    for (int sweep = 0; sweep < kSmoothings && of_aggregates.size() < members_.size(); ++sweep) {
      for (const Index column : members_) {
        if (tie_of_[column]) continue;
        const int own = cluster_of[column];
        each_neighbour(column, [&](Index other) { tally.add(cluster_of[other], 1); });
        std::pair<int, int> best{0, own};
        tally.drain([&](int cluster, int weight) {
          if (cluster == own || sizes[cluster] < most)
            best = std::max(best, {2 * weight + (cluster == own), cluster});
        });
        if (best.first > 1) --sizes[own], ++sizes[cluster_of[column] = best.second];
      }
    }
    return cluster_of;
  }

 private:
  void each_neighbour(Index column, const auto& use) const {
    for (const Index other : neighbours_.columns(row_of_[column])) {
      if (has_place_[other] && other != column) use(other);
    }
  }

  // An unknown that is in no aggregate begins one, with the nearest others that are in none.
  void aggregate(Index most) {
    const auto join = [&](Index column) {
      if (aggregate_of_[column] >= 0 || std::ssize(members_) - starts_.back() >= most) return;
      for (const Index member :
           tie_of_[column] ? std::span(tie_of_[column]->members) : std::span<const Index>(&column, 1))
        aggregate_of_[member] = int(starts_.size()) - 1, members_.push_back(member);
    };
    for (Index column = 0; column < neighbours_.n(); ++column) {
      if (aggregate_of_[column] >= 0 || row_of_[column] == kUnmatched) continue;
      join(column);
      for (Index k = starts_.back(); k < std::ssize(members_) && std::ssize(members_) - starts_.back() < most;
           ++k)
        each_neighbour(members_[k], join);
      starts_.push_back(std::ssize(members_));
    }
  }

  const Neighbours& neighbours_;
  const std::vector<Index>& row_of_;
  std::vector<const LooseTie*> tie_of_;
  std::vector<std::uint8_t> has_place_;
  std::vector<int> aggregate_of_;
  std::vector<Index> members_, starts_{0};  // of the aggregates
};

}  // namespace

std::vector<std::vector<Index>> find_clusters(const Neighbours& neighbours, const Matching& matching,
                                              std::span<const LooseTie> ties, int count) {
  const Unknowns unknowns(neighbours, matching, ties);
  Graph graph = unknowns.graph_of_aggregates();
  const std::vector<int> of_aggregates = partition(graph, count);
  if (of_aggregates.empty()) return {};
  std::vector<std::vector<Index>> clusters(count);
  for (Index column = 0; const int cluster : unknowns.spread(of_aggregates, count)) {
    if (cluster != kUnmatched) clusters[cluster].push_back(column);
    ++column;
  }
  return clusters;
}

}  // namespace farsolve::numeric::low_rank
