# A deputy keeps the iterates, and a transposed job goes on too

**Problem.** A new coordinator began the refinement again, which is up to 42 s at the full size. A lost helper would cost more.

[0462](0462-going-on-without-a-worker.md) thought of sending every product to a deputy, so that the search could be replayed. But refinement needs no history: any y is a start, and the gate trusts none.

| option | |
|---|---|
| take the last x from any worker, which has just multiplied by it | free, but it lacks the columns that have finished, and does not say which are the probe's |
| **before each product, send the iterates of all loads to one worker at another site** | 2 MB a load, at most once a second, and nothing waits for it |

The roll call says who has iterates. A helper's deputy is also its successor. The search's past directions are lost, and the pass that was under way is repeated.
The probe must start from its random vector, so a first batch makes at least the probe's passes again. A coordinator that survives its epoch keeps its old start, since it [replays](../src/job/coordinator/epoch/reply_cache.hpp) from there.

With `dam` 125,000 on 64 machines, a load case whose coordinator was killed after 5 s was solved 15.8 s after its first byte. The new coordinator made four passes, where six are usual.

**Products with the transpose** are added up along a tree, so a late part cannot be asked for twice. When a worker is lost, the pass now begins again without it, and the other copies' holders read its parts.
That was all that made any loss end a transposed job's epoch.
