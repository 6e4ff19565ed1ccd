#include "numeric/low_rank/skeleton/merger.hpp"

#include "numeric/low_rank/skeleton/wire.hpp"

namespace farsolve::numeric::low_rank::skeleton {
namespace {

constexpr Index kSeeds = 12;
// With fewer, workers would idle. But blocks narrower than this level's would only add steps.
constexpr Index kEnoughBlocks = 16;
// Beyond so many, the hops between the root's steps cost what narrower ones save.
constexpr Index kMostNarrowSteps = 64;

Index size_of(std::span<const Survivors> survivors, std::span<const Index> groups) {
  Index size = 0;
  for (const Index g : groups) size += survivors[g].size();
  return size;
}

Index width_of_further_level(const Level& level, Index size) {
  Index widest = 0;
  for (Index g = 0; g < level.groups(); ++g) widest = std::max(widest, level.width(g));
  return std::min(level.options.width, std::max(widest, size / kEnoughBlocks));
}

bool needs_further_level(const Level& level, Index size) {
  return level.number + 1 < level.options.levels &&
         ceil_div(size, width_of_further_level(level, size)) >= level.options.fewest_groups;
}

// A step of the root takes time as the square of its width, so half the width shortens the chain.
Index next_width(const Level& level, Index size) {
  const Index width = width_of_further_level(level, size);
  if (needs_further_level(level, size)) return width;
  return std::min(width, std::max(ceil_div(level.options.width, 2), ceil_div(size, kMostNarrowSteps)));
}

// Recursive bisection by greedy growing: Karypis and Kumar, "A fast and high quality multilevel scheme for
// partitioning irregular graphs", SIAM J. Sci. Comput. 20 (1998), section 4.
struct Bisection {
  struct Halves {
    std::vector<Index> first, second;
    Index cut = 0;
  };

  // Of two groups or more. The first half has about `size` unknowns, and neither is empty.
  Halves grow(const std::vector<Index>& groups, Index seed, Index size) const {
    Halves halves{{}, groups};
    std::vector<Index> gains(groups.size());  // by how much the cut would shrink
    for (std::size_t i = 0; i < groups.size(); ++i) {
      for (const Index h : groups) gains[i] -= contacts.between(groups[i], h);
    }
    for (Index next = seed; halves.second.size() > 1;
         next = std::ranges::max_element(gains) - gains.begin()) {
      const Index g = halves.second[next];
      if (!halves.first.empty() && survivors[g].size() > 2 * size) break;
      size -= survivors[g].size();
      halves.cut -= gains[next];
      halves.first.push_back(g);
      halves.second.erase(halves.second.begin() + next), gains.erase(gains.begin() + next);
      for (std::size_t i = 0; i < gains.size(); ++i) gains[i] += 2 * contacts.between(g, halves.second[i]);
    }
    return halves;
  }

  void split(const std::vector<Index>& groups, Index blocks) {
    const Index size = size_of(survivors, groups), count = std::ssize(groups);
    blocks = std::max(blocks, ceil_div(size, kWidestTile));
    if (blocks == 1 || count == 1) return members.push_back(groups);
    std::vector<Halves> trials;
    for (Index k = 0, seeds = std::min(kSeeds, count); k < seeds; ++k)
      trials.push_back(grow(groups, k * count / seeds, size * (blocks / 2) / blocks));
    const Halves best = std::ranges::min(trials, {}, &Halves::cut);
    split(best.first, blocks / 2);
    split(best.second, blocks - blocks / 2);
  }

