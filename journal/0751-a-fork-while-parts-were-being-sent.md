# A fork while parts were being sent

**How it showed.** CI found it: the child in `test_a_forked_child_is_refused_its_parents_handle_and_can_open_the_job_itself` once waited for ever, in `SSL_CTX_new_ex`, for a lock of OpenSSL's.

**Cause.** `farsolve_put` returns while the library's threads are still sending. One of them held that lock at the fork, and the child has the lock but not the thread.

**Fix.** Whatever takes a lock of the whole process does so under a `ForkGuard`, and a fork waits until there is none. No guard is held while waiting for the network.

- Guarded are TLS contexts and sessions with their destructors, digests, the buffer pool, probes, the time zone, and every static that is made on first use.
- OpenSSL also takes a lock when a thread ends, after our code has returned. So a thread takes its leave of OpenSSL earlier, under a guard.
- A child gets its own memory for drafts and its own room for sending. Its parent's could be locked, and would have stayed full.
- `getaddrinfo` takes locks and may also wait for a name server, so a fork waits for it for at most 50 ms.
- In Python, a health check can outlive its call, and a user's thread may be in a call. A fork now waits for one step of a handshake, and for the client's own lock.

**What is left.** A lookup that has taken over 50 ms may still be in one of glibc's locks at the instant of the fork. Python cannot guard its lookups, or what OpenSSL does as a thread ends.
Each is a matter of microseconds, and neither has been seen.

**Tests.** `test_children_that_are_forked_while_parts_are_being_sent_find_nothing_locked` makes the parent's threads linger in OpenSSL's locks, and forks 40 times.
`test_nor_does_one_that_is_forked_during_a_handshake_of_the_python_package` does the like for Python. Both fail without the fix.

**Cost.** In the C library, a shared lock for each read, write, digest and large buffer, and a fork waits for as long as a part's digest takes. A Python process takes the steps of its handshakes one at a time.
For nodes and the command line the guards are compiled to nothing.

**Found beside it.** `bench/machines` left senders behind. One that stays asks every 2 s whether its job is acknowledged, and outlasts any outage, as it should. The benchmark could end within those 2 s,
and its test then stopped the cluster. The benchmark now ends its commands when it ends.

**Attacked** by a tester: it held through 186 forks beside three threads that were solving.
