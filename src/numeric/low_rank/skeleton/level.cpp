#include "numeric/low_rank/skeleton/level.hpp"

#include <numeric>
#include <random>

#include "core/median.hpp"
#include "farsolve/skeleton.pb.h"
#include "numeric/low_rank/compression/packing.hpp"

namespace farsolve::numeric::low_rank::skeleton {
namespace {

// Of the unknowns: if more survive, the next matrix costs about what this one would have.
constexpr double kMostSurviving = 0.5;
// A neighbour's contact is at least this share of the closest that one of the two has.
constexpr double kFaintestContact = 1.0 / 64;
// Below it, a skeleton would chase the rounding errors of single precision.
constexpr double kLeastTolerance = 1e-6;
constexpr Index kHotSweeps = 60, kColdSweeps = 8;
constexpr Index kMostColours = 64;
constexpr Index kFewestGroupsToLoosen = 32;
constexpr double kUsualWidth = 512, kLooserForWaves = 10;

std::vector<Index> closest_contacts(const Contacts& contacts) {
  std::vector<Index> closest(contacts.groups());
  for (Index g = 0; g < contacts.groups(); ++g) {
    for (Index h = 0; h < contacts.groups(); ++h) closest[g] = std::max(closest[g], contacts.between(g, h));
  }
  return closest;
}

// Any colouring is right: two groups of one colour that touch only enlarge each other's skeletons. So it
// makes their contacts small, by annealing.
std::vector<Index> paint(const Contacts& contacts, Index count) {
  const Index groups = contacts.groups();
  const std::vector<Index> closest = closest_contacts(contacts);
  std::vector<Index> colours(groups, count), costs(count + 1);
  std::mt19937_64 random(3);
  for (Index sweep = 0; sweep < kHotSweeps + kColdSweeps; ++sweep) {
    for (Index g = 0; g < groups; ++g) {
      const Index heat = closest[g] * std::max<Index>(kHotSweeps - sweep, 0) / (3 * kHotSweeps);
      for (Index& cost : costs) cost = Index(random() % (heat + 1));
      for (Index h = 0; h < groups; ++h) costs[colours[h]] += contacts.between(g, h);
      colours[g] = std::min_element(costs.begin(), costs.begin() + count) - costs.begin();
    }
  }
  return colours;
}

// The closest pairs first, while both have room.
std::vector<std::vector<Index>> find_neighbours(const Contacts& contacts, std::span<const Index> colours,
                                                Index most) {
  const std::vector<Index> closest = closest_contacts(contacts);
  std::vector<std::tuple<Index, Index, Index>> pairs;
  for (Index g = 0; g < contacts.groups(); ++g) {
    for (Index h = 0; h < g; ++h) {
      const Index contact = contacts.between(g, h);
      if (colours[g] != colours[h] &&
          double(contact) > kFaintestContact * double(std::min(closest[g], closest[h])))
        pairs.emplace_back(-contact, g, h);
    }
  }
  std::ranges::sort(pairs);
  std::vector<std::vector<Index>> neighbours(contacts.groups());
  for (const auto& [contact, g, h] : pairs) {
    if (std::ssize(neighbours[g]) < most && std::ssize(neighbours[h]) < most)
      neighbours[g].push_back(h), neighbours[h].push_back(g);
  }
  for (std::vector<Index>& list : neighbours) std::ranges::sort(list);
  return neighbours;
}

// Few or narrow groups leave a small root in any case.
Options loosened_for_waves(Options options, Index n, const Contacts& contacts) {
  const double width = double(n) / double(contacts.groups());
  if (contacts.groups() < kFewestGroupsToLoosen || width < kUsualWidth / 2) return options;
  std::vector<Index> closest, usual;  // twice the squares of ranks
  for (Index g = 0; g < contacts.groups(); ++g) {
    std::vector<Index> own;
    for (Index h = 0; h < contacts.groups(); ++h) own.push_back(contacts.between(g, h));
    std::ranges::sort(own, std::greater{});
    closest.push_back(own[Options().most_neighbours]), usual.push_back(own[own.size() / 2]);
  }
  // Walls that face each other have high ranks too, but only nearby.
  const double least = 2 * std::norm(options.rank_of_waves) * width / kUsualWidth;
  if (double(std::min(median(closest), 4 * median(usual))) <= least) return options;
  options.levels = 1;
  // A wider group drops more at the same tolerance.
  const double looser = kLooserForWaves * std::min(kUsualWidth / width, 1.0);
  options.most_halo = std::max(options.most_halo, Index(options.halo * width));
  options.tolerance *= looser;
  options.tiles.tolerance *= looser;
  return options;
}

void write(const Options& options, pb::SkeletonLevel::Options& message) {
  message.set_levels(int(options.levels));
  message.set_tolerance(options.tolerance);
  message.set_tile_tolerance(options.tiles.tolerance);
  message.set_bits(int(options.tiles.bits));
  message.set_least_norm(options.tiles.least_norm);
  message.set_colours(int(options.colours));
  message.set_most_neighbours(int(options.most_neighbours));
  message.set_halo(options.halo);
  message.set_most_halo(int(options.most_halo));
  message.set_width(int(options.width));
  message.set_fewest_groups(int(options.fewest_groups));
}

bool is_sound(const Options& o) {
  const auto is_size = [](double x) { return 0 <= x && x <= 1e6; };
  return is_size(o.tolerance) && is_size(o.tiles.tolerance) && is_size(o.tiles.least_norm) &&
         is_size(o.halo) && are_packed_in(o.tiles.bits) && 0 < o.colours && o.colours <= kMostColours &&
         o.most_halo >= 0 && 0 < o.width && o.width <= kWidestTile;
}

Options read(const pb::SkeletonLevel::Options& m) {
  const Options options{.levels = m.levels(),
                        .fewest_groups = m.fewest_groups(),
                        .tolerance = m.tolerance(),
                        .tiles = {m.tile_tolerance(), m.bits(), m.least_norm()},
                        .colours = m.colours(),
                        .most_neighbours = m.most_neighbours(),
                        .halo = m.halo(),
                        .most_halo = m.most_halo(),
                        .width = m.width()};
  validate(is_sound(options), "a level's options are in range");
  return options;
}

}  // namespace

Options options_for(Accuracy accuracy, Index levels) {
  Options options{.levels = levels, .tiles = accuracy};
  options.tolerance =
      std::max(options.tolerance * accuracy.tolerance / Accuracy().tolerance, kLeastTolerance);
  return options;
}

// Squares, so that a few close pairs outweigh many distant ones when groups are merged.
void Contacts::add_strip(Index group, std::span<const Index> ranks) {
  validate(is_below(group, groups_) && std::ssize(ranks) == groups_ && all_below(ranks, kWidestTile + 1),
           "a strip has a rank for each block");
  for (Index h = 0; h < groups_; ++h) {
    if (h == group) continue;
    weights_[group * groups_ + h] += ranks[h] * ranks[h];
    weights_[h * groups_ + group] += ranks[h] * ranks[h];
  }
}

Contacts Contacts::merged(const std::vector<std::vector<Index>>& members) const {
  Contacts result(std::ssize(members));
  for (Index i = 0; i < result.groups_; ++i) {
    for (Index j = 0; j < result.groups_; ++j) {
      if (i == j) continue;
      for (const Index g : members[i]) {
        for (const Index h : members[j]) result.weights_[i * result.groups_ + j] += between(g, h);
      }
    }
  }
  return result;
}

std::vector<Index> Level::earlier_neighbours(Index group) const {
  std::vector<Index> earlier = neighbours[group];
  std::erase_if(earlier, [&](Index h) { return precedes(group, h); });
  return earlier;
}

std::vector<Index> Level::later_neighbours(Index group) const {
  std::vector<Index> later = neighbours[group];
  std::erase_if(later, [&](Index h) { return precedes(h, group); });
  return later;
}

Buffer Level::encode() const {
  pb::SkeletonLevel message;
  write(options, *message.mutable_options());
  message.set_number(int(number));
  for (Index g = 0; g < groups(); ++g) {
    pb::SkeletonLevel::Group& group = *message.add_groups();
    group.set_width(int(width(g)));
    group.set_colour(int(colours[g]));
    group.mutable_neighbours()->Assign(neighbours[g].begin(), neighbours[g].end());
  }
  return Buffer::copy_of(message.SerializeAsString());
}

Level Level::decode(const Buffer& bytes) {
  pb::SkeletonLevel message;
  validate(message.ParseFromArray(bytes.data(), int(bytes.size())) && message.groups_size() > 0 &&
               message.number() >= 0,
           "a level arrives whole");
  Level level{read(message.options()), message.number(), {0}};
  for (const pb::SkeletonLevel::Group& group : message.groups()) {
    validate(
        0 < group.width() && group.width() <= kWidestTile && is_below(group.colour(), level.options.colours),
        "a group has a tile's width, and a colour");
    const auto& list = level.neighbours.emplace_back(group.neighbours().begin(), group.neighbours().end());
    validate(all_below(list, message.groups_size()) &&
                 std::ranges::adjacent_find(list, std::greater_equal{}) == list.end(),
             "a group's neighbours ascend");
    level.starts.push_back(level.starts.back() + group.width());
    level.colours.push_back(group.colour());
  }
  for (Index g = 0; g < level.groups(); ++g) {
    for (const Index h : level.neighbours[g]) {
      validate(level.colours[g] != level.colours[h] && std::ranges::binary_search(level.neighbours[h], g),
               "neighbours are mutual, and differ in colour");
    }
  }
  return level;
}

Level plan_level(const Options& options, Index number, std::vector<Index> starts, const Contacts& contacts) {
  require(is_sound(options), "a level's options are in range");
  require(std::ssize(starts) == contacts.groups() + 1, "the contacts are those of the blocks");
  Level level{options, number, std::move(starts), paint(contacts, options.colours)};
  if (number == 0) level.options = loosened_for_waves(options, level.starts.back(), contacts);
  level.neighbours = find_neighbours(contacts, level.colours, options.most_neighbours);
  return level;
}

bool pays(const Level& level, std::span<const Survivors> known) {
  Index unknowns = 0, surviving = 0;
  for (const Survivors& survivors : known)
    unknowns += level.width(survivors.group), surviving += survivors.size();
  return double(surviving) <= kMostSurviving * double(unknowns);
}

}  // namespace farsolve::numeric::low_rank::skeleton
