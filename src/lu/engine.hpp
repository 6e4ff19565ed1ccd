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
  // Inputs are fetched for as many steps from the worker's oldest as fit in `window`, which so bounds
  // look-ahead too.
  Engine(Shard& shard, Placement placement, WorkerId self, const Arithmetic& arithmetic, Bytes window);

  // What has been asked for already still comes.
  void set_window(Bytes window);

  // Only before the first task.
  void set_multiplication(numeric::Multiplication how) { multiplication_ = how; }
  void forbid_loans() { lends_ = false; }

  // These two throw Failure, and change nothing, if the name or the piece cannot be right.
  void on_want(const PieceId& id, WorkerId by);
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

  // One of this worker's tiles, while a teammate brings it to step `end`.
  struct Loan {
    Index end;
    std::map<Index, Buffer> shares;  // by step
    std::optional<Buffer> returned;
  };
  // A teammate's tile: what was last asked for, and the copy that is on its way there.
  struct Request {
    Index end = 0;
    std::optional<Buffer> lent;
  };
  struct Guest {
    Tile tile;
    Index first_step;  // whose winners are retired here
    Index end;
  };
  // The search for a borrower in one step.
  struct Inquiry {
    Index step = -1;
    Index asked = 0;
    Index turn = 0;
    WorkerId teammate = 0;
    std::optional<PieceId> open;
  };
  using Run = std::vector<Tile*>;

  // Of what other workers send.
  bool exists(const PieceId& id) const;
  bool is_well_formed(const PieceId& id, const Buffer& bytes) const;
  bool is_lent_tile(const PieceId& id, const Buffer& bytes) const;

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
  bool has_inputs(const Tile& tile, Index step) const;
  Multipliers multipliers_for(const Tile& tile, Index step, Index history) const;
  Index steps_in_window(Index oldest) const;
  void ask_ahead();
  void ask_inputs(TileId tile, Index first_step, Index end_step);
  void release_inputs(TileId tile, Index steps);
  void complete_step(Tile& tile);

  // Tiles.
  void activate(Tile& tile);
  Index end_step(const Tile& tile) const;
  void start_short_operations();
  void propose(Tile& tile);
  bool can_retire(const Tile& tile) const;
  void retire(Run tiles);
  void divide(Tile& tile, const Buffer& a11);
  void update(Run run);
  bool can_update(const Tile& tile) const;
  Index ready_steps(const Tile& tile) const;
  Rank update_rank(const Tile& tile) const;
  Run best_run();
  static bool near_panel(const Tile& tile);
  Rows rows(const Tile& tile, Index first_step, std::optional<Index> end_step = std::nullopt) const;

  // Loans.
  bool has_backlog(double steps) const;
  Bytes guest_bytes() const;
  Index end_of_term(const Tile& tile) const;
  Tile* tile_to_lend(std::optional<Index> group = std::nullopt) const;
  void seek_relief();
  void take_offer(const PieceId& offer, bool yes);
  void tend_loans();
  void take_back(Tile& tile, const Loan& loan);
  void make_offer(const PieceId& offer);
  void tend_guests();
  void host(TileId id, Request& request);
  void dismiss_guest(TileId id);
  void send_rows(Tile& tile, const PieceId& id, Index first_step, const Buffer& header,
                 std::function<void()> then);
  void make_for_loan(const PieceId& id, WorkerId by);
  void take_for_loan(const PieceId& id, const Buffer& bytes);

  Rows stripe_of(Rows rows, Index stripe) const;
  Index first_stripe(Rows rows) const { return rows.first / layout_.stripe_height(); }

  Shard& shard_;
  const Layout& layout_;
  const Arithmetic& arithmetic_;
  Bytes window_;
  const Index adopted_steps_;  // decided in earlier epochs
  numeric::Multiplication multiplication_ = numeric::Multiplication::full;
  Routes routes_;
  Exchange exchange_;
  Agenda agenda_;

  std::vector<Tile*> active_;  // unfinished, in the order of their ids; with guests, without lent tiles
  std::map<TileId, Loan> loans_;
  std::map<TileId, Request> requests_;
  std::map<TileId, Guest> guests_;
  bool lends_ = true;
  Inquiry inquiry_;
  Index offered_in_step_ = -1;

  std::map<Index, RowOrder> orders_;  // by group
  std::map<Index, Buffer> early_winners_;
  std::map<PieceId, Assembly> assemblies_;
  std::map<PieceId, Input> inputs_;
  std::map<TileId, std::deque<std::vector<PieceId>>> asked_;  // for each tile, from its step on
  std::set<TileId> proposed_;
  Index far_retirements_ = 0;  // started and not finished
  Index oldest_step_ = -1;
  Index window_end_ = 0;
  Index winners_asked_;
};

}  // namespace farsolve::lu
