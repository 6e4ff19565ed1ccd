#include "lu/low_rank/engine.hpp"

#include "numeric/low_rank/block_column.hpp"

namespace farsolve::lu::low_rank {
namespace {

using namespace numeric::low_rank;

// Steps that are asked for and not yet here. One at a time would cost a round trip a step. Each further band
// ends about a step later, and so allows one more.
constexpr Index kMostInFlight = 4;
// For a successor that was paused.
constexpr Index kStepsKept = 16;

template <numeric::Scalar T>
class TypedEngine final : public Engine {
 public:
  TypedEngine(Bands bands, Accuracy accuracy, PanelDigest origin, Bytes window)
      : bands_(std::move(bands)), accuracy_(accuracy), origin_(origin), window_(window) {}

  using Engine::receive;
  const Bands& bands() const override { return bands_; }

  std::vector<ColumnState> columns() const override {
    std::vector<ColumnState> states;
    for (const auto& [number, slot] : slots_) {
      if (has_state(slot)) states.push_back(slot.state);
    }
    return states;
  }

  Bytes size() const override {
    Bytes size = 0;
    for (const auto& [number, slot] : slots_) size += slot.size;
    // A holder of neighbouring columns finishes them in turn, and needs every step until it reaches the last.
    for (const auto& [step, received] : received_) size += received.unpacked_size;
    return size;
  }

