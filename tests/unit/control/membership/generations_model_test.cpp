// Every state of a small model of generations.hpp, and of the design that it replaced.
//
// There is one write-once slot, which stands for an id's input or for its ending. Each generation that finds
// it free fills it with a value of its own. Any step may be delayed for ever, which covers frozen nodes and
// cuts, and foundings overlap freely. A round of promises, acceptances or confirmations reaches any subset of
// the workers in one step; a record reaches them one by one. The set of workers does not change, and a
// history of the voters is one variable: Raft itself is not modelled.
#include <gmock/gmock.h>

#include <array>
#include <bit>
#include <set>
#include <unordered_set>

namespace farsolve::control {
namespace {

using Byte = std::uint8_t;
using Workers = Byte;  // a bit for each
using Value = Byte;    // the generation that chose it, or 0 for a free slot

constexpr int kMostWorkers = 4, kMostGenerations = 4;

constexpr char kOnce[] = "two clients saw different values";
constexpr char kSaved[] = "a generation lacks a value that a client saw";
constexpr char kVoid[] = "a record that a generation had left out came back";
constexpr char kWrongJob[] =
    "a record that had been left out was served in place of a value that a client saw";

struct Design {
  bool promises = true;      // workers confirm nothing for a generation once they have promised a later one
  bool roots = true;         // otherwise every record counts, and the one that was last kept or written wins
  bool cluster_ids = true;   // otherwise one history's write can take effect in another
  bool judges_hints = true;  // those from before the latest root are dropped
};
constexpr Design kEarlierDesign{.promises = true, .roots = false, .cluster_ids = false};

struct World {
  int workers = 3, sites = 3, generations = 3;
  bool loses_disks = false;  // a minority are wiped, or rolled back
  // Half of the voters still answer for an earlier etcd cluster. They should not, since a majority has left
  // it.
  bool old_voters_answer = true;
  bool gives_up_half = false;  // the last founding is forced
};

struct State {
  enum Phase : Byte { unborn, promised, restored, abandoned, founded };
  struct Disk {
    Byte promise = 1, root = 1;  // generations; the root is 0 on an empty disk
  };
  struct Generation {
    Phase phase = unborn;
    Workers witnesses = 0;
    Byte base = 0;  // the latest root among the witnesses
    Value root = 0, inherited = 0, table = 0;
    Byte is_on_record = 0;  // the inherited value, on enough workers
    Workers holders = 0;    // of the record that this generation wrote
  };

  std::array<Disk, kMostWorkers> disks;
  std::array<Generation, kMostGenerations + 1> generations;
  Workers forgetful = 0, missed_a_founding = 0;
  Value shown = 0;
  Byte first_shown_in = 0;
};
static_assert(std::has_unique_object_representations_v<State>);

class Explorer {
 public:
  Explorer(Design design, World world) : design_(design), world_(world), all_((1 << world.workers) - 1) {}

  std::set<std::string> violations() {
    State first;
    first.generations[1].phase = State::founded;
    for (reach(first); !open_.empty();) {
      const State state = open_.back();
      open_.pop_back();
      for (Byte g = 1; g <= world_.generations; ++g) step(state, g);
      for (int w = 0; world_.loses_disks && w < world_.workers; ++w) lose_disk(state, w);
    }
    EXPECT_TRUE(last_has_served_) << "the model never gets to its end";
    std::fprintf(stderr, "%zu states\n", seen_.size());
    return violations_;
  }

 private:
  using Key = std::array<char, sizeof(State)>;
  struct Hash {
    std::size_t operator()(const Key& key) const {
      return std::hash<std::string_view>()({key.data(), key.size()});
    }
  };

  template <class Test>
  Workers those(Test test) const {
    Workers some = 0;
    for (int w = 0; w < world_.workers; ++w) some |= Workers(test(w) << w);
    return some;
  }
  int sites_of(Workers some) const {
    unsigned sites = 0;
    for (int w = 0; w < world_.workers; ++w) sites |= (some >> w & 1u) << w % world_.sites;
    return std::popcount(sites);
  }
  bool is_minority(Workers some) const { return 2 * std::popcount(some) < world_.workers; }
  bool can_confirm(Workers some) const { return !is_minority(some) && sites_of(some) > 1; }
  bool can_found(Workers some, Byte g) const {
    const bool lacks_one_site = sites_of(all_ & ~some) == 1 && sites_of(some) < world_.sites;
    return is_minority(all_ & ~some) || (lacks_one_site && can_confirm(some)) ||
           (world_.gives_up_half && g == world_.generations && !is_minority(some));
  }
  bool voters_answer(const State& state, Byte g) const {
    return world_.old_voters_answer || g == world_.generations ||
           state.generations[g + 1].phase == State::unborn;
  }
  // Faults add up: a lost disk and a silent worker are two.
  bool is_covered(const State& state, Workers silent = 0) const {
    return state.forgetful == 0 || is_minority(state.forgetful | state.missed_a_founding | silent);
  }

