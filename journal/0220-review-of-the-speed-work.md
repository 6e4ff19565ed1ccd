# A review of the speed work

Everything since 6b37e46 was read for lost data, wrong answers, hangs and memory: winners retired ahead, loans, slabs,
the gate, our own kernels, the ring of watchers and the store. Nothing was found that loses data or gives a wrong answer.

## Fixed
- **A job could stand still for an hour.** A reply may need a new connection. If that cannot be opened for 12 s, only the
  replier hears of the loss, and a job's calls wait for 3,600 s. Probes on the caller's own connection used to notice such a cut,
  but past 128 connections it has none, and calls for patches now wait through a third of the steps. The simulated network tells
  both ends of every loss, so it could not show this. A waiting call now sends a reminder every 20 s, and fails if the other end
  has lost anything since the call began. Merely keeping the connection busy was tried first; it misses a cut between two packets.
- **A worker's slabs counted on the same free memory.** All are gathered at once, and only finished ones were counted.
- **A worker kept a slab that was no longer its own**, when its number in the crew had passed to another.

## Planted
Failing seeds of the simulation, and failing tests of the engine's eight quicker ones:

| bug | seeds | engine tests |
|---|---|---|
| the thin product skips its last step | 74 of 200 | 7 |
| `Multipliers::select` leaves out the moved rows | 102 of 200 | 7 |
| a returned tile is pasted without its last row | 6 of 200 | 3 |
| a borrower's shares are zeros | 7 of 200 | 3 |
| a restored snapshot has at most one step retired ahead | 4 of 800 | not theirs |
| a slab of another history is kept | **0 of 600** | not theirs |

The auditor named the wrong element in each of the first four. The last has a unit test now.

## Changed tests
| test | verdict |
|---|---|
| the auditor's later replay | as strict: every element is still judged, at its own step |
| the windows of `Table` | **weaker**: 2-4 steps had become 4-12 on 16 workers, and only narrow ones can deadlock. A new test mixes the narrowest with loans, lost messages and two losses of workers; 1,200 seeds passed |
| `OftenConvergesInFp32...` | stricter about answers (40 sizes for one), weaker about converging (3 of 40), which only costs time |
| the five oneDNN tests | went with the library. No test now shows that the self-test refuses a wrong AVX-512 kernel |
| `test_queue`, `Schedule` | follow the limit of three jobs a worker; the order of starts is checked as before |
| `founding_workers` in the simulation, hints to the dispatcher in the control tests | what real clusters do; no assertion changed |
| `Buffer`, `Kernels`, `TakesFewPasses...`, the important paths | stricter |

## Left alone
- The engine's window is sized without the slabs. In a replay during the last third, both are full. By arithmetic, not by
  measurement, a slab's owner then needs 3.3 GB at n = 250,000 in FP32 on 256 workers.
- A lost connection ends the epoch if a call is waiting on it, and now some are for the whole last third.
- How many steps one product applies depends on timing, so a replay agrees to rounding, no longer to the bit.
- The self-test reaches our products, pivot search and multipliers, but no sum of several products, and not the narrow product.
  Verification uses none of them.
- Loans need a backlog of three steps, so they are rare in a window of three. They occur in 38 of 800 seeds.
