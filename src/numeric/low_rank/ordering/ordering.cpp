#include "numeric/low_rank/ordering/ordering.hpp"

#include <numeric>

#include "core/probe.hpp"
#include "numeric/low_rank/compression/compression.hpp"
#include "numeric/low_rank/ordering/clusters.hpp"
#include "numeric/low_rank/ordering/lifting.hpp"

namespace farsolve::numeric::low_rank {
namespace {

// Narrower tiles do not compress in any order.
constexpr Index kNarrowestCluster = 8;
constexpr double kNearlyAsCompact = 1.1;
// With so few of the largest entries between blocks, the graph has fallen apart. A connected surface has over
// one for each row. Strips may then have some more.
constexpr Index kRowsPerLink = 8, kMoreLinksInStrips = 4;
// A *stray* is an entry of at least this share of its row's largest, outside the blocks that its own has most
// to do with. Each adds to the ranks of all the tiles that elimination fills in.
constexpr double kLeastStray = 1.0 / 32;
constexpr Index kNearBlocks = 16, kRowsPerHarmfulStray = 3;
// Powers of two that take a column out of every row's neighbours, or put it in.
constexpr int kHiding = -40, kShowing = 80;
// Refinement makes up for so many columns of the wrong scale.
constexpr Index kFewColumns = 8;
constexpr int kMostRescalings = 3, kMostLooks = 2;
// Where less would do, no scale was wrong: the entries are all alike, as those of log r are.
constexpr int kLeastRaise = 4;
// A row is *drowned* if its matched entry is under this in the balanced matrix. A few do no harm.
constexpr float kDrownedEntry = 1.0f / 8;
constexpr Index kRowsPerHarmlessDrowned = 64;

Scaling shifted(Scaling scaling, std::span<const Index> columns, int by) {
  for (const Index column : columns) scaling.col_exponents[column] += by;
  return scaling;
}

// What one pass shows of a balancing.
struct Survey {
  Survey(const Surveyor& surveyor, Scaling scaling, std::span<const Index> dense)
      : balancing(std::move(scaling)),
        neighbours(surveyor.find_neighbours(shifted(balancing, dense, kHiding))) {
    surveyor.compute([&] {
      matching = Matching::of(neighbours);
      std::erase_if(matching.crowded,
                    [&](Index column) { return std::ranges::binary_search(dense, column); });
    });
    misscaled = matching.without_strong_entry - std::ssize(dense);
  }

  Index drowned_rows() const {
    Index drowned = neighbours.n();
    for (Index row = 0; row < neighbours.n(); ++row) {
      for (Index k = 0; const Index column : neighbours.columns(row))
        drowned -= neighbours.size(row, k++) >= kDrownedEntry && column == matching.column_of[row];
    }
    return drowned;
  }