  void keep_only(const std::function<bool(const ColumnState&)>& keep) override {
    std::erase_if(slots_, [&](const auto& entry) {
      const Slot& slot = entry.second;
      require(!slot.busy, "columns are dropped only at rest");
      return !has_state(slot) || !keep(slot.state);
    });
    received_.clear();
    for (const auto& [number, slot] : slots_) {
      if (!slot.made.empty()) received_.emplace(number, Received{slot.made});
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
    if (slots_.empty() || in_flight_ == kMostInFlight + bands_.count(0) - 1) return std::nullopt;
    const Index oldest = oldest_step();
    Bytes unused = 0;
    for (auto at = received_.lower_bound(oldest); at != received_.end(); ++at) {
      for (const Band& band : at->second.packed) unused += band.bytes().size();
    }
    asked_until_ = std::max(asked_until_, oldest);
    while (slots_.contains(asked_until_) || received_.contains(asked_until_)) ++asked_until_;
    if (asked_until_ > slots_.rbegin()->first || (unused >= window_ && asked_until_ > oldest))
      return std::nullopt;
    ++in_flight_;
    return asked_until_++;
  }

  void receive(Band band) override {
    const Index step = band.pivots().step;
    std::vector<Band>& packed = received_[step].packed;
    packed.push_back(std::move(band));
    if (std::ssize(packed) == bands_.count(step)) --in_flight_;
  }

  std::span<const Band> bands_of(Index step, Index first) const override {
    const auto entry = received_.find(step);
    if (entry == received_.end() || first >= std::ssize(entry->second.packed)) return {};
    const auto rest = std::span(entry->second.packed).subspan(first);
    const auto differs = [&](const Band& band) { return !band.pivots().swaps_as(rest[0].pivots()); };
    return {rest.begin(), std::ranges::find_if(rest, differs)};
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
    std::map<Index, Index> given = {};  // bands, of the steps of which the column has only some
    std::vector<Band> made = {};
    Bytes size = 0;
    bool busy = false;
  };

  struct Received {
    std::vector<Band> packed = {};
    std::vector<Step<T>> unpacked = {};
    Bytes unpacked_size = 0;
    bool unpacking = false;
  };

  bool has_state(const Slot& slot) const {
    return slot.column && slot.given.empty() &&
           (slot.made.empty() || std::ssize(slot.made) == bands_.count(slot.state.number));
  }

  Index oldest_step() const {
    Index oldest = bands_.tiling().blocks();
    for (const auto& [number, slot] : slots_) oldest = std::min(oldest, slot.state.step);
    return oldest;
  }

  // The latest step first, since the next head waits for its head.
  std::optional<Task> task_for(Slot& slot, Index factor_below) {
    if (!slot.column) return slot.input.empty() ? std::nullopt : std::optional(load(slot));
    const bool may_factor = slot.state.number < factor_below;
    const Index latest = std::min(slot.column->next_step(), slot.state.number - 1);
    Received* to_unpack = nullptr;
    for (Index step = slot.state.step; step <= latest; ++step) {
      if (Received* const lacking = give_bands(slot, step)) to_unpack = lacking;
    }
    const ColumnWork work = slot.column->next_work(may_factor);
    if (work == ColumnWork::finish) return finish(slot);
    if (work == ColumnWork::factor) return factor(slot);
    if (work == ColumnWork::update) return change(slot, "update", [&slot] { slot.column->update(); });
    // A whole step would take its memory beside all those that the recompression frees.
    if (to_unpack && (work == ColumnWork::none || bands_.count(0) > 1)) return unpack(*to_unpack);
    if (work == ColumnWork::none) return std::nullopt;
    return change(slot, "recompress", [&slot] { slot.column->recompress(); });
  }

  // Gives the column all that it can take of a step. Returns the step if more of it could be unpacked.
  Received* give_bands(Slot& slot, Index step) {
    const auto entry = received_.find(step);
    if (entry == received_.end()) return nullptr;
    Received& received = entry->second;
    for (Index next = slot.given.contains(step) ? slot.given[step] : 0; next < std::ssize(received.packed);) {
      const Pivots& pivots = received.packed[next].pivots();
      const bool is_last = next + 1 == bands_.count(step);
      if (is_last && step > slot.state.step) break;
      if (!pivots.swaps_as(received.packed[0].pivots()) ||
          (is_last && pivots.previous_digest != slot.state.last_digest)) {
        disagreement_ = step;
        break;
      }
      if (next == std::ssize(received.unpacked)) return received.unpacking ? nullptr : &received;
      slot.column->receive(received.unpacked[next]);
      slot.given[step] = ++next;
      if (is_last) return slot.given.erase(step), note_progress(slot), nullptr;
    }
    return nullptr;
  }

  Task change(
      Slot& slot, std::string_view name, std::function<void()> work, std::function<void()> then = [] {}) {
    slot.busy = true;
    return {name, slot.column ? slot.column->next_step() : 0, std::move(work),
            [this, &slot, then = std::move(then)] {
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
      *column = std::make_unique<BlockColumn<T>>(bands_, number, std::move(tiles), accuracy_, origin_);
    };
    return change(slot, "load", work, [&slot, column] { slot.column = std::move(*column); });
  }

  Task factor(Slot& slot) {
    const auto band = std::make_shared<std::optional<Band>>();
    return change(
        slot, "factor", [&slot, band] { *band = slot.column->factor(); },
        [this, &slot, band] {
          if (*band) slot.made.push_back(**band), received_[slot.state.number].packed.push_back(**band);
        });
  }

  Task finish(Slot& slot) {
    slot.busy = true;
    const auto panel = std::make_shared<std::optional<Panel>>();
    return {"finish", slot.state.step, [&slot, panel] { *panel = slot.column->finish(); },
            [this, number = slot.state.number, panel] {
              slots_.erase(number);
              return *panel;
            }};
  }

  Task unpack(Received& received) {
    received.unpacking = true;
    const std::vector<Band> bands(received.packed.begin(),
                                  received.packed.begin() + received.unpacked.size() + 1);
    const Index number = bands[0].pivots().step;
    const auto step = std::make_shared<std::optional<Step<T>>>();
    const auto work = [this, bands, number, step] {
      const bool is_last = std::ssize(bands) == bands_.count(number);
      step->emplace(bands.back(), is_last ? std::optional(bands_.join(bands).digest()) : std::nullopt);
    };
    return {"unpack", number, work, [&received, step] {
              received.unpacking = false;
              if (*step) received.unpacked_size += received.unpacked.emplace_back(std::move(**step)).size();
              return std::nullopt;
            }};
  }

  void note_progress(Slot& slot) {
    slot.state.step = slot.column->whole_steps();
    slot.state.last_digest = slot.column->last_digest();
    slot.size = slot.column->size();
    const Index oldest = oldest_step();
    received_.erase(received_.begin(), received_.lower_bound(oldest - kStepsKept));
    for (auto at = received_.begin(); at != received_.lower_bound(oldest); ++at)
      at->second.unpacked.clear(), at->second.unpacked_size = 0;
  }

  const Bands bands_;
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

void Engine::receive(const Multipliers& multipliers) {
  for (const Band& band : bands().split(multipliers.pivots().step, 0, multipliers.tiles())) receive(band);
}

std::unique_ptr<Engine> Engine::create(Dtype dtype, Bands bands, Accuracy accuracy, PanelDigest origin,
                                       Bytes window) {
  const auto create_for = [&]<class T>(T) -> std::unique_ptr<Engine> {
    return std::make_unique<TypedEngine<T>>(std::move(bands), accuracy, origin, window);
  };
  return dtype == pb::COMPLEX128 ? with_rough_scalar<numeric::Complex>(accuracy, create_for)
                                 : with_rough_scalar<double>(accuracy, create_for);
}

}  // namespace farsolve::lu::low_rank
