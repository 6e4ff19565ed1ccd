# The engine's parts

**Problem.** `Engine` had grown into one class of some sixty methods, over four files. Any method could reach
any member, so the rules of a loan could not be checked without reading all of it.

**Options.** A class for the loans alone would have needed a reference back to the engine, and most of its private methods. What
they all share is small, though: the tiles, the order of their rows, the exchange and the agenda. That became `Workbench`, and the rest
depends on it in one direction:

| part | knows |
|---|---|
| `Inputs` | which pivot rows and multipliers have been asked for, and have come |
| `operations.hpp` | how to propose, retire, divide and update |
| `Scheduler` | which of those comes next |
| `Lender`, `Borrower` | one side of a loan each |
| `Engine` | how each kind of piece is made or taken, and the window |

**How we knew that nothing changed.** The tests' table draws the order of messages and tasks from a seed, so one message more, or
two in another order, change all that follows. We hashed the factors' bits, the counts of tasks and each worker's flops over 60 seeds
with slow workers, lost messages and lost workers, and 1,186 tasks of loans. The hash was the same before and after. It is not kept as a test,
since any change of the schedule would have to change it.

**Moved rows.** A tile that has retired winners ahead of its updates needs the multipliers in another order. That order was worked
out again for every stripe, over the whole height of the group. Our first attempt worked it out from the swaps alone, in a map, when the
operation starts. That moved the work onto the loop, and nearly doubled the processor time of `forecast`, which runs only the engines'
bookkeeping: 8.5 s against 4.5 and 4.7 s before, side by side, for

    forecast -n 100000 --workers 64 --unevenness 0.25 --lost-workers 16 --lost-at-step 30

Now the first stripe to need the order works it out for all, on its compute thread. The same command then took 5.0 and 5.7 s against 4.2
and 5.0, on a busy machine: about 10 ms more for each worker in a job of 153 s. The forecast itself is the same in every figure.
What this saves the compute threads was not timed.
