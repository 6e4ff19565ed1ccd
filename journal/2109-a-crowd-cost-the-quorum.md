# A crowd cost the quorum

**Found by** a run with a thousand senders ([1706](1706-a-thousand-workers-again.md)).

**How it showed.** Looks and heartbeats timed out behind the senders' calls.

**Cause.** Nothing bounded the calls of all workers together.

**Fix.** Past 160 workers, each has its share of 1,024 calls under way, and rests while the voters are slow (`paced_etcd.cpp`). Looks, the coordinator and the delegates are not held up.

**Not tried** on real machines. Narrow links, and voters without priority, are helped only in that they make calls slow.

**Tests.** `Crowd.OfSendersIsMadeToWaitAndCostsNoQuorum`: 4,224 senders, and simulated voters that answer 500 calls a second.

**Cost.** At 256 workers, three calls at a time for most. It was not timed.
