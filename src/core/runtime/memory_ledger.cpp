#include "core/runtime/memory_ledger.hpp"

#include <algorithm>
#include <array>
#include <map>
#include <numeric>
#include <set>

#include "core/probe.hpp"
#include "core/runtime/fiber.hpp"

namespace farsolve {
namespace {

constexpr Bytes kWithoutLimit = Bytes(1) << 60;
// For the code, the sockets, and what messages and kernels take between two audits.
constexpr Bytes kLeastReserve = 40 * kMiB, kMostReserve = 512 * kMiB, kMemoryPerReserve = 10;
// However little the process is seen to take, this part stays uncharged.
constexpr Bytes kMemoryPerMargin = 4;
// Beyond this part of the memory, what saves a job a little time takes only room that is free.
constexpr Bytes kMemoryPerHandy = 3;
constexpr Bytes kMemoryPerFewIdle = 64, kMemoryPerFreedPages = 8;
// A cache that was in use may be free by then.
constexpr Seconds kBetweenTries{0.1};

// Work that holds so little is not why the process is large, so refusing it would not help.
Bytes blameless_in(Bytes memory) {
  constexpr Bytes kLeast = 16 * kMiB, kMemoryPerMost = 8, kUsualProcess = 350 * kMiB;
  return std::max(kLeast, std::min(memory / kMemoryPerMost, (memory - kUsualProcess) / 2));
}

}  // namespace

struct MemoryAccount::Line {
  Worth worth;
  std::function<void()> give_way;
  Bytes held = 0, expected = 0;
  Index used = 0;  // by the ledger's count
};

struct MemoryLedger::State {
  using Line = MemoryAccount::Line;
  using Place = std::pair<double, Index>;

  Bytes& held_at(Worth worth) { return held[std::size_t(worth)]; }
  Bytes held_below(Worth worth) const { return std::reduce(held.begin(), held.begin() + Index(worth)); }
  Bytes all_held() const { return std::reduce(held.begin(), held.end()); }
  Bytes all_awaited() const { return std::reduce(awaited.begin(), awaited.end()); }
  Bytes reserve() const {
    return std::min(memory / 2, std::clamp(memory / kMemoryPerReserve, kLeastReserve, kMostReserve));
  }

  Bytes capacity() const { return memory - std::max(reserve(), memory / kMemoryPerMargin); }

  // With nothing giving way. These two may be negative.
  //
  // Jobs seldom take all that they expect at the same moment, so what saves them time leaves room for one.
  // What is idle leaves room for all, and for their freed pages, which are dear to get again.
  Bytes free_for(Worth worth) const {
    const Bytes uncharged = worth == Worth::idle ? firmly_unlisted : unlisted;
    const Bytes free = std::min(capacity(), memory - reserve() - uncharged) - all_held();
    const Bytes largest = awaited.empty() ? 0 : *awaited.rbegin();
    if (worth == Worth::idle) return free - all_awaited() - std::min(largest, memory / kMemoryPerFreedPages);
    if (worth == Worth::handy) return free - largest;
    return std::max(free, blameless_in(memory) - (all_held() - held_below(Worth::dear)));
  }

  Bytes room_for(Worth worth) {
    if (worth < Worth::dear && !queue.empty()) return 0;
    if (worth == Worth::idle) return std::min(free_for(worth), free_for(Worth::handy));
    const Bytes room = free_for(worth) + held_below(worth);
    if (worth != Worth::handy) return room;
    const Bytes unwanted = free_for(held_below(worth) > memory / kMemoryPerFewIdle ? Worth::idle : worth);
    return std::min(room, std::max(unwanted, memory / kMemoryPerHandy - held_at(worth)));
  }

  void change(Line& line, const auto& how) {
    const auto count = [&](Bytes sign) {
      held_at(line.worth) += sign * line.held;
      if (const Bytes more = line.expected - line.held; more > 0)
        sign > 0 ? awaited.insert(more) : awaited.erase(awaited.find(more));
    };
    count(-1), how(), count(1);
    require(line.held >= 0, "no more memory is given back than was taken");
    if (!queue.empty()) ++changes, changed.notify();
  }

  // Until `size` is free for `whom`, or none that is worth less than `below` has more to give.
  void clear(Bytes size, Worth whom, Worth below) {
    if (free_for(whom) >= size || held_below(below) == 0) return;
    std::map<std::pair<Worth, Index>, Line*> turns;
    for (Line* line : lines) {
      if (line->worth < below && line->held > 0) turns.emplace(std::pair(line->worth, line->used), line);
    }
    for (const auto& [turn, line] : turns) {
      while (free_for(whom) < size && lines.contains(line) && line->worth < below && line->held > 0) {
        const Bytes before = held_below(below);
        if (const auto give_way = line->give_way) give_way();
        if (held_below(below) >= before) break;
        probe("memory.cache_gave_way");
      }
    }
  }

  // So that `size` more would leave the expected room too, as far as that costs only lesser caches.
  void make_room(Bytes size, Worth worth) {
    clear(size, Worth::idle, std::min(worth, Worth::handy));
    clear(size, Worth::handy, std::min(worth, Worth::dear));
    clear(size, worth, worth);
  }

  // Between audits only a thorough reading lowers it, since a charge comes before its pages.
  void measure(bool thorough) {
    if (gauge) unlisted = std::max(thorough ? 0 : unlisted, gauge(thorough) - all_held());
    firmly_unlisted = thorough ? unlisted : std::min(firmly_unlisted, unlisted);
  }

