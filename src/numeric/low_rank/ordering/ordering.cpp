#include "numeric/low_rank/ordering/ordering.hpp"

#include <map>
#include <queue>

#include "numeric/low_rank/compression/compression.hpp"
#include "numeric/low_rank/ordering/partition.hpp"

namespace farsolve::numeric::low_rank {
namespace {

// Narrower tiles do not compress in any order.
constexpr Index kNarrowestCluster = 8;
constexpr double kNearlyAsCompact = 1.1;

std::span<const Neighbour> neighbours_of(std::span<const Neighbour> all, Index row) {
  const auto of_row = all.subspan(row * kNeighbours, kNeighbours);
  return {of_row.begin(), std::ranges::find(of_row, 0.0f, &Neighbour::magnitude)};
}

// Pairs each row with a column in which it has a large entry, and which so lies at the same place.
class Matching {
 public:
  Matching(std::span<const Neighbour> neighbours, Index n)
      : neighbours_(neighbours),
        row_of_(n, -1),
        column_of_(n, -1),
        reached_from_(n, -1),
        effort_left_(kMostEffort * n) {
    match_greedily();
    for (Index row = 0; row < n && effort_left_ > 0; ++row) {
      if (column_of_[row] < 0) augment(row);
    }
    for (Index column = 0; column < n; ++column) {
      if (row_of_[column] < 0) unmatched_.push_back(column);
    }
    for (Index row = 0, column = 0; row < n; ++row) {
      while (column_of_[row] < 0 && row_of_[column] >= 0) ++column;
      if (column_of_[row] < 0) pair(row, column);
    }
  }

  const std::vector<Index>& row_of_column() const { return row_of_; }
  // Columns that were paired with any row that was left.
  const std::vector<Index>& unmatched() const { return unmatched_; }

 private:
  // Rows that the searches for augmenting paths may visit, for each of the matrix's.
  static constexpr Index kMostEffort = 16;

  void pair(Index row, Index column) { row_of_[column] = row, column_of_[row] = column; }

  // The largest entries first.
  void match_greedily() {
    std::priority_queue<std::tuple<float, Index, Index>> offers;  // magnitude, −row, and place in its list
    const auto offer = [&](Index row, Index place) {
      const auto list = neighbours_of(neighbours_, row);
      if (place < std::ssize(list)) offers.emplace(list[place].magnitude, -row, place);
    };
    for (Index row = 0; row < std::ssize(row_of_); ++row) offer(row, 0);
    while (!offers.empty()) {
      const Index row = -std::get<1>(offers.top()), place = std::get<2>(offers.top());
      offers.pop();
      const Index column = neighbours_[row * kNeighbours + place].column;
      row_of_[column] < 0 ? pair(row, column) : offer(row, place + 1);
    }
  }

  // Finds the nearest free column, breadth first, and moves each row on the way on by one.
  void augment(Index start) {
    std::vector<Index> rows{start}, reached;
    Index free = -1;
    for (std::size_t next = 0; next < rows.size() && free < 0; ++next, --effort_left_) {
      for (const Neighbour& other : neighbours_of(neighbours_, rows[next])) {
        if (reached_from_[other.column] >= 0 || free >= 0) continue;
        reached_from_[other.column] = rows[next];
        reached.push_back(other.column);
        row_of_[other.column] < 0 ? void(free = other.column) : rows.push_back(row_of_[other.column]);
      }
    }
    while (free >= 0) {
      const Index row = reached_from_[free];
      pair(row, std::exchange(free, column_of_[row]));
    }
    for (const Index column : reached) reached_from_[column] = -1;
  }

