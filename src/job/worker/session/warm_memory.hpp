#pragma once

#include "core/buffer.hpp"
#include "core/runtime/fiber.hpp"
#include "core/runtime/memory_ledger.hpp"

namespace farsolve::job {

// Memory for the tiles of a job that is still being uploaded. In a virtual machine, touching fresh pages can
// take longer than all the rest of loading (journal/0171), and an upload leaves the cores time for it.
class WarmMemory {
 public:
  WarmMemory(Runtime& runtime, MemoryLedger& ledger)
      : runtime_(runtime), account_(&ledger, Worth::idle, [this] { take(); }), scope_(runtime) {}

  // Sets `size` bytes aside, unless some are already or there is no room, and touches the first `touched` in
  // the background. They are freed a while after the last call.
  void prepare(Bytes size, Bytes touched);
  // What was set aside, if anything.
  Buffer take();

 private:
  Runtime& runtime_;
  Buffer memory_;
  MemoryAccount account_;
  Instant wanted_until_;
  Scope scope_;
};

}  // namespace farsolve::job
