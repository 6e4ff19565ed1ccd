# More tests at once gained little

**Replaced in part:** [3400](3400-cores-for-each-test.md) measured the tests again, and gives each its own cores.

**Problem.** The suite should take 15 minutes on 32 cores. Its tests on real clusters took about 17, eleven at a time. We guessed that they mostly wait.

**Tried.** Twenty processes, of which eleven were sure of a seat. Another could start a test only while 40% of the processors were idle. The code is `tests/cluster/turns.py` at 0b95174e.

**Result,** in one run with some other work beside it: all 1,364 passed in 15.4 minutes, and the whole suite in 21.4. But the load was mostly 50 to 130, and the clusters took up to 30 GB of disk.
So the tests are bound by the processors: each process has a cluster of 16 nodes, or two. The 17 minutes are of another day, so even that gain is unsure.

**Choice.** Eleven at a time again, since a few tests fail on an overloaded machine. Reaching 15 minutes needs fewer or smaller clusters, and a shorter simulation, which alone takes over five.