  // States that differ only in the order of like workers have one key.
  Key key_of(State state) const {
    std::array<Workers*, 2 * kMostGenerations + 2> sets{&state.forgetful, &state.missed_a_founding};
    for (int g = 1; g <= kMostGenerations; ++g)
      sets[2 * g] = &state.generations[g].witnesses, sets[2 * g + 1] = &state.generations[g].holders;
    std::array<std::uint16_t, kMostWorkers> workers{};
    for (int w = 0; w < world_.workers; ++w) {
      workers[w] = state.disks[w].promise << 3 | state.disks[w].root;
      for (const Workers* set : sets) workers[w] = workers[w] << 1 | (*set >> w & 1);
    }
    const int stride = world_.sites == world_.workers ? 1 : world_.sites;
    for (int w = 0; w < world_.workers; ++w) {
      for (int like = w + stride; like < world_.workers; like += stride) {
        if (workers[like] < workers[w]) std::swap(workers[like], workers[w]);
      }
    }
    for (Workers* set : sets) *set = 0;
    state.disks = std::bit_cast<decltype(state.disks)>(workers);
    return std::bit_cast<Key>(state);
  }

  void reach(const State& state) {
    if (!is_covered(state) || !seen_.insert(key_of(state)).second) return;
    for (Byte g = 1; g <= world_.generations; ++g) {
      if (state.generations[g].phase != State::founded) continue;
      if (state.shown && g >= state.first_shown_in && state.generations[g].table != state.shown)
        violations_.insert(kSaved);
      if (has_void_value(state, g)) violations_.insert(kVoid);
    }
    open_.push_back(state);
  }

  static bool has_void_value(const State& state, Byte g) {
    const Value value = state.generations[g].inherited;
    for (int between = value + 1; value && between < g; ++between) {
      const State::Generation& other = state.generations[between];
      if (other.phase == State::founded && other.inherited != value) return true;
    }
    return false;
  }

  void step(const State& state, Byte g) {
    const State::Phase phase = state.generations[g].phase;
    if (phase == State::founded) return serve(state, g);
    if (!voters_answer(state, g)) return;
    if (phase == State::promised) return restore(state, g);
    const Workers willing = those([&](int w) { return state.disks[w].promise <= g; });
    for (Workers some = willing; some; some = (some - 1) & willing) {
      if (phase == State::unborn && state.generations[g - 1].phase != State::unborn) promise(state, g, some);
      if (phase == State::restored) accept(state, g, some);
    }
  }

  void promise(State state, Byte g, Workers some) {
    State::Generation& own = state.generations[g] = {.phase = State::promised, .witnesses = some};
    for (int w = 0; w < world_.workers; ++w) {
      if (some >> w & 1) state.disks[w].promise = g, own.base = std::max(own.base, state.disks[w].root);
    }
    const Workers intact = some & those([&](int w) { return state.disks[w].root != 0; });
    if (!can_found(intact, g)) {
      own = {.phase = State::abandoned};
    } else if (world_.old_voters_answer && world_.loses_disks) {
      state.missed_a_founding |= all_ & ~some;
    }
    reach(state);
  }

  void restore(const State& state, Byte g) {
    const State::Generation& own = state.generations[g];
    if (!is_covered(state, all_ & ~own.witnesses)) return;
    State::Generation found{.phase = State::restored};
    int best = 0;
    for (int writer = 1; writer < g; ++writer) {
      const Workers holders = state.generations[writer].holders & own.witnesses;
      const Value value = state.generations[writer].table;
      const int rank = state.generations[own.base].root == value ? std::max<int>(writer, own.base) : writer;
      if (!holders || rank < best || (design_.roots && rank != own.base)) continue;
      best = rank;
      found.root = value;
      found.is_on_record = can_confirm(holders);
    }
    const auto with_hint = [&](Value hint) {
      State next = state;
      next.generations[g] = found;
      next.generations[g].inherited = next.generations[g].table = found.root ? found.root : hint;
      reach(next);
    };
    with_hint(0);
    for (int h = design_.judges_hints ? own.base : 1; h < g; ++h) with_hint(state.generations[h].table);
  }

  void accept(State state, Byte g, Workers some) {
    for (int w = 0; w < world_.workers; ++w) {
      if (some >> w & 1) state.disks[w] = {g, g};
    }
    state.generations[g].phase = can_found(some, g) ? State::founded : State::abandoned;
    reach(state);
  }

