# The simulation wipes those who saw an acknowledgement

**Problem.** 100,000 seeds had not found the loss of [0400](0400-parity-for-all-workers.md). There were three reasons, and the first hid the others.

1. **The judge shared the bug.** `Allowance`, which keeps lasting damage within the promises, allowed a minority of *the fewest workers
   that were live at any write*. It was written from the store's design, and not from the promise.
2. **Its blocks had no real code.** With n ≤ 150 a part of A is under 5 KB. Fragments are at least a page, so one or two rebuild the block, and nearly
   every live worker has what amounts to a copy. The code's width never mattered.
3. **Nothing lined the faults up.** The loss needs an absence long enough to be listed, a write during it, and then a whole minority wiped
   among the others, before repair.

I expected the first to be the whole story. With the old sizing put back:

| the simulation | seeds that fail, of 1 to 1,000 |
|---|---|
| as it was | 0 |
| any minority of all the workers may be damaged | 0 |
| and one seed in seven has 40 to 100 loads, and `wipe_witnesses` | **18** |

They are 42, 56, 84, 119, 133, 217, 259, 315, 553, 581, 637, 735, 763, 770, 812, 833, 861 and 868, on the code of the day. In 119 a block of A is gone,
in 217 a result, and in 833 the job itself, with the voters. With the fix, seeds 1 to 4,000 pass.

`wipe_witnesses` cuts off a site or any number of workers, waits for an acknowledgement or a result, heals, and wipes as many of the others as
the promise allows. It knows nothing of where the pieces lie. Many loads make b and x up to 120 KB at little cost. Larger matrices would have made
the replay of every tile too slow, so A's parts are still small here; `minority_test.cpp` has larger ones.

My first regression test made the second mistake again: at n = 200 it passed on the old code. It has n = 520.

A site with most of the workers may still be lost for good. The simulation now removes them, as an operator must.

**Lesson.** Take what a checker allows from the promise, and check that a test's data is large enough to take the path that real data takes.
