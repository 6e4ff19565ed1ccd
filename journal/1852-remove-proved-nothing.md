# `remove` proved nothing

**Found by** an independent check of recovery.

**How it showed.** The only three workers that knew a solved job were removed while down, the last with exit 0.

**Cause.** `remove` checked only the sites' sizes.

**Fix.** It now changes nothing unless every job record, result, input and stored matrix can be read without the workers that are down. `--force` gives such data up.
A drain likewise does not end while blocks are unreadable and workers are down, since the draining one may have fragments of them.

Refusing always was considered. But while half of the workers are down, or are newcomers that cannot finish joining, removals are the only way to a working cluster. Those stay in force, as they were, and never exit 0.

**Test.** The tests named `ByRemoval…` in `leaving_test.cpp`.

**Cost.** A removal takes one count of the store, and needs `--force` after real losses.
