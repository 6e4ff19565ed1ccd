# A hanging model kept others waiting for memory

**Found by** an independent check of [1853](1853-a-models-data-killed-workers.md)'s fix, which caused it.

**How it showed.** On workers of 700 MB, one user's model of 150 MB spun in its `open`. Another user's sound one of 60 MB was still waiting after a minute.

**Cause.** Models that run for no job, the *guests*, had their memory until they were done, in no order.

**Fix.** [`Guests`](../src/matrix/models/guests.hpp) is their line. One that keeps another user's waiting is stopped after its turn, and begins again later. A turn is 4 s, plus all the time that the guest has itself waited for other users.
Doubling each turn was considered: a hanging model would then have earned a minute after four quick ones had passed it.

**Test.** `test_a_large_model_that_hangs_leaves_its_memory_to_others`.

**Cost.** Slow models of two users that do not fit together repeat some of their trials.
