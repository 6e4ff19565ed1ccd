#pragma once

#include <functional>
#include <memory>
#include <string_view>

#include "core/api/dtype.hpp"
#include "lu/low_rank/history.hpp"
#include "numeric/low_rank/bands.hpp"
#include "numeric/low_rank/compression/compression.hpp"

namespace farsolve::lu::low_rank {

// An unfinished block column, as its holder reports it.
struct ColumnState {
  Index number = 0;
  Index replica = 0;  // which of the twins it is
  Index step = 0;     // that it needs next
  PanelDigest last_digest = 0;
};

struct Task {
  std::string_view name;
  Index step;
  std::function<void()> work;  // on any thread
  // Afterwards, and whatever else has happened. Returns the panel that the work finished, if it did.
  std::function<std::optional<numeric::low_rank::Panel>()> done;
};

// One worker's unfinished block columns. It says which multipliers it wants and what to compute next. What a
// column becomes depends on the multipliers alone, so they may come from anywhere, in any order.
class Engine {
 public:
  // It asks for no more multipliers while those that it has yet to use take `window` bytes.
  static std::unique_ptr<Engine> create(Dtype dtype, numeric::low_rank::Bands bands,
                                        numeric::low_rank::Accuracy accuracy, PanelDigest origin,
                                        Bytes window);
  virtual ~Engine() = default;

  virtual const numeric::low_rank::Bands& bands() const = 0;
  // Without those that wait for their tiles, or are partway through a step: no digest names their state.
  virtual std::vector<ColumnState> columns() const = 0;
  virtual Bytes size() const = 0;
  // While no task runs. Drops all other columns, and all multipliers.
  virtual void keep_only(const std::function<bool(const ColumnState&)>& keep) = 0;
  // Returns whether the column is new, and so must be given its tiles of A.
  virtual bool take_column(Index number, Index replica) = 0;
  virtual void supply(Index number, std::vector<numeric::low_rank::PackedTiles> tiles) = 0;

  // Names each step once. Its bands must then come in order.
  virtual std::optional<Index> next_wanted() = 0;
  virtual void receive(numeric::low_rank::Band band) = 0;
  void receive(const numeric::low_rank::Multipliers& multipliers);
  // For passing on: those that it has from the `first` on, as far as they have the same pivots. They stay for
  // a few steps after their last use.
  virtual std::span<const numeric::low_rank::Band> bands_of(Index step, Index first) const = 0;
  virtual bool will_have_multipliers(Index step) const = 0;

  // The work of the column whose turn comes first. Columns from `factor_below` on are only updated.
  virtual std::optional<Task> next_task(Index factor_below) = 0;
  // A step whose multipliers follow from other pivots than those that a column here has seen. That column
  // stops.
  virtual std::optional<Index> disagreement() const = 0;
};

}  // namespace farsolve::lu::low_rank