  const std::span<const Neighbour> neighbours_;
  std::vector<Index> row_of_, column_of_, reached_from_, unmatched_;
  Index effort_left_;
};

Graph graph_of(std::span<const Neighbour> neighbours, const std::vector<Index>& row_of) {
  const Index n = std::ssize(row_of);
  std::vector<std::vector<int>> lists(n);
  for (int column = 0; column < n; ++column) {
    for (const Neighbour& other : neighbours.subspan(row_of[column] * kNeighbours, kNeighbours)) {
      if (other.magnitude == 0 || other.column == column) continue;
      lists[column].push_back(other.column);
      lists[other.column].push_back(column);
    }
  }
  Graph graph{{0}};
  for (std::vector<int>& list : lists) {
    std::ranges::sort(list);
    std::ranges::unique_copy(list, std::back_inserter(graph.targets));
    graph.starts.push_back(int(graph.targets.size()));
  }
  return graph;
}

// The entries that lie outside the diagonal tiles, among each row's largest.
Index cut_of(const Tiling& tiling, std::span<const Neighbour> neighbours) {
  std::vector<Index> block_of_column(tiling.n());
  for (Index position = 0; position < tiling.n(); ++position)
    block_of_column[tiling.columns[position]] = tiling.block_of(position);
  Index cut = 0;
  for (Index position = 0; position < tiling.n(); ++position) {
    const Index block = block_of_column[tiling.columns[position]];
    for (const Neighbour& other : neighbours.subspan(tiling.rows[position] * kNeighbours, kNeighbours))
      cut += other.magnitude > 0 && block_of_column[other.column] != block;
  }
  return cut;
}

// METIS numbers its clusters as it halves them.
void halve(std::vector<Index>& depths, Index first, Index end, Index depth) {
  if (end - first < 2) return;
  const Index middle = first + (end - first) / 2;
  depths[middle - 1] = depth;
  halve(depths, first, middle, depth + 1), halve(depths, middle, end, depth + 1);
}

Tiling with_groups(Tiling tiling, std::span<const Neighbour> neighbours) {
  Groups& groups = tiling.groups = {tiling.starts, std::vector<Index>(tiling.blocks() - 1)};
  halve(groups.depths, 0, groups.size(), 0);
  const std::vector<Index> position_of = inverse_of(tiling.columns);
  std::map<std::pair<Index, Index>, Index> weights;
  for (Index position = 0; position < tiling.n(); ++position) {
    const Index own = tiling.block_of(position);
    for (const Neighbour& other : neighbours_of(neighbours, tiling.rows[position])) {
      const Index theirs = tiling.block_of(position_of[other.column]);
      if (theirs != own) ++weights[std::minmax(own, theirs)];
    }
  }
  for (const auto& [pair, weight] : weights) groups.contacts.push_back({pair.first, pair.second, weight});
  return tiling;
}

}  // namespace

Tiling choose_tiling(std::span<const Neighbour> neighbours, Index width) {
  const Index n = std::ssize(neighbours) / kNeighbours;
  const Tiling natural = Tiling::natural(n, width);
  if (natural.blocks() == 1 || width < kNarrowestCluster) return natural;
  const Matching matching(neighbours, n);
  // The large entries then crowd into a few columns, and say nothing of places: log r is largest far away.
  if (2 * std::ssize(matching.unmatched()) > n) return natural;
  const std::vector<Index>& row_of = matching.row_of_column();
  Graph graph = graph_of(neighbours, row_of);
  std::vector<int> cluster_of = partition(graph, int(natural.blocks()));
  if (cluster_of.empty()) return natural;  // any order gives the right x
  // Constraints have no place, and would raise the ranks of any strip that they joined.
  for (const Index column : matching.unmatched()) cluster_of[column] = int(natural.blocks());

  Tiling clustered{{}, natural.columns, {0}};
  std::ranges::stable_sort(clustered.columns, {}, [&](Index column) { return cluster_of[column]; });
  for (const Index column : clustered.columns) clustered.rows.push_back(row_of[column]);
  const Index widest = std::min(kWidestTile, width + width / 4);
  for (Index position = 1; position < n; ++position) {
    const bool another =
        cluster_of[clustered.columns[position]] != cluster_of[clustered.columns[position - 1]];
    if (another || position - clustered.starts.back() == widest) clustered.starts.push_back(position);
  }
  clustered.starts.push_back(n);
  const bool keep =
      double(cut_of(natural, neighbours)) <= kNearlyAsCompact * double(cut_of(clustered, neighbours));
  return with_groups(keep ? natural : clustered, neighbours);
}

}  // namespace farsolve::numeric::low_rank