  const Contacts& contacts;
  const std::vector<Survivors>& survivors;
  std::vector<std::vector<Index>> members;
};

// Calls use(position in the level, position in the next matrix, weight).
void for_each_survivor(const Level& level, const Merger& merger, const auto& use) {
  for (Index next = 0; const std::vector<Index>& groups : merger.members) {
    for (const Index g : groups) {
      const Survivors& skeleton = merger.survivors[g];
      for (Index i = 0; i < skeleton.size(); ++i)
        use(level.starts[g] + skeleton.rows[i], next++, skeleton.weights[i]);
    }
  }
}

}  // namespace

Tiling Merger::tiling() const {
  std::vector<Index> starts{0};
  for (const std::vector<Index>& groups : members)
    starts.push_back(starts.back() + size_of(survivors, groups));
  Tiling tiling = Tiling::natural(starts.back(), kAll);
  tiling.starts = std::move(starts);
  return tiling;
}

// The next matrix is D·S·D, so S⁻¹ = D·(D·S·D)⁻¹·D.
template <Scalar T>
Matrix<T> Merger::ascend(const Level& level, View<const T> y) const {
  require(y.rows == level.starts.back(), "a sweep has the level's rows");
  Index rows = 0;
  for (const Survivors& skeleton : survivors) rows += skeleton.size();
  const Matrix<T> next(rows, y.cols);
  for (Index j = 0; j < y.cols; ++j)
    for_each_survivor(level, *this,
                      [&](Index from, Index to, RealOf<T> weight) { next(to, j) = y(from, j) * weight; });
  return next;
}

template <Scalar T>
void Merger::descend(const Level& level, In<T> solved, View<T> y) const {
  require(y.rows == level.starts.back() && y.cols == solved.cols, "a sweep has the level's rows");
  for (Index j = 0; j < y.cols; ++j)
    for_each_survivor(level, *this,
                      [&](Index to, Index from, RealOf<T> weight) { y(to, j) = solved(from, j) * weight; });
}

Buffer Merger::encode() const {
  pb::SkeletonMerger message;
  for (const Survivors& each : survivors) write(each, *message.add_survivors());
  for (const std::vector<Index>& groups : members)
    message.add_blocks()->mutable_members()->Assign(groups.begin(), groups.end());
  return Buffer::copy_of(message.SerializeAsString());
}

Merger Merger::decode(const Level& level, const Buffer& bytes) {
  pb::SkeletonMerger message;
  validate(
      message.ParseFromArray(bytes.data(), int(bytes.size())) && message.survivors_size() == level.groups(),
      "a merger arrives whole");
  Merger merger;
  for (const pb::SkeletonPart& each : message.survivors()) {
    validate(each.group() == std::ssize(merger.survivors), "a merger has the skeletons in order");
    merger.survivors.push_back(read_survivors(level, each));
  }
  std::vector<Index> uses(level.groups());
  for (const pb::SkeletonMerger::Block& block : message.blocks()) {
    const auto& groups = merger.members.emplace_back(block.members().begin(), block.members().end());
    validate(!groups.empty() && all_below(groups, level.groups()) &&
                 size_of(merger.survivors, groups) <= kWidestTile,
             "a merged block has a tile's width");
    for (const Index g : groups) ++uses[g];
  }
  validate(std::ranges::count(uses, 1) == level.groups(), "a merger has every group once");
  return merger;
}

Merger plan_merger(const Level& level, const Contacts& contacts, std::vector<Survivors> survivors) {
  require(std::ssize(survivors) == level.groups() && contacts.groups() == level.groups(),
          "a merger is of all the level's groups");
  std::vector<Index> groups;
  for (Index g = 0; g < level.groups(); ++g) groups.push_back(g);
  Bisection bisection{contacts, survivors};
  const Index size = size_of(survivors, groups);
  bisection.split(groups, ceil_div(size, next_width(level, size)));
  return {std::move(survivors), std::move(bisection.members)};
}

std::optional<Level> next_level(const Level& level, const Merger& merger, const Contacts& contacts) {
  const Options& options = level.options;
  if (!needs_further_level(level, merger.tiling().n()) || merger.blocks() < options.fewest_groups ||
      !pays(level, merger.survivors))
    return std::nullopt;
  return plan_level(options, level.number + 1, merger.tiling().starts, contacts);
}

#define INSTANTIATE(T)                                                     \
  template Matrix<T> Merger::ascend<T>(const Level&, View<const T>) const; \
  template void Merger::descend<T>(const Level&, In<T>, View<T>) const;
FARSOLVE_FOR_EACH_SCALAR(INSTANTIATE)

}  // namespace farsolve::numeric::low_rank::skeleton
