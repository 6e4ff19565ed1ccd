#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "lu/agenda.hpp"
#include "lu/arithmetic.hpp"
#include "lu/exchange.hpp"
#include "lu/row_order.hpp"

namespace farsolve::lu {

// One worker's part of a factorisation, for one epoch. It does no I/O: wants and pieces go in, and
// messages and tasks come out. Each tile knows its own step and advances when its inputs are there,
// so tiles that were lost catch up by the same rules, with their steps' winners already in the log.
class Engine {
 public:
  // Inputs are fetched for `window` steps from the worker's oldest, which bounds memory and look-ahead.
  Engine(Shard& shard, Placement placement, WorkerId self, const Arithmetic& arithmetic, Index window);

  // Only before the first task.
  void set_multiplication(numeric::Multiplication how) { multiplication_ = how; }

  void on_want(const PieceId& id, WorkerId by) { exchange_.want(id, by); }
  void on_piece(const PieceId& id, const Buffer& bytes);
  void ask_again(std::optional<WorkerId> source) { exchange_.ask_again(source); }

  // Reacts to all that has happened since the last call. The tiles must have been loaded.
  Outbox advance();
  // The most urgent arithmetic that is possible now.
  std::optional<Task> next_task();
  // Only what has been started. Once there is none, and none is running, every tile is consistent.
  std::optional<Task> next_started_task() { return agenda_.take(); }

  // Whether the piece lies on the way to one of the next panels.
  bool urgent(const PieceId& id) const;
  bool finished() const;

 private:
  struct Input {
    std::optional<Buffer> bytes;
    Index users = 0;
  };

  struct Assembly {
    std::map<PieceId, Buffer> ingredients;
    Index expected;
  };
  using Run = std::vector<Tile*>;

  // Pieces.
  void make(const PieceId& id);
  void take(const PieceId& id, const Buffer& bytes);
  void assemble(const PieceId& id, const Assembly& assembly);
  void learn_winners(Index step, const Buffer& winners);
  void supply_multipliers(const Tile& tile, Index stripe);
  void supply_share(const Tile& tile, Index step);

  // Inputs of tiles.
  std::vector<PieceId> inputs_of(TileId tile, Index step) const;
  PieceId pivots_for(TileId tile, Index step) const;
  const Buffer* input(const PieceId& id) const;
  void ask_ahead();
  void complete_step(Tile& tile);

  // Tiles.
  void start_short_operations();
  void propose(Tile& tile);
  void retire(Run tiles, Rank rank);
  void divide(Tile& tile, const Buffer& a11);
  void update(Run run);
  bool can_update(const Tile& tile) const;
  Rank update_rank(const Tile& tile) const;
  Run best_run();
  bool near_panel(Index column, Index step) const { return column - step < window_; }
  Rows rows(const Tile& tile, Index first_step, std::optional<Index> end_step = std::nullopt) const;

  Rows stripe_of(Rows rows, Index stripe) const;
  Index first_stripe(Rows rows) const { return rows.first / layout_.stripe_height(); }

  Shard& shard_;
  const Layout& layout_;
  const Arithmetic& arithmetic_;
  const Index window_;
  const Index adopted_steps_;  // decided in earlier epochs
  numeric::Multiplication multiplication_ = numeric::Multiplication::full;
  Routes routes_;
  Exchange exchange_;
  Agenda agenda_;

  std::map<Index, RowOrder> orders_;  // by group
  std::map<Index, Buffer> early_winners_;
  std::map<PieceId, Assembly> assemblies_;
  std::map<PieceId, Input> inputs_;
  std::map<TileId, std::deque<std::vector<PieceId>>> asked_;  // for each tile, from its step on
  std::set<TileId> proposed_;
  Index inputs_asked_ = 0;  // for all steps before this one
  Index winners_asked_;
};

}  // namespace farsolve::lu
