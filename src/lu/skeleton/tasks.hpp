#pragma once

#include <functional>
#include <map>

#include "core/api/dtype.hpp"
#include "lu/skeleton/plan.hpp"

// The rounds as a graph of tasks. A task's results are a list of buffers, its *items*, and depend only on the
// plan and on other tasks' results. So any worker may run any task at any time, and gets the same bits.
namespace farsolve::lu::skeleton {

enum class Kind {
  strip,        // a block row of the level's matrix: a tile for each column. Level 0's are A's, compressed
  elimination,  // see Item
  remainder,    // the group's rows of the next matrix: a tile for each of its blocks
  // The rest gather a task's inputs at its worker, and are not served to others.
  row,
  column,
  earlier_pieces,
  later_pieces,
};

struct TaskId {
  Kind kind = Kind::strip;
  Index level = 0;
  Index group = 0;

  TaskId as(Kind other) const { return {other, level, group}; }
  auto operator<=>(const TaskId&) const = default;
};

using Results = std::vector<Buffer>;

// Of an elimination. The pieces are for its neighbours and itself, in ascending order.
enum Item : Index { kDigest, kReport, kFactors, kFirstPiece };

struct Need {
  TaskId task;
  std::vector<Index> items;
};

// What a task of one of the gathering kinds, or a strip, takes from other workers, in order.
std::vector<Need> needs_of(const Plan& plan, TaskId task);
// How many links a worker must know to run it.
Index links_for(TaskId task);
// The lowest goes first.
std::pair<Index, Index> urgency_of(const Plan& plan, TaskId task);

// What the coordinator learns of an elimination.
struct Report {
  numeric::low_rank::skeleton::Survivors survivors;
  Seal seal;
  PanelDigest content = 0;  // of its results alone

  // From the items kDigest and kReport. Throws Failure.
  static Report decode(const Level& level, Index group, const Results& items);
};
PanelDigest digest_in(const Buffer& item);
// Whether each elimination has built on the very results of the others that are reported here.
bool are_of_one_history(const Level& level, std::span<const Report> reports);
// Whether `pieces`, as gathered, are of the eliminations that the plan has sealed.
bool are_sealed(const Plan& plan, TaskId gathering, const Results& pieces);

// The arithmetic. Arguments are the results of the gathering tasks, and the level must outlive the function
// that survey() returns. All throw Failure if their inputs do not fit.
using Eliminate = std::function<Results(const Results& earlier_pieces)>;
Eliminate survey(Dtype dtype, const Level& level, Index group, const Results& row, const Results& column);
Results remainder(Dtype dtype, const Level& level, const Merger& merger, Index group, const Results& row,
                  const Results& earlier_pieces, const Results& own, const Results& later_pieces);
// Item j of the next level's strip i. `remainders` are those of its needs.
Buffer merged_tile(Dtype dtype, const Level& level, const Merger& merger, Index i, Index j,
                   std::span<const Results> remainders);

// What a worker keeps of the rounds from one epoch to the next.
struct HeldRounds {
  Plan plan;
  std::map<TaskId, Results> results = {};

  bool has(const Need& need) const;
  // False for an elimination that the plan has sealed with another digest.
  bool fits(TaskId task, const Results& items) const;
  // Drops all that is not of this chain of links, and all inputs.
  void keep_to(std::span<const PanelDigest> digests);
  // Drops all that later load cases do not need.
  void keep_only_factors();
  Bytes size() const;
};

}  // namespace farsolve::lu::skeleton