  Scaling balancing;
  Neighbours neighbours;
  Matching matching;
  Index misscaled;  // columns
};

// Sums suit rows that are equations at points. In the transpose of such a matrix, a row of many middling
// entries shares its columns with rows of one large entry, and its sum drowns it (journal/4360).
Survey better_survey(const Surveyor& surveyor, Scaling by_sums, const Scaling& by_largest,
                     std::span<const Index> dense) {
  Survey first(surveyor, std::move(by_sums), dense);
  const Index drowned = first.drowned_rows();
  if ((drowned - first.misscaled) * kRowsPerHarmlessDrowned <= first.neighbours.n()) return first;
  Survey second(surveyor, by_largest, dense);
  if (4 * second.drowned_rows() > drowned || second.misscaled > std::max(kFewColumns, first.misscaled))
    return first;
  probe("low_rank.balanced_by_largest_entries");
  return second;
}

Scaling rescaled(Scaling scaling, const Rescaling& by) {
  for (std::size_t i = 0; i < by.rows.size(); ++i)
    scaling.row_exponents[i] += by.rows[i], scaling.col_exponents[i] += by.columns[i];
  return scaling;
}

// The survey of a balancing that leaves far fewer columns of the wrong scale, if one is found.
std::optional<Survey> mend(const Surveyor& surveyor, const Survey& first, std::span<const Index> dense,
                           Index few) {
  const Index n = first.neighbours.n();
  std::optional<Rescaler> rescaler;
  surveyor.compute([&] { rescaler.emplace(first.neighbours, first.matching); });
  Rescaling rescaling{std::vector<int>(n), std::vector<int>(n)};
  std::optional<Survey> latest;
  for (int round = 0; round < kMostRescalings; ++round) {
    const Survey& last = latest ? *latest : first;
    // Crowded columns may be of two units, and then those of the larger hide the others.
    std::vector<Index> unseen = last.misscaled > few ? last.matching.crowded : std::vector<Index>{};
    for (int look = 0; look < kMostLooks; ++look) {
      for (const Index column : unseen) rescaling.columns[column] += kShowing;
      if (!unseen.empty()) {
        const Neighbours shown =
            surveyor.find_neighbours(shifted(rescaled(first.balancing, rescaling), dense, kHiding));
        surveyor.compute([&] { rescaler->learn(shown, rescaling); });
      }
      surveyor.compute([&] { rescaling = rescaler->propose(few); });
      if (rescaling.stuck.empty() || rescaling.stuck.size() >= unseen.size()) break;
      unseen = rescaling.stuck;
    }
    if (2 * std::ranges::count_if(rescaling.columns, [](int by) { return by >= kLeastRaise; }) <
        first.misscaled)
      return std::nullopt;
    latest.emplace(surveyor, rescaled(first.balancing, rescaling), dense);
    Index outgrown = 0;
    surveyor.compute([&] { outgrown = rescaler->learn(latest->neighbours, rescaling); });
    if (std::max(outgrown, latest->misscaled) <= few + first.misscaled / 32) break;
  }
  return 2 * latest->misscaled <= first.misscaled ? std::move(latest) : std::nullopt;
}

// If more than a `few` columns have the wrong scale, and it finds better scales, they replace `scaling` too.
Survey mended_if_misscaled(const Surveyor& surveyor, Scaling& scaling, Survey survey,
                           std::span<const Index> dense, Index few) {
  if (auto mended = survey.misscaled > few ? mend(surveyor, survey, dense, few) : std::nullopt) {
    survey = std::move(*mended);
    const ColumnSizes columns = surveyor.measure_columns(survey.balancing);
    scaling.unmended_row_exponents = std::exchange(scaling.row_exponents, survey.balancing.row_exponents);
    scaling.col_exponents = columns.scaling().col_exponents;
    scaling.norm1 = columns.scaled_norm1();
    for (const Index column : dense) survey.balancing.col_exponents[column] = scaling.col_exponents[column];
  }
  return survey;
}

// By column.
std::vector<int> blocks_of(const Tiling& tiling) {
  std::vector<int> block_of(tiling.n());
  for (Index block = 0; block < tiling.blocks(); ++block) {
    for (Index position = tiling.starts[block]; position < tiling.starts[block + 1]; ++position)
      block_of[tiling.columns[position]] = int(block);
  }
  return block_of;
}

bool has_strays(const Tiling& tiling, const Neighbours& neighbours) {
  const std::vector<int> block_of = blocks_of(tiling);
  Index strays = 0;
  for (Index block = 0; block < tiling.blocks() && tiling.blocks() > kNearBlocks; ++block) {
    std::vector<Index> counts(tiling.blocks());
    for (const Index row : std::span(tiling.rows).subspan(tiling.starts[block], tiling.width(block))) {
      for (Index k = 0; const Index other : neighbours.columns(row))
        counts[block_of[other]] += neighbours.size(row, k++) >= kLeastStray * neighbours.size(row, 0);
    }
    std::ranges::sort(counts, std::greater{});
    strays = std::accumulate(counts.begin() + kNearBlocks, counts.end(), strays);
  }
  return strays * kRowsPerHarmfulStray > tiling.n();
}

// The entries that lie outside the diagonal tiles, among each row's largest.
Index cut_of(const Tiling& tiling, const Neighbours& neighbours) {
  const std::vector<int> block_of = blocks_of(tiling);
  Index cut = 0;
  for (Index position = 0; position < tiling.n(); ++position) {
    for (const Index other : neighbours.columns(tiling.rows[position]))
      cut += block_of[other] != block_of[tiling.columns[position]];
  }
  return cut;
}

// How the unknowns are to be laid out, before they have positions.
struct Layout {
  std::vector<Index> row_of;  // by column
  std::vector<LooseTie> ties;
  std::vector<std::vector<Index>> clusters = {};  // of columns
};

// Constraints have no place, and would raise the ranks of any strip that they joined. They come last, with
// the rows that are left.
void add_unmatched(Layout& layout, const Matching& matching) {
  std::vector<Index>& last = layout.clusters.emplace_back();
  for (Index column = 0, row = 0; column < std::ssize(layout.row_of); ++column) {
    if (layout.row_of[column] != kUnmatched) continue;
    while (matching.column_of[row] != kUnmatched) ++row;
    layout.row_of[column] = row++;
    last.push_back(column);
  }
}

// A cluster that is too wide is cut, but never through a tie.
Analysis lay_out(const Layout& layout, Index widest) {
  std::vector<const LooseTie*> tie_of(layout.row_of.size());
  for (const LooseTie& tie : layout.ties) {
    for (const Index column : tie.members)
      tie_of[column] = std::ssize(tie.members) <= widest ? &tie : nullptr;
  }
  Analysis analysis;
  Tiling& tiling = analysis.tiling = {.starts = {0}};
  const auto append = [&](std::span<const Index> columns) {
    if (tiling.n() + std::ssize(columns) - tiling.starts.back() > widest) tiling.starts.push_back(tiling.n());
    for (const Index column : columns)
      tiling.columns.push_back(column), tiling.rows.push_back(layout.row_of[column]);
  };
  for (const std::vector<Index>& cluster : layout.clusters) {
    for (const Index column : cluster) {
      const LooseTie* const tie = tie_of[column];
      if (!tie) append({&column, 1});
      if (!tie || tie->members[0] != column) continue;
      (tie->of_columns ? analysis.column_untying : analysis.untying)
          .ties.push_back({tiling.n(), std::ssize(tie->members), tie->weights});
      append(tie->members);
    }
    if (tiling.starts.back() < tiling.n()) tiling.starts.push_back(tiling.n());
  }
  return analysis;
}

// The strips' matched columns. Narrow strips are joined, and wide ones divided evenly.
std::vector<std::vector<Index>> clusters_of(std::span<const std::vector<Index>> strips,
                                            const Matching& matching, Index widest) {
  std::vector<std::vector<Index>> clusters(1);
  for (const std::vector<Index>& rows : strips) {
    const Index size = std::ssize(rows), pieces = ceil_div(size, widest);
    for (Index piece = 0; piece < pieces; ++piece) {
      const Index first = piece * size / pieces, end = (piece + 1) * size / pieces;
      if (std::ssize(clusters.back()) + end - first > widest) clusters.emplace_back();
      for (const Index row : std::span(rows).subspan(first, end - first)) {
        if (matching.column_of[row] != kUnmatched) clusters.back().push_back(matching.column_of[row]);
      }
    }
  }
  return clusters;
}

// Without the scalings. Any order gives the right x.
Analysis order(const Neighbours& neighbours, const Matching& matching, Index width,
               std::span<const std::vector<Index>> strips) {
  const Index n = neighbours.n(), matched = n - std::ranges::count(matching.row_of, kUnmatched);
  const Analysis natural{.tiling = Tiling::natural(n, width)};
  // The large entries then crowd into a few columns, and say nothing of places: log r is largest far away.
  if (2 * matched < n) return natural;
  Layout layout{matching.row_of, find_ties(neighbours, matching)};
  layout.clusters = find_clusters(neighbours, matching, layout.ties, int(ceil_div(matched, width)));
  if (layout.clusters.empty()) return natural;
  add_unmatched(layout, matching);
  const Index widest = std::min(kWidestTile, width + width / 4);
  const Analysis clustered = lay_out(layout, widest);
  const Index cut = cut_of(clustered.tiling, neighbours);
  // Of many small bodies, the largest entries do not tell which lie near each other. A sender's samples do.
  if (!strips.empty() && cut * kRowsPerLink <= n) {
    Layout sampled{matching.row_of, layout.ties, clusters_of(strips, matching, widest)};
    add_unmatched(sampled, matching);
    const Analysis stored = lay_out(sampled, widest);
    if (cut_of(stored.tiling, neighbours) * kRowsPerLink <= kMoreLinksInStrips * n)
      return probe("low_rank.blocks_from_strips"), stored;
  }
  const bool keep =
      layout.ties.empty() && double(cut_of(natural.tiling, neighbours)) <= kNearlyAsCompact * double(cut);
  return keep ? natural : clustered;
}

bool is_worth_ordering(Index n, Index width) { return n > width && width >= kNarrowestCluster; }

Analysis analysis_of(const Surveyor& surveyor, Scaling scaling, Survey survey, Index width) {
  Analysis analysis;
  surveyor.compute([&] {
    analysis = order(survey.neighbours, survey.matching, width, surveyor.strips);
    analysis.has_strays = has_strays(analysis.tiling, survey.neighbours);
    analysis.has_chains = has_chains(analysis, survey.neighbours);
  });
  analysis.scaling = std::move(scaling), analysis.balancing = std::move(survey.balancing);
  return analysis;
}

}  // namespace

Analysis analyse(const Surveyor& surveyor, Scaling by_largest, const Equilibration& by_sums, Index width) {
  const Index n = std::ssize(by_largest.row_exponents);
  Scaling scaling = std::move(by_largest), balancing;
  std::vector<Index> dense;
  surveyor.compute([&] { balancing = by_sums.scaling(), dense = dense_columns(by_sums.column_norms()); });
  if (!is_worth_ordering(n, width))
    return {std::move(scaling), std::move(balancing), Tiling::natural(n, width)};
  Survey survey = better_survey(surveyor, std::move(balancing), scaling, dense);
  survey = mended_if_misscaled(surveyor, scaling, std::move(survey), dense, kFewColumns);
  return analysis_of(surveyor, std::move(scaling), std::move(survey), width);
}

Analysis analyse(const Surveyor& surveyor, const TransposedScaling& scaling, Index width) {
  const Index n = std::ssize(scaling.balancing.row_exponents);
  if (!is_worth_ordering(n, width)) return {scaling.of_stored, scaling.balancing, Tiling::natural(n, width)};
  return analysis_of(surveyor, scaling.of_stored, Survey(surveyor, scaling.balancing, {}), width);
}

// Every block may have a few columns of the wrong scale, so none are let pass.
Analysis analyse_one_block(const Surveyor& surveyor, Scaling balancing, std::span<const Index> dense) {
  Scaling scaling = balancing;
  Survey survey = mended_if_misscaled(surveyor, scaling, {surveyor, std::move(balancing), dense}, dense, 0);
  const Matching& matching = survey.matching;
  Layout layout{matching.row_of, find_ties(survey.neighbours, matching), {{}}};
  for (Index column = 0; column < survey.neighbours.n(); ++column) {
    if (matching.row_of[column] != kUnmatched) layout.clusters[0].push_back(column);
  }
  add_unmatched(layout, matching);
  Analysis analysis = lay_out(layout, survey.neighbours.n());
  analysis.scaling = std::move(scaling), analysis.balancing = std::move(survey.balancing);
  return analysis;
}

}  // namespace farsolve::numeric::low_rank