  // Pages that only wait to be used again must not cost a cache, or a job its room.
  void look_before(Bytes size) {
    measure(false);
    const Worth least = held_below(Worth::dear) > 0 ? Worth::handy : Worth::needed;
    if (free_for(least) < size && memory - reserve() - unlisted < capacity()) measure(true);
  }

  bool take(Line& line, Bytes size) {
    if (line.worth >= Worth::dear) look_before(size);
    // A cache may take more than it was charged.
    if (line.worth >= Worth::dear && size > room_for(line.worth) && free_for(Worth::handy) < 0 &&
        held_below(Worth::dear) > 0)
      make_room(0, Worth::dear), measure(true);
    if (size > room_for(line.worth)) return false;
    make_room(size, line.worth);
    if (size > free_for(line.worth)) return false;
    change(line, [&] { line.held += size, line.used = ++clock; });
    return true;
  }

  bool await(double due, Seconds patience, const std::function<bool()>& attempt) {
    if ((queue.empty() || due < queue.begin()->first) && attempt()) return true;
    probe("memory.waited_for_room");
    const Place place{due, ++clock};
    queue.insert(place);
    const std::shared_ptr<void> leave(nullptr,
                                      [&](void*) { queue.erase(place), ++changes, changed.notify(); });
    for (const Instant deadline = now() + patience; now() < deadline;) {
      changed.wait_for(std::min<Seconds>(kBetweenTries, deadline - now()),
                       [&, seen = changes] { return changes != seen; });
      if (*queue.begin() == place && attempt()) return true;
    }
    return attempt();
  }

  Bytes memory = kWithoutLimit;
  Gauge gauge;
  std::array<Bytes, 4> held{};              // by worth
  std::multiset<Bytes> awaited;             // expected, and not held yet
  Bytes unlisted = 0, firmly_unlisted = 0;  // with freed pages, and without
  std::set<Line*> lines;
  std::set<Place> queue;
  Index clock = 0, changes = 0, permits = 0;
  Signal changed;
};

MemoryLedger::MemoryLedger() : state_(std::make_shared<State>()) {}
MemoryLedger::MemoryLedger(Bytes memory) : MemoryLedger() { set_memory(memory); }
void MemoryLedger::set_memory(Bytes memory) { state_->memory = memory; }
void MemoryLedger::set_gauge(Gauge gauge) { state_->gauge = std::move(gauge), state_->unlisted = 0; }

// One permit at a time may draw on the reserve, so that a full worker still gets on.
auto MemoryLedger::acquire(Bytes size, double due, Seconds patience) -> Permit {
  const auto account = std::make_shared<MemoryAccount>(this, Worth::needed);
  const auto attempt = [&] {
    if (account->take(size)) return true;
    if (state_->permits > 0 || size > state_->reserve() / 2) return false;
    return account->set_held(size), true;
  };
  if (!state_->await(due, patience, attempt)) throw Failure(shortage(size));
  ++state_->permits;
  return {nullptr, [account, state = state_](void*) { --state->permits, account->set_held(0); }};
}

auto MemoryLedger::note(Bytes size) -> Permit {
  const auto account = std::make_shared<MemoryAccount>(this, Worth::needed);
  state_->make_room(size, Worth::dear);
  account->set_held(size);
  return account;
}

Error MemoryLedger::shortage(Bytes size) const {
  probe("memory.refused");
  return error(Code::unavailable, "a worker is short of memory: {:.0f} MB are wanted, and {:.0f} are free",
               double(size) / 1e6, double(room(Worth::needed)) / 1e6);
}

void MemoryLedger::audit() {
  state_->unlisted = 0;
  state_->look_before(0);
  state_->make_room(0, Worth::needed);
}

Bytes MemoryLedger::memory() const { return state_->memory; }
Bytes MemoryLedger::capacity() const { return state_->capacity(); }
Bytes MemoryLedger::planned() const { return state_->all_held() + state_->all_awaited(); }
Bytes MemoryLedger::held(Worth worth) const { return state_->held_at(worth); }
Bytes MemoryLedger::unlisted() const { return state_->unlisted; }
Bytes MemoryLedger::room(Worth worth) const { return std::max<Bytes>(0, state_->room_for(worth)); }

MemoryAccount::MemoryAccount(MemoryLedger* ledger, Worth worth, std::function<void()> give_way)
    : ledger_(ledger ? ledger->state_ : MemoryLedger().state_), line_(new Line{worth, std::move(give_way)}) {
  ledger_->lines.insert(line_.get());
  touch();
}

MemoryAccount::~MemoryAccount() {
  ledger_->change(*line_, [&] { line_->held = line_->expected = 0; });
  ledger_->lines.erase(line_.get());
}

Worth MemoryAccount::worth() const { return line_->worth; }
Bytes MemoryAccount::held() const { return line_->held; }
Bytes MemoryAccount::room() const { return std::max<Bytes>(0, ledger_->room_for(line_->worth)); }
bool MemoryAccount::take(Bytes size) { return ledger_->take(*line_, size); }

bool MemoryAccount::take(Bytes size, double due, Seconds patience) {
  return ledger_->await(due, patience, [&] { return take(size); });
}

void MemoryAccount::give_back(Bytes size) { set_held(line_->held - size); }

void MemoryAccount::set_held(Bytes size) {
  if (size != line_->held) ledger_->change(*line_, [&] { line_->held = size; });
}

void MemoryAccount::expect(Bytes size) {
  if (size != line_->expected) ledger_->change(*line_, [&] { line_->expected = size; });
}

void MemoryAccount::set_worth(Worth worth) {
  if (worth != line_->worth) ledger_->change(*line_, [&] { line_->worth = worth; });
}

void MemoryAccount::touch() { line_->used = ++ledger_->clock; }

}  // namespace farsolve
