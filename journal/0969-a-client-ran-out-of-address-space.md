# A client ran out of address space

Found by an independent tester of [0965](0965-a-client-ran-out-of-files.md).

**How it showed.** Under a `ulimit -v` of 1 to 2 GB, a program that called the C library was aborted, or its calls failed with `std::bad_alloc`.

**Cause.** A thread takes its stack and a heap of 64 MB, and the library started threads until nothing was left. Then the smallest allocations failed too.
Wording an error allocates, and so does the destructor of a JSON document. A digest and a TLS session took a want of memory for a broken invariant.
Reading the code showed more: a `bad_alloc` could drop blocks that had been taken, or leave the send queue or the scratch pool waiting for ever.

**Fix.** Under `ulimit -v` or `-d`, a thread is started only if 384 MB stay free after it (`try_to_start`). Without threads, the caller sends, reads and looks for a worker by itself.
No request begins with less than 16 MB left, and the C library takes no large buffer that would leave less than 32 (`check_headroom`). The call is then `FARSOLVE_UNAVAILABLE`, and can be repeated.
If an allocation fails all the same, threads hand the exception to their caller without allocating, blocks are given up only once they are queued, and the C library's JSON documents are freed without allocating (`json.hpp`, for nlohmann/json 3.11).
`pdgesv` sets INFO if it has no memory for b or for the download.

**Tests.** `test_a_program_with_little_address_space_gets_its_x_or_a_code`, `test_a_call_while_every_allocation_fails_returns_a_code` and `Scarcity.WithLittleAddressSpaceTheCallerDoesTheWorkOfThreads`.
An upload of 46 MB with 300 to 1,800 MB to spare aborted in 2 of 16 runs, and was refused in the others. With 300 to 1,500 MB it now passes in all of 8.

**What stays open.** glibc ends a process that cannot get the few bytes to register a thread's variables. That takes a program that has itself used up all memory, before one of its threads first calls the library or while the library starts one.
The registration has no way to report a failure, and the library's own threads no longer bring it about.

**Cost.** Without a limit, two calls of `getrlimit` for each request, thread and mapping. With one, a read of `/proc/self/statm` too, and fewer threads: with less than about 520 MB to spare there are none, and blocks are sent during later calls.
