#pragma once

#include <functional>
#include <memory>

#include "core/error.hpp"
#include "core/units.hpp"

// All that is large in a worker's memory is charged to its one ledger before it is made. What is only kept
// gives way to what is worth more, and what is needed waits for room or is refused. Use it on the loop alone.
namespace farsolve {

// Each gives way to those after it.
enum class Worth {
  idle,    // no work under way uses it: an ended job's factors, a resident, a cut
  handy,   // it saves work under way some time: tiles, sketches and slabs that were read, surveys
  dear,    // work under way is far slower without it: the fine copy
  needed,  // it never gives way
};

// A worker's is the companion of its store: `store.companion<MemoryLedger>()`, or `services.memory`.
class MemoryLedger {
 public:
  using Permit = std::shared_ptr<void>;
  // The size of the process. A `thorough` reading first gives freed pages back to the system.
  using Gauge = std::function<Bytes(bool thorough)>;

  MemoryLedger();  // without a limit
  explicit MemoryLedger(Bytes memory);
  void set_memory(Bytes memory);
  // For a worker that has a process to itself. What no account explains is then charged too, at each audit.
  void set_gauge(Gauge gauge);

  // For a needed buffer that lives as long as the result. It waits in a fiber, behind those of jobs that are
  // `due` sooner. If there is still no room after `patience`, it throws the Failure of shortage(). So holders
  // that wait for each other do not hang.
  [[nodiscard]] Permit acquire(Bytes size, double due, Seconds patience);
  // For one that exists already, or that its own pool has bounded. Never waits, and never fails.
  [[nodiscard]] Permit note(Bytes size);
  Error shortage(Bytes wanted) const;

  // Has caches give way until all that is held and expected fits. Call it several times a second.
  void audit();

  Bytes memory() const;
  Bytes capacity() const;  // the most that all accounts can take together
  Bytes held(Worth worth) const;
  Bytes planned() const;   // all that is held or expected
  Bytes unlisted() const;  // at the latest audit
  // What one more account of that worth could take now.
  Bytes room(Worth worth) const;

 private:
  friend class MemoryAccount;
  struct State;
  std::shared_ptr<State> state_;
};

// What one owner holds. It may outlive the ledger. With none, it has no limit.
class MemoryAccount {
 public:
  // `give_way` frees some or all of it, and tells the account so. It must not wait. It may destroy the
  // account, or free nothing if all is in use.
  MemoryAccount(MemoryLedger* ledger, Worth worth, std::function<void()> give_way = {});
  MemoryAccount(const MemoryAccount&) = delete;
  ~MemoryAccount();

  Worth worth() const;
  Bytes held() const;
  Bytes room() const;
  // All or nothing. Those that are worth less give way, the least recently used first.
  [[nodiscard]] bool take(Bytes size);
  // The same, but it waits like MemoryLedger::acquire().
  [[nodiscard]] bool take(Bytes size, double due, Seconds patience);
  void give_back(Bytes size);
  // For what exists already. It cannot be refused.
  void set_held(Bytes size);
  // It may come to hold so much, at short notice. Caches stay out of that room, and others may use it.
  void expect(Bytes size);
  void set_worth(Worth worth);
  void touch();  // it has been used

 private:
  friend class MemoryLedger;
  struct Line;
  const std::shared_ptr<MemoryLedger::State> ledger_;
  const std::unique_ptr<Line> line_;
};

}  // namespace farsolve
