#pragma once

#include <map>
#include <optional>

#include "lu/dense/scheduler.hpp"
#include "lu/dense/stealing/victim.hpp"

namespace farsolve::lu {

// One worker's part of a factorisation, for one epoch. It does no I/O: wants and pieces go in, and
// messages and tasks come out. Each tile knows its own step and advances when its inputs are there,
// so tiles that were lost catch up by the same rules, with their steps' winners already in the log.
class Engine {
 public:
  // Inputs are fetched for as many steps from the worker's oldest as fit in `window`, which so bounds
  // look-ahead too. Those of one step are fetched even if they do not fit.
  Engine(Shard& shard, Placement placement, WorkerId self, const Arithmetic& arithmetic, Bytes window);

  // What has been asked for already still comes.
  void set_window(Bytes window) { state_.set_window(window); }

  // Only before the first task.
  void set_multiplication(numeric::Multiplication how) { state_.multiplication = how; }
  void forbid_steals() { victim_.forbid_steals(); }

  // These two throw Failure, and change nothing, if the name or the piece cannot be right.
  void on_want(const PieceId& id, WorkerId by);
  void on_piece(const PieceId& id, const Buffer& bytes);
  void ask_again(std::optional<WorkerId> source) { state_.exchange.ask_again(source); }

  // Reacts to all that has happened since the last call. The tiles must have been loaded.
  Outbox advance();
  // The most urgent arithmetic that is possible now.
  std::optional<Task> next_task();
  // Only what has been started. Once there is none, and none is running, every tile is consistent.
  std::optional<Task> next_started_task() { return state_.ready_queue.take(); }

  // An error once a piece has contradicted the log or other pieces. From then on the engine sends nothing and
  // starts nothing, and its tiles stay fit for another epoch.
  const Status& status() const { return status_; }

  // Whether the piece lies on the way to one of the next panels.
  bool urgent(const PieceId& id) const;
  bool finished() const;

 private:
  // A piece that is merged or stacked here, while its ingredients come in.
  struct Assembly {
    std::map<PieceId, Buffer> ingredients;
    Index expected;
  };

  void halt_if_it_fails(const std::function<void()>& action);
  void react();
  void make(const PieceId& id, WorkerId by);
  void make_share(const PieceId& id);
  void take(const PieceId& id, const Buffer& bytes);
  void take_ingredient(const PieceId& id, const Buffer& bytes);
  void stack_shares(const PieceId& id, const std::vector<Buffer>& shares);
  void merge_proposals(const PieceId& id, const std::vector<Buffer>& proposals);
  void learn_winners(Index step, const Buffer& winners);
  Index steps_in_window(Index oldest) const;
  void ask_ahead();

  EngineState state_;
  Victim victim_{state_};
  Thief thief_{state_};
  Scheduler scheduler_{state_, thief_};

  std::map<PieceId, Assembly> assemblies_;
  std::map<Index, Buffer> early_winners_;  // by step
  Index oldest_step_ = -1;                 // where the window starts
  Index winners_asked_;
  Status status_;
};

}  // namespace farsolve::lu
