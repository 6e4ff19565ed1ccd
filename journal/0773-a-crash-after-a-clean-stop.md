# A worker crashed after its clean stop

Found by the test suite, once in five runs.

**How it showed.** All nodes were stopped together. One worker logged "Stopped", and then ended with SIGSEGV. Nothing was lost.

**Cause, most likely.** By then only the libraries' exit handlers are left, and gRPC's threads may still be in a handshake with the voters. No stack was kept.

**Fix.** A node that has stopped cleanly ends without running those handlers. **Cost:** none.

**Test.** `test_all_keys_are_renewed_while_jobs_run_and_then_the_authority_is_replaced` showed it. No test fails every time without the fix.
