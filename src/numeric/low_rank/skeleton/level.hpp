#pragma once

#include <vector>

#include "numeric/low_rank/compression/compression.hpp"

// Skeleton rounds: Minden, Ho, Damle and Ying, "A recursive skeletonization factorization based on strong
// admissibility", Multiscale Model. Simul. 15 (2017), with the geometry taken from the tiles.
//
// A *level* turns a tiled matrix into a much smaller tiled matrix. Each block is a *group*, whose task
// eliminates all of its unknowns but a *skeleton* (task.hpp). The skeletons are merged into the blocks of the
// next matrix (merger.hpp), which goes through another level, or is the *root* and goes to the tournament LU.
namespace farsolve::numeric::low_rank::skeleton {

// The defaults weigh the root's steps against the chain and the iterations (journal/1301 and 4041).
struct Options {
  Index levels = 2;          // at most
  Index fewest_groups = 40;  // of a further level: the root takes fewer blocks in less time
  double tolerance = 1e-3;   // absolute, of what a skeleton misses of one unknown's far row and column
  Accuracy tiles;            // of the updates, and of the next matrix
  Index colours = 5;         // the tasks in a level's longest chain
  Index most_neighbours = 12;
  double halo = 6;  // times the group's size, for the first colour
  Index most_halo = 4000;
  Index width = 1024;  // of the next matrix's blocks, at most; the root's are about half as wide
  // Short waves give a group of 512 a higher rank than this with the closest that is no neighbour. Then
  // iterations are cheaper than digits: there is one level, with looser tolerances (journal/1532).
  double rank_of_waves = 42;
};

// For tiles of this accuracy. The root is factored with `tiles`.
Options options_for(Accuracy accuracy, Index levels);

// How closely each two groups touch, as their tiles' ranks show.
class Contacts {
 public:
  explicit Contacts(Index groups) : groups_(groups), weights_(groups * groups) {}

  // Once for each strip. A dense tile's rank is its number of rows. Throws Failure if these are no ranks.
  void add_strip(Index group, std::span<const Index> ranks);
  // Those of unions of the groups.
  Contacts merged(const std::vector<std::vector<Index>>& members) const;

  Index groups() const { return groups_; }
  Index between(Index g, Index h) const { return weights_[g * groups_ + h]; }

 private:
  Index groups_;
  std::vector<Index> weights_;  // symmetric, with zeros on the diagonal
};

// The plan of one level. A task changes nothing outside its own group and its neighbours, so it waits only
// for the neighbours of earlier colours.
struct Level {
  Options options;
  Index number = 0;
  std::vector<Index> starts;                   // as in the matrix's Tiling
  std::vector<Index> colours;                  // by group
  std::vector<std::vector<Index>> neighbours;  // by group: ascending, mutual, and of other colours

  Index groups() const { return std::ssize(colours); }
  Index width(Index group) const { return starts[group + 1] - starts[group]; }
  bool precedes(Index g, Index h) const { return colours[g] < colours[h]; }
  std::vector<Index> earlier_neighbours(Index group) const;
  std::vector<Index> later_neighbours(Index group) const;

  Buffer encode() const;
  // Throws Failure unless the bytes are a level.
  static Level decode(const Buffer& bytes);
};

Level plan_level(const Options& options, Index number, std::vector<Index> starts, const Contacts& contacts);

// Some unknowns of one group.
struct Part {
  Index group = 0;
  std::vector<Index> rows;  // ascending, and counted from the group's first

  Index size() const { return std::ssize(rows); }
  bool operator==(const Part&) const = default;
};

// A group's skeleton, which is never empty. Each of its unknowns stands for many, so that its errors count
// more: the next matrix has its row and its column multiplied by its weight.
struct Survivors : Part {
  std::vector<float> weights;  // each a rounded_weight()

  bool operator==(const Survivors&) const = default;

  Buffer encode() const;
  // Throws Failure unless the bytes are the skeleton of one of the level's groups.
  static Survivors decode(const Level& level, const Buffer& bytes);
};

// The nearest that a byte can say.
float rounded_weight(double weight);

// Whether a level is worth its time, by the skeletons of any of its groups, such as the first colour's.
// Finishing one that is not still gives right factors.
bool pays(const Level& level, std::span<const Survivors> known);

}  // namespace farsolve::numeric::low_rank::skeleton
