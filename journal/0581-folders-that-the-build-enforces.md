# Folders of about a dozen ideas, in an order that the build enforces

**Problem.** `solve`, `control`, `store`, `lu`, `numeric` and `core` had 47 to 140 files each, and no grouping. The order of the layers was only a sentence in
the documents: every target had all of `src/` on its include path, so a forbidden include compiled, and failed to link only if it called something.

**The folders** are in [the architecture](../docs/source.md#where-to-read). Namespaces follow the top-level folders, and `tests/unit` is laid out alike.
Four knots had to be cut first, each by moving declarations unchanged:

| knot | cut |
|---|---|
| the cost model used the job's memory formulas, and a job uses the cost model | the formulas are `scheduler/memory_model`; `median`, `assign` and `number_bytes` went to `core` |
| the ladder both chose the next attempt, which reservations need, and judged the last | the judging is `job/protocol/attempt_failure` |
| the store's lowest parts included its front for `BlockId` | `store/coding/block.hpp` |
| the low-rank team included the dense placement | `lu/worker_slot.hpp` |

`solver.hpp` also held four things, and is now `services.hpp`, `worker.hpp` and `coordinator.hpp`.

**A wrong guess.** The plan had `job` as a protocol, a coordinator and a worker that know only the protocol. But a worker that refines a batch runs
passes over the matrix just as a coordinator does, and the coordinator uses a few of the worker's functions. So `group` and `passes` come before `worker`,
and `coordinator` may include all of them.

**Enforcing it.** One way is to give each target a tree of links to the headers that it may see. The compiler is then the judge, but it takes a target for every subfolder,
and messages name the links instead of the files. We chose a check of the `#include` lines, [`check_includes.cmake`](../cmake/check_includes.cmake), which every target
waits for and which runs again only for a folder that changed. Its rules are the `FOLDERS` and `USES` of [`CMakeLists.txt`](../CMakeLists.txt), so the order is written once,
and a source file in a folder that is not listed there stops the build too. It does not see a forward declaration: `Services` names two of the job's later classes in that way.

With `#include "job/protocol/wire.hpp"` added to the scheduler, the build ends with:

```text
src/scheduler/schedule.cpp may not include job/protocol/wire.hpp: see the order of the layers in CMakeLists.txt
```

**Left crowded:** `tests/cluster`, whose files share one set of fixtures and belong to no one layer, and `docs/`, which is to be rewritten.
