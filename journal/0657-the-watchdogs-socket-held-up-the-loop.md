# The watchdog's socket held up the loop

**How it showed.** On an overloaded machine, `test_nodes_feed_the_watchdog_until_their_loop_stands_still` waited in vain for a restarted worker.

**Cause.** The test does not read its socket meanwhile, and `sd_notify` waits while the socket is full. A busy systemd would have stopped a node likewise.

**Fix.** The node sends the datagram itself, without waiting.

**Test.** `Watchdog.ASocketThatNobodyReadsDoesNotHoldUpTheLoop`.

**Cost.** A sign of life is dropped while the socket is full. Four are sent in each timeout.