  void serve(const State& state, Byte g) {
    const State::Generation& own = state.generations[g];
    const auto change = [&](auto edit) {
      State next = state;
      edit(next);
      reach(next);
    };
    // Nothing comes after the last generation to read its record, so that is written in one step.
    for (int w = 0; own.table && w < world_.workers; ++w)
      change([&](State& next) { next.generations[g].holders |= g == world_.generations ? all_ : 1 << w; });
    for (int later = g + 1; !design_.cluster_ids && own.table && later <= world_.generations; ++later) {
      if (state.generations[later].phase == State::founded)
        change([&](State& next) { next.generations[later].table = own.table; });
    }
    if (!voters_answer(state, g)) return;
    for (int w = 0; w < world_.workers; ++w) {
      if (state.disks[w].promise <= g) change([&](State& next) { next.disks[w] = {g, g}; });
    }
    if (!own.table) return change([&](State& next) { next.generations[g].table = g; });
    const Workers loyal =
        those([&](int w) { return state.disks[w].promise == g && state.disks[w].root == g; });
    if (own.is_on_record || (can_confirm(own.holders) && (can_confirm(loyal) || !design_.promises)))
      show(state, g);
  }

  void show(State state, Byte g) {
    const Value value = state.generations[g].table;
    last_has_served_ |= g == world_.generations && value == 1;
    if (state.shown && state.shown != value)
      return void(violations_.insert(has_void_value(state, g) ? kWrongJob : kOnce));
    state.first_shown_in = state.shown ? std::min(state.first_shown_in, g) : g;
    state.shown = value;
    reach(state);
  }

  // It keeps no record, and the promise and root of any earlier generation, or none.
  void lose_disk(State state, int w) {
    state.forgetful |= 1 << w;
    for (State::Generation& generation : state.generations) generation.holders &= ~(1 << w);
    for (Byte earlier = 0, latest = state.disks[w].root; earlier <= latest; ++earlier) {
      if (earlier != 0 && earlier != latest && state.generations[earlier].phase != State::founded) continue;
      state.disks[w] = {earlier, earlier};
      reach(state);
    }
  }

  const Design design_;
  const World world_;
  const Workers all_;
  std::unordered_set<Key, Hash> seen_;
  std::vector<State> open_;
  std::set<std::string> violations_;
  bool last_has_served_ = false;
};

std::set<std::string> violations(Design design, World world) { return Explorer(design, world).violations(); }

using testing::Contains;
using testing::IsEmpty;
using testing::IsSubsetOf;

constexpr World kForced{.workers = 4, .sites = 4, .old_voters_answer = false, .gives_up_half = true};

TEST(GenerationsModel, HoldsWhateverIsFrozenOrCut) {
  EXPECT_THAT(violations({}, {.generations = 4}), IsEmpty());
}

TEST(GenerationsModel, HoldsAtTwoSitesAndWithoutASiteThatHasHalfOfTheWorkers) {
  for (const int sites : {2, 3}) EXPECT_THAT(violations({}, {.workers = 4, .sites = sites}), IsEmpty());
}

// Four workers at two sites can take no step that they could not take at four.
TEST(GenerationsModel, HoldsWithOldAndEmptyDisks) {
  for (const bool answer : {false, true}) {
    EXPECT_THAT(violations({}, {.loses_disks = true, .old_voters_answer = answer}), IsEmpty());
    EXPECT_THAT(violations({}, {.workers = 4, .sites = 4, .loses_disks = true, .old_voters_answer = answer}),
                IsEmpty());
  }
}

TEST(GenerationsModel, GivingUpHalfOfTheWorkersCanFreeAnIdButRevivesNoRecord) {
  EXPECT_THAT(violations({}, kForced), IsSubsetOf(std::set<std::string>{kSaved, kOnce}));
}

TEST(GenerationsModel, FindsBug946InTheEarlierDesign) {
  Design without_splices = kEarlierDesign;
  without_splices.cluster_ids = true;
  EXPECT_THAT(violations(without_splices, kForced), Contains(kWrongJob));
}

TEST(GenerationsModel, FindsBug960InTheEarlierDesign) {
  EXPECT_THAT(violations(kEarlierDesign, {.generations = 2, .old_voters_answer = false}), Contains(kOnce));
}

TEST(GenerationsModel, NeedsThePromisesAndTheJudgementOfHints) {
  EXPECT_THAT(violations({.promises = false}, {}), Contains(kOnce));
  EXPECT_THAT(violations({.judges_hints = false}, {}), Contains(kVoid));
}

}  // namespace
}  // namespace farsolve::control
