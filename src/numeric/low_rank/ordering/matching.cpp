#include "numeric/low_rank/ordering/matching.hpp"

#include <climits>
#include <numeric>
#include <queue>

namespace farsolve::numeric::low_rank {
namespace {

// An entry is *strong*, or *tight*, if its exponent is within so much of the largest in its row.
constexpr int kStrong = 6, kTight = 1;
constexpr int kOutgrown = 2;
// Steel in pascals, on elements of a tenth of a millimetre, needs 53.
constexpr int kMostRaise = 56;
// Searches for augmenting paths may look at each entry so many times.
constexpr Index kEffortToMatch = 16, kEffortToRescale = 100;

// The known entries, by column.
class Columns {
 public:
  struct Entry {
    std::int32_t row;
    int exponent;
  };

  // each(add) calls add(row, column, exponent), the same way twice.
  Columns(Index n, const auto& each) : starts_(n + 2) {
    each([&](Index, Index column, int) { ++starts_[column + 2]; });
    std::partial_sum(starts_.begin(), starts_.end(), starts_.begin());
    entries_ = Matrix<Entry>(starts_.back(), 1);
    each([&](Index row, Index column, int exponent) {
      entries_.data[starts_[column + 1]++] = {std::int32_t(row), exponent};
    });
  }

  Index size() const { return entries_.rows; }
  std::span<const Entry> operator[](Index column) const {
    return {entries_.data + starts_[column], entries_.data + starts_[column + 1]};
  }

 private:
  std::vector<Index> starts_;
  Matrix<Entry> entries_;
};

void each_entry(const Neighbours& neighbours, const auto& add) {
  for (Index row = 0; row < neighbours.n(); ++row) {
    for (Index k = 0; const Index column : neighbours.columns(row))
      add(row, column, std::ilogb(neighbours.size(row, k++)));
  }
}

std::vector<int> largest_exponents(const Neighbours& neighbours) {
  std::vector<int> exponents(neighbours.n());
  for (Index row = 0; row < neighbours.n(); ++row)
    exponents[row] = neighbours.columns(row).empty() ? 0 : std::ilogb(neighbours.size(row, 0));
  return exponents;
}

// The largest entries first, and only strong ones.
void match_greedily(const Neighbours& neighbours, Matching& matching) {
  std::priority_queue<std::tuple<float, std::int32_t, std::int32_t>>
      offers;  // size, −row, and place in its list
  const auto offer = [&](Index row, Index k) {
    if (k < std::ssize(neighbours.columns(row)) &&
        neighbours.size(row, k) * (1 << kStrong) >= neighbours.size(row, 0))
      offers.emplace(neighbours.size(row, k), -row, k);
  };
  for (Index row = 0; row < neighbours.n(); ++row) offer(row, 0);
  while (!offers.empty()) {
    const Index row = -std::get<1>(offers.top()), k = std::get<2>(offers.top()),
                column = neighbours.columns(row)[k];
    offers.pop();
    if (matching.row_of[column] != kUnmatched) {
      offer(row, k + 1);
    } else {
      matching.row_of[column] = row, matching.column_of[row] = column;
    }
  }
}

// Grows a tree of alternating paths from every unmatched column at once, breadth first. One that finds an
// unmatched row moves each column on the way on by one.
class Augmenter {
 public:
  Augmenter(const Columns& columns, Matching& matching, Index effort)
      : columns_(columns),
        matching_(matching),
        reached_from_(matching.row_of.size(), kUnmatched),
        effort_left_(effort * columns.size()) {}

  // Until no path of usable(column, entry) is left. Returns false if that takes too long.
  bool run(const auto& usable) {
    while (effort_left_ > 0) {
      if (!grow_trees(usable)) return true;
    }
    return false;
  }

  // By the last search.
  Index roots() const { return std::ssize(reached_) - std::ssize(rows_); }
  const std::vector<Index>& reached_columns() const { return reached_; }
  const std::vector<Index>& reached_rows() const { return rows_; }
  bool has_reached(Index row) const { return reached_from_[row] != kUnmatched; }

 private:
  bool grow_trees(const auto& usable) {
    for (const Index row : std::exchange(rows_, {})) reached_from_[row] = kUnmatched;
    reached_.clear();
    for (Index column = 0; column < std::ssize(matching_.row_of); ++column) {
      if (matching_.row_of[column] == kUnmatched && !columns_[column].empty()) reached_.push_back(column);
    }
    effort_left_ -= std::ssize(reached_from_) / 4 + 1;
    std::vector<Index> root_of = reached_;
    bool augmented = false;
    for (std::size_t next = 0; next < reached_.size(); ++next) {
      const Index column = reached_[next], root = root_of[next];
      for (const Columns::Entry& entry : columns_[column]) {
        if (matching_.row_of[root] != kUnmatched) break;
        --effort_left_;
        if (has_reached(entry.row) || !usable(column, entry)) continue;
        reached_from_[entry.row] = column;
        rows_.push_back(entry.row);
        if (const Index partner = matching_.column_of[entry.row]; partner != kUnmatched) {
          reached_.push_back(partner), root_of.push_back(root);
        } else {
          shift(entry.row), augmented = true;
        }
      }
    }
    return augmented;
  }

