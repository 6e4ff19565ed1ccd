# The sanitizers, fibers and gRPC

**The compiler.** libFuzzer needs clang. Clang 16 compiled the tree with libstdc++ 12 after two changes, a deduction guide and one
comparison with a JSON value; 14 and 15 were not tried. One `target_clones` outside `FARSOLVE_VECTORIZED` crashed every TSan program before `main`.

**Fibers.** The usual advice is to announce a switch just before each jump. With Boost's fcontext that unbalances TSan's shadow stack: a
fiber's last frames return after its last announcement, and its first is entered before its first. So both announcements are in
`Coroutine::resume`, around everything, and `yield` has none: each call of Boost's `resume` on one side is then matched by a return on the other.

**gRPC.** The first run of a real cluster gave 315 reports, all in gRPC and Abseil, which lock with their own futexes.

| suppression | result |
|---|---|
| `called_from_lib` for gRPC and Abseil | thousands of reports in gRPC's headers, all under the completion queue |
| and that queue's frame | next run with TLS on: 502, all in OpenSSL |
| and gRPC's `PerformOps`, and its threads by their creator | 10 left: stacks end at the first uninstrumented frame |
| `called_from_lib` for OpenSSL in their place | clean once, but on two cores one more of Abseil's libraries spoke up |
| and every Abseil library that `ldd` lists | clean; kept |

`race:libgrpc.so` would have been one line, and would hide any race with a frame of gRPC in either stack. No race was found in our own code. That is
what the design predicts: nearly all state belongs to one loop.

**Both checks bite.** A counter of `EngineDriver` was raised on the compute threads as well as on the loop: the cluster still solved its job, and the test failed with 14 reports
that name both lines. The check that a segment's frame has a whole prefix was removed: the brief run of `disk_files` failed in 6 s with a heap overflow in `unframe`.

**Cost.** On an overloaded machine, the fuzzing build took 15.6 processor minutes at `-O0` and the thread build 8.8, on a smaller tree. Precompiled headers are in both; their gain was not measured alone.
Borrowing the ordinary build's `numeric` would save under a tenth, and would have hidden the one memory error in messages, which was in a kernel. The cluster's test takes 76 s, or 189 s on two busy cores.
Machines with fewer than four cores leave it out, with more than half of the thread build.
