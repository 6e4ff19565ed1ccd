# One way to wait

**Problem.** A review of the design found six ways to hedge and none to retry. No hedge had a budget, and the handler of a call that nobody awaited ran on, so overload made more work. Passes with the transpose did not hedge by lateness at all ([4861](4861-a-slow-worker-held-up-a-transposed-solve.md)).

**Decision.** [`hedged_call`](../src/job/protocol/hedged_call.hpp) takes *ways* to the same result. A way may be one worker, or a whole set of further calls, such as those to the other copies of a reader's parts.

| rule | how |
|---|---|
| retry | A call whose own connection breaks is made up to five times, and the next way starts at once. A second try that takes over 2 s to break has met a dead link, and is the last |
| lateness | Against like calls of the same job, or by a condition that the way brings |
| budget | Each call earns a third of a hedge, and a second earns one. A worker keeps as many as its epoch has workers, and 64 at least. Silence and failure need none |
| cancel | A revocable call that is dropped sends a withdrawal, which cancels its handler. The release before takes the request as any other, and ignores the withdrawal |

| what it replaced | now |
|---|---|
| `ask_any`'s own loop, and `call_and_repeat` | `ask_any` and `ask` are short forms of it, so their twenty callers got retries and the budget unchanged |
| `HedgedPass`, with `kAsksTwinsAtOnce` | [`read_hedged`](../src/job/passes/hedged_reading.hpp): one call for each reader |
| `sum_over_rows`, for the transpose, the columns' sizes and a patch's scales | the same `read_hedged` |
| `hedged_request`, and the race in `Fetching` | ways |

## Options that lost

| option | why not |
|---|---|
| Cancel the handler of every dropped call | Some do work on which other callers wait, as a coded reader's near tiles for the next round. So the caller says so |
| Retry whatever is `unavailable` | A handler passes on its own calls' failures, so three levels would try 125 times |
| A budget as a share of the calls under way | At the end of a pass all that are left are late |
| Ask a twin as soon as its partner is late | If both are late, each then has twice the work. So a substitute first ends its own parts, unless the further ones are under a quarter of those |

## What is left

- `hedge_late_strips` stays. Every holder of a compressed strip must end up with it, so there is no loser to cancel, and the first answer does not end the wait.
- The sums of a raw matrix's surveys, and the sharing of a patch's scales, still begin again if they lose a worker. The second waits for a slow one.
- A helper that is slow and answers pings keeps its batch.
- A slow reader whose twin is gone is waited for. To send its slabs to another would take it longer than to multiply them.
- Three waits for a lost request still end by the clock: 10 s in the broadcast and in the scales' sums, and 30 s beyond the company's patience in a helper's lane.
- A worker still has three routes to A·x, and raw parts two rules for slow readers.

**Tests.** `AskingAny.*` shows the retry, the budget and the cancelling, and `Passes.*` a busy worker, a crash and resets in five steps of the passes.