  void shift(Index row) {
    while (row != kUnmatched) {
      const Index column = matching_.column_of[row] = reached_from_[row];
      row = std::exchange(matching_.row_of[column], row);
    }
  }

  const Columns& columns_;
  Matching& matching_;
  std::vector<Index> reached_from_, reached_, rows_;
  Index effort_left_;
};

}  // namespace

Matching Matching::of(const Neighbours& neighbours) {
  const Index n = neighbours.n();
  Matching matching{std::vector(n, kUnmatched), std::vector(n, kUnmatched)};
  match_greedily(neighbours, matching);
  if (std::ranges::count(matching.row_of, kUnmatched) == 0) return matching;

  const Columns columns(n, [&](const auto& add) { each_entry(neighbours, add); });
  const std::vector<int> top = largest_exponents(neighbours);
  Augmenter augmenter(columns, matching, kEffortToMatch);
  augmenter.run(
      [&](Index, const Columns::Entry& entry) { return entry.exponent >= top[entry.row] - kStrong; });
  matching.crowded = augmenter.reached_columns();
  for (Index column = 0; column < n; ++column) {
    if (matching.row_of[column] != kUnmatched) continue;
    ++matching.without_strong_entry;
    if (columns[column].empty()) matching.crowded.push_back(column);
  }
  augmenter.run([](Index, const Columns::Entry&) { return true; });
  return matching;
}

Rescaler::Rescaler(const Neighbours& neighbours, const Matching& matching)
    : top_(largest_exponents(neighbours)), row_of_(matching.row_of) {
  each_entry(neighbours, [&](int row, int column, int exponent) {
    known_.push_back({row, column, exponent});
  });
}

Index Rescaler::learn(const Neighbours& neighbours, const Rescaling& rescaling) {
  each_entry(neighbours, [&](int row, int column, int exponent) {
    if (const int raise = rescaling.columns[column]; raise > 0)
      known_.push_back({row, column, exponent - raise - rescaling.rows[row]});
  });
  Index outgrown = 0;
  for (Index row = 0; const int top : largest_exponents(neighbours))
    outgrown += top > top_[row++] + kOutgrown;
  return outgrown;
}

Rescaling Rescaler::propose(Index few) const {
  const Index n = std::ssize(top_);
  const Columns columns(n, [&](const auto& add) {
    for (const Known& entry : known_) add(entry.row, entry.column, entry.exponent);
  });
  // No entry, with its column raised, is above its row's top.
  std::vector<int> top = top_;
  Rescaling rescaling{top, std::vector<int>(n)};
  const auto slack = [&](Index column, const Columns::Entry& entry) {
    return top[entry.row] - kTight - entry.exponent - rescaling.columns[column];
  };
  const auto is_tight = [&](Index column, const Columns::Entry& entry) { return slack(column, entry) <= 0; };
  Matching tight{std::vector(n, kUnmatched), std::vector(n, kUnmatched)};
  for (Index column = 0; column < n; ++column) {
    for (const Columns::Entry& entry : columns[column]) {
      if (entry.row == row_of_[column] && is_tight(column, entry))
        tight.row_of[column] = entry.row, tight.column_of[entry.row] = column;
    }
  }
  Augmenter augmenter(columns, tight, kEffortToRescale);
  for (int total = 0; augmenter.run(is_tight) && augmenter.roots() > few;) {
    int step = INT_MAX;
    for (const Index column : augmenter.reached_columns()) {
      for (const Columns::Entry& entry : columns[column]) {
        if (!augmenter.has_reached(entry.row)) step = std::min(step, slack(column, entry) + kTight);
      }
    }
    if (step == INT_MAX) rescaling.stuck = augmenter.reached_columns();
    if (step > kMostRaise - total) break;
    total += step;
    for (const Index column : augmenter.reached_columns()) rescaling.columns[column] += step;
    for (const Index row : augmenter.reached_rows()) top[row] += step;
  }
  for (Index row = 0; row < n; ++row) rescaling.rows[row] -= top[row];
  return rescaling;
}

}  // namespace farsolve::numeric::low_rank
