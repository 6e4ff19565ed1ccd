#include "lu/low_rank/engine.hpp"

#include "numeric/low_rank/block_column.hpp"

namespace farsolve::lu::low_rank {
namespace {

using namespace numeric::low_rank;

// Asked for and not yet here. One at a time would cost a round trip a step.
constexpr Index kMostInFlight = 4;
// For a successor that was paused.
constexpr Index kStepsKept = 16;

template <numeric::Scalar T>
class TypedEngine final : public Engine {
 public:
  TypedEngine(std::shared_ptr<const Tiling> tiling, Accuracy accuracy, PanelDigest origin, Bytes window)
      : tiling_(std::move(tiling)), accuracy_(accuracy), origin_(origin), window_(window) {}

  std::vector<ColumnState> columns() const override {
    std::vector<ColumnState> states;
    for (const auto& [number, slot] : slots_) {
      if (slot.column) states.push_back(slot.state);
    }
    return states;
  }

  Bytes size() const override {
    Bytes size = 0;
    for (const auto& [number, slot] : slots_) size += slot.size;
    // A holder of neighbouring columns finishes them in turn, and needs every step until it reaches the last.
    for (const auto& [step, received] : received_) size += received.unpacked ? received.unpacked_size : 0;
    return size;
  }

  void keep_only(const std::function<bool(const ColumnState&)>& keep) override {
    std::erase_if(slots_, [&](const auto& entry) {
      const Slot& slot = entry.second;
      require(!slot.busy, "columns are dropped only at rest");
      return !slot.column || !keep(slot.state);
    });
    received_.clear();
    for (const auto& [number, slot] : slots_) {
      if (slot.factored) received_.emplace(number, Received{*slot.factored});
    }
    asked_until_ = in_flight_ = 0;
    disagreement_.reset();
  }

  bool take_column(Index number, Index replica) override {
    const auto [entry, is_new] = slots_.try_emplace(number, Slot{{number, replica, 0, origin_}});
    entry->second.state.replica = replica;
    return is_new;
  }

  void supply(Index number, std::vector<PackedTiles> tiles) override {
    slots_.at(number).input = std::move(tiles);
  }

  std::optional<Index> next_wanted() override {
    if (slots_.empty() || in_flight_ == kMostInFlight) return std::nullopt;
    const Index oldest = oldest_step();
    Bytes unused = 0;
    for (auto at = received_.lower_bound(oldest); at != received_.end(); ++at)
      unused += at->second.packed.bytes().size();
    asked_until_ = std::max(asked_until_, oldest);
    while (slots_.contains(asked_until_) || received_.contains(asked_until_)) ++asked_until_;
    if (asked_until_ > slots_.rbegin()->first || (unused >= window_ && asked_until_ > oldest))
      return std::nullopt;
    ++in_flight_;
    return asked_until_++;
  }

  void receive(Multipliers multipliers) override {
    --in_flight_;
    const Index step = multipliers.pivots().step;
    received_.emplace(step, Received{std::move(multipliers)});
  }

  const Multipliers* multipliers(Index step) const override {
    const auto entry = received_.find(step);
    return entry == received_.end() ? nullptr : &entry->second.packed;
  }

  bool will_have_multipliers(Index step) const override {
    return !slots_.empty() && oldest_step() <= step && step <= slots_.rbegin()->first;
  }

  std::optional<Task> next_task(Index factor_below) override {
    for (auto& [number, slot] : slots_) {
      if (slot.busy) continue;
      if (auto task = task_for(slot, factor_below)) return task;
    }
    return std::nullopt;
  }

  std::optional<Index> disagreement() const override { return disagreement_; }

 private:
  // While it is busy, only its task may touch the column, the input and the multipliers.
  struct Slot {
    ColumnState state;
    std::vector<PackedTiles> input = {};
    std::unique_ptr<BlockColumn<T>> column = {};
    std::optional<Multipliers> factored = {};
    Bytes size = 0;
    bool busy = false;
  };

  struct Received {
    Multipliers packed;
    std::shared_ptr<const Step<T>> unpacked = {};
    Bytes unpacked_size = 0;
    bool unpacking = false;
  };

  Index oldest_step() const {
    Index oldest = tiling_->blocks();
    for (const auto& [number, slot] : slots_) oldest = std::min(oldest, slot.state.step);
    return oldest;
  }

