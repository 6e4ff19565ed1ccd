# A guess of the time ended tokens, and lengthened new ones

**Found by** an independent check of the operator's tools.

**How it showed.** Three workers of five came back, one of them ten days fast. It refused a token for seven days as expired, and made one for an hour last 241.

**Cause.** No time can be confirmed then, and tokens went by the worker's guess.

**Fix.** A token that has expired only by an unconfirmed time is refused as unavailable, so the client tries elsewhere. An expiry is set only by a confirmed time. [2359](2359-one-wrong-clock-among-a-bare-majority-ended-new-pins-and-tokens.md) has since made the guess right if most live clocks are. Both checks are still needed if half of them or more are wrong, and before a worker has asked the others.

**Test.** `AfterOutages.AWrongGuessOfTheTime*`.

**Cost.** While no time is confirmed, a token cannot be added or renewed with an expiry, even if the guess is right. The request waits 10 s and is refused. One that never expires can be added.
