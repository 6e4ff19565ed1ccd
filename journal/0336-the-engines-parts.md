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
out again for every stripe, over the whole height of the group. It is now worked out once for an operation, from the swaps alone.
We did not time the difference.
