# Two disks lost a matrix that was promised for a day

**Found by** reading the promises against each other.

**How it showed.** A large job that ended before its acknowledgement left A with two copies for good, on empty disks too. And repair never gave any cache its parity back.

**Cause.** Both were meant to save traffic.

**Fix.** One rule, `CacheKeeper::has_room_for_parity`: a cache has parity if no collector would evict it. The acknowledgement waits for it, and repair keeps it, after all that must be kept. The rule asks for twice the room, so that repair and eviction do not undo each other.
On shorter disks two sites still suffice. To insist there would make a solved job wait for room, for parity that is evicted a second later. `solve` still returns before the acknowledgement, and says so.

**Tests.** `Matrices.ACacheOutlivesAMinority…`, `…ACacheGetsItsParityOnceTheDisksHaveRoomAndNoSooner`, `test_a_cache_outlives_a_minority_if_there_is_room`. The tests of a cache with two copies now get one from small disks.

**Cost.** By calculation, such a job sends and writes 2.1 times its matrix more on 256 workers, after its answer. `submit` waits for that, and the next job shares the links with it. `--keep none` pays nothing. Not timed.
