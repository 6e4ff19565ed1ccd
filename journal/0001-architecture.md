# One loop of fibers a node, behind seams

**Problem.** The store, the job's life and recovery are long protocols with many waits, and all of
them must run in a seeded simulation. Threads and locks cannot be replayed from a seed.

**Options.**
- Callbacks everywhere. Replayable, but a ten-step protocol becomes ten functions.
- C++20 coroutines. Debian 12 has GCC 12, which mishandles temporaries in `co_await` expressions, and
  every caller up the stack must become a coroutine, the numerical code too.
- Stackful fibers (Boost.Context) on one loop, with kernels and disk calls handed to threads.

**Choice.** Fibers for protocols, and a plain state machine for the tile engine, where thousands of
pieces are awaited at once. `Runtime`, `Disk`, `Network` and `KeyValue` are the only seams; the
simulation replaces those four and nothing else. These options were weighed, not timed.
