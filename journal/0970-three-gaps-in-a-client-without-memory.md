# Three gaps in a client that is short of memory

Found by an independent tester of [0969](0969-a-client-ran-out-of-address-space.md).

**How it showed.** With 200 MB of address space to spare, an upload of 72 MB was refused however often the call was repeated, and so was a second `farsolve_open`. And one failed `malloc` in a flush aborted the caller.

**Cause.** Without threads the queue kept up to 80 MB unsent, and the next buffer was refused before any of it was sent. The pool kept 64 MB idle.
A failed allocation left a JSON array without storage, and the destructor's assertion fired.

**Fix.** A queue without threads sends all that it holds before it takes more. The C library frees its idle buffers before it maps near the limit, and does not check that invariant of its documents.

**Tests.** `test_a_program_without_threads_sends_its_blocks_before_it_asks_for_more_memory` and `test_one_failed_allocation_in_a_flush_does_not_end_the_program`, which fail without the fix.

**Cost.** Without threads, each call waits for the block before it.