  std::optional<Task> task_for(Slot& slot, Index factor_below) {
    if (!slot.column) return slot.input.empty() ? std::nullopt : std::optional(load(slot));
    if (slot.factored) return finish(slot);
    if (slot.column->must_recompress())
      return change(slot, "recompress", [&slot] { slot.column->recompress(); });
    if (slot.state.step == slot.state.number)
      return slot.state.number < factor_below ? std::optional(factor(slot)) : std::nullopt;

    const auto entry = received_.find(slot.state.step);
    if (entry == received_.end() || entry->second.unpacking) return std::nullopt;
    if (entry->second.packed.pivots().previous_digest != slot.state.last_digest) {
      disagreement_ = slot.state.step;
      return std::nullopt;
    }
    if (!entry->second.unpacked) return unpack(entry->second);
    return change(slot, "update", [&slot, step = entry->second.unpacked] { slot.column->apply(step); });
  }

  Task change(
      Slot& slot, std::string_view name, std::function<void()> work, std::function<void()> then = [] {}) {
    slot.busy = true;
    return {name, slot.state.step, std::move(work), [this, &slot, then = std::move(then)] {
              slot.busy = false;
              then();
              if (slot.column) note_progress(slot);
              return std::nullopt;
            }};
  }

  Task load(Slot& slot) {
    const auto column = std::make_shared<std::unique_ptr<BlockColumn<T>>>();
    const auto work = [this, column, number = slot.state.number, input = std::exchange(slot.input, {})] {
      std::vector<Tile<T>> tiles;
      for (const PackedTiles& packed : input) {
        validate(packed.size() == 1, "a strip has one tile for each column");
        tiles.push_back(packed.unpack<T>(0));
      }
      *column = std::make_unique<BlockColumn<T>>(tiling_, number, std::move(tiles), accuracy_, origin_);
    };
    return change(slot, "load", work, [&slot, column] { slot.column = std::move(*column); });
  }

  Task factor(Slot& slot) {
    return change(
        slot, "factor", [&slot] { slot.factored = slot.column->factor(); },
        [this, &slot] {
          if (slot.factored) received_.emplace(slot.state.number, Received{*slot.factored});
        });
  }

  Task finish(Slot& slot) {
    slot.busy = true;
    const auto panel = std::make_shared<std::optional<Panel>>();
    return {"finish", slot.state.step, [&slot, panel] { *panel = slot.column->finish(*slot.factored); },
            [this, number = slot.state.number, panel] {
              slots_.erase(number);
              return *panel;
            }};
  }

  Task unpack(Received& received) {
    received.unpacking = true;
    const auto step = std::make_shared<std::shared_ptr<const Step<T>>>();
    return {"unpack", received.packed.pivots().step,
            [&received, step] { *step = std::make_shared<const Step<T>>(received.packed); },
            [&received, step] {
              received.unpacking = false;
              received.unpacked = *step;
              received.unpacked_size = *step ? (*step)->size() : 0;
              return std::nullopt;
            }};
  }

  void note_progress(Slot& slot) {
    slot.state.step = slot.column->next_step();
    slot.state.last_digest = slot.column->last_digest();
    slot.size = slot.column->size();
    const Index oldest = oldest_step();
    received_.erase(received_.begin(), received_.lower_bound(oldest - kStepsKept));
    for (auto at = received_.begin(); at != received_.lower_bound(oldest); ++at) at->second.unpacked.reset();
  }

  const std::shared_ptr<const Tiling> tiling_;
  const Accuracy accuracy_;
  const PanelDigest origin_;
  const Bytes window_;
  std::map<Index, Slot> slots_;         // by column
  std::map<Index, Received> received_;  // by step, with those that were factored here
  Index asked_until_ = 0;
  Index in_flight_ = 0;
  std::optional<Index> disagreement_;
};

}  // namespace

std::unique_ptr<Engine> Engine::create(Dtype dtype, std::shared_ptr<const Tiling> tiling, Accuracy accuracy,
                                       PanelDigest origin, Bytes window) {
  const auto create_for = [&]<class T>(T) -> std::unique_ptr<Engine> {
    return std::make_unique<TypedEngine<T>>(std::move(tiling), accuracy, origin, window);
  };
  return dtype == pb::COMPLEX128 ? with_rough_scalar<numeric::Complex>(accuracy, create_for)
                                 : with_rough_scalar<double>(accuracy, create_for);
}

}  // namespace farsolve::lu::low_rank
