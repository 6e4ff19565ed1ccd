# `may-stop` counted on workers that were still joining

Found by an independent tester.

**How it showed.** Seven workers had two newcomers. `may-stop` said yes for four of the seven, and no job was acknowledged until they were back. Nothing was lost.

**Cause.** [0992](0992-may-stop-let-a-majority-go.md) asks for a minority of all the workers. But the voters' decisions must also be saved by more than a minority, at two sites, of those that are not joining.
The newcomers could not finish joining either, since that takes such a decision.

**Fix.** That rule leaves out the newcomers that stay. Those that are named count, since they may join first. One worker, or one site, may stop as before.

**Test.** `WorkersThatAreToStop.AreAMinorityAlsoWithoutNewcomersThatAreStillJoining` fails without the fix.

**Cost.** The largest groups must wait until the newcomers have joined.
